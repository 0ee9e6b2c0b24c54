//! Verifies that a checkpoint frees the log that it covers, beyond what the settings keep.
//!
//! Removals need not be synced, so a checkpoint is judged only once a later log file has been
//! created, which syncs the directory. It leaves alone the engine's file, and a log cut too short.

use super::durable_log::DurableLogs;
use super::economy::PROPERTY;
use chainkv_core::{NODES, Settings};
use reprise_host::NodeId;
use reprise_plan::Violation;

pub struct LogSize {
    kept_max: u64,
    /// A checkpoint of each running process that has yet to be judged, and its newest file then.
    unjudged: [Option<(u64, u64)>; NODES],
}

impl LogSize {
    pub fn new(settings: &Settings) -> LogSize {
        let kept_max = settings.log_retain_bytes + settings.log_pin_bytes;
        LogSize { kept_max, unjudged: [None; NODES] }
    }

    pub fn down(&mut self, node: NodeId) {
        self.unjudged[node.index()] = None;
    }

    /// The node's log must just have been followed.
    pub fn checkpointed(
        &mut self,
        logs: &DurableLogs,
        node: NodeId,
        index: u64,
    ) -> Result<(), Violation> {
        let (newest, unjudged) = (logs.newest_file(node), &mut self.unjudged[node.index()]);
        // One more file may have been on its way at the time.
        let due = unjudged.take_if(|&mut (_, then)| newest > then + 1);
        unjudged.get_or_insert((index, newest));
        let Some((checkpoint, _)) = due else { return Ok(()) };
        // The oldest file may stay if the rest alone would be too little.
        let kept: u64 = logs.sizes_before(node, checkpoint).skip(1).sum();
        if kept <= self.kept_max {
            return Ok(());
        }
        let summary = format!(
            "{node} keeps {kept} bytes of log from before its checkpoint at #{checkpoint}, \
             though its settings allow {}",
            self.kept_max
        );
        let broken = Violation::new(PROPERTY.0, "checkpointed log is never removed", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
