# A declared or ignored bug failed the hunt once `buggify!` reached it too

**Found by** the outside check of the fixes to verdicts.

**How it showed.** A site ended the process, and a declared bug at boot was reported as one that "needs no restart".

**Cause.** The fix of [KT-78](kt-78-buggify-passes-for-the-ignored-bug.md) deleted the allowance for a site that does a fault's work.

**Fix.** That fix is undone.

**Cost, and what is left.** KT-78 is open again.

**Test.** `a_known_bug_that_buggify_leads_to_is_no_new_finding`.
