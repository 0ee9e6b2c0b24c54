# Behind one address, an archiver stood in for a standby that was away

**Found by** the outside check of the farm's failover, and by reading what [KF-39](kf-39-standby-behind-one-address.md) had left.

**How it showed.** The synchronous standby was away, and `synchronous_standby_names` also matched an archiver. The farm confirmed a write that no standby had. This held for every role, and was not a known issue.

**Cause.** A commit counted as safe unless an attached standby was seen to lack it.

**Fix.** If no receiver is or may be a standby, a commit counts only if each name in the setting is that of another attached receiver. The watch on several hosts uses the same description of the receivers (`receivers.rs`).
A role without `pg_read_all_stats` can rule out only subscribers and three well-known names.

**Failed attempt.** The first fix also refused whatever such a role could not see. It [stopped ordinary farms](xfarm-1-sound-setups-take-no-write.md), and that part was undone.

**Cost.** Behind one address, a server with that setting takes another round trip for each commit, for a plain role too. It was not timed.
A server with `'*'` and only an archiver or a subscriber looks like one whose standby is away. It takes no write until the setting names that receiver, as the error says.

**What is left** is in [a file of its own](failover-losses-that-remain.md).

**Test.** The first three in `reprise/farm/tests/database/failover/one_address.rs`.
