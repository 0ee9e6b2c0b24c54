# A lease that its worker no longer had was awaited

**Found by** the outside reading of the changed tests. [The fix of ffix-2](ffix-2-fixed-after-a-stopped-hunt.md) had made a test's worker send a last piece before its build was deleted.

**How it showed.** Without that piece, the build was kept for 90 days, though the worker was back. By reading, a real worker sends none for a lease whose grant never reached it.

**Cause.** Only a last piece or a farewell ended the wait.

**Fix.** So does a request for work that does not list the lease, once that has been closed for an hour.

**Rejected.** Taking any exchange's word: a heartbeat lists no leases. Taking it at once: a delayed request from before the grant lists none either, and a stopped hunt's copy would count as final too soon.

**Cost.** A request for work also looks its worker up in the index of awaited leases. In that hour, it takes the lock of such a lease's campaign.

**Tests.** `its_build_is_kept_for_a_worker_that_is_away_and_for_a_week_after_a_campaign_ends`, whose worker sends no last piece again, and the next.
