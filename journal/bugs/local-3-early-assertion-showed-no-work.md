# A client that asserts after every attempt showed no work

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** A correct server failed `liveness` in 2 of 60 seeds.

**Cause.** An SDK reports an assertion once. If a fault spoiled the first attempt, that came before any reply.

**Fix.** An assertion also counts if it followed a reply in the trial run, once its machine gets input. Counting every assertion was rejected: one at the start of a program judges no reply.

**Cost.** None. A client whose first attempt fails even without faults is still said to show no work.

**Test.** `a_client_whose_first_attempt_meets_a_fault_*` in `reprise/cli/tests/executables/verdicts.rs`.
