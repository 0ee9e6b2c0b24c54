# fleet-16: a hunt that began in an outage gave up after 30 s

Found by the outside check of the farm's core, at 38dd6d1f.

## How it showed
`hunt --resume` exited with 2 in an outage of 45 s.

## Cause
A farm that had not answered this process was taken for a mistyped address.

## Fix
A hunt notes in its state directory, under `farms/`, that an address has answered. It then waits the whole half hour for it.

## Test
`a_hunt_waits_out_an_outage_of_a_farm_that_has_answered_its_state_directory` in `reprise/cli/tests/farm/troubles.rs`.

## Cost, and what is left
A fresh state directory still waits only 30 s for an address at which nothing answers.
