# ffix-2: `verify` said `fixed` from a cancelled hunt's copy that lacked the last failures

**Found by** the outside check of the farm's fixes, at 9fe8da5a.

**How it showed.** After `farm cancel` and `hunt --resume`, about one copy in five lacked up to 10 failures, with `silent_leases` 0.

**Cause.** A stop closes the leases at once. A worker was no longer awaited after its next call, although only the reply told it to stop. Any copy of a stopped campaign counted as final.

**Fix.** A closed lease is awaited until its last piece, which a worker now always sends, once it has read its killed executor's pipe to the end. A stopped campaign's copy is final only if no lease is awaited, and no failure came while it was made. A hunt waits up to 5 s for that.

**Failed attempt.** At first the worker sent that piece at once. Failures that were still in the pipe then followed it, and the fifth real hunt lacked two.

**Cost, and what is left.** Ctrl-C takes up to 5 s longer. If a worker stays silent, `verify` needs `--farm`.

**Test.** `verify_asks_for_the_farm_until_the_workers_of_a_stopped_hunt_have_sent_all` and `a_failure_in_the_pipe_of_a_withdrawn_lease_comes_no_later_than_its_end`.
