# admin-9: an interrupted backup, run again, deletes its copy

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
After a node had returned, the second run kept 0 of 41 tables.

## Cause
Each run began with the same node, and deleted the tables that this lacked. Any error in the last step also deleted the whole copy.

## Fix
A backup notes its lender, in a number that manifests already had and nothing read. The next run, and `--since`, begin there. A disk error in the last step leaves the tables.

Two leads of the same check were mended with it. `cluster` no longer overwrites a saved configuration of a node other than 0, and `recover --keep` tells of a refusal by the kept node.

## Test
`a_backup_goes_back_to_the_node_whose_tables_it_has`, `a_saved_configuration_of_any_node_is_not_overwritten_by_a_new_cluster`. The last step and the refusal have no test.

## Cost, and what is left
None.
