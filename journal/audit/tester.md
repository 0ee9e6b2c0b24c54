# The local tester's promises

[The audit](README.md) checked these by running the `reprise` command on small systems with planted bugs, while killing and pausing it, filling its disk and cutting its power.

*Design* is the design that came with the brief. *Guide*, *reference*, *limits* and *tutorial* are in `docs/reprise/`, and *promises* is `docs/promises.md`, all as they stood at 3b9bb35.
**Original** marks a promise as it stood before the named commit weakened it. The weaker wording is in the row above it.

## Commands

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T1 | Exit status 0 means that nothing was found, and 1 that a failure was found or reproduced. | design; reference | **broken**: tester-11 | held in the check, but review-334 is open |
| T2 | A command that could not do its job exits with 2, and so never passes. | design; reference | **broken**: tester-12, tester-13 | held |
| T3 | `--json` prints one object as the last line, with the fields in the design's table. Progress goes to standard error. | design; reference | held | held |
| T4 | Seeds have 64 bits, are accepted in decimal or hex, and are strings in JSON. Ranges are half-open. | design; reference | held | held |
| T5 | Bad arguments, profiles and plans get exit status 2, and never blame a correct system. | promises | held | held |
| T6 | `--bisect` turns 2 and 3 into 125. | reference | **broken**: tester-34 | held |
| T7 | `init` writes a working example, overwrites nothing, and joins a workspace. | README; promises | held | held |
| T8 | Documented flags exist. The README's example finds, shrinks and explains its bug. | promises; README | held | held |
| T9 | A JUnit report fails for each finding, and does not pass what was not checked. A clean hunt prints about ten lines. | promises | **broken**: tester-11, tester-12 | held |
| T10 | An `unsupported` run is neither a pass nor a bug, and does not stop `--first`. | promises; reference | **broken**: tester-36 | held |

## Hunting

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T11 | A correct system passes: "A change that keeps every promise must pass." | design | **broken**: tester-26, tester-28, tester-29 | held |
| T12 | `--seeds A..B` checks exactly these reference seeds. With `--guided` it checks none, and makes 200 short runs for each. | reference | held | held |
| T13 | **Original** (d3698cb): `--seeds` "means exactly those reference seeds". | design; reference | **broken**: tester-35 | held |
| T14 | `--budget` and `--seconds` stop the search. Shrinking can take several times as long. | reference | held | held |
| T15 | **Original** (c102623): "Stop after this much CPU time, or wall time." | reference | **broken**: tester-42 | held |
| T16 | `--first` stops at the first bug, after shrinking it. | design; reference | held | held |
| T17 | A hunt mixes both kinds of run, with about a quarter of the CPU for reference seeds. `--blind` and `--guided` make one kind only. | guide | held | held |
| T18 | `cpu_seconds` is the CPU time that the hunt used. | design; promises | held | held |
| T19 | The results and plans of a fixed range do not depend on `--jobs` or on timing. | promises; limits | held | held |
| T20 | `seeds` lists every failing seed. None is lost, and each result is recorded at most once. | brief; design | held | held |
| T21 | A failing short run that is listed is listed once, is an ordinary plan, and its ID is accepted in place of a seed. | guide; promises | held | held |
| T22 | "A failing short run is stored with its plan." Only the farm's design admits that a sample is kept. | guide; brief | **broken**: tester-41 | held |
| T23 | A hunt names the probes and faults that it never reached, including the kinds that the profile turns off. | limits; tutorial | held | held |
| T24 | **Original** (c102623): what it names as never reached is what it could have reached. | limits | **broken**: tester-45 | held |
| T25 | A profile needs no rebuild, and is stored with the results. With `only_faults`, seeds use exactly those kinds. | design; reference | held | held |

