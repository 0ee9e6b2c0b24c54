# One unreadable sector kept a rebuild from ending, and its source crashing

**Found by** the outside check of the store's disks, at 38dd6d1f.

**How it showed.** The source exited at that sector about 45 times in a minute. Each new process answered soon enough to be asked for it again.

**Cause.** Only wrong bytes counted as damage, though most devices report rot as a failed read.

**Fix.** A read that fails eight times is damage to a running node. It stays up and says so, the borrower turns to another, and the source is mended in its turn. That is safe only with the rule of disks-4.

**Failed attempt.** Two tries. In 2 of 900 simulated runs, two passing errors in a row made a sound node call itself damaged.

**Cost.** A device that takes seconds to fail a read takes eight times as long.

**Left.** A table that cannot even be opened still ends the process, since that looks like a lack of descriptors.

**Tests.** `an_unreadable_sector_is_mended_like_rot_and_stops_no_rebuild`, in `chainkv/fuzz/tests/hostile/rot.rs`.
