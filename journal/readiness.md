# Faults count from readiness, and a slow recovery gets a longer calm

## The problems

- A fault could strike before an SDK's `setup_complete`, and so fail a set-up that has no retries.
- `warm_up` dropped the faults before it, and a slow start wasted them. A planted lost write failed 478 of 969 short runs with no wait, 45 with a start of 8 s, and 182 with a `warm_up` of 8 s.
- MinIO failed `liveness` with a calm of 15 s, and passed with one of 150 s.

## Two clocks

Readiness differs from run to run. The shrinker, the search and `explain` compare a plan's times with a run's in some hundred places.

| Option | Why not |
|---|---|
| Generate faults after the trial run's readiness | A slower run still gets a fault too early, and the shrinker would move faults there. |
| Run to readiness, then start again with a shifted plan | It pays for every boot twice: 9 s of CPU for ZooKeeper. |
| Report true times with an offset | Every one of those places must subtract it, and a run that dies has no outcome to carry it. |
| **Stop the plan's clock during the set-up** | Chosen. |

The world takes a delayed copy of the plan at readiness, and times are converted where they leave it. The driver did not change.
The cost is that a trace shows the whole set-up at one instant. The test for a standstill and the allowance of events use true time.

## What readiness is by default

Waiting for the first successful call needs no configuration, but it would hide the bugs of a first start, such as fjall's and redb's during creation.
So stated conditions always hold, and otherwise nine runs in ten wait, and only if the trial run's start took over half a second.
The choice is a setting whose default is off, so a saved plan keeps its meaning, and a quick system runs as before.

| Start | Short runs that show the lost write |
|---|--:|
| None | 400 of 778 |
| 8 s | 332 of 783 |

That loses 18% of the hits, where it lost 91%. The runs that do not wait account for about half of that.

## Knowing that `setup_complete` will come

The trial run went on to `ready_within` only if an SDK had written something, so a silent set-up of 50 s met faults. Going on always would multiply the cost of every build.
Going on once the SDK's file is open misses a program that opens it only to write that line. So the trial also goes on if any of the build's files or arguments names
the SDK, as a program must to find its output. A wrong match costs only a longer trial. For a program that hides the name, see [KT-43](bugs/kt-43-hidden-sdk.md).

## The calm

Raising every calm to 150 s would make each passing run five times as long. `last_progress` needs a measure of progress, which an unknown program lacks.
So a run that would fail `liveness` has its calm doubled, up to `recover_within`. The limit is absolute, so the verdict does not depend on a calm that the search has shortened.
The search counts a lengthened calm as a retry. Otherwise its short calm would shrink to nothing, and leave no time to read a lost write.

Moving the check's windows alone would have made false passes: a stuck call became old enough to be excused, and a client that ran out of attempts
counted as finished. Excuses are therefore judged by the first deadline.

A small program that recovers after 20 s or 150 s now passes. MinIO's slow recovery did not come up again in 14 seeds, so the remedy was not seen to work on it.

A stuck run now simulates nine times as long. One such seed of MinIO, whose drives were never formatted again after power cuts, made a hunt of three seeds cost 719 s of CPU. Shrinking such a finding is as much dearer. `recover_within` bounds it.

## Not built: quiet periods

Ending faults early is hard, since held packets, pauses and stalls have already been scheduled. A simpler design is for the command to stop new faults and to return only once those in force have ended.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

For `liveness`, each machine that prints a history, in this run or in the one without faults, must have a call succeed in the second
half of the calm. If its last read or its last write is unanswered, or they keep failing, one of that kind must succeed in the last quarter.
A call that faults left unanswered is excused if, in the run without faults, its machine made that kind only now and then.
A system with clients must also show that it serves: a call succeeds, or a client reaches an assertion after a reply. The nodes' assertions count
if all clients have ended. Otherwise the run fails as `no work shown`. If no call succeeds late in the calm, a run also fails when a client has exited that
keeps running without faults, or when clients that print no history get no more replies.

A `liveness` finding lists every thread, with what it waits for and its stack.

A system may only be slow. So before a run fails `liveness`, its calm is doubled again and again, up to `recover_within`. A run that
recovers in its planned calm is no longer for this. The statistic `lengthened_calms` counts the runs that needed more.
