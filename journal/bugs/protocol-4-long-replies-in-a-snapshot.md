# protocol-4 and operator-11: the last chunk of a snapshot crashed its senders

Found by the audit of 3b9bb35, in its review of the protocol.

## How it showed
With `lanes = 16` and transactions that read 1 MiB, a node lost its disk. Its peers panicked in turn with "a message of 83205967 bytes is too large", and nobody was served.

## Cause
The last chunk carries the summary, which held every lane's last replies. The real host asserted a limit of 64 MiB on a message, and the simulated one had none.

## Fix
Replies of over 1 KiB are kept under a reserved key, with their request's ID, so a summary stays under 330 KiB. A snapshot counts each request as a write of its lane's key,
unless a later request on that lane will do so. A retry looks the key up before it is applied, and is answered only if the ID matches. The upgrade moves the long replies of an old summary.
Both hosts now lose a message that is longer than `MESSAGE_BYTES_MAX`.

## Test
`long_replies_on_every_lane_do_not_lengthen_a_snapshots_messages` and `an_upgrade_moves_long_replies_out_of_the_summary` in `chainkv/fuzz/tests/hostile`,
and `messages_arrive_whole_whatever_their_size` for both hosts. The simulator's clients read too few keys at once to fill 64 MiB, so the zoo has the mistake
that this fix invites instead: `snapshot-keeps-old-replies`.

## Cost
Disk format 2 and protocol 7. Long replies are copied twice more on each replica. The last ones of a replaced session stay on the disk until that lane has long replies again.

**Review.** With `lanes = 64`, a short log and transactions that read long values, nodes were killed or wiped eight times under load. Ten snapshots were installed, with no panic and no wrong reply.
