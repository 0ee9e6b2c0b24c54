# Finding chainkv's bugs through its executable alone

The simulator could run the real `chainkv`, but no hunt had shown that it finds bugs there. So bugs were
planted in the real host, which the handler build never runs, and some of the zoo's were hunted both ways.
All the executables are compiled from c65095b.

## Bugs in the host

Eight were written, and six were found. `cargo xtask executable-bugs` repeats those six, from
[their patches and plans](../examples/chainkv/bugs). Each figure is the core-seconds of one
`hunt --first`, shrinking included, on runtimes from 1a67c33 to 135d35a. The last of each row is that
command's.

| Bug | Kind | Reported as | Core-seconds | Faults after shrinking |
|---|---|---|---|---|
| `reopened-log-is-not-synced` | missing sync | `liveness` | 69, 50, 43, 24 | 4, 3, 3, 2 |
| `directory-is-not-synced` | missing sync | `liveness` | 46, 34 | 3, 3 |
| `sync-skips-overwrites` | missing sync | `liveness` | 51, 27 | 3, 1 |
| `pool-locks-in-two-orders` | lock inversion | `deadlock`, with both stacks | 8, 18, 28, 26 | 2, 2, 1, 2 |
| `answer-is-counted-before-it-is-queued` | race | `program_panic` | 30, 50, 36, 23 | 1, 2, 1, 1 |
| `reused-buffer-keeps-old-reply` | stale buffer | `linearizability` | 89, 17, 118, 160 | 2, 2, 2, 2 |

Two were missed in 400 core-seconds each, and were not kept, because no plan shows them. In one, threads
share a file's position, with `seek` and `read` in place of `pread`. In the other, the clock stops during
a suspension. The store without a planted bug passed the same hunt.

`reprise verify` on the lock inversion said `fixed` after the real fix (42 of 384 variations failed before
and none after, in 205 core-seconds). After an edit that only added a log line and changed a timeout, it
said `not_fixed`. That was the easy case, since the finding's own plan still failed.

## The zoo, both ways

Sixteen bugs that clients can see were chosen before any was hunted, mostly from those that blind seeds
reach often. Two of their patches did not apply to c65095b. Each cell has the core-seconds of three
trials, capped at 150, with `--properties linearizability,liveness` and no shrinking. The runtime was
1a67c33. The handler builds are c65095b's incremental ones, which are slower than optimised ones.

    cargo xtask executable-bugs --zoo NAME,...
    cargo xtask search-cost run --builds target/xtask/executable-bugs/builds --only NAME,... --trials 3 \
        --cap 150 --properties linearizability,liveness --label guided --out rows.jsonl -- --guided

| Bug | Executable, blind | Executable, guided | Handlers, blind | Handlers, guided |
|---|---|---|---|---|
| `boot-trusts-page-cache` | 29, 77, 111 | 6.2, 13, 23 | 77, 111, 126 | 2.7, 3.5, 3.8 |
| `confirming-never-gives-up` | 5.5, 14, 20 | 3.0, 3.4, 4.8 | 20, 27, 32 | 0.4, 0.6, 0.6 |
| `copier-commits-past-match` | 12, 23, 77 | 32, 38, 66 | 3.5, 6.7, 15 | 0.7, 5.1, 6.4 |
| `lease-ignores-suspension` | all missed | 24, 105, missed | 104, missed, missed | 0.2, 1.2, 1.9 |
| `lost-probe-never-repeated` | 40, missed, missed | 59, missed, missed | 1.3, 2.6, 6.5 | 0.2, 1.0, 1.3 |
| `partial-write-sent-whole` | all missed | all missed | 4.5, 6.1, 10 | 2.1, 3.1, 28 |
| `reads-before-backlog-applied` | 39, 81, missed | 114, missed, missed | 1.5, 2.1, 4.9 | 1.0, 1.7, 2.8 |
| `silent-tail-not-waited-for` | all missed | 38, missed, missed | 12, 92, 113 | 0.3, 0.5, 0.9 |
| `snapshot-keeps-recent-changes` | 2.9, 7.6, 16 | 11, 23, 37 | 2.4, 6.5, 9.5 | 1.2, 1.3, 2.6 |
| `snapshot-rename-unsynced` | all missed | all missed | all missed | 23, 36, 37 |
| `start-on-majority` | all missed | all missed | all missed | all missed |
| `synced-covers-unsynced-entries` | 17, 96, missed | 24, 47, 70 | all missed | all missed |
| `tail-commits-on-own-sync` | 28, 62, 71 | 7.4, 10, 13 | all missed | all missed |
| `timed-out-write-refused` | all missed | 24, 32, 33 | 1.2, 1.7, 3.4 | 0.1, 0.2, 0.3 |
| **Bugs found at least once, of 14** | 8 | 11 | 10 | 11 |
| **Trials that found it, of 42** | 20 | 26 | 28 | 33 |
| **Geometric mean, with a miss as 150** | 67 | 46 | 25 | 4.1 |

Guidance gains a factor of six on handlers, and only 1.5 on the executable, which has no probes, roles or
buggify sites. The surprise is the other way round: two bugs that acknowledge an unsynced write were found
only through the executable. Why the handler build's clients never see them was not looked into.

## What had to change

**Settings.** With production's sizes, a run of 15 seconds never makes a checkpoint or sends a snapshot.

| Option | Why not |
|---|---|
| Write small sizes into the example's configuration | Production's sizes would never be tested, and no finding could say that it needs small ones. |
| Larger values or more load | Every run would cost more, and 32 MiB of log is still out of reach. |
| **`[settings]` in the TOML file, filled into arguments, environment and text files** | Chosen. They are a plan's ordinary settings, so seeds vary them and shrinking resets them. |

The options were reasoned about, and the zoo was hunted only with the last.

**Panics.** chainkv's panic hook logs JSON from another thread, so its panics were not findings at all. Now
any line with `panicked at FILE.rs:LINE` is one, and its stack is that of the thread inside the hook.

**Explanations.** The first ones were mostly JSON and escaped bytes. A JSON log line now shows as its
message, and binary data as its length, its start and any words in it. Each send and disk call names the
program's three innermost lines and its thread. Failed lookups under `/lib`, `/usr`, `/proc` and `/sys` are
left out of traces. Followed texts were already found in TCP bytes and files.

**Failed starts.** The symptom now ignores quoted words and JSON's own fields. In 600 seeds of Redis, all 30
refusals to start were one finding.

**The trial run** of a new build now has the watchdog. An endless loop costs it 6 s, and is left for the
hunt to report.

**Wasted writes.** Some of the writes around each fault went to the machine of a client program. That was
fixed in c489110, after the zoo's trials.

## What is still poor

- A `thread_stall` fault shrinks to a window of time, and not to the one stall that matters. In the race's
  explanation that stall is one line among many, some of them inside the panic hook.
- A reply that the Redis clients cannot parse is reported as the value 4294967295.
- A deadlock is explained under the promise "Every handler returns", though an executable has no handlers.
- A loop that only reads memory is taken for a thread that waits, so time passes and `liveness` fails. It
  is not reported as `program_hang`, unless it has [no way out](empty-loops.md).
