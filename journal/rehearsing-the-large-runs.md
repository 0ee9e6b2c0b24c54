# Rehearsing the large runs

**Problem.** The runs on 1,000 cores can be afforded once, and have never been made. Whatever could make them fail has to be found before.

## What one machine left open

All phases of `tests/acceptance/many-machines/run` pass on one machine, with six cores of workers. These questions need more, and 256 cores is the least that answers the first.

1. Does the wait for a first finding fall at 80% of linear from 32 cores to 256? [The last figure](waiting-for-the-first-finding.md) was 46% at 64. If not, why?
2. Does the flood work on real machines, with some destroyed and a coordinator's power cut?
3. At what rate does the clean store fail, over 100,000 seeds and 20 guided core-hours? A million must pass. The same seeds count the stages of the candidates for a bug of one seed in ten million.

The first cluster left two more, for a second of the same size.

4. With 256 workers in the flood, the lock was held 46% of the time and an exchange took up to 3.5 s. Do the coordinators and the tap bear 1,000? Four workers on each core can show that.
5. Trials that were dear enough had only four finds. What is the share of linear on those, now that a hunt gets the whole farm sooner?
