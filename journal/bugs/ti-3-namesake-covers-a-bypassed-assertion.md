# `verify` said `fixed` for a bypassed `always!` if another had its name

**Found by** the outside check of the fixes to verdicts.

**How it showed.** The broken assertion went under `if false`, and the bug stayed.

**Cause.** A run listed only the names of the assertions that held.

**Fix.** It also lists each one's condition, and counts the sites that share both.

**Cost, and what is left.** A fix that also makes a namesake unreachable, or merges two equal ones, is `inconclusive`.

**Test.** `an_assertion_does_not_stand_in_for_another_with_its_name`.
