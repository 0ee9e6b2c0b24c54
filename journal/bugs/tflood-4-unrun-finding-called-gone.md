# tflood-4: `--first` called a finding gone that it had not run

**Found by** the outside check of the farm's fixes, at 33ffc359.

**How it showed.** The JSON had `gone` for a finding that was verified on another build, and still failed on this one.

**Cause.** The label also decided whether a recheck is listed, and closed findings were to stay out of the list.

**Fix.** Its label is `not run`, and it still stays out of the list.

**Cost, and what is left.** Nothing.

**Test.** `a_verified_finding_that_is_left_out_is_not_run_and_no_news`.
