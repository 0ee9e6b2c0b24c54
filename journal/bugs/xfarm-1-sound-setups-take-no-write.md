# Sound PostgreSQL set-ups took no write without `pg_read_all_stats`

**Found by** the outside check of the farm, as a regression of [the fix for archivers](one-address-trusts-any-receiver.md). It was never released.

**How it showed.** Behind one address, a role without the grant could no longer write to these:

- `'*'` and a standby or a second replica with a name of its own, behind proxies too.
- An attached standby beside an archiver or a subscriber that the setting matches, even under `FIRST 2 (b, barman_receive_wal)`.
- A server with no such setting, beside an asynchronous replica, or an archiver or a base backup with a name of its own.

An upgrade's commit went through and was then refused, so neither the old coordinators nor the new one served.

**Cause.** That fix confirmed a commit only on evidence: a standby had flushed it, or every receiver that may have confirmed it had a standby's default name or one that the setting spelled out.
That ended the losses to a lagging standby and to an archiver with an unusual name. But such a role sees only names, and they are the same in sound set-ups.
Nor was the rule tight: it asked who is attached now, so a commit that an archiver had confirmed passed once the archiver left.

**Fix.** The stricter rule was undone. Behind one address, any receiver that may be a standby lets a commit through. Behind proxies, the earlier rule is back.
The error no longer advises the grant, which lifts none of the refusals that remain.

**Cost.** [Those losses](failover-losses-that-remain.md#the-role-lacks-pg_read_all_stats) are open again.
A server with `'*'` and only an archiver or a subscriber is still refused, and an upgrade there still commits first. Confirming a write before the upgrade was not tried.

**Test.** `a_standby_with_any_name_needs_no_grant_*`, `a_server_that_waits_for_nobody_needs_no_grant` and `a_subscriber_is_enough_*`.
