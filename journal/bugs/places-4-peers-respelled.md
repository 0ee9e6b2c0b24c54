# Respelling `peers` made a later power cut wait for a person

Found by the outside check of the change to quorums, which had caused it.

## How it showed
`127.0.0.1` became `localhost`, and one node restarted. When all five later restarted, four counted as moved.

## Cause
The place included the address as written.

## Fix
The ID of [places-2](places-2-replacement-in-the-same-place.md) stands for the address, and holds while either the spelling or the resolved address is as at the last boot.

Rejected by argument: leaving the address out, which alone tells cloned machines apart; and using only the resolved address, which containers change.

## Cost
Changing both the name and the IP address between two boots is still a move.

## Test
`respelling_the_peers_is_no_move` in `chainkv/server/tests/processes/machines.rs`, and the tests in `place.rs`.
