# review-362: the warning about a library's retries named only `INCR` and `TRANSFER`

Found by a tester of the store's clients, by reading.

## How it showed
`clients.md` told users to turn retries off for those two commands, as if the others were safe.

## Cause
A retry on another connection is a new command, and a paused node may execute the first try at any later time. So a retried `SET`, `MSET` or `DEL` can undo a later write,
and a retried `NX`, `IFEQ` or `DEL` can report a failure after its first try succeeded.

## Fix
The document lists these, and says what is safe. No server can prevent them: nothing in the Redis protocol tells a retry from another client's equal command.

## Test
None, since the store is unchanged.

## Cost
None.
