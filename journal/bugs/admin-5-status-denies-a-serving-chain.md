# admin-5: `status` denies a chain that serves

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
With one client port blocked, it said "No chain is serving".

## Cause
A chain counted only if every member answered.

## Fix
If members were not heard and none disagrees, a read settles it, and `status` names them. The exit status stays 1.

## Test
`the_status_of_one_node_does_not_deny_its_chain`.

## Cost, and what is left
Up to a second more, just after a member has failed.
