//! A thread that sees one lease after another through.

use crate::api::{Assignment, End, Error};
use crate::worker::builds::{Builds, Executable};
use crate::worker::hand::{Brief, Hand, Reports};
use crate::worker::lease::Lease;
use crate::worker::ledger::Ledger;
use reprise_driver::runner::BuildId;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// A worker that fails at once must not use up leases as fast as it can ask for them.
const REST_AFTER_FAILING: Duration = Duration::from_millis(200);
/// How long a build's processes are kept with nothing to do.
const IDLE_MAX: Duration = Duration::from_secs(1);

pub struct Core {
    pub ledger: Arc<Ledger>,
    pub builds: Arc<Builds>,
    pub program: PathBuf,
    pub run_limit: Duration,
}

/// A hand between leases. It is kept, because a build's first runs in a process are its slowest.
struct Bench {
    hand: Hand,
    reports: Reports,
    build_id: BuildId,
    executable: Arc<Executable>,
}

impl Core {
    pub fn work(&self) -> ! {
        let (mut bench, mut kills) = (None::<Bench>, 0);
        loop {
            let usual = bench.take();
            let Some(assignment) =
                self.ledger.take(usual.as_ref().map(|it| &it.build_id), IDLE_MAX)
            else {
                continue;
            };
            let (id, campaign) = (assignment.lease, assignment.campaign);
            let usual = usual.filter(|it| it.build_id == assignment.build_id);
            let ready = usual.map_or_else(|| self.prepare(&assignment.build_id), Ok);
            match ready.and_then(|ready| self.run(ready, assignment, &mut kills)) {
                Ok(kept) => bench = Some(kept),
                Err(end) => {
                    if let End::Failed(why) = &end {
                        tracing::warn!(lease = id.0, %campaign, why, "a lease failed");
                        std::thread::sleep(REST_AFTER_FAILING);
                    }
                    self.ledger.with(id, |lease| lease.end(end));
                }
            }
        }
    }

    fn prepare(&self, build_id: &BuildId) -> Result<Bench, End> {
        let executable = self.builds.get(build_id).map_err(|error| match error {
            Error::Unreachable(_) => {
                tracing::warn!(%error, build = build_id.short(), "cannot fetch a build");
                End::Done
            }
            error => End::Failed(format!("cannot get the build: {error}")),
        })?;
        let (build_id, run_limit) = (build_id.clone(), self.run_limit);
        let brief = Brief { build_id, executable: executable.path(), run_limit };
        let (hand, reports) = Hand::start(&self.program, &brief)
            .map_err(|error| End::Failed(format!("the worker cannot start a process: {error}")))?;
        Ok(Bench { hand, reports, build_id: brief.build_id, executable })
    }

    /// Gives the bench back if its hand is fit for more. Otherwise it says how the lease ends, in
    /// case it has not.
    fn run(&self, bench: Bench, assignment: Assignment, kills: &mut u32) -> Result<Bench, End> {
        let (Bench { mut hand, mut reports, build_id, executable }, id) = (bench, assignment.lease);
        hand.assign(assignment);
        // If the lease has ended meanwhile the hand is dropped, and its reports end.
        self.ledger.with(id, |lease| {
            if !lease.has_ended() {
                lease.run(hand);
            }
        });
        while let Some(parcel) = reports.next() {
            *kills = 0;
            let end = parcel.piece.end.clone();
            let hand = self.ledger.with(id, |lease| {
                let hand = end.as_ref().and_then(|_| lease.release());
                lease.add(parcel);
                hand
            });
            match (end, hand.flatten()) {
                (None, _) => {}
                (Some(end @ End::Failed(_)), _) | (Some(end), None) => return Err(end),
                (Some(_), Some(hand)) => return Ok(Bench { hand, reports, build_id, executable }),
            }
        }
        let hand = self.ledger.with(id, Lease::release).flatten();
        Err(hand.map_or(End::Done, |hand| hand.cause_of_death(kills)))
    }
}
