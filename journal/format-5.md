# One change of format for several features

## Problem
The roll, the rule that only a prefix is overwritten, and IDs that never expire each change what is stored or sent.
So will the next work on speed and health. Each raised number costs an operator a stop of all five nodes, and costs
us a decoder and a fixture that must be kept for good. So all of them share format 5 and protocol 12.

## How format 4 is read
| Option | For | Against |
|---|---|---|
| Rewrite each directory at boot, as for format 2 | The store knows one layout | It needs room, can be interrupted, and rewrites up to 12 GiB of log. A backup needs a second path. |
| Append optional fields, as format 4 did for the roster | No new number | No field can be removed, and the earlier program cannot tell that it misses one. |
| **Convert each summary and batch as it is decoded** | No file is rewritten. A boot, a restore and a check of a backup share one path. | One file of the store, `storage/format_4.rs`, holds old layouts. |

The rest of the store sees only today's types. A node never appends to an old segment, so a file has one layout. Its first
batch therefore makes a segment of format 5, and from then on the earlier program refuses the directory unchanged.

The engine's tables and manifest do not change, and those are nearly all of the bytes.

## What fits without a format 6
A number must be raised again only if a released program would misread something. Until format 5 is released, a layout
may simply change. After that, an unknown entry or command is still refused unharmed, which is safe but stops a downgrade.
So these belong in the same release:

| Change | On the wire | On disk |
|---|---|---|
| The roll | `Sealed` and `Confirm` carry signatures in place of places. | A batch loses its roster. The seat is a new file, outside the directory. |
| Only a prefix is overwritten | Answers to a copier list the STARTs. | The summary lists the STARTs. One of format 4 gives only its last, which proves nothing about earlier ones. |
| IDs that never expire | New commands | New commands, and new reserved keys. Old commands keep their meaning, and old records are still read. |
| Probes for health | New messages, with tags that are not in use | A probe that syncs writes an empty batch, which the format has. One that reads uses any table. |
| A tail says whether it may read alone | One flag on `Renew` | Nothing. After a boot a node must assume that its last renewal had the flag. |
| The head logs new values | None beyond the entry | A new kind of entry, with the request, its changes and its replies. `Request` keeps its meaning. |
| A logged read is evaluated once | None beyond the entry | A new command in place of `ReplyLimit`, which cuts by a count. The lane keeps no reply for it. |
| Merges side by side | Nothing | Nothing. A manifest names runs of tables, and not the jobs that made them. A merge of a disjoint range replaces a part of a run, as today's does. |

A new meaning always begins at a new kind of entry or command, and never at a boot. Replicas replay from different
checkpoints, so they would otherwise execute one entry in two ways.

No tag or field is reserved in advance. A guess at a layout would be dead code, and would probably be wrong.

## Evidence
`chainkv/server/tests/fixtures` has directories and backups that the released programs of formats 1 to 4 wrote.
The tests start each twice, so that the second start finds both layouts, then rebuild a node from them, and restore the backup.
