# An example that was not shrunk depended on `--jobs`

**Found by** the outside reading of the changed tests. A test of `--bisect` had failed now and then, and had been given `-j1`.

**How it showed.** `hunt --seeds 0..9 --no-shrink` on several cores showed whichever seed failed first. That breaks T30.

**Cause.** A range's lowest seed was used only for shrinking. The batch, the state directory and the grouping each kept the first example that they met.

**Fix.** If a hunt's runs are fixed, a lower seed replaces the example in all three. The `-j1` is gone.

**Rejected.** Running the lowest seed again at the end: a hang costs seconds, and nondeterminism may not repeat.

**What is left.** A farm keeps a symptom's first example, and its grouper reads that once. That was not changed, so there an example that is not shrunk is the first reported.

**Tests.** `the_example_of_a_range_is_its_lowest_seed_in_whatever_order_failures_come`, `an_example_that_is_not_shrunk_is_the_lowest_seed_with_any_number_of_jobs`, and for the farm `known_issue_an_example_that_is_not_shrunk_is_the_lowest_seed`.
