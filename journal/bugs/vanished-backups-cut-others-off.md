# Backups that had vanished made new ones cut each other off

Found by the outside check of the operator's tools, at 38dd6d1f.

## How it showed
Five backups lost their machines without closing their connections. Two later ones for one node then kept replacing each other.

## Cause
With no number free, a new connection always took its own node's.

## Fix
It takes the one that has been silent for longest.

## Test
`backups_that_have_vanished_make_no_others_cut_each_other_off`.
