# review-404: a file such as `log.2027` kept a node from booting

Found by a tester of the store's operation, by reading.

## How it showed
On real processes, a node with that file in its directory exited at boot with "no such file".

## Cause
Any name of `log.` and a number counted as a log file, which was then opened by its twelve-digit name. Such a file could also be set aside or deleted with the data, and made an empty directory look damaged.

## Fix
A name counts only if it is exactly the one that the node would give that number. Every version has used those names.

## Test
`files_that_are_only_named_like_the_logs_are_left_alone` in `chainkv/fuzz/tests/hostile/formats.rs`, which failed without the fix.

## Cost
None.

**Review.** With `log.2027`, `log.0`, `log.1` and `log.+00000000002` in every directory, nodes upgraded, restarted and kept those files. `backup` left them out, and a node whose directory held nothing else rejoined.
`restore` refuses such a directory as not empty, and changes nothing. No existing test changed.
