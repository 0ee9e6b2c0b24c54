# Deleting an `always!` was a verified fix

**Found by** the outside check of the local command, at 38dd6d1f.

**How it showed.** With only the broken assertion deleted, `verify` said `fixed`.

**Cause.** It looked for the property among the system's properties, which name no assertion.

**Fix.** The catalog lists each `always!`, and each assertion that an SDK declares as one that must be hit. The list is apart from the probes, since those change seeds' plans.

**Cost.** None. A deleted `assert!` still looks like a fix, since removing a panic is how most are fixed. So does a deleted `Unreachable` or `AlwaysOrUnreachable` of an SDK.

**Test.** `deleting_the_broken_assertion_is_no_fix`, in `reprise/cli/tests/driver/excuses.rs`.
