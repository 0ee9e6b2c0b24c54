# tfleet-6: a second ID of an open finding is announced

**Found by** the outside check of the farm's record of requests, at 86e1cf8b.

**How it showed.** A colleague hunted the next commit with `--no-shrink`, and the webhook got a second `found`.

**Cause.** Only findings with a shrunk plan were looked at as twins.

**Fix.** All are.

**Cost, and what is left.** A second bug with the same symptom is not announced until it is shrunk and bisected, or the first is closed.

**Test.** `a_second_name_is_not_announced_for_want_of_a_shrunk_plan`.
