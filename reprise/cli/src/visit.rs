//! `replay --exec-at`: running a command on a node, at some event of a run.

use crate::subject::Subject;
use crate::{Answer, Exit};
use anyhow::{Result, bail, ensure};
use reprise_driver::explain::printable;
use reprise_driver::runner::{Input, Runner};
use reprise_plan::Visit;
use serde_json::json;

/// Makes the run again with the command in it, and gives what that printed.
pub fn run(subject: &Subject, runner: &mut Runner, visit: Visit) -> Result<Answer> {
    let is_of_executables = runner.catalog()?.properties.iter().any(|it| it.0 == "client_exit");
    ensure!(is_of_executables, "--exec-at: only a --system of executables can run a command");
    let mut plan = subject.plan.clone();
    plan.workload.visit = Some(visit);
    let ended = match runner.run(&Input::Plan(&plan))?.failure {
        Some(ended) if ended.symptom == Visit::ENDED => ended,
        Some(failure) if failure.symptom.starts_with("execve of ") => bail!(
            "--exec-at: {}; list the program in `tools`, and replay with --system",
            failure.symptom
        ),
        other => bail!(
            "--exec-at: the run ended before the command did; give an earlier event. {}",
            other.map(|it| it.summary).unwrap_or_default()
        ),
    };
    let lines = ended.evidence.iter().chain([&ended.summary]);
    let text = lines.map(|line| printable(line) + "\n").collect();
    let json = json!({ "output": ended.evidence, "summary": ended.summary });
    Ok(Answer { exit: Exit::Clean, text, json })
}
