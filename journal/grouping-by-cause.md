# Grouping: split on contradiction, merge on experiment

## The wrong guess

We expected splitting to be the hard part, and planned to cluster shrunk samples by the overlap of
the probes that they need (`be9365b`). The first real samples ended that. Four samples of one bug
that executes a request twice needed no probe, two probes, seven probes and no probe, and three
different sets of faults. Overlap measures the road to a bug, not the bug.

Merging mattered more. Twelve failing seeds of `boot-commits-whole-log` broke three properties with
six symptoms, and `copier-commits-past-match` showed five of the same six.

## Splitting

A class is split only on contradiction: a sample does without something that 95% of the flood shows
and its other samples need, or two sets of samples need nothing at all in common. Splitting on an
*extra* need was rejected without building it, since samples of one flood variously needed
corruption, a failed sync or a rollback, and each would have become a finding.

At first a missing kind of fault counted as much as a missing probe. That split the testbed's
late-copy bug in two: 94 seeds reached it by duplication, and 6 by reordering. Kinds of fault now
count only in a class that no probe defines.

## Merging

Variations of a shrunk plan often fail with a bug's other symptoms. But with a flood planted beside
it, they also fail with the flood's: up to 31 times in 32.

| Evidence that class X is class Y's bug | Measured |
|---|---|
| Y shows in X's variations | Would have merged every bug into the flood |
| ...and not once any fault is removed | Linked none of 9 samples with late symptoms, which need more faults than the early ones. Linked 6 of 47 samples of other classes to the flood, 3 of them from bugs not known to give its symptom. Kept only when two samples and half of all agree |
| ...in at least 4% of them, and at least half as often as in a whole seed | For those same bugs Y shows in up to 34% of variations against 6% of seeds. A flood never qualifies. Kept |

## Result

Four bugs together, 50,003 failing seeds of 50,249, each run once, and 68 of them shrunk (420
core-seconds). Blame comes from single-bug builds. `reprise/triage/examples/grouping.rs` repeats the
procedure. The first and last bugs are one-line scratch edits.

| Bug | Property | Findings (seeds) |
|---|---|---|
| A repeated request is executed again | agreement | 1 (49,651) |
| `snapshot-keeps-recent-changes` | agreement | 1 (197) |
| `copier-commits-past-match` | agreement, linearizability, liveness | 2 (130 with five symptoms, and 1) |
| The new head does not wait out the old lease | lease | 1 (24) |

Every bug has its own finding, at 1.25 findings a bug. The symptom "replies differ" was split between
the two bugs that cause it. The bugs of one property were 250 and 380 times rarer than the flood, not
1,000; the one 2,000 times rarer broke another property. Only the toy in `tests/triage` has a rare
bug, open to one seed in 500, that is told from a flood with its very symptom.

The miss: `copier-commits-past-match` also caused the flood's symptom, by way of the same retries,
and those seeds stayed in the flood's finding. [Laws](laws-of-a-flood.md) came of that.
