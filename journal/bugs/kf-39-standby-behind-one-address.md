# KF-39: a failover behind one address loses confirmed results

**Found by** the outside reading of the project's own records.

**How it showed.** With an asynchronous standby whose receiver was frozen, the farm confirmed a write that only the primary had.

**Cause.** Behind one address, nothing asked what had become of a commit.

**Fix.** A commit waits until one of the standbys that the server shows as streaming has flushed it, whatever the settings say.

**Cost, and what is left.** Two more statements travel with each commit, and there is another round trip if a standby is attached. A lone replica that freezes stops writes until the server drops it. This was not timed.

These losses remain. In each, a sound set-up gives the farm the same answers, so any rule that stops the loss also stops that farm:

| Loses a result | Sound | Rule considered |
|---|---|---|
| An asynchronous standby is away, and is later promoted | A replica for reports was retired | Remember every standby. The farm would stop for good. |
| Without `pg_read_all_stats`, an archiver confirms, or a standby lags or follows an old primary | A standby has the commit | Read the slots' places, which any role may. An archiver has a slot too, and a standby need not. |
| A host that is out of reach has been promoted | A standby is down | Demand a majority. The old primary and its follower are one. |

**Test.** `a_commit_waits_for_an_asynchronous_standby_*`. What remains has three `known_issue_` tests beside it, and one in `following.rs`.
