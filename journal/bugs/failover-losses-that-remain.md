# The losses in a failover that remain (open)

**Found by** the outside checks of the farm. [Another is fixed](one-address-trusts-any-receiver.md).

In each of these, a sound farm gets the same answers at the moment of the commit. So a rule that stops the loss also stops that farm, and the question is only whether that can be borne.

## An asynchronous standby behind one address is away

**Failed attempt.** A coordinator remembered that it had seen a standby, and then confirmed nothing that no standby had. The write was refused, as it should be.
But so was every write after a replica for reports had stopped: `a_replica_that_is_retired_holds_up_nothing` failed. By reading, the same would follow each failover of a pair, and a restart would forget the standby and bring the loss back. It was undone.

Only the primary can have such a commit, so the farm must confirm one copy or stop. Whether the absent server will be promoted is not yet decided. `synchronous_standby_names` is how an operator chooses to stop, and the farm now holds to that whatever else receives the log.

**Test.** `known_issue_one_address_hides_an_asynchronous_standby`.

## A coordinator reaches only the old primary

**Failed attempt.** A commit waited until every host had said that it was not promoted. The old primary was then refused.
But so was the new one after an ordinary failover, while the dead host stayed away: `a_report_that_only_the_primary_has_is_never_acknowledged_and_survives_its_loss` failed. It was undone.

No fix is possible in a client that must go on without any one host. A promotion writes nothing on the other hosts, so a promoted host that is out of reach looks like a dead standby. A majority does not help, since the old primary and its follower are one.
Whoever promotes must first stop the old primary or detach its standbys, as the manual says.

**Test.** `known_issue_a_coordinator_uses_the_old_primary_if_it_cannot_reach_the_new`.

## The role lacks `pg_read_all_stats`

Such a role sees the receivers' names, but not how far they have got. So:

- Behind one address, it overlooks an attached standby that lags, if that is asynchronous or another receiver confirms in its place. A replica that the setting does not match has the same effect while the standby is away.
- Behind proxies, it waits while a well-known archiver may have confirmed a commit, but only until that archiver leaves. Counting names only in the first answer after the commit would narrow this. That was not tried.
- Behind either, it takes an archiver with an unusual name for a standby.
- It trusts a standby of an old primary [for an instant](tops-8-standby-of-the-old-timeline-counts.md).

**Failed attempt.** Refusing what the role could not see [stopped ordinary farms](xfarm-1-sound-setups-take-no-write.md). It was undone.

The grant ends all of these. Demanding it would refuse every farm with a plain role and a standby, including those made with `deploy/database`.

**Test.** The `known_issue_` tests in `one_address.rs`, the two that end in `_behind_proxies`, and one in `following.rs`.
