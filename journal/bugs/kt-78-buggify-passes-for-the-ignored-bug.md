# A bug that `buggify!` led to an ignored one's probes passed

**Found by** the outside reading of the project's own records.

**How it showed.** It was counted as `ignored_undecided`, though it needed none of the ignored bug's faults.

**Cause.** An exception, made after one false alarm in 600 short runs.

**What failed.** Deleting the exception [failed the hunts of unchanged builds](ti-5-buggify-splits-a-declared-bug.md), and was undone. One bug that a site also reaches gives the same runs as two.

**What is left.** It is open. The hunt warns of such a failure.

**Test.** `known_issue_a_second_bug_that_buggify_leads_to_the_same_probes_is_ignored` is expected to fail.
