# A replacement in the same place hid that the old machine was replaced

Found by the outside check of the change to quorums.

## How it showed
As [chain-1](chain-1-replaced-process-completes-five.md), but the replacement had the old path and peer address, and neither machine had `/etc/machine-id`. A confirmed transfer was lost.

## Cause
Those three made up the place, so both machines had the same.

## Fix
The place includes a random ID, kept in `node.toml.place`, or with the data if that folder is read-only. The file names its own time of birth, so a copy of it gives a new ID.

Still open: a block-level image that includes the file, a folder that both machines share, or a copy on a file system without times of birth.
To its peers, the old machine's return then looks just like one machine's rollback, which must not wait for a person.
Rejected by argument: a new ID at each boot on an empty directory. It fails as the directories' IDs did in chain-1.

## Cost
A node that loses the file counts as moved. With a read-only folder, a rollback past a wipe counts as a replacement.

## Test
`a_replacement_may_have_the_same_machine_id_path_and_address` in `chainkv/server/tests/processes/machines.rs`, the known issue after it, and the tests in `place.rs`.
