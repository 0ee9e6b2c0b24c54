# Wide and long hunts

## The questions, written before any cluster was started

1. **Does a long hunt of the clean store find what its first minutes did not?** A user's nightly hunt has tens of core-hours. One machine of 32 cores would need over an hour for that, and 256 cores need ten minutes.
2. **Does a deep bug's cost stay level from 32 cores to 256?** It did [up to 200](the-large-runs.md#the-first-finding) when cores replayed each other's plans. They now [share features and estimate their counts](sharing-features.md),
   which has never been measured on a farm, and the estimate is capped at 64 processes. Many processes on 32 cores would not answer this, since each would hear of the others eight times as often for each of its runs.

The bug is Raft's `install-leaves-cached-image`, on the pinned system, as in that earlier run. It cost about 4,200 core-seconds and 900,000 short runs there.
Six minutes at a size should give about 20 finds, so only a ratio of costs beyond 1.7 will be told from noise.
