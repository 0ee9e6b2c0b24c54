# Ctrl-C during an outage left a campaign running

**Found by** the outside check of the farm's promises, on three database members.

**How it showed.** After Ctrl-C, a hunt exited with "lost sight of" and no summary, while the database had no primary. Its campaign went on.

**Cause.** After Ctrl-C a request was retried for only 5 s, and a failover takes about 25 s.

**Options.**

| Option | Outcome |
|---|---|
| Exit, and name the `farm cancel` to run | What it did. Nobody reads that in a CI job that has been cancelled. |
| The coordinator keeps the cancellation until its database is back | Not built. It covers no outage of the coordinator or the network. |
| The state directory keeps it for the next command | Not built. A CI job has no next command. |
| **The hunt waits, as it does for any other request** | Chosen. A second Ctrl-C ends the wait. |

A second signal counts only after a second has passed, since `timeout` and `cargo` send the first one twice.

**A second fault.** [The fix of ffix-2](ffix-2-fixed-after-a-stopped-hunt.md) waits for the workers' last results, and an outage in that wait was an error. It now ends the wait. The copy stands, and is not final.

**Cost.** In an outage, a hunt outlives one SIGINT or SIGTERM by up to half an hour. One that is killed still leaves its campaign running, as when its machine dies.

**Tests.** The first three in `reprise/cli/tests/farm/stopping.rs`.
