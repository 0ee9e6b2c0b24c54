# A bug that `buggify!` led to an ignored one's probes passed

**Found by** the outside reading of the project's own records.

**How it showed.** It was counted as `ignored_undecided`, though it needed none of the ignored bug's faults.

**Cause.** An exception, made after one false alarm in 600 short runs.

**Fix.** The exception is deleted. Such a failure is reported, as one with any other fault is.

**Cost, and what is left.** A bug that a site also leads to is listed twice, and must be ignored or declared twice.

**Test.** `a_second_bug_that_buggify_leads_to_the_same_probes_is_reported`.
