# A weaker description was a verified fix

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** Deleting `damaged_disks`, or `"fresh"` from `sets`, gave `fixed`.

**Cause.** Nothing asked whether the faults struck, and the catalog had only each promise's name.

**Fix.** `verify` is `inconclusive` if the new build withholds a kind of fault from some node in every catch. A description's catalog also lists each term of each promise, and the broken property must keep its terms.

**Cost.** Any change to `may_lose` or `converge_within` must be verified apart from a fix, even a stricter one.

**Test.** `weakening_a_broken_promise_is_no_fix` and `withholding_the_fault_*` in `reprise/cli/tests/executables/assertions.rs`.
