# checks-13: unfinished line joins next

**Found by** the outside check of the checks of histories.

**How it showed.** A child ended in the middle of an `ok`, and its parent's next words became part of the value.

**Cause.** An unfinished line was ended only with the whole machine.

**Fix.** A history's line ends with the process that began it. A buffer for each process was not used, since a script may begin a line and have a child print the values.

**Test.** `a_childs_unfinished_line_is_not_completed_by_its_parent`.
