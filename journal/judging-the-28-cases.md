# Judging the gate's 28 cases

## The problem

[The gate's design](learning-a-base-once.md) had never judged a planted bug, and of two harmless edits one was `undecided` and one did not finish. Reading had also found three ways in which it might pass a bug.

## Three false passes

Each is now pinned in `reprise/driver/tests/triage/receipts.rs` or `reprise/cli/tests/driver/gate.rs`.

| Suspicion | What we found | The fix |
|---|---|---|
| The variations of a whole plan clear a fragile new bug. | True on the toy: `inherited`. | It had been reverted. |
| An earlier receipt is confirmed by matching a variation's run against the original plan. | That is harmless, since a filter reads only the kinds of a plan's faults, which a variation keeps. But a filter with no probe was confirmed by any failure in its words, even one that needs none of its faults. So was one whose fault the base does not know. | The plan is first adapted to the base. If the filter has no probe, 16 lucks without each needed fault must all pass. |
| Inherited failures are not run again while the base has their symptom. | True. If the base has lost one of two bugs with a symptom, only the search could see a change bring it back. | The plan of each earlier receipt is run on the base. If its bug is gone there and shows on the change, that is a failure like any other. |

Running every inherited failure again would be exact, but each gate would then run those of all earlier gates, at about 400 for each. So a bug that never had a receipt of its own is still left to the search.

## Two needless `undecided`

- **A failure behind an inherited one.** The reverted comparison is back, for one case. The run must have gone past a violation, its shrunk plan must still go past that one, and the base's failure must come behind the same one. A new bug that can do without the old violation is not cleared.
- **A crash in the first boot.** A change that made a Python server crash at every restart was `undecided`, 0 to 0 in 2,048 variations. The shrinker had aimed the crash at a call of the first boot, and each variation delayed it past that call. Half of the variations now leave such a fault where it is.
  Our first guess was that the shrunk plan was too thin, and we wrote a comparison near the longer plan. The finding's record showed that this plan was among the roots already, so we took that out.

## Where a first gate's cost goes

We timed each step of `heartbeat-at-every-tick`, on a busy machine. Most filters take 2 to 15 core-seconds, and the gate learnt 31 before we stopped it, since one bug is learnt again for each symptom and each family of fault.
Five took 42, 78, 94, 98 and about 350, which is three times as much as all the others together.

**The limits count simulated events, and a history's check is no event.** The dearest filter had a limit of 15 million events, which is meant to be ten core-seconds. Its runs had 55,000 events, and took 0.5 to 1.8 s each where such runs usually take 0.04. We take the check to be the cause, since the base's bugs make histories hard and some of those runs gave up, but we have no profile of one.

| Option | Why not |
|---|---|
| Limit learning by CPU time. | A verdict would depend on the machine. For executables nearly every filter would be cut short, and the weaker receipt of the same plan would take its place. |
| Have a run report its checks' steps, and count those. | This is the fix to make. It changes what every build reports, and we did not get to it. |
| Drop the faults from a filter that has probes. | One filter would do for six. But the run without the needed faults is what shows a second bug in a long run. |
| Try a long failure without any fault before shrinking it. | The old bug may fail that plan too, and would then answer for a new one. |
| Delete `places.rs`, or `verify/extended`. | Each part has a test in which an edit only moves a bug. Without them that edit is blamed, or is called a fix. |

A comparison kept about two cores busy, whatever it was given, since a shrink is nearly serial. Symptoms are now judged side by side, with equal shares of the jobs. That gain is not measured by itself.

## All 28 at once on 32 cores

`cargo xtask gate --jobs 4 --at-once 28` gave 13 verdicts in the 760 s that it had, with the builds. The machine was full throughout. [The results](../docs/results.md#the-gate) have the verdicts.

## The question for many machines

On 32 cores, 28 gates wait only for cores: they need over 25,000 core-seconds, and half had no verdict after 13 minutes. That cannot show what else they would wait for, or whether a gate with 25 cores to itself answers in 90 s while others run.

**What do 40 gates at once wait for, beside a standing hunt with three open bugs, once cores are not short?** Ten gates of 25 cores need 256, so we use that many for under 20 minutes, with `reprise/farm/bench.py rush`.