## Kills, pauses and disks

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T26 | Results are saved as the hunt goes. After Ctrl-C or `kill -9`, `--resume` continues, and counts each seed once. | guide; promises | held | held |
| T27 | The same after a power cut. | guide; promises | held | held |
| T28 | The same after a full disk. | promises | held | held |
| T29 | A build's process that is killed from outside is replaced, and its run is made again. That is no finding. | guide; promises; rules | **broken**: tester-27 | held |
| T30 | So is one that is stopped for five seconds. A pause of the driver or of a build changes no result. | guide; rules | held | held |
| T31 | Drivers can share a state directory. | promises | **broken**: tester-38 | **broken**: tester-38, by its newer reproduction in `tests/audit`; the original check held |
| T32 | A plan that a command has saved is not lost, nor is one destroyed by a save that fails. | rules; tutorial | **broken**: tester-3 | held |

## The corpus

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T33 | The corpus holds up to 4,096 plans, outlives an edit, and can be shared. `--isolated` uses none. | guide; reference | held | held |
| T34 | Deleting, damaging or locking the corpus costs only time. | guide; design | **broken**: tester-29 | held |
| T35 | A plan that no longer fits the system is repaired or dropped. | guide | **broken**: tester-28 | held |
| T36 | Every short run that fails or enters the corpus runs twice. | limits | **broken**: tester-40 | held |
| T37 | A hunt destroys none of the user's files in `--corpus DIR`. | rules; 2ae4343 | **broken**: tester-2 | held |

## Findings

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T38 | There is one finding for each symptom, and the counts add up. A rare bug beside a common one gets its own finding. | guide; promises; brief | held | held |
| T39 | A panic's symptom is its function, and its message's first line up to 100 characters, without numbers, quoted text and lists. | guide | held | held |
| T40 | **Original** (d3698cb): "no symptom is ever hidden". "Hiding a bug is a defect; listing one twice is only a cost." | guide; design | **broken**: tester-20, tester-21 | held in the check, but review-175 is open |
| T41 | If two bugs share a symptom and one is fixed, the next hunt reruns the finding's failures, and separates the two. | guide | **broken**: tester-16, tester-17 | held |
| T42 | `known` means that this build showed the symptom before, or that the earlier plan or its variations still fail. A matching symptom alone never makes a finding known. | guide | held | held |
| T43 | "A bug with a known symptom is still new": a new bug never gets a fixed bug's ID. The guide now admits that it can. | promises; docs/results.md | **broken**: tester-19 | held |
| T44 | `gone` means that the earlier plan and most of its variations now pass. A bug that is still there is not gone. | guide | **broken**: tester-14, tester-15 | held |
| T45 | Old IDs stay valid. | guide | held | held |
| T46 | `--ignore` counts and lists failures with that symptom, but they neither stop `--first` nor affect the exit status. A run counts once. | guide | **broken**: tester-18, tester-36 | held |
| T47 | **Original** (2860196): "`--ignore` hides no count". | promises | **broken**: tester-39 | held |
| T48 | A finding that is `gone` is not ignored. | guide | **broken**: tester-18 | held |
| T49 | `--properties` reports only those, besides crashes, hangs, failed assertions and nondeterminism. A run continues past a violation that it does not report. | guide; design | held | held |
| T50 | A profile's `[report]` is the same as `--properties` and `--ignore`. | reference | **broken**: tester-30 | held |
| T51 | Each kind of crash and hang is a finding, and is one seed's result. | reference; promises | held | held |
| T52 | A real clock, random draw, thread, file, socket, sleep or environment variable stops the run as `nondeterminism`. Printing is allowed. | limits | held | held |
| T53 | Each reference seed runs twice. A difference is a finding that names its source. | brief; limits | **broken**: tester-22 | **broken**: tester-22 is still open, though its test was not run here; the original check held |
| T54 | Clocks and randomness are simulated if the system asks for that. | limits; promises | held | held |

