//! A program is not to blame for what follows a [`Departure`] from a real machine. See
//! journal/doubted-failures.md.
//!
//! The commonest is a file that the build leaves out: it holds only the installed files that a run
//! without faults suggests. See journal/files-left-out.md.

use super::liveness::LIVENESS;
use crate::loaded::loaded;
use reprise::{Inspector, NodeId, Span, Violation};
use reprise_plan::{Departure, FaultKind};

const PATHS_MAX: usize = 8;
/// How runtimes say that something is missing, in lower case and without spaces.
const ABSENCES: [&str; 5] = ["nosuchfile", "notfound", "noclassdeffound", "cannotfind", "enoent"];
/// Any busy machine does these to threads, so a set-up must stand them too.
const ORDINARY_SCHEDULING: [FaultKind; 4] =
    [FaultKind::Preempt, FaultKind::ThreadStall, FaultKind::AccessStall, FaultKind::SiteStall];

#[derive(Default)]
pub struct Departures {
    /// Each with its time, the earliest first.
    others: Vec<(Span, Departure)>,
    /// When a program first looked in vain for an installed file, and on which machine.
    first_miss: Option<(Span, NodeId)>,
    /// The first such files.
    missed_paths: Vec<String>,
    /// Whether the run has failed after faults that may have struck too early. The driver finds out.
    may_precede_set_up: bool,
}

impl Departures {
    pub fn is_empty(&self) -> bool {
        self.others.is_empty() && self.first_miss.is_none()
    }

    pub fn note(&mut self, now: Span, departure: Departure) {
        if self.others.iter().all(|(_, known)| known.name != departure.name) {
            self.others.push((now, departure));
        }
    }

    pub fn note_left_out(&mut self, now: Span, machine: NodeId, path: &str) {
        self.first_miss.get_or_insert((now, machine));
        let paths = &mut self.missed_paths;
        if paths.len() < PATHS_MAX && paths.iter().all(|known| known != path) {
            paths.push(path.into());
        }
    }

    fn left_out(&self) -> Option<(Span, Departure)> {
        let (at, machine) = self.first_miss?;
        let paths = &self.missed_paths;
        let reason = format!(
            "{machine} looked for {} among the installed files that the build leaves out. To have \
             it, add `also_uses = {paths:?}` to the description.",
            paths[0]
        );
        Some((at, Departure::new(format!("{} is not in the build", paths[0]), reason)))
    }

    pub fn all(&self) -> Vec<Departure> {
        let mut all = Vec::from_iter(self.others.iter().cloned().chain(self.left_out()));
        all.sort();
        let late_set_up = self.may_precede_set_up.then(Departure::late_set_up);
        all.into_iter().map(|(_, departure)| departure).chain(late_set_up).collect()
    }

    /// A panic or an exception says what it is about, and programs do without many optional files.
    fn may_be_about_a_file(&self, violation: &Violation) -> bool {
        let said = violation.evidence.join("\n").to_lowercase().replace(' ', "");
        // A module goes by the name of its file, or of its folder.
        let names = self.missed_paths.iter().flat_map(|path| path.rsplit('/').take(2));
        let mut stems = names.filter_map(|name| name.split('.').find(|it| !it.is_empty()));
        violation.property != Violation::PROGRAM_PANIC
            || ABSENCES.iter().any(|it| said.contains(it))
            || stems.any(|it| violation.summary.contains(it))
    }

    /// Makes a violation `unsupported` if a departure came before it, and may explain it.
    pub fn judge(&mut self, world: &dyn Inspector, mut violation: Violation) -> Violation {
        if !violation.kind().is_bug() || !world.reports(&violation.property) {
            return violation;
        }
        let faults = world.fired_faults();
        let mut effective = faults.iter().filter(|fault| fault.last_effect.is_some());
        self.may_precede_set_up = loaded().description.trial.may_miss_set_up
            && effective.any(|fault| !ORDINARY_SCHEDULING.contains(&fault.action.kind()));
        // A stuck call is dated by its start, although the run went on waiting for its end.
        let shown_at = violation.at.filter(|_| violation.property != LIVENESS.0);
        let came_first = |(at, _): &(Span, Departure)| shown_at.is_none_or(|shown| *at <= shown);
        if let Some((_, departure)) = self.others.iter().find(|it| came_first(it)) {
            return departure.doubt(violation);
        }
        let Some((_, left_out)) = self.left_out().filter(came_first) else { return violation };
        if self.may_be_about_a_file(&violation) {
            return left_out.doubt(violation);
        }
        let paths = &self.missed_paths;
        violation
            .evidence
            .push(format!("Programs had looked for {paths:?}, which the build leaves out."));
        violation
    }
}
