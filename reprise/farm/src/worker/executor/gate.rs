//! Takes a step of a gate, by the same code as a local hunt.

use super::Equipment;
use super::process::{LeaseError, Report, cpu_so_far};
use crate::api::abridge::abridge;
use crate::api::{Conclusion, Dossier, End, GateStep, LoanTerms};
use crate::{Cores, Loan};
use reprise_campaign::Goal;
use reprise_driver::runner::Build;
use std::sync::Arc;
use std::time::Duration;

const BORROWED: Cores = Cores { own: 1, wanted: LoanTerms::CORES_MAX, after: Duration::ZERO };

/// How a change is judged. That belongs to the program which runs the worker.
#[derive(Clone, Copy)]
pub struct Gatekeeper {
    /// Adds the declared bugs and the base's to a goal, given the checks that the change may remove.
    pub prepare: fn(GateCase, Goal, &[String]) -> Result<Goal, LeaseError>,
    /// Compares the dossier's results with the base.
    pub conclude: fn(GateCase) -> Result<Conclusion, LeaseError>,
}

/// What a [`Gatekeeper`] works with.
pub struct GateCase {
    /// The change's build, in the sandbox.
    pub head: Build,
    /// The base's, likewise. A standing hunt has none, and only needs its declarations.
    pub base: Option<Build>,
    /// What the farm knows.
    pub dossier: Dossier,
    /// Cores for both builds.
    pub loan: Option<Arc<Loan>>,
}

pub fn take_step(
    (step, goal): (&GateStep, &Goal),
    (head, base): (&Build, Option<&Build>),
    (equipment, gatekeeper): (&mut Equipment, Gatekeeper),
    report: &mut Report,
) -> Result<End, LeaseError> {
    let client = equipment.loan.as_ref().map(|key| equipment.farm.connect(key)).transpose()?;
    let case = GateCase {
        head: head.clone(),
        base: base.cloned(),
        dossier: *equipment.dossier.take().expect("a gate's lease has one"),
        loan: client.map(|client| Loan::take_over(client, BORROWED)),
    };
    let before = cpu_so_far();
    let end = report.while_waiting_for(|| match step {
        GateStep::Prepare { removed } => {
            Ok(End::Prepared(Box::new((gatekeeper.prepare)(case, goal.clone(), removed)?)))
        }
        GateStep::Compare => {
            let mut conclusion = (gatekeeper.conclude)(case)?;
            conclusion.findings.iter_mut().for_each(|finding| abridge(&mut finding.failure));
            Ok(End::Concluded(Box::new(conclusion)))
        }
    });
    // Helpers report their own.
    report.charge_judging(cpu_so_far().saturating_sub(before));
    end
}
