# review-21: damage in a log of format 1 passed for a torn write

Found by a review of the fixes that followed the audit.

## How it showed
Two flipped bits in one batch, in its length and in the length of a request, made the upgrade cut off every later batch without a word.

## Cause
protocol-3's fix did not search the bytes that a bad batch claimed, since a stored value among them can pass for a batch. Format 1 has no key,
so the same bytes can be a torn value or damage. Recovery had two answers, "torn" and "set everything aside", and each is wrong for one of those.

## Fix
There is a third answer. All bytes after a bad batch are searched. If they hold a sound batch with a number that could follow, the node copies the file to `aside.log.N`,
marks the disk as `restored`, and only then cuts the log. It keeps the earlier batches, but does not count among the three used disks that a quorum of all five needs.
The search accepts half a marker, in either format, and gives the third answer too once it has checksummed sixteen times what it searches.
A log that is cut back to before its checkpoint takes that checkpoint's epoch as its promise. `backup --salvage` and `restore` refuse such a log as damaged.

## Test
`an_upgrade_cuts_no_batch_off_for_damage_to_two_lengths_before_it` in `chainkv/fuzz/tests/hostile/formats.rs` was expected to fail, and passes.
In `chainkv/fuzz/tests/schedules/upgrades.rs`, `logs_that_may_be_damaged_are_kept_but_make_no_quorum` and `a_torn_value_that_holds_the_very_next_batches_costs_no_data` run both cases on five nodes.
The simulator writes no format 1, so the zoo has no patch.

## Cost
If the old program's last write was torn on three or more nodes, and its value imitates the very next batches, the upgrade waits for `chainkv recover`, which then loses nothing.
The copy needs room for one log file.

**Review.** Real processes of 3b9bb35 wrote the logs, and both lengths were then flipped. With two such disks the upgrade kept every write and the `aside.*` copies; with five it waited.
