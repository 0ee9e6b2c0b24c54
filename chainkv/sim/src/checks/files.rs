//! Verifies, on the synced log, the settings that bound a node's memory and shape its files:
//! `window_entries`, `checkpoint_bytes`, `checkpoint_keys`, `segment_bytes` and `log_retain_bytes`.
//! Also that no stray log file is left behind, and that few files are open at once.
//!
//! It does not check disks that may be corrupt.

use super::View;
use super::excuses::has_fired;
use crate::model::{Command, Condition};
use chainkv_core::{Entry, NODES, Recovered, Settings, segment_number};
use reprise::plan::{Action, Violation};
use reprise::{FiredFault, NodeId, Span};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

pub const PROPERTY: (&str, &str) =
    ("resource_limits", "Memory and files stay within what the settings allow.");

/// Only one checkpoint in this many has its size checked, since that means reading each of its
/// entries.
const CHECKPOINTS_PER_SAMPLE: u64 = 3;

/// A node's descriptors must not grow with its data. A run has little data, so this is far below the
/// number that the real host keeps from clients.
const OPEN_FILES_MAX: usize = 32;

/// A node looks at its free space every second, in a job.
const ROOM_IS_SEEN_WITHIN: Span = Span::secs(3);

pub struct Files {
    settings: Settings,
    processes: [Process; NODES],
}

#[derive(Default)]
struct Process {
    /// Its last checkpoint, unless it has installed a snapshot since.
    checkpoint: Option<u64>,
    /// The last index that it had synced when it last removed files.
    trimmed_at: Option<u64>,
    /// The free space that it then went by, if a fault may have left it little.
    room: Option<u64>,
    /// Its newest file at its first checkpoint.
    first_newest: Option<u64>,
}

impl Files {
    pub fn new(settings: &Settings) -> Files {
        Files { settings: *settings, processes: Default::default() }
    }

    /// The node has stopped, or replaced its state.
    pub fn forget(&mut self, node: NodeId) {
        self.processes[node.index()] = Process::default();
    }

    pub fn trimmed(&mut self, view: &View<'_>, node: NodeId, free_bytes: Option<u64>) {
        let process = &mut self.processes[node.index()];
        process.trimmed_at = Some(view.logs.last_index(node));
        let is_credible = may_see_little_room(view.world.fired_faults(), node, view.world.now());
        process.room = free_bytes.filter(|_| is_credible);
    }

    /// What the head has synced and the tail has not is certainly uncommitted. Every intact
    /// member's log must just have been followed.
    pub fn check_window(&self, view: &View<'_>) -> Result<(), Violation> {
        let Some((chain, _)) = view.chains.current() else { return Ok(()) };
        let (head, tail) = (chain.members[0].node, chain.members[chain.members.len() - 1].node);
        let ahead = view.logs.last_index(head).saturating_sub(view.logs.last_index(tail));
        let limit = self.settings.window_entries;
        if ahead <= limit || view.chains.intact().filter(|&it| it == head || it == tail).count() < 2
        {
            return Ok(());
        }
        let summary =
            format!("{head} is {ahead} entries ahead of {tail}; `window_entries` is {limit}");
        Err(violation(head, "too many entries are uncommitted", summary))
    }

    /// The node's log must just have been followed.
    pub fn checkpointed(
        &mut self,
        view: &View<'_>,
        node: NodeId,
        index: u64,
    ) -> Result<(), Violation> {
        let previous = self.processes[node.index()].checkpoint.replace(index);
        if view.chains.may_be_corrupt(node) {
            return Ok(());
        }
        if let Some(previous) = previous.filter(|_| index.is_multiple_of(CHECKPOINTS_PER_SAMPLE)) {
            self.check_checkpoint(view, node, previous, index)?;
            check_open_files(view, node)?;
        }
        self.check_segments(view, node)?;
        self.check_strays(view, node)?;
        self.check_retained(view, node)
    }

    fn check_checkpoint(
        &self,
        view: &View<'_>,
        node: NodeId,
        previous: u64,
        index: u64,
    ) -> Result<(), Violation> {
        let Settings { checkpoint_bytes, checkpoint_keys, .. } = self.settings;
        let (mut bytes, mut largest, mut keys, mut widest) = (0, 0, 0, 0);
        for (size, commands) in (previous + 1..=index).filter_map(|it| view.logs.request(node, it))
        {
            let named: u64 = commands.iter().flatten().map(|it| it.keys().len() as u64).sum();
            (bytes, largest) = (bytes + size, largest.max(size));
            (keys, widest) = (keys + named, widest.max(named));
        }
        let keys_max = 2 * checkpoint_keys + widest;
        let is_wide = keys > keys_max && keys_set(view, node, previous + 1..=index) > keys_max;
        // One lot is being written while the next is gathered, which makes the promised four times.
        if bytes <= 2 * checkpoint_bytes + largest && !is_wide {
            return Ok(());
        }
        let summary = format!(
            "{node}'s checkpoint at #{index} saves {bytes} bytes of log, and at most {keys} keys; \
             `checkpoint_bytes` is {checkpoint_bytes}, and `checkpoint_keys` {checkpoint_keys}"
        );
        Err(violation(node, "a checkpoint comes too late", summary))
    }

