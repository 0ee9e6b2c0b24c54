# Lines and words, before and after

The goals were a manual of about 30,000 words, and that at least 10,000 lines of aa1cdfea's mechanisms be gone. "After" is 17b5e91c.

| | aa1cdfea | After |
|---|--:|--:|
| Lines of Rust | 158,415 | 222,865 |
| Of those, outside tests | 115,855 | 161,587 |
| Lines of Python, outside the journal | 8,765 | 4,207 |
| Words in `docs/` and the top folder's pages | 54,118 | 32,837 |
| Of those, in the README | 2,552 | 687 |

**The tree grew by two fifths.** What was deleted is small beside what was added.

## What is gone

`git diff -M` deletes 17,174 lines from Rust files that are not tests. That overstates it: it counts code that moved into a new file, tests within a source file, blank lines and lone braces.

So we took each line of aa1cdfea that is outside tests and has a letter or digit, 87,216 in all. One is gone if no Rust file now has it, spaces and `pub` aside. **10,277 are gone.**
That leaves out a deleted line whose twin is elsewhere, and counts a line that was only edited.

| Where they were | Lines |
|---|--:|
| The store's engine: pages, runs and checksums | 749 |
| Its storage, snapshots and backups | 1,011 |
| The rest of the store, with the messages of format 1 | 824 |
| Its simulation, with its own check of single faults | 500 |
| Rechecks, their history, and late and owed failures, locally and on a farm | 1,099 |
| The rest of the farm's database, with its scheduler and its exchange of corpora | 938 |
| The worker, with its courier, spool and uploader | 638 |
| The rest of the farm, with its generator of load | 670 |
| The emulation of Linux, with its arena, paths and detection of hangs | 1,281 |
| Packing executables, and checking their histories | 440 |
| Counting instructions, with our own decoder; our own parser of Rust | 213 |
| Elsewhere, mostly scattered edits | 1,914 |

Without the last row, 8,363 belong to a mechanism that was redesigned. So the goal is met only if scattered edits count, or blank lines and braces do.
