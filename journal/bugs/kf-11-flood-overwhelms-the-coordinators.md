# A flood overwhelmed the coordinators

**Found by** [the large runs](../the-large-runs.md).

**How it showed.** With 1,112 workers, the median exchange took 2 to 5 s, and thousands were refused. Stand-ins on one machine did not repeat that, since they had no heartbeats and no short runs.

**Causes,** besides [the lookup](flood-1-lookup-reads-the-whole-campaign.md):

1. A worker names each failure that is 1.5 s old. Each such heartbeat took three round trips under the campaign's lock, and each name an `UPDATE` and a row for good. So a farm that was once slow stayed slow.
2. Nothing tied the making of failures to the recording of them. A thousand cores make failing short runs, with their plans, over twice as fast as they were stored, and the queue passed the limit of 5 s.

**Fix.** A batch's names take a few statements together, and a name's row goes once its failure is on record.
The scheduler gives floods only the cores that make 10,000 failures a second, with a short run counted as eight. One that has twice that is drained.

The first alone was not enough: the seeds' phase of the test below held, and then the short runs had 16,649 requests refused.
Withholding leases only while the queue is long was not built. All idle workers would get leases at once when it cleared.

**Cost.** A flood takes longer on a large farm: about 80 s for the 100,000 short runs at which it stops. Under `--seconds` it searches less.

**Limits.** The rate is a campaign's average, and counts failures, not bytes. One whose failures begin late, or whose plans are far over 4 KB, can still queue. So can a much slower database.

**Test.** `reprise/farm/tests/database/flood.rs` counts statements and cores. Before the fix, 200 heartbeats took a round from 288 statements to 2,717.
`load::slow` in `reprise/cli/tests/farm` has 1,000 stand-ins and two real workers send 500,000 failing seeds and 100,000 short runs, while workers and one of two coordinators are killed.
On six cores no exchange was refused. The median took 0.5 s and the slowest 2.2 s. A colleague's hunts took 23 to 29 s, most of it waiting for killed workers' leases.
