# linux-7: a worker that died of SIGPIPE from a socket was no finding

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
A forked worker died 60 times in a run, and the hunt passed.

## Cause
A child's SIGPIPE never counted, so that `yes | head` passes.

## Fix
It counts if the write was to a TCP connection, on a node. At first it counted on clients too, and the outside check of the fix showed that this blames a script which retries a subshell.

## Test
`a_child_that_dies_of_sigpipe_has_crashed_if_that_came_from_a_connection` in `reprise/linux/tests/linux/failures.rs`.

## Cost, and what is left
A child that its own alarm kills is still no finding.
