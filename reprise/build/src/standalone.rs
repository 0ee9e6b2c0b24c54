//! Running a plan file by hand or under a debugger.

use crate::{Status, sys};
use reprise_host::Node;
use reprise_plan::Plan;
use reprise_sim::{Handler, System, Watcher};

pub fn run<S: System>(path: &str, stop_at: Option<&str>) -> Status {
    let stop_at = stop_at.map(str::parse).transpose().map_err(|_| "EVENT must be a number")?;
    let text = std::fs::read_to_string(path).map_err(|error| format!("{path}: {error}"))?;
    let mut stop =
        StopAt { event: stop_at, node_handle: <S::Node as Node>::handle as *const () as usize };
    let outcome = reprise_sim::run::<S>(&Plan::from_json(&text)?, &mut stop)?;
    println!("{}", serde_json::to_string(&outcome)?);
    Ok(outcome.violation.is_some().into())
}

struct StopAt {
    event: Option<u64>,
    node_handle: usize,
}

impl Watcher for StopAt {
    fn entering(&mut self, handler: &Handler) {
        if self.event == Some(handler.number) {
            let Handler { number, at, actor, kind, label, .. } = handler;
            eprintln!("About to run event {number}, at {at} on {actor}: {kind:?} {label}");
            sys::reprise_stop(self.node_handle);
        }
    }
}
