# Checking the tester from outside: declarations, the gate and changed tests

The checker wrote none of the code that it checked. Every judgement here is model-labelled. The machine was overloaded fourfold, so only CPU times are given.

## Two wrong verdicts: one fixed, and one in part

**A second probe made a declaration wider.** Declarations shared the rule for learnt probes, by which a failure must miss *most* of them to be another bug's.
A script with two bugs failed its hunt under `probes = ["forgets"]`, and passed under `["restarts", "forgets"]`. A declared bug now needs every probe.
The mark is not stored, since a goal already lists its declarations. Each of the store's names one probe, so its hunts are unchanged.

**The gate blamed an edit that only repeated a sync.** The base had a missing sync of the directory. Of 17 gates, 2 said `introduced`, once for "99 failed here and 76 on the base".
Both plans counted calls, in `after_calls` and in a crash point's `skip`. No variation changed that count, so each struck one call earlier in the change's code than in the base's.

| Option | Outcome |
|---|---|
| Vary the counts in every comparison | Not built. It would move `verify` too, and for a window of one call the plans that keep the count still outvote the rest. |
| Look for a count that fails only on the base, as for moved nodes | Not built. One such plan would clear any new bug with that symptom. |
| **Before blame, draw the counts afresh in independent variations** | Chosen. Only the base's failures can clear, by the usual factor of four. |

One of the two false alarms repeated from its state directory, and passes now. A real second bug beside that edit was blamed in 4 gates of 4.
**But 1 of 24 fresh gates still blamed the harmless edit,** which is too few to show a lower rate. Its fault waited for a twelfth call, which only the change made, so it never fired on the base.
That is a known issue. Leaving out the variations whose fault fires on one build alone might end it, but would also clear a fault that waits for new code. It was not tried.
The price is a case of a documented blind spot: a new window of a few calls, beside an old one with the same symptom that the edit has moved, may be cleared.

## Known issues

**`slow-link-stays-in-chain` with its first plan.** The zoo's plan had been given a steady delay, because `zoo --check` failed the erratic one. The new plan proves the bug, but it is an easier input.
We tried to narrow the declaration's probe by how often all of a node's links seem sound while replies are late: once, or in a tenth, a fifth or a third of the ticks.

| Runs | Failed | Reached all four probes |
|---|--:|--:|
| The first plan with the bug, 24 lucks | 24 | 24 |
| The first plan on the clean store, 24 lucks | 0 | |
| 252 other erratic delays on the clean store | 26 | 26 |

So that family separates nothing, and no other was tried. The first plan is back as `zoo/slow-link-stays-in-chain.erratic.json`, in a test that is expected to fail.

**An executable's probe is not counted in the event that fails.** So a `sometimes` straight before the broken `always` cannot be declared. The hunt warns and ignores nothing.

## What held

| Tried | Result |
|---|---|
| The 13 small cases from public reports, each with its own script | All are right. `sqlite-wal-reset` found its race in 117 core-seconds. |
| The README's commands | The store passes a hunt of 58 core-seconds, and the Raft bug is found and explained. Redis passed a first hunt of 25 core-seconds, and failed after 17 more. `scripts/test` was not run. |
| A state directory of aa1cdfea, with a violation, a panic, short runs and an interrupted hunt | `findings` and a `report` lose no field of their JSON. `replay`, `explain`, `shrink`, `--ignore` and `--resume` work. |
| A declaration of 2e34f610, with no probe | Exit status 2, with the remedy. As the base of `hunt --base main` it is accepted, and its bug is `inherited`. |
| The service of `init` with three planted bugs of one symptom: a missing sync, a skipped save and a swallowed disk error | Right in 7 hunts with `--ignore`, 2 with a declaration, 7 other gates and 3 of `verify` |
| Node, compiling and deoptimising 25 generated functions; Java, through 12 changes at a hot call site | 6 and 3 seeds pass, with every result checked. A Java loop on `onSpinWait` is the known issue of generated code. |
| Six shapes of waiting loop and a spin lock, at `-O0`, `-O2` and `-Os` | All 18 pass. An endless wait with `pause` is `unsupported`, after 110 core-seconds and not 60. |
| `names_keep_order` | A program that relies on it passes 457 short runs with it, and fails without. With two steps swapped it fails with it too. |

A missing sync lies on the usual path, so a probe there is "no sign", and one for a lost rename missed about two failures in five. Only a probe for any restart let that bug be declared.
Such a probe says no more than the plan's faults do, and executables need none. So the rule makes an author think, but a twin with the same words and faults can still hide. The messages and the guide now say what to do.

## The changed tests since 2e34f610

| Change | Judgement |
|---|---|
| `tests/audit/store`, now `store::slow::rack` | Read side by side, and not run. Limits, loads, faults and the judge's rules are the same or stricter. Ballast is now written one batch at a time, and not four. Only redis-py's `scan_iter` was lost, and is now in the server's `client.py`. |
| `zoo/slow-link-stays-in-chain.plan.json` | Weaker; see above. |
| `zoo/count-has-no-time-limit.plan.json` has faster reads and a shorter timeout | The old plan was wrong: the clean store met a declared symptom under 5 of 96 lucks, and under 4 with the protocol of 2e34f610. Its reads took only 77 ms. The new one was not run. |
| `lottery.patch` names a probe | As strict. Every run reaches it, so the twin is still hidden from all but the gate. |
| `races.rs` loses a `should_panic`; `store::operator`; `tree_tests.rs` | Stricter, or the same |
| `scripts/test` | The same steps in another order. The database's check now runs beside the compilers, at a higher priority. |
| New tests in `triage/declared` (two), `triage/origin` and `driver/gate` | Each of the four fails once its fix is taken out. |