    fn check_segments(&self, view: &View<'_>, node: NodeId) -> Result<(), Violation> {
        let limit = self.settings.segment_bytes;
        let batch = view.logs.fullest_batch(node);
        let (symptom, size) = match view.logs.files(node).next_back() {
            _ if batch >= limit => ("a batch is longer than a log file", batch),
            Some(last) if last.start >= limit => ("a log file is too long", last.end),
            _ => return Ok(()),
        };
        let summary = format!("{node} has a log file of {size} bytes; `segment_bytes` is {limit}");
        Err(violation(node, symptom, summary))
    }

    /// A power loss may bring back files that were removed, and the next boot removes them again.
    /// That shows once a later file has been created, which syncs the directory.
    fn check_strays(&mut self, view: &View<'_>, node: NodeId) -> Result<(), Violation> {
        let newest = view.logs.newest_file(node);
        let first_newest = &mut self.processes[node.index()].first_newest;
        if newest <= first_newest.get_or_insert(newest).saturating_add(1) {
            return Ok(());
        }
        *first_newest = Some(u64::MAX);
        let names = view.world.durable_files(node);
        let numbers: Vec<u64> = names.iter().filter_map(|name| segment_number(name)).collect();
        let Some(&[stray, next]) = numbers.windows(2).find(|pair| pair[0] + 1 < pair[1]) else {
            return Ok(());
        };
        let summary = format!("{node} keeps log file {stray}, though the next is {next}");
        Err(violation(node, "a stray log file is never removed", summary))
    }

    /// A batch that was being synced counted towards what was kept, so the log must have grown.
    fn check_retained(&self, view: &View<'_>, node: NodeId) -> Result<(), Violation> {
        let Process { trimmed_at, room, .. } = self.processes[node.index()];
        let kept: u64 = view.logs.files(node).map(|file| file.end).sum();
        let limit = self.settings.log_retain_bytes;
        if trimmed_at.is_none_or(|then| then >= view.logs.last_index(node))
            || kept >= limit
            || room.is_some_and(|room| kept >= room / 2)
            || has_fired(view.world, "log.retain_nothing", Span::ZERO)
        {
            return Ok(());
        }
        let summary =
            format!("{node} has cut its log to {kept} bytes; `log_retain_bytes` is {limit}");
        Err(violation(node, "too little log is kept", summary))
    }

    /// A node that never checkpoints is checked by what its disk holds once the store is at rest.
    pub fn check_at_rest(&self, node: NodeId, disk: &Recovered) -> Result<(), Violation> {
        let size = |entry: &Entry| match entry {
            Entry::Request { commands, .. } => commands.len() as u64,
            _ => 0,
        };
        let sizes = || disk.entries.iter().map(size);
        let (bytes, limit) = (sizes().sum::<u64>(), self.settings.checkpoint_bytes);
        if bytes <= 4 * limit + 2 * sizes().max().unwrap_or(0) {
            return Ok(());
        }
        let summary = format!(
            "at rest, {node} has {bytes} bytes of log after its checkpoint; `checkpoint_bytes` is {limit}"
        );
        Err(violation(node, "a checkpoint comes too late", summary))
    }
}

/// Whether a fault has filled the node's disk since it last had the chance to look at its free space.
fn may_see_little_room(mut faults: Vec<FiredFault<'_>>, node: NodeId, now: Span) -> bool {
    use Action::*;
    faults.retain(|it| it.nodes.contains(&node));
    faults.sort_by_key(|it| it.from);
    let mut seen_by = Span::ZERO;
    for fault in faults {
        let counts = match fault.action {
            DiskFull | DiskNearlyFull { .. } => true,
            Pause | Suspend | Freeze | CpuSlow { .. } | JobStall => fault.from < seen_by,
            DiskStall | DiskSlow { .. } | ThrottleDisk { .. } | ReadSlow { .. } => {
                fault.from < seen_by
            }
            _ => false,
        };
        if counts {
            seen_by = seen_by.max(fault.until.min(now) + ROOM_IS_SEEN_WITHIN);
        }
    }
    now < seen_by
}

fn check_open_files(view: &View<'_>, node: NodeId) -> Result<(), Violation> {
    match view.world.open_files(node) {
        ..=OPEN_FILES_MAX => Ok(()),
        open => {
            Err(violation(node, "too many files are open", format!("{node} has {open} files open")))
        }
    }
}

/// How many different keys these entries are sure to have changed.
fn keys_set(view: &View<'_>, node: NodeId, indices: RangeInclusive<u64>) -> u64 {
    let executed = indices.filter(|&index| view.agreement.was_executed(index));
    let commands = executed.filter_map(|it| view.logs.request(node, it)).flat_map(|it| it.1);
    let mut keys = BTreeSet::new();
    for command in commands.flatten() {
        if let Command::Set(.., Condition::Always) | Command::SetMany(..) = command {
            keys.extend(command.keys().iter().copied());
        }
    }
    keys.len() as u64
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}

#[test]
fn only_a_delay_that_follows_on_a_full_disk_prolongs_its_excuse() {
    let fault = |action, from, until| {
        let [from, until] = [from, until].map(Span::secs);
        FiredFault {
            action,
            nodes: &[NodeId(0)],
            far_side: Vec::new(),
            from,
            until,
            last_effect: None,
        }
    };
    let cases =
        [(&Action::JobStall, 3, true), (&Action::JobStall, 9, false), (&Action::Swizzle, 3, false)];
    for (action, from, is_excused) in cases {
        let faults = vec![fault(action, from, 20), fault(&Action::DiskFull, 1, 2)];
        assert_eq!(may_see_little_room(faults, NodeId(0), Span::secs(21)), is_excused);
    }
}
