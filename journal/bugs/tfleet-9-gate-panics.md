# tfleet-9: `hunt --base` panics

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** A harmless change to a system with two old bugs got no verdict.

**Cause.** The summary subtracted a count of all findings from a count of the listed ones, in which inherited findings are merged.

**Fix.** Both are counts of the listed ones.

**Cost, and what is left.** None.

**Test.** `a_summary_counts_inherited_findings_that_are_listed_as_one`.
