//! The user's own command, of `replay --exec-at`. While it runs, nothing is judged, since a failure
//! would end the run before the command could show its cause.

use super::Programs;
use crate::node::VISIT;
use reprise::{Inspector, NodeId, Observation, Span, Violation};
use reprise_linux::{Report, Stream};

const WAIT_STEP: Span = Span::secs(1);

#[derive(Default)]
pub struct Visit {
    output: Vec<String>,
    /// How far it has run beyond the planned end.
    overtime: Span,
}

impl Programs {
    /// The run goes on as it would without the command, but its verdicts are dropped.
    pub(super) fn observe_during_visit(
        &mut self,
        world: &dyn Inspector,
        visited: NodeId,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        if let Observation::Emitted { event, .. } = seen
            && let Some(Report::Line { stream: Stream::Visitor, text, .. }) = event.downcast_ref()
        {
            self.visit.output.push(text.clone());
            return Ok(());
        }
        if !self.is_from_tool {
            self.visit.check_end(visited, &seen)?;
        }
        // A verdict on earlier lines would keep this observation from being read.
        while self.exits.check_logs(world, true).is_err() {}
        _ = self.check(world, seen);
        self.release_those_who_wait();
        Ok(())
    }
}

impl Visit {
    /// Ends the run once the command on `visited` has ended.
    fn check_end(&mut self, visited: NodeId, seen: &Observation<'_>) -> Result<(), Violation> {
        let how = match *seen {
            Observation::Down { node, .. } | Observation::Booting(node) if node == visited => {
                "was killed by the end of that machine's own program".into()
            }
            Observation::Emitted { event, .. } => match event.downcast_ref() {
                Some(Report::CommandEnded { tag: VISIT, code }) => {
                    format!("exited with status {code}")
                }
                _ => return Ok(()),
            },
            _ => return Ok(()),
        };
        let summary = format!("The command on {visited} {how}.");
        let ended = Violation::new(Violation::UNSUPPORTED, reprise_plan::Visit::ENDED, summary);
        Err(Violation { evidence: std::mem::take(&mut self.output), ..ended })
    }

    pub fn more_time(&mut self) -> Option<Span> {
        self.overtime += WAIT_STEP;
        crate::finally::more_time(self.overtime).and(Some(WAIT_STEP))
    }
}

/// Whether a machine will run no further, and so could keep the command waiting for ever.
pub fn halts(seen: &Observation<'_>) -> bool {
    use Report::*;
    matches!(seen, Observation::Emitted { event, .. } if matches!(
        event.downcast_ref(),
        Some(Unsupported { .. } | Deadlock { .. } | Hung { .. } | StuckStopping { .. } | StillComputing { .. })
    ))
}
