//! What a trace says about the disks at the end of an event.

use super::Simulation;
use reprise_host::NodeId;
use reprise_plan::{Actor, Effect, EventKind, Note};

impl Simulation<'_, '_> {
    #[inline]
    pub(super) fn trace_disks(&mut self) {
        if self.world.recorder.traced.is_some() {
            self.trace_holders();
            self.trace_files();
        }
    }

    /// Says which files hold each followed text, if the event has changed that.
    #[cold]
    fn trace_holders(&mut self) {
        let recorder = &mut self.world.recorder;
        let Some(event) = recorder.traced.as_mut() else { return };
        let Actor::Node(node) = event.actor else { return };
        let is_fault = event.kind == EventKind::Fault;
        if !is_fault && !event.effects.iter().any(|effect| matches!(effect, Effect::Disk(_))) {
            return;
        }
        let mut drive = self.world.machines[node.index()].mount.inspect();
        for (text, followed) in recorder.followed.iter().enumerate() {
            let was_written = event.effects.windows(2).any(|pair| {
                matches!(pair, [Effect::Disk(_), Effect::Note(Note::Carries(it))] if it.contains(&text))
            });
            let holders = self.holders.entry((node, text)).or_default();
            let files = drive.files.find_holders(followed, holders, is_fault || was_written);
            event.effects.extend(files.map(|files| Effect::Stored { text, files }));
        }
    }

    #[cold]
    fn trace_files(&mut self) {
        let recorder = &mut self.world.recorder;
        let (Some(event), Some(options)) = (&mut recorder.traced, &recorder.options) else {
            return;
        };
        if options.disks_at.contains(&event.number) {
            for (node, machine) in (0..).map(NodeId).zip(&self.world.machines) {
                let files = machine.mount.inspect().files.file_states(node, options.bytes);
                event.effects.extend(files.into_iter().map(Effect::File));
            }
        }
    }
}
