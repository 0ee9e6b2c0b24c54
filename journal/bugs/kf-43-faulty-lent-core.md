# KF-43: a faulty lent core escapes the sample

**Found by** the outside reading of the project's own records.

**How it showed.** A wrong pass that was a loan's third run was believed.

**Cause.** The borrower repeated runs by their numbers alone, so it could miss a worker.

**Fix.** A lent run names its worker, and each worker's first pass on each build is repeated too. By lease would cost too much, since one lasts 10 s.

**Cost, and what is left.** Up to two more local runs for each worker that helps, which slows `verify` most on a farm of many small workers. This was not timed. A worker that errs only now and then can still escape; only repeating every run would catch it.

**Test.** `a_lent_core_whose_runs_differ_from_the_borrowers_is_an_error`.
