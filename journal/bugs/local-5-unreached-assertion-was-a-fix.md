# Putting an assertion out of reach was a verified fix

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** `verify` said `fixed` after a wrong guard was put before the broken `always`.

**Cause.** It looked at the catalog, and not at hits.

**Fix.** If the assertion must be hit, some run of the new build has to hit it. Otherwise the verdict is `inconclusive`.

**Cost.** None.

**Test.** `putting_a_broken_assertion_out_of_reach_*` in `reprise/cli/tests/executables/assertions.rs`.
