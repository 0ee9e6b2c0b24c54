# heads-10: any new `if` stands in for a deleted assertion

**Found by** the outside check of branches and rechecks, at 75853694.

**How it showed.** An edit deleted the failing `assert!` and added an unrelated `if`. `verify` said `fixed`.

**Cause.** Only the keywords in the function were counted.

**Fix.** Guards are compared by what they test. An assertion is kept if its condition is, apart from renaming and a further `&&`. Otherwise a new branch must read all its operands, and do more than log. A `panic!` needs something new in the branch that led to it. So a loosened assertion is noticed too.

**Cost, and what is left.** Correcting an assertion that was itself wrong is `inconclusive`, as deleting it was. Tokens cannot show that a branch on the right values handles them rightly, or that a function is still called.

**Test.** The table in `reprise/driver/src/triage/verify/deleted_check.rs`.
