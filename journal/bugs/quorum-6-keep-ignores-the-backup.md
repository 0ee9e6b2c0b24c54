# `recover --keep` of a restored node served other data

Found by the outside check of quorums.

## How it showed
One directory was left in place at a restore. `recover --keep` of the restored node exited with 0, and the cluster served that directory's data.

## Cause
A restored node keeps its lineage, and copied any further log. `--keep` picked only a lineage, whose furthest log wins.

## Fix
A node that holds just a restored backup copies nothing until a chain serves, or a chain change needs it.
When `--keep` names it, the backup begins a lineage of its own, unless all four peers show that they have no further log. The rest is as in any split.

Rejected by argument: beginning a lineage in `restore`. One node that is restored into a sound cluster would then stay out.

## Cost
Such a recovery uses two of a lineage's eight ancestors. The status has a new field, `backup`.

## Test
`keeping_a_restored_node_keeps_its_backup_beside_a_forgotten_directory`, in `chainkv/server/tests/processes/backups.rs`.
