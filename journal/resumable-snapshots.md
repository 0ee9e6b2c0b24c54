# A snapshot that resumes from any peer

## The problem

An interrupted rebuild started from nothing, and a large one takes days. The sender held the transfer in memory: its
place in the keys, and the changes of up to three checkpoints, with which it corrected the keys already sent. Three
seconds of silence, or a restart of either node, lost all of that.

## Options

| Option | Verdict |
|---|---|
| Keep the sender's state for longer | It survives neither the sender's restart nor more than three checkpoints. |
| Compare hashes of key ranges on resuming | Both sides read everything, and under uniform writes every range differs. |
| Copy a fuzzy state and replay the log over it | Commands such as `INCR` are not idempotent. |
| Learn from the log which keys changed, and send their present values | Chosen. |

The receiver keeps a cursor: the next key, and the log index up to which its keys are right. It is saved with each
write. The sender needs no state, so any peer with that much log can go on, and a repeated or late chunk is either
the next one or ignored. The old mechanism's numbered transfers, read-ahead and queue of checkpoints were deleted.

It costs a rule: a command may change only keys that can be derived from the command (`for_each_key_written`).
It also costs log. Every peer keeps what follows the cursor, up to `log_pin_bytes`, even while the receiver is away.

## Measured

On five machines of 4 cores, at `381d040`, under 60,000 operations a second on 12 million keys, a wiped node was killed
for 10 s, paused for 15 s, and killed again. It resumed at 159, 318 and 403 MB, from another sender than its first,
and joined 62 s after the wipe. The history was linearizable and the balances exact. That is one run. While it ran, the copy
made about 45 MB/s; the old design had made 13 to 49 under load, on other machines.

## What went wrong

A resumed copy needs a sender whose checkpoint is no older than the last one that it read from. A sender that had
restarted did not know that so much was committed, and inside a chain that was waiting for this very copy, it never
learned. Guided search found it (`zoo/snapshot-waits-for-unknown-commit`); 21,000 blind seeds had not.

## Left as it is

The receiver must still rewrite keys faster than clients change them. On a state far larger than memory that is a
cold page for each, so a rebuild of 12 TB under the full write load would still not finish.

Damaged files are now deleted when the disk fills up while a chain is serving. Deleting them at once would be simpler,
but they may be all that is left to salvage. An outdated but sound state is never deleted to make room: that is a wipe,
and a third blank disk stops the cluster.
