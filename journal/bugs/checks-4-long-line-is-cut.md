# checks-4: long line is cut

**Found by** the outside check of the checks of histories.

**How it showed.** A `members` of 1.1 MB gave a `phantom item` on a correct Redis.

**Cause.** Lines were cut at 1 MiB, and each piece was reported as whole.

**Fix.** A history's lines are not cut.

**Test.** `a_long_line_is_not_cut`.
