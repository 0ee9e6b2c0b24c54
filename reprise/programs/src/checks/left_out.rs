//! A build holds only the installed files that a run without faults suggests. A program that looks
//! for another is not to blame for what follows. See journal/files-left-out.md.

use reprise::{Inspector, NodeId, Violation};

const PATHS_MAX: usize = 8;
/// How runtimes say that something is missing, in lower case and without spaces.
const ABSENCES: [&str; 5] = ["nosuchfile", "notfound", "noclassdeffound", "cannotfind", "enoent"];

/// The first paths that programs looked for in vain, each with the first machine that did.
#[derive(Default)]
pub struct LeftOut(Vec<(NodeId, String)>);

impl LeftOut {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn note(&mut self, machine: NodeId, path: &str) {
        if self.0.len() < PATHS_MAX && self.0.iter().all(|(_, known)| known != path) {
            self.0.push((machine, path.into()));
        }
    }

    /// A panic or an exception says what it is about, and programs do without many optional files.
    fn is_named_by(&self, violation: &Violation) -> bool {
        let said = violation.evidence.join("\n").to_lowercase().replace(' ', "");
        // A module goes by the name of its file, or of its folder.
        let names = self.0.iter().flat_map(|(_, path)| path.rsplit('/').take(2));
        let mut stems = names.filter_map(|name| name.split('.').find(|it| !it.is_empty()));
        ABSENCES.iter().any(|it| said.contains(it))
            || stems.any(|it| violation.summary.contains(it))
    }

    pub fn excuse(&self, world: &dyn Inspector, mut violation: Violation) -> Violation {
        let Some((machine, first)) = self.0.first() else { return violation };
        if !violation.kind().is_bug() || !world.reports(&violation.property) {
            return violation;
        }
        let paths = Vec::from_iter(self.0.iter().map(|(_, path)| path));
        if violation.property == Violation::PROGRAM_PANIC && !self.is_named_by(&violation) {
            let caveat = format!("Programs had looked for {paths:?}, which the build leaves out.");
            violation.evidence.push(caveat);
            return violation;
        }
        let summary = format!(
            "{machine} looked for {first} among the installed files that the build leaves out, so \
             this may be no bug: {} To find out, add `also_uses = {paths:?}` to the description.",
            violation.summary
        );
        let symptom = format!("{first} is not in the build");
        let (nodes, evidence) = (vec![*machine], violation.evidence);
        Violation { nodes, evidence, ..Violation::new(Violation::UNSUPPORTED, &symptom, summary) }
    }
}
