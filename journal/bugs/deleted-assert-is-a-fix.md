# Deleting an `assert!` or an `Unreachable` was a verified fix

**Found by** reading, during the fix of the same bug for `always!`.

**How it showed.** With only the failing check deleted, `verify` said `fixed`.

**Cause.** A catalog names no panic, and named only those of an SDK's assertions that must be hit.

**Fix.** The catalog has every assertion that an SDK declares. For a panic, `verify` compares the sources in the two builds. It is `inconclusive` if the macro that panicked is gone, has not moved,
and its function has nothing in its place: no other check or branch for an `assert!`, and no new code for a `panic!` or `unreachable!`.

**Cost.** If the assertion itself was wrong, deleting it never closes the finding. Correcting it does. A check that is weakened or no longer called goes unnoticed, as does the deletion of an executable's own `assert`, or of one that its SDK does not declare.

**Test.** `deleting_the_assert_that_panicked_is_no_fix`, `deleting_a_broken_assertion_that_need_not_be_hit_is_no_fix`, and the table in `reprise/driver/src/triage/verify/deleted_check.rs`.
