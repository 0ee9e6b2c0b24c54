# protocol-3: a stored value could pass for a log batch

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed
A client stored a value that held small batches with correct checksums, and a full disk tore that write. At the next boot all five
nodes reported damage, set their data aside, and started blank.

## Cause
Recovery takes a sound batch after a bad one as proof of damage. The checksum was keyed only by the file's number and the offset, which a client can guess.

## Fix
Each log file begins with a header that holds a random 128-bit key, and is synced before the first batch. A batch's length, checksum and offset are signed
with it (SipHash-1-3). The search for a later batch checks only signatures, so false markers cannot make it slow either.
A bad header with anything after it is damage. An upgrade begins a new file, so nothing is ever added to one without a key.
The last file of format 1 may hold such a torn value. [review-21](review-21-damage-passes-for-a-torn-write.md) has the rule for that.

## Test
`a_torn_value_that_holds_batches_is_only_a_torn_write`, `an_upgrade_survives_such_a_value_too_and_still_sees_damage`,
`a_changed_byte_anywhere_before_the_last_batch_is_damage` and
`nodes_that_are_killed_as_they_begin_their_first_new_log_file_go_on`, in `chainkv/fuzz/tests/hostile/formats.rs`.
The simulator's clients cannot choose such bytes, so the zoo has no patch.

## Cost
Disk format 2. Eight more bytes for each batch, and 32 bytes and one more sync for each log file.

**Review.** The first rule for format 1 believed a bad batch's length. Five changed bytes across its length and checksum then cut off every later batch of the file
as torn, acknowledged or not, where 3b9bb35 saw damage. A second rule believed it only as far as the entries agreed, and review-21 replaced that. `an_upgrade_cuts_no_batch_off_for_damage_to_the_length_and_checksum_before_it` failed before.
The test of a torn value in format 1 now uses a well-formed batch, as a node would write, with and without an unwritten end.
