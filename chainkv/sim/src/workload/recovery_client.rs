//! The client that shows, once faults have stopped, that the store has recovered. It does not
//! depend on the plan's arrivals, so a plan with none still tests liveness. Afterwards it sends a
//! few writes and reads to the idle store, which the `efficiency` check times.

use super::connections::{Connections, Lane};
use super::generator::Generator;
use crate::checks::Pace;
use crate::model::{Command, Condition, Key, Keys, Space, UNIQUE_BYTES, Value};
use crate::record::{FIRST_OWN_CLIENT, Record};
use chainkv_core::{NODES, ReadMode};
use reprise::linearizability::OpId;
use reprise::{Clients, NodeId, Span};

/// Clients from this number on send the trickle.
pub const RESTING_CLIENTS: u32 = FIRST_OWN_CLIENT + 100;

/// How long after its recovery the store is taken to be at rest.
const SETTLING: Span = Span::secs(5);

/// Clock-free reads that are sent together, so that some arrive during another's renewal round.
const RESTING_READS: u32 = 3;

/// Something that must be achieved by the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// A write through this node.
    Write(NodeId),
    /// A read through this node, in this mode.
    Read(NodeId, ReadMode),
    /// A chain of all five running processes. The goals above are then met once more.
    WholeChain,
    /// A last look at keys that the workload used.
    ReadBack(Keys),
}

pub struct RecoveryClient {
    /// The unmet goals, most basic first, each with its latest attempt.
    goals: Vec<(Goal, Option<OpId>)>,
    stage: Stage,
    pace: Pace,
    /// When a goal was last met.
    pub(super) progress_at: Option<Span>,
}

#[derive(PartialEq, Eq)]
enum Stage {
    AwaitingChain,
    Serving,
    ReadingBack,
    Resting { from: Span, writes: u32 },
}

impl RecoveryClient {
    pub(super) fn new(pace: Pace) -> RecoveryClient {
        let goals = service_goals().chain([(Goal::WholeChain, None)]).collect();
        RecoveryClient { goals, stage: Stage::AwaitingChain, pace, progress_at: None }
    }

    /// The most basic goal that is not met.
    pub fn unmet(&self) -> Option<Goal> {
        self.goals.first().map(|&(goal, _)| goal)
    }

    /// Every unmet goal, with its latest attempt.
    pub fn goals(&self) -> &[(Goal, Option<OpId>)] {
        &self.goals
    }

    /// When the store's rest begins, once every goal has been met.
    pub fn rests_from(&self) -> Option<Span> {
        if let Stage::Resting { from, .. } = self.stage { Some(from) } else { None }
    }

    /// Drops the goals that are met, and tries again for those that failed.
    pub(super) fn poll(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        connections: &mut Connections,
        generator: &Generator,
        chain_is_whole: bool,
    ) {
        let unmet = self.goals.len();
        let fits = |goal: Goal| goal.fits(&self.pace, generator.value_bytes_max());
        let is_met = |goal, op| {
            record.reply(op).is_some() || (record.details(op).ended.is_some() && !fits(goal))
        };
        self.goals.retain(|&(goal, attempt)| !attempt.is_some_and(|op| is_met(goal, op)));
        if self.goals.len() < unmet {
            self.progress_at = Some(clients.now());
        }
        if self.stage == Stage::AwaitingChain && chain_is_whole {
            (self.goals, self.stage) = (service_goals().collect(), Stage::Serving);
        }
        if self.stage == Stage::Serving && self.goals.is_empty() {
            for keys in generator.touched_groups() {
                let size = if fits(Goal::ReadBack(keys)) { keys.len() } else { 1 };
                let parts = keys.chunks(size).map(|part| part.iter().copied().collect());
                self.goals.extend(parts.map(|keys| (Goal::ReadBack(keys), None)));
            }
            self.stage = Stage::ReadingBack;
        }
        if self.stage == Stage::ReadingBack && self.goals.is_empty() {
            self.stage = Stage::Resting { from: clients.now() + SETTLING, writes: 0 };
        }
        if let Stage::Resting { from, writes } = &mut self.stage
            && clients.now() >= *from
        {
            let node = |nth: u32| NodeId(((*writes + nth) % NODES as u32) as u8);
            let reads = (1..=RESTING_READS).map(|nth| Goal::Read(node(nth), ReadMode::ClockFree));
            for goal in [Goal::Write(node(0))].into_iter().chain(reads) {
                let (lane, command) = goal.attempt(clients).expect("it has a command");
                let client = lane.client - FIRST_OWN_CLIENT + RESTING_CLIENTS;
                connections.send(clients, record, Lane { client, ..lane }, command);
            }
            *writes += 1;
        }
        for (goal, attempt) in &mut self.goals {
            if attempt.is_none_or(|op| record.details(op).ended.is_some())
                && let Some((lane, command)) = goal.attempt(clients)
            {
                *attempt = Some(connections.send(clients, record, lane, command));
            }
        }
    }
}

fn service_goals() -> impl Iterator<Item = (Goal, Option<OpId>)> {
    let nodes = || (0..NODES as u8).map(NodeId);
    let reads = move |mode| nodes().map(move |node| Goal::Read(node, mode));
    let goals = nodes().map(Goal::Write).chain(reads(ReadMode::ClockFree));
    goals.chain(reads(ReadMode::Lease)).map(|goal| (goal, None))
}

impl Goal {
    /// Whether the plan's delays leave time for its command. If not, an error is answer enough.
    fn fits(self, pace: &Pace, value_bytes: usize) -> bool {
        match self {
            Goal::Write(_) => pace.fits_write(),
            Goal::Read(_, ReadMode::Lease) if !pace.fits_lease() => false,
            Goal::Read(..) => pace.fits_read(1, UNIQUE_BYTES as usize),
            Goal::ReadBack(keys) => pace.fits_read(keys.len(), value_bytes),
            Goal::WholeChain => true,
        }
    }

    fn attempt(self, clients: &mut dyn Clients) -> Option<(Lane, Command)> {
        let canary = |node: NodeId| Key::new(Space::Canary, node.0.into());
        let (node, mode, command) = match self {
            Goal::Write(node) => {
                let value =
                    Value::text(clients.rng(FIRST_OWN_CLIENT).next_u64() as u32, UNIQUE_BYTES);
                (node, ReadMode::Auto, Command::Set(canary(node), value, Condition::Always))
            }
            Goal::Read(node, mode) => (node, mode, Command::Get(canary(node))),
            // An `MGET` of accounts counts as an audit of their whole group.
            Goal::ReadBack(keys) if keys.len() == 1 => {
                (NodeId(0), ReadMode::Auto, Command::Get(keys[0]))
            }
            Goal::ReadBack(keys) => (NodeId(0), ReadMode::Auto, Command::GetMany(keys)),
            Goal::WholeChain => return None,
        };
        let client = FIRST_OWN_CLIENT + 1 + u32::from(node.0) * 3 + mode as u32;
        Some((Lane { client, second: false, mode, only: Some(node) }, command))
    }
}
