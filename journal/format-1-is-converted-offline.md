# Format 1 is converted offline

**Problem.** Format 1 recorded no lineages. The online upgrade guessed from epochs, sessions and chains whether five disks held one history.
review-23 is the case that no guess can decide: one recovered disk beside four abandoned ones that went on and trimmed their logs. It looks just
like a node that was away, and the upgrade served the abandoned history. Its expected failure, on files that 3b9bb35 wrote, showed that.

| Option | Verdict |
|---|---|
| Another rule | None can exist: both situations can leave the same bytes. |
| Open the files in place, and wait for one `recover` | `recover` takes the furthest log, which is the abandoned one. The decoders would stay in the boot path. |
| Convert to a backup, then `restore` | Right, but three copies of the data and one more command. |
| **Convert one directory straight into the node's empty one** | Chosen. It shares `restore`'s marks, so it is as safe to kill, and the old directory is the backup. |

**Design.** `chainkv/old-formats` reads with frozen postcard layouts and never writes to its source. It hands the store `Contents`, which has no format,
and `storage/import.rs` writes that. Logged entries stay entries, so there is no second executor of commands. Each conversion draws a lineage with no
ancestor, so two converted directories are never merged: `recover` asks which to keep. `inspect` compares logs only where positions prove something, and
otherwise says that they may have diverged. The files' times are the best evidence, and only a person can weigh them.

**A wrong guess:** that "format 1" is a property of a directory. The online upgrade left three more states, all of them stored data:

| State | Now |
|---|---|
| Upgraded and serving, with log files of format 1 that were not trimmed yet | `serve` rewrites those files in place, each by one rename. |
| The checkpoint saved as format 2, but no chain formed | Refused, and converted like format 1. |
| A used disk that had entered the upgraded cluster's lineage, but not yet compared its log | Refused. The others serve, so it starts on an empty directory. |

**Cost.** No upgrade in place: four nodes are rebuilt, and one machine needs room for two copies. Replies kept for retries are dropped from a checkpoint
of format 1, since no process that could ask for them survives.

**Tests.** A conversion, and the rewriting, are stopped at every change to the disk, and repeated. `format-1-upgraded.tar.gz` is what aa1cdfea made of 3b9bb35's files.
