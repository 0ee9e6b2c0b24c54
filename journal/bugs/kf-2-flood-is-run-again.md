# Confirmed seeds were issued again in a flood

**Found by** the judge of [the large runs](../the-large-runs.md), for 8 cases of 1,242,728.

**Cause.** [Overload](kf-11-flood-overwhelms-the-coordinators.md) delayed two leases' announcements by 18 s, and they expired two seconds later.

**Fix.** A lease that is announced again was already being renewed, and one that is past its first life is not announced. The overload is now gone too.

**Test.** Stand-ins now check each lease against the seeds that were confirmed under an open one. `load::slow` in `reprise/cli/tests/farm` had no such lease in 37,413. The flood on many machines was not run again.

A report that comes after its lease has expired is kept, but its seeds may run again: it has only the sum of their statistics. The judge does not count that as confirmed, and nor does this test.
