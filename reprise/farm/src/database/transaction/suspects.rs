//! Counts the attempts at a seed that workers cannot finish, and gives it up in the end.

use super::Transaction;
use super::failures::{Report, Source};
use crate::api::Ending;
use crate::database::Error;
use crate::database::state::{FAILURE_PENALTY, Lease, PENALTY_MAX, unfinished_run};
use reprise_plan::Seed;

/// If this many seeds have been given up and none could be run, the build is to blame.
const GIVEN_UP_MAX: u64 = 8;

impl Transaction<'_> {
    /// Notes that a lease has closed because of one of its seeds. There is no
    /// `worker` if none blames the seed, as when one fell silent or was killed.
    pub(super) fn blame_seed(
        &mut self,
        lease: &Lease,
        seed: Seed,
        worker: Option<i64>,
        why: &str,
    ) -> Result<(), Error> {
        let campaign = lease.campaign;
        let progress = self.campaigns.row(campaign);
        progress.owe(seed.0 + 1);
        // The seed has its result, so this is a short run that left no plan to try again.
        if !lease.left.contains(&seed.0) {
            return self.abandon(campaign, Ending::Broken(why.into()));
        }
        let suspect = progress.suspects.entry(seed.0).or_default();
        suspect.penalty += if worker.is_some() { FAILURE_PENALTY } else { 1 };
        suspect.failed_on.extend(worker);
        if suspect.penalty < PENALTY_MAX {
            return Ok(());
        }
        progress.seeds_given_up += 1;
        self.count_as_checked(campaign, seed.0..seed.0 + 1);
        tracing::warn!(%campaign, %seed, why, "seed given up");
        self.report(campaign, Report::of(seed, unfinished_run(seed, why), None, Source::First));
        let progress = self.campaigns.row(campaign);
        if progress.seeds_given_up >= GIVEN_UP_MAX.max(progress.seeds_checked) {
            return self.abandon(campaign, Ending::Broken(why.into()));
        }
        progress.settle(self.now);
        Ok(())
    }
}
