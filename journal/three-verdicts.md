# Verifying a fix: compare two builds under fresh luck, and admit when that shows nothing

## The problem

355af21 answered `fixed: true` whenever nothing failed, even if its variations had never made the old
build fail either. `cargo xtask bench-verify` shrinks one failure of each planted bug, and verifies it
after two edits. One changes every random draw and shortens the store's tick by 4%, and fixes nothing.
The other is the real fix with the same shift. 355af21 called 3 of 41 unfixed bugs fixed.

## The options

| Rule for "fixed" | Problem |
|---|---|
| Nothing fails (355af21) | Wrong for the deepest bugs, which matter most. |
| Nothing fails, and the old build failed 5 times | An unfixed build passes about 1 time in 100. |
| Nothing fails, and the old build failed 20 times (chosen) | Deep bugs are inconclusive unless the search makes them fail often. |

Each variation has fresh luck and runs on both builds. If the edit only changes luck, a variation
that fails on one build alone is as likely to fail on either, so 20 to 0 has a chance of one in a
million. An edit can also change timing. So each variation is also delayed by up to a second, half of
them run up to 10% faster or slower, and their children inherit neither change.

## Making the old build fail often

Variations are derived from those that failed or hit most of the same probes. The first version
(c70bed0) chose parents by their children's failure rate. Load then grew from one generation to the
next: one bug used its whole budget on 448 variations and got 16 failures. Choosing by failures for
each simulated event, and dropping load from the calm, gave 43 failures in a quarter of the CPU time
(from a plan that a newer shrinker had made, so the two changes were not measured apart).

## Results

Measured at 7cb9607. The 41 bugs of 355af21 alternate between the first two rows, in order of name.

| Bugs | Unfixed, called fixed: 355af21 | Now | Fixed, called fixed: now |
|---|--:|--:|--:|
| 21 used in development | 2 | 0 | 19 |
| 20 held out | 1 | 0 | 15 |
| 10 in OmniPaxos, held out | 0 | 0 | 10 |

That is 44 of 51 real fixes, or 86%, and 25 of the 30 held out. The other seven were inconclusive:
the old build failed 0 to 12 times in 5,500 to 8,200 variations. Confirming a fix of the 41 took a
median of 35 core-seconds, against 28 before, and at worst 316.

## Another bug with the same symptom

Remaining failures are put down to another bug if they all lack a feature of the first (its symptom,
its wording or a probe), and chance cannot explain that. This works in the toy system's tests, and was
not measured on planted bugs. In one trial with two Raft bugs, it told none of three findings apart. A
run that panics reports no probes, so the rule has nothing to go on. The answer was "not fixed",
although failures fell from 28 to 1. `verify` now points out such a fall, but it cannot tell a second
bug from half a fix.
