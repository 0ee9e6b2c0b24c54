# One finding for each symptom

## The problem

At `355af21`, grouping tried to give one finding for each bug. It merged two symptoms if variations
of one's plan showed the other, and split a symptom if a failure lacked a feature that the rest had.
That took about 900 lines, tuned on the zoo. On bugs that it had not met, it hid things:

- In a store on `omnipaxos`, 1,116 seeds with diverging logs were listed under a lesser symptom.
- After a common bug was fixed, its finding stayed "known", because a rare bug had the same symptom.
- An ID was a hash of the symptom, so a new bug with an old symptom was "known" too.

Hiding a bug is a defect, and listing one twice only costs time. The old rules had that backwards.

## The options

| Option | For | Against |
|---|---|---|
| Keep merging, but show each symptom inside its finding | A shorter list | Nobody can predict the merges, and one ID and label must cover two bugs when a merge is wrong. |
| Separate bugs by coverage | Might split one symptom's bugs | On 155 shrunk failures, purity was 0.80 to 0.88, against 0.76 to 0.79 for a random split. |
| **One finding for each symptom, and let fixes separate bugs** | One sentence; no symptom can vanish | A longer list. Two bugs with one symptom share a finding until one is fixed. |

We chose the last. `fb7d2cf` replaced the old rules, and the extra shrinking that fed them, which had
up to 15% of a hunt's CPU time.

That leaves the question of what "known" means. A finding now stands for the bug in its shrunk plan,
and the next build is asked whether it has that bug. The shrunk plan alone cannot answer, since it
often passes after any edit. So shrinking also finds a list of variations with fresh luck, and counts
how many fail. The finding is known if its plan fails again, or half as many variations do.

The first version varied the shrunk plan for one generation. For a bug that fails 61% of seeds, only
1 of 192 variations failed, and for its second symptom none did. `2335697` varies for up to four
generations, and falls back on the original plan, cut off at its failure. Falling back on the uncut
plan gave more failures, but a whole seed meets the build's other bugs too, so we did not keep that.

## The measurement

`cargo xtask grouping`, and `--baseline` for `355af21`. Both drivers hunt the same executables: 12
mixes of 3 to 5 bugs, in chainkv (4 mixes, 1,000 seeds), `raft` (2) and `omnipaxos` (6; 2,000 seeds
each). Mixes 0 to 5 were run while the rules were written. Mixes 6 to 11 were first drawn after
`2335697` had fixed them, from the same lists of bugs. Each was run once with those rules.

| | Mixes 0–5: `355af21` | `2335697` | Mixes 6–11: `355af21` | `2335697` |
|---|--:|--:|--:|--:|
| Bugs that fail a seed | 24 | 24 | 27 | 27 |
| Symptoms out of sight in the first list | 7 of 30 | **0** | 14 of 39 | **0** |
| Bugs visible in the first list | 13 | 14 | 18 | 17 |
| Findings for each visible bug | 1.8 | 2.1 | 1.4 | 2.3 |
| Findings still known after an unrelated edit | 17 of 23 | 25 of 30 | 21 of 25 | 29 of 39 |
| Bugs never shown, when fixing the top finding each time | 0 | 0 | 0 | 0 |
| Findings that repeat a bug and symptom | 0 | 0 | 0 | 0 |
| "Known" findings with a fixed bug's ID | 15 of 39 | 3 of 41 | 13 of 48 | 7 of 68 |

The unrelated edit is the harshest that fixes nothing: it changes every random draw in every run.

## What was missed

- **A quarter of the held-out findings did not stay known** after that edit, and `355af21` lost fewer,
  since a matching symptom was nearly enough for it. Nine of the ten were in chainkv, and eight of
  those had 12 seeds or fewer. Such a finding is listed as new, which errs on the side of attention.
- **Fixed bugs are still blamed at times:** 10 of 109 "known" labels, down from 28 of 87. Both counts
  are too high. When no single bug fails a shrunk plan, the benchmark blames the commonest bug whose
  removal makes it pass, and a patch can do that merely by shifting the schedule. Five of the seven
  held-out cases blame one bug for properties that its own patch does not list as broken. The same
  error lowers "bugs visible". A better benchmark would ask the blamed bug to show the symptom alone.
- **"Unusual failures first" did not help.** Where a finding hid a second bug, the sample's first 32
  failures included it 30 times in 70, and the lowest 32 seeds did so 31 times (held out: 20 and 26 of
  47). We had expected the sample to win. What does separate bugs is running all of a finding's failures
  again after a fix, which 8 core-seconds allow for hundreds of `raft` seeds but only dozens of chainkv's.
- The widest ratio of rates in a mix was 361 to 1, not 1,000 to 1.

## Hunting past a known bug

`--properties` and `--ignore` could have filtered results in the driver. But a run ends at its first
violation, so a bug that fails nine seeds in ten would still have hidden what came after it. They are
a field of the plan instead, which also gets them to a farm, a shrinker and a replay for nothing. The
simulator goes on past an unreported violation from `observe`, which only watches. It does not go on
past one from `drive`, where the clients may have dropped an event and would later look stuck.

## Which failure is shrunk

A hunt shrank whichever failure of a symptom was recorded first. A test that hunts the same seeds twice failed once because of that.
My first guess was that the test assumed too much (`2cdb09d`), but the promises say that results do not depend on `--jobs`, so I restored it.
Twelve hunts of the same 50 seeds, with 1 to 23 jobs, gave nine different plans for one finding. Since `cf537a7` they give one.

Shrinking still starts at once, so that a long hunt shows a plan early. When a local hunt of a fixed range ends, the lowest failing seed
is shrunk too, unless it was already, and its plan is kept. That can cost a further shrink for each finding. The farm does the same once every seed has a result.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

| Failure | Its symptom |
|---|---|
| A violation | The property and the check's wording, such as `linearizability: stale read`. |
| A panic | Its function, such as `Log::open`; its *site*, a hash of the code that panicked, which edits elsewhere leave alone; and its message's first line up to 100 characters, without numbers, quoted text and lists. In a dependency, also the file and line. |
| A bad memory access, `abort` or `exit` | Its function and its site. |
| An endless loop | Its handler, its function, and the site of the outermost loop around it there. |
| Nondeterminism | Its source. |

A run has one symptom: its nondeterminism if it has any, and otherwise its first failure. `--ignore` looks past that.
So a bug with three symptoms is listed three times, and symptoms are never merged. Two bugs with one symptom
share a finding until you fix or ignore one of them.

Only `verify` runs every recorded failure, and only it closes a finding. Later hunts still run a closed finding's shrunk plan, and mention it only if it is back.
They also run the plans that `verify` put down to other bugs, so those become findings of their own. On a build that has shown it, a finding is never closed.

Another common bug with the same symptom and wording can keep a fixed finding `known`. A very rare bug may return as `new` after an edit that
fixed nothing. Old IDs stay valid.
