# Finding a rare bug inside a flood with its very symptom

## What tells them apart

We listed, from single-bug builds, what share of each bug's seeds has each feature.

| Flood, rare bug | Feature | In the flood | In the rare bug |
|---|---|--:|--:|
| A repeated request is executed again, `boot-commits-whole-log` | `session.repeated_request` shortly before | 100% | 56% |
| `boot-trusts-page-cache`, `snapshot-rename-unsynced` | `log.sync_failed` shortly before | 78% | 4% |
| | "no valid batch" in the summary | 100% | 0% |

So "shortly before" was too blunt both ways. Signatures gained the probes at the very instant (99.9%
of the first flood has that one), the probes and faults at any time, and the words of the report. A
mark that 99% of a class has, and that survives shrinking, is a law. Seeds that break one are shrunk
first, and get a finding if the shrunk plan breaks it too.

## What failed

- **Picking the right seeds was not enough.** Four of five rare seeds among 4,980 were picked, and
  all four ended in the flood's finding; the one whose plan we read had slid into the flood while
  shrinking. The shrinker now refuses other words, and a new probe at the instant.
- **Any new probe at the instant** was too strict: one seed stayed at 12 faults instead of 1. Only a
  probe's first hit counts now.
- **"Hit at any time" as a law** split `start-on-majority` in two, since 99% of runs hit
  `copy.level` by chance. It now counts only if 90% also have the probe shortly before.
- **A share of 95%**, as before, was dropped unbuilt: single bugs have marks at 96 to 98%.
- **Our own check had two wordings**, for proved and undecided contradictions, which would have split
  one bug. The second now only adds words to the first.
- **The first run of 50,000 merged two bugs.** Variations of a failed sync woke the flood, and the link
  went to the rare bug with the flood's symptom. Links now go to the lawful part of a class, and
  only from plans that meet something its laws demand.
- **A flood's own lesser symptoms** never merged, since nothing is enriched beside 90% (five findings
  for two bugs). Needing the same uncommon fault now stands in for that.
- **Four times the variations for fragile plans** merged nothing more, and was taken out.

## Results

Seeds were run once each under short profiles (20 to 40 s of faults, five times as dense), and 40
were shrunk beyond the first of each class. Blame comes from single-bug builds. *Thinned* means that
a fixed share of the rare bug's seeds was dropped by seed number, to reach the ratio.

| Bugs | Failing seeds | Flood to rare bug, in one property | Findings | For each bug |
|---|--:|--:|--:|--:|
| The second pair above, thinned | 54,155 | 930 to 1 | 3 | 1.5 |
| The first pair, no lease wait, and `boot-trusts-page-cache` | 50,113 | 290 to 1 | 7 | 1.75 |
| The same, thinned | 49,997 | 870 to 1 | 8 | 2.0 |

In these rows every bug has a finding whose plan is its alone. The rules were made while
looking at those very bugs. The second row was measured with the extra variations still in.

Then came a pair that we had not looked at, `forward-unsynced-entries` and `resend-acked-by-middle`.
**It failed:** in 50,000 failing seeds the rare bug got no finding, since its classes were merged into
the flood's. In a smaller rerun two of its three samples showed the flood only with their one fault
in place, which we had taken for proof. A class 50 times rarer than a flood now joins it only if
both need the same uncommon fault. With that, 50,024 failing seeds gave the flood a finding of
49,851, the rare bug one of 171, and each bug one more of a single seed: 2.0 a bug. The first and third
rows above did not change. No pair has been tried since that the rules were not made on.

**The aim of 1.5 findings a bug is missed where a bug has many symptoms.** `boot-commits-whole-log`
has seven, and got three or four findings: beside a flood, its variations mostly die of the flood
before they can show its other symptoms.
[The rule for merging](symptoms-of-one-bug.md) was replaced after this.
