# outside-6: records with no line end are dropped

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** A true and then a false `always` passed.

**Cause.** Records were cut at line ends, and an unfinished line was excused.

**Fix.** A record ends with its last brace, at any length. One that is unfinished when its process or the run ends is `unsupported` if it shows a hit and a false condition.

**Test.** `a_record_needs_no_line_end_and_an_unfinished_one_hides_no_failure`.
