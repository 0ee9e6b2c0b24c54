//! Verifies that a checkpoint frees the log that it covers, beyond what the settings keep. Only a
//! node that has heard of a rebuild may keep `log_pin_bytes` too, until that has ended. The node
//! that lends the snapshot may keep all the log.
//!
//! Removals need not be synced, so a checkpoint is checked only once a later log file has been
//! created, which syncs the directory. It does not check the engine's file, and a log cut too
//! short.

use super::View;
use super::files::PROPERTY;
use chainkv_core::{NODES, Settings};
use reprise::plan::Violation;
use reprise::{NodeId, Span};

/// A node cannot know at once that a rebuild has ended, and may be paused or cut off meanwhile.
const PINNED_FOR: Span = Span::secs(180);
/// A process that has restarted reads its older log in the background, and removes none until then.
const READING_MAX: Span = Span::secs(60);

pub struct LogSize {
    settings: Settings,
    /// A checkpoint of each running process that has yet to be checked, its newest file then, and
    /// what it could keep.
    unchecked: [Option<(u64, u64, u64)>; NODES],
    /// When each last took part in a snapshot transfer.
    transfers: [Option<Span>; NODES],
    /// When each last lent one.
    loans: [Option<Span>; NODES],
    /// Whether each has restarted, and has removed no log since.
    may_be_reading: [bool; NODES],
}

impl LogSize {
    pub fn new(settings: &Settings) -> LogSize {
        LogSize {
            settings: *settings,
            unchecked: [None; NODES],
            transfers: [None; NODES],
            loans: [None; NODES],
            may_be_reading: [false; NODES],
        }
    }

    pub fn transferring(&mut self, node: NodeId, now: Span) {
        self.transfers[node.index()] = Some(now);
    }

    pub fn lending(&mut self, node: NodeId, now: Span) {
        self.loans[node.index()] = Some(now);
    }

    pub fn down(&mut self, node: NodeId) {
        self.unchecked[node.index()] = None;
        self.may_be_reading[node.index()] = true;
    }

    pub fn trimmed(&mut self, node: NodeId) {
        self.may_be_reading[node.index()] = false;
    }

    /// The node's log must just have been followed.
    pub fn checkpointed(
        &mut self,
        View { world, logs, chains, .. }: &View<'_>,
        node: NodeId,
        index: u64,
    ) -> Result<(), Violation> {
        if self.may_be_reading[node.index()]
            && !chains.has_run_since(node, world.now().saturating_sub(READING_MAX))
        {
            return Ok(());
        }
        let (newest, unchecked) = (logs.newest_file(node), &mut self.unchecked[node.index()]);
        // One more file may have been on its way at the time.
        let due = unchecked.take_if(|&mut (_, then, _)| newest > then + 1);
        let may_go_on = |at: Span| {
            let whole = chains.current().filter(|_| chains.is_whole());
            whole.is_none_or(|(_, created)| world.now() < at.max(created.at) + PINNED_FOR)
        };
        let pinned =
            match [self.loans, self.transfers].map(|it| it[node.index()].is_some_and(may_go_on)) {
                [true, _] => u64::MAX / 2,
                [false, true] => self.settings.log_pin_bytes,
                [false, false] => 0,
            };
        unchecked.get_or_insert((index, newest, self.settings.log_retain_bytes + pinned));
        let Some((checkpoint, _, kept_max)) = due else { return Ok(()) };
        // The oldest file may stay if the rest alone would be too little.
        let kept: u64 = logs.sizes_before(node, checkpoint).skip(1).sum();
        if kept <= kept_max {
            return Ok(());
        }
        let summary = format!(
            "{node} keeps {kept} bytes of log from before its checkpoint at #{checkpoint}, \
             though its settings allow {kept_max}"
        );
        let broken = Violation::new(PROPERTY.0, "checkpointed log is never removed", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
