# `--ignore` hid a later bug that looked just like the ignored one

**Found by** the outside reading of the project's own records.

**How it showed.** With a finding ignored, a build that added a bug with the same words, faults and probes passed. So did one with the words of a bug that needs no fault.

**Cause.** One build's runs cannot tell the two apart.

**Fix.** The state directory has a second build: the one that first showed the finding. A hunt that would pass gives it the ignored failures, as the gate does to its base. Only `introduced` fails the hunt, since that build may be months old, and refuse plans or differ harmlessly.
Failing every hunt that has `ignored_undecided` was rejected: no hang, and no crash at boot, could then be ignored.

**Cost, and what is left.** For each symptom, up to the hunt's CPU again, or two core-minutes. A twin still passes if the first build has it too, if the old bug is declared, or if the hunt is detached and never resumed. It passes with a warning if that build is missing or the comparison does not decide.

**Test.** `a_later_bug_that_looks_just_like_the_ignored_one_is_a_finding_until_it_is_gone` and `the_farm_keeps_a_later_twin_of_an_ignored_finding`. `known_issue_a_declaration_excuses_no_twin` is expected to fail.
