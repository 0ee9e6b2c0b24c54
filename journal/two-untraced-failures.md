# Two failures that nobody had traced

The README said that hunts of the clean store had once met a stale read after all five disks were rolled back, and a recovery that dropped data. Both plans had been lost.
[An earlier reading](checks-against-the-promises.md) put the first outside the model, and the second down to the check.

## The stale read was a real loss, and is fixed

It was met on 042ce154. **The earlier reading was wrong.** That commit's fault budget withheld any rollback that would have left no intact replica, so a plan that named all five disks rolled back only four.

`regressions/only-a-blank-member-is-not-rolled-back.json` is such a plan, and a later hunt found it. On 042ce154 it breaks `durability`. With only `linearizability` reported, it gives the lost symptom:

    linearizability: stale read, by lease
      no order of the operations explains why GET r14 gave nil rather than vdc1b35a4

The fifth node was intact, but its disk still counted as blank, and it gave its copy up to the four older ones. f631d253 fixed that 53 minutes after 042ce154, and nobody connected the two.
The plan passes on a6fa9295 and today. The zoo has the bug as `intact-copy-yields-to-old-disks`, and a story in `overtaken_recoveries.rs` fails with that patch.

## The recovery that dropped data was not met again

It was met once on a6fa9295, as `runbook: recovery drops what its disks held`, and only its luck was kept.

That build was given 975aa4d3's fixes of the checks, and a second symptom for a run that only the old check would fail. `regressions/paused-head-starts-an-old-recovery.json` gives that second symptom.
In it, a paused head logs the START of a recovery that a later one has overtaken, and nobody takes it. The old check held that START to what the later `recover` had shown. Nothing is lost, as the other story in `overtaken_recoveries.rs` shows.

So a6fa9295 did have a false alarm with this very wording. That it was the one which was met is likely, and cannot be proved.

## Hunts

Guided hunts reported only `runbook`, `linearizability`, `durability`, `agreement` and `money`. The variant `operators` had a share of 60 or 100, in place of 11.

| Build | Core-hours | Short runs | Failures |
|---|--:|--:|--:|
| 036e4825, with 65f70d72 and the two fixes of 975aa4d3 that concern lineages | 1.5 | 154,886 | 0 |
| a6fa9295, with all of 975aa4d3 | 2.1 | 247,134 | 0, of either symptom |
| Today's store | 2.0 | 177,448 | 0 |

These show little. 036e4825 still had the first bug, and its hunts missed that too. The plan needs its rollback within a few milliseconds, and at most 1 of 64 variations failed on 042ce154.
