# Ctrl-C during a failover (partly open)

**Found by** the outside check of the farm's promises, at 6796d50b, which called F19 broken on three database members.

**How it showed.** After Ctrl-C, a hunt exited with "lost sight of" and no summary, while the database had no primary. At the check's end no campaign was running, so the farm had taken that cancellation.

**Cause.** After Ctrl-C a request is retried for only 5 s. Two cases repeat when a coordinator is killed, and the log does not say which request failed.

| The farm goes | 9fe8da5a | 6796d50b |
|---|---|---|
| Before Ctrl-C | An error, and the campaign goes on | The same |
| Once the campaign has stopped, while a worker is silent | The summary | An error |

The second came with [the fix of ffix-2](ffix-2-fixed-after-a-stopped-hunt.md), which waits for the workers' last results. An outage in that wait was an error, although the hunt had its copy.

**Fix.** Such an outage ends the wait. The copy stands and is not final, as when the wait runs out.

**What is left.** No command can stop a campaign on a farm that it cannot reach. It could only wait, and Ctrl-C would then not end it for up to half an hour. It exits with 2 and names the `farm cancel` to run.
So it does if the farm goes between the cancellation and the first copy. The check may therefore call F19 broken again.

**Tests.** `a_stopped_hunt_gives_its_summary_though_the_farm_fails_while_it_waits_for_last_results`, and `known_issue_ctrl_c_stops_a_campaign_though_the_farm_is_out_of_reach`.
