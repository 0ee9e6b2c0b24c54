//! What a failed test prints.

use crate::explain::{BuildReplayer, Length, Options, explain};
use crate::runner::{Input, Run, Runner};
use crate::test::batch::Case;
use crate::test::error::Error;
use crate::test::project::Project;
use crate::triage::{BuildOracle, TriageError, shrink};
use reprise_plan::FailureKind;

const WIDTH: usize = 110;

/// Shrinks a failed case, saves its plan, and explains it.
pub fn describe_failure(
    project: &Project,
    jobs: usize,
    case: Case,
    mut run: Run,
) -> Result<String, Error> {
    let (Case { name, mut plan }, build) = (case, &project.build);
    let mut runner = Runner::new(build);
    let mut origin = format!("{name} on build {}", build.id().short());
    // No experiment on a run that leaks can be trusted.
    if run.failure.as_ref().is_some_and(|failure| failure.kind != FailureKind::Nondeterminism) {
        match shrink(&BuildOracle::new(build, jobs)?, &plan) {
            Ok(shrunk) => {
                let (before, after) = (plan.faults.len(), shrunk.plan.faults.len());
                origin += &format!(", with its faults shrunk from {before} to {after}");
                plan = shrunk.plan;
                run = runner.check(&Input::Plan(&plan))?;
            }
            Err(TriageError::Passes | TriageError::Nondeterministic) => {}
            Err(error) => return Err(error.into()),
        }
    }
    // `reprise verify` reads the build from the note's final message.
    plan.note = format!("From {name} of a test, on build {}", build.id().short());
    let path = project.save(&plan)?;

    let case = crate::explain::Case {
        catalog: &runner.catalog()?,
        plan: &plan,
        failure: run.failure.as_ref(),
        outcome: run.outcome.as_ref(),
        usual: &runner.usual_runs(&run),
        origin: &origin,
        replay: &project.replay_command(&path),
    };
    let explanation = explain(&case, &Options::default(), &mut BuildReplayer::new(&mut runner))?;
    let text = explanation.text(WIDTH, Length::Screen);
    Ok(format!("{name} fails.\n\n{}", anstream::adapter::strip_str(&text)))
}
