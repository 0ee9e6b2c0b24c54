# Joining the symptoms of one bug

## The problem

We set out to cure extra findings, and found something worse first. Three bugs planted together
(set A below) gave one finding of 1,679 seeds and two of 4: **all three had been merged.** Variations
of any plan woke `forward-unsynced-entries`, which needs no fault. Its seeds were spread over three
classes, so none looked as common as the bug was, and under a short profile a shrunk plan is much of
a seed. In set B, one symptom of `copier-commits-past-match` went into another bug's finding.

Signatures and shrunk plans were recorded once, and rules were then compared on the records.

## Better evidence

A variation rerolls all luck, and so mostly loses the bug. We tried smaller changes on the late
symptoms of `copier-commits-past-match`, and on set A, 12 to 16 runs of each.

| Change | Result |
|---|---|
| New luck after the fault, a longer fault, or a later burst | Mostly the same symptom again, or the flood. Dropped |
| New luck just before a fault, the fault moved by milliseconds, or a third of the clients dropped | Other symptoms of the same bug in up to 6 of 16. Kept, as *nudges* |

With 80 runs a sample that bug still had two findings; with 320, one. Those cost about 4
core-seconds a sample, so the search stops at 128 if no other symptom has shown. The runs of lesser
plans, which were meant to prove a link, are gone.

We did not build running on past a broken check. It would show that a bug *can* end in a stale read,
as nearly any can, and not that a given stale read is its.

## The rule

A flood shows in every plan's variations, but its own plans do not turn into somebody else's
symptom. So **two classes that turn into each other are one bug.** That joins a flood's own
symptoms, which no comparison with the rate in seeds can, and we then know how common the whole
flood is. One way alone must beat that rate, with an allowance for the plan's length. It is followed
only to the likeliest class: one plan of `snapshot-rename-unsynced` woke another bug in 6 of 320
runs, and its own in 29.

| Bugs | Failing seeds | Findings before | After |
|---|--:|--:|--:|
| Ten common bugs, each alone, in up to 200 reference seeds | 27 to 62 | 13 | 10 |
| A: `forward-unsynced-entries`, `boot-commits-whole-log`, `snapshot-keeps-recent-changes` | 1,687 | 3, with all in one | 3, one each |
| B: `start-on-majority`, `timed-out-write-refused`, `copier-commits-past-match`, `boot-trusts-page-cache` | 1,849 | 7, one of them mixed | 7, none mixed |
| B on other seeds, with three samples of each class | 1,861 | | 4, one each |
| C: `boot-commits-whole-log`, `snapshot-rename-unsynced`, `resend-acked-by-middle`, `lost-probe-never-repeated` | 526 | 5 | 4 |

The rule was made on these records, all but the fourth, and bugs were told by their known symptoms.
Five of the ten had one class, and were last measured with 80 runs. B is why each class now gets
three samples before any gets an unusual one. In C, `resend-acked-by-middle` has the symptom of
`boot-commits-whole-log`, and no finding of its own, before or after. With only the first seed of
each class shrunk, `forward-unsynced-entries` alone has two findings, and A has five.

## A combination that the rule had not seen

With the code final, `reprise hunt` ran once on four bugs, until 50,016 of 99,036 seeds had failed.
None was dropped. It took 4,315 core-seconds, of which 645 went on 194 samples. The profile has 12 s
of faults, five times as dense, and slow syncs. It makes snapshots rare, through wide ranges of
`checkpoint_bytes` and `log_retain_bytes` that were chosen by counting failures on other seeds.

| Bug | Property | Findings (seeds) |
|---|---|---|
| `forward-unsynced-entries` | durability, and an invariant | 3 (49,451 with three symptoms, 77 and 1) |
| `snapshot-rename-unsynced` | durability | 1 (31) |
| `lease-ignores-suspension` | lease | 1 (339) |
| `stale-append-accepted` | membership, and two invariants | 3 (72, 40 and 5) |

The first two are 1,600 to 1 apart, or 910 to 1 counting only breaches of durability. Up to 12 members
of each class in each finding were run on the single-bug builds. A patch shifts the schedule, so 40%
of them failed alike on none; the rest all failed on the build in their row, and on no other.

**Each bug has a finding of its own, but there are 2.0 a bug, and the aim of 1.5 is still missed.**

- The symptoms of `stale-append-accepted` turn into each other in 0.6 and 0.9% of runs, under the floor
  of 1%. Accepting four times chance instead, tried on the record of the first 30,000 failures, joined
  only the smallest of the three. That was not worth another threshold.
- The 77 were split from their own flood, and the flood then swamps them, so nothing joins them again.
- The single seed's plan turns into the flood in 41% of runs. The rare bug's plans do so in up to 63%.

## Names across builds

`boot-trusts-page-cache` and `snapshot-rename-unsynced` have one symptom, so after one had been seen
the other was called known. A cause now holds the words of its summaries, which differ for those two.
Hunted in turn they got two IDs, and each kept its own on other seeds.

Four bugs were hunted to their first finding before and after other changes to the store. Three kept
their IDs. `forward-unsynced-entries` showed another symptom first, which was called new.

Bugs with the same words too, such as the three that make logs diverge, still share an ID. Running the
known finding's plan might tell them apart, and all four of those plans did still fail. But an edit
can also make a plan pass, and then a known bug would be called new. That was not built.

## More samples in a short hunt

On a later store, six common bugs were hunted alone for 200 seeds, and gave 4, 2, 1, 1, 1 and 1 findings.
A hunt that short affords one sample of each class. So we let it take three whenever a plan of one
finding had been seen to fail as another (`b96903e`).

| Hunts | Findings before | After | Core-seconds |
|---|--:|--:|---|
| Two bugs, each alone, three hunts of 100 seeds each | 10 | 7 | 558, and then 627 |
| Four bugs together, 200 seeds | 6 | 5, **one of them mixed** | 161, and then 184 |

The four were `boot-commits-whole-log`, `snapshot-keeps-recent-changes`, `lost-probe-never-repeated` and
`boot-trusts-page-cache`, told apart by their known symptoms. The first two can both make replies differ.
The third sample of that class seems to have been the first bug's: 60 of its 256 variations executed a request
twice, against none of the other two's 256. Pooled, that was enough to merge the class with the wrong bug.

Any long hunt could have done the same. So from three samples on, **the 1% must hold without the sample that
turns most.** On the same records that undid the mixed finding, split off three seeds of another, and
changed none of the eight hunts of single bugs. That left 7 findings for the four bugs, against 6 with
fewer samples, so the extra samples were taken out again. With one or two samples the danger remains.

Longer hunts do better. The four together gave four findings in 1,000 new seeds, under either rule, and
the two alone gave two each in 1,500, the second of a single seed. The flood of 50,000 was not run again.
