# fleet-12: nothing was shrunk while a user borrowed cores

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
A colleague's hunt of ten seeds waited until a long `verify --farm` was killed.

## Cause
A long job started only while all jobs held under a quarter of the cores, and a loan's jobs counted. Short jobs have a second chance beside seeds, and long ones have none.

## Fix
A long job is held back only by other long jobs.

## Test
`borrowed_cores_do_not_keep_a_failure_from_being_shrunk` in `reprise/farm/tests/database/undone.rs`.

## Cost, and what is left
Jobs that go first can hold half of the cores, not a quarter. They are charged to their owners as before.
