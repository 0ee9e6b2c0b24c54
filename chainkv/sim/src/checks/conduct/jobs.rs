//! Verifies `background_bytes`. Below that size a checkpoint is one job, and a node starts no other
//! but for snapshots. From that size on it is written in steps, between which writes can go on.
//!
//! It leaves alone processes that have had to do with a snapshot, and sizes that a file may be near.

use super::SETTINGS;
use chainkv_core::{NODES, Settings};
use reprise_host::NodeId;
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// From this setting on, a file of a quarter of it is small by any reckoning.
const SMALL_LIMIT_MIN: u64 = 16 << 20;

pub struct Jobs {
    background_bytes: u64,
    processes: [Process; NODES],
}

#[derive(Clone, Copy, Default)]
struct Process {
    /// How many jobs its machine had started at its last checkpoint.
    started: Option<u32>,
    is_excused: bool,
}

impl Jobs {
    pub fn new(settings: &Settings) -> Jobs {
        Jobs { background_bytes: settings.background_bytes, processes: Default::default() }
    }

    pub fn down(&mut self, node: NodeId) {
        self.processes[node.index()] = Process::default();
    }

    /// The node has been asked for part of a snapshot, or given one.
    pub fn excuse(&mut self, node: NodeId) {
        self.processes[node.index()].is_excused = true;
    }

    pub fn checkpointed(&mut self, world: &dyn Inspector, node: NodeId) -> Result<(), Violation> {
        let (process, limit) = (&mut self.processes[node.index()], self.background_bytes);
        let started = world.jobs_spawned(node);
        let Some(before) = process.started.replace(started).filter(|_| !process.is_excused) else {
            return Ok(());
        };
        let symptom = match started - before {
            1 if limit == 0 => "a large checkpoint is written at one go",
            2.. if limit >= SMALL_LIMIT_MIN => {
                let mut beyond = Vec::new();
                world.read_durable(node, "state", limit / 4, &mut beyond);
                process.is_excused = true;
                if !beyond.is_empty() {
                    return Ok(());
                }
                "a small store starts needless jobs"
            }
            _ => return Ok(()),
        };
        let jobs = started - before;
        let summary =
            format!("{node} took {jobs} jobs for a checkpoint; `background_bytes` is {limit}");
        Err(Violation { nodes: vec![node], ..Violation::new(SETTINGS.0, symptom, summary) })
    }
}
