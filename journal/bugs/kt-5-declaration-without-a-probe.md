# KT-5, KT-72: a declaration for executables excused other bugs

**Found by** a reading of the project's own records.

**How it showed.** Two bugs broke one assertion after a restart. A declaration of the first, with no probe, excused both.

**Cause.** Executables may be someone else's, so their declarations need no probe. One without was then known only by its words and faults.

**Fix.** It now needs the probes that its plan does not reach without faults, and that it and 32 variations reach whenever they fail.

**Rejected.** Refusing such a declaration would leave the user of an unchanged server only the choice of ignoring the whole symptom.

**Left.** With no probes in any program, a twin with the same words and faults is still excused. Nothing in the runs [could tell them apart](../evidence-for-declared-bugs.md#what-no-tool-can-tell).

**Cost.** Up to 34 runs for each such declaration in each hunt. If a learnt probe is incidental, some failures of the declared bug are reported until its probes are named.

**Test.** `a_declaration_with_no_probe_needs_those_that_its_plan_always_reaches`, and `known_issue_a_declaration_excuses_a_twin_in_programs_that_have_no_probes`.