## Replay

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T55 | A failing seed replays to the same bytes and violation on the same build, anywhere, with a few exceptions. | promises; limits | **broken**: tester-31 | held |
| T56 | **Original** (71bfdca, f8525d5): the same, with no exception. | brief; design | **broken**: tester-31, tester-32 | **broken**: SIM-6, by its newer reproduction in `tests/audit`, and SIM-5 is open; the original check held |
| T57 | Replay checks itself: if a saved plan gives another hash on the same build, it exits with 2. | limits | held | held |
| T58 | A finding replays whatever becomes of the source. A copy of the state directory needs no cargo. A damaged build is refused. | tutorial; promises | held | held |
| T59 | The state that the generated CI workflow uploads replays when it is unpacked. | reprise/cli/template/workflow.yml | **broken**: tester-43 | held |
| T60 | An edit to a plan disturbs nothing before it. | promises; design | held | held |
| T61 | `--node`, `--state-at`, `--disk-at`, `--export` and `--debug-at` show the same run. An output file never replaces the plan. | guide; 212f874 | held | held |
| T62 | Replay gives the same bytes on a second real machine. | brief | not checked | not checked: it needs a second machine |

## Shrinking and explaining

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T63 | The smaller plan fails with the same symptom. | guide | **broken**: tester-24 | held |
| T64 | It is the failure that was found, "reduced to the faults that matter", and so it passes once its bug is fixed. | README; docs/results.md | **broken**: tester-23 | held |
| T65 | If a plan is `minimal`, the run passes without each of its faults. | guide; design | held | held |
| T66 | If shrinking stopped early, every output says so. | guide | **broken**: tester-44 | held |
| T67 | A hardened plan, and one that `verify --save` keeps, catches the bug in question. | tutorial; `shrink --help` | **broken**: tester-25 | held |
| T68 | `explain` takes any finding, seed or plan. By default it is one screen, and it cites true events. | guide; promises | **broken**: tester-37 | held |
| T69 | "The failure needs this" is said of a lost change only if the failure goes away when that change is kept. | guide | held | held |
| T70 | `--html` writes one self-contained page, which loads nothing. | guide; promises | held | held |
| T71 | The source that `--full` shows is the lines that ran. | guide | **broken**: tester-33 | held |

## Verifying

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T72 | `not_fixed`, with exit 1: the new build fails in the same way, and that plan is saved. An edit that only spoils the plan does not fool it. | guide; promises | held | held |
| T73 | It is also `not_fixed` if the new build fails "in a new way". | guide | **broken**: tester-7 | held |
| T74 | `fixed`, with exit 0: at least 20 variations show the bug on the old build, and nothing shows it on the new one. | guide | **broken**: tester-4, tester-5, tester-6 | held |
| T75 | A second bug with the same symptom is recognised only when probes or wording differ. Otherwise the verdict is `not_fixed` or `inconclusive`. | guide | **broken**: tester-6 | held |
| T76 | `inconclusive`, with exit 3: the old build fails too seldom, or is not at hand. | guide | held | held |
| T77 | After `--properties` or `--ignore`, a failure that was left out and has become common counts against the fix. | guide | held | held |
| T78 | `git bisect run reprise verify PLAN --bisect` finds the commit that brought the bug in. | guide | held | held |

## Builds and tests

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| T79 | A build is one static executable, and its ID is that file's hash. | reference | held | held |
| T80 | Builds follow contents, not dates. | promises; journal/stale-builds.md | **broken**: tester-8, tester-9 | held |
| T81 | Patches touch only a copy. | promises; design | **broken**: tester-1 | held |
| T82 | With `--patch`, the build is the tree with that patch applied. | reference | **broken**: tester-10 | held in the check, but review-174 is open |
| T83 | The same source gives the same optimised build in any directory. Both kinds of build give the same traces. | reference; promises | held | held |
| T84 | A `#[test]` fails if a seed does, with a shrunk explanation and a command that replays it. | guide | held | held |
| T85 | A story fails if a fault never fires, or if no run hits a probe that it `reaches`. | guide | held | held |
| T86 | `cargo test` runs the plans in `regressions/`. | tutorial | held | held |
| T87 | `zoo --check` checks that a plan fails with its patch, and passes without it. | guide | held | held |
| T88 | The figures of speed and cost, such as a seed in under two seconds. | brief; README | not checked | not checked. The seed of review-60, which is open, took 1.4 s in this run |
