//! A thread that sees one lease after another through.

use crate::builds::{Builds, Executable};
use crate::hand::{Hand, Handover, Reports};
use crate::lease::Stage;
use crate::ledger::Ledger;
use reprise_farm_api::{Assignment, End, Error, LeaseId};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// A worker that fails at once must not use up leases as fast as it can ask for them.
const REST_AFTER_FAILING: Duration = Duration::from_millis(200);

pub struct Core {
    pub ledger: Arc<Ledger>,
    pub builds: Arc<Builds>,
    pub program: PathBuf,
    pub run_limit: Duration,
}

impl Core {
    pub fn work(&self) -> ! {
        // Held until the next is in hand, which is most often the same.
        let mut latest = None;
        loop {
            let assignment = self.ledger.take();
            let (id, campaign) = (assignment.lease, assignment.campaign);
            let end = match self.builds.get(&assignment.build_id) {
                Ok(executable) => self.run(assignment, latest.insert(executable)),
                Err(Error::Unreachable(_)) => End::Done,
                Err(error) => End::Failed(format!("cannot get the build: {error}")),
            };
            if let End::Failed(why) = &end {
                tracing::warn!(lease = id.0, %campaign, why, "a lease failed");
                std::thread::sleep(REST_AFTER_FAILING);
            }
            self.ledger.with(id, |lease| lease.end(end));
        }
    }

    /// Says how the lease ends, in case its hand has not.
    fn run(&self, assignment: Assignment, executable: &Executable) -> End {
        let id = assignment.lease;
        let handover =
            Handover { assignment, executable: executable.path(), run_limit: self.run_limit };
        let (hand, reports) = match Hand::start(&self.program, &handover) {
            Ok(started) => started,
            Err(error) => {
                return End::Failed(format!("the worker cannot start a process: {error}"));
            }
        };
        // If the lease has ended meanwhile the hand is dropped, and has nothing to report.
        self.ledger.with(id, |lease| {
            if !lease.has_ended() {
                lease.run(hand);
            }
        });
        self.relay(id, reports)
    }

    fn relay(&self, id: LeaseId, reports: Reports) -> End {
        for parcel in reports {
            let failure = match &parcel.piece.end {
                Some(End::Failed(why)) => Some(End::Failed(why.clone())),
                _ => None,
            };
            self.ledger.with(id, |lease| lease.add(parcel));
            if let Some(failure) = failure {
                return failure;
            }
        }
        let death = self.ledger.with(id, |lease| match &mut lease.stage {
            Stage::Running(hand) => Some(hand.cause_of_death()),
            _ => None,
        });
        death.flatten().unwrap_or(End::Done)
    }
}
