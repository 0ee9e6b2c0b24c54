//! Verifies that a node turns a client away only for a reason that `docs/chainkv/clients.md` gives,
//! and never for what another client has done. In a planned stop it closes a connection only between
//! pipelines, so that a library has nothing to repeat that took effect. This is a part of `replies`.
//!
//! It does not check the connections of a node whose machine some fault has struck.

use super::Chains;
use super::excuses::{faults_since, has_fired, may_silence};
use super::replies::PROPERTY;
use super::stops::Stop;
use chainkv_core::Settings;
use reprise::plan::{Action, Violation};
use reprise::{FiredFault, Inspector, NodeId, Setup, Span};

/// The documented times, less a margin for clocks and the network. They are for a client that reads
/// nothing while memory is short, for one that sends or reads nothing at all, and between pipelines.
const UNREAD_FOR: Span = Span::millis(2_500);
const SILENT_FOR: Span = Span::secs(27);
const QUIET_FOR: Span = Span::millis(180);
/// The same for a pipeline of which less than this much gets through, so that its sender may give up.
pub const STALLED_FOR: Span = Span::secs(3);
pub const STALL_BYTES: u64 = 2 << 20;
/// The longest request. A node stops reading from a client that is so far ahead.
const REQUEST_BYTES: u64 = 1 << 20;
/// Buffers may take so many times what they hold.
const OVERHEAD: u64 = 4;
/// A shorter pipeline may arrive like a run of single commands.
const PIPELINE_BYTES_MIN: u64 = 4 << 10;

#[derive(Clone, Copy)]
pub struct Endings {
    client_bytes: u64,
    unsent_bytes_max: u64,
    /// Whether the network may put a pause in a pipeline that passes for its end.
    pub may_split_pipelines: bool,
}

/// What is known of a connection that its node has refused or closed.
pub struct Ending<'a> {
    pub world: &'a dyn Inspector,
    pub chains: &'a Chains,
    pub client: u32,
    pub node: NodeId,
    pub opened_at: Span,
    /// The longest that its client has gone without taking a reply that it was owed.
    pub unread_for: Span,
    /// Whether it has sent a write with no ID, and its pipeline has got through too slowly.
    pub is_stalled: bool,
    /// What it has sent since it last had nothing unanswered.
    pub pipeline_bytes: u64,
    pub reads_late: bool,
    pub was_refused: bool,
    /// For each client that has used the node, the most that it has sent there in one pipeline.
    pub pipelines: Vec<u64>,
}

/// The commands that a closed connection left unanswered.
pub enum Unanswered {
    /// Any that there are can safely be repeated.
    NotBegun,
    /// They are the rest of a pipeline of so many bytes.
    RestOf(u64),
    /// One is a write that took effect.
    Written,
}

impl Endings {
    pub fn new(setup: &Setup<'_>, settings: &Settings, network_worst: Span) -> Endings {
        Endings {
            client_bytes: settings.client_bytes,
            unsent_bytes_max: setup.settings["unsent_bytes_max"],
            may_split_pipelines: network_worst * 2 >= QUIET_FOR,
        }
    }

    /// A command has got `UNAVAILABLE` before its time was up.
    pub fn check_refusal(&self, ending: &Ending<'_>) -> Result<(), Violation> {
        let &Ending { world, node, opened_at, .. } = ending;
        let held = |most| OVERHEAD * ending.pipelines.iter().map(|&it| it.min(most)).sum::<u64>();
        let has_no_room = ending.pipeline_bytes > self.client_bytes / 4
            || held(u64::MAX) >= self.client_bytes / 4 * 3;
        let has_reason = ending.stop().is_some()
            || (ending.is_stalled && has_no_room)
            || (ending.unread_for >= UNREAD_FOR && held(u64::MAX) > self.client_bytes / 4)
            || held(REQUEST_BYTES) > self.client_bytes
            || (world.now() >= opened_at + SILENT_FOR && may_silence(world, node, opened_at))
            || has_fired(world, "gateway.time_out_early", opened_at)
            || ending.has_had(|it| matches!(it.action, Action::Spare { .. }));
        match has_reason {
            true => Ok(()),
            false => {
                Err(ending.broken("a client is refused for no reason", "refused a command of"))
            }
        }
    }

    pub fn check_close(&self, ending: &Ending<'_>, left: Unanswered) -> Result<(), Violation> {
        let is_slow = ending.reads_late
            || ending.has_had(|it| matches!(it.action, Action::ThrottleClients { .. }));
        let under_way = OVERHEAD * REQUEST_BYTES * ending.pipelines.len() as u64;
        let strikes_machine = |it: &FiredFault<'_>| match it.action {
            Action::Terminate | Action::ThrottleClients { .. } => false,
            Action::Partition { clients: true, .. } | Action::Spare { .. } => true,
            _ => it.far_side.is_empty(),
        };
        if ending.has_had(strikes_machine)
            || ending.unread_for >= SILENT_FOR
            || (is_slow && under_way > self.unsent_bytes_max)
        {
            return Ok(());
        }
        let symptom = match (ending.stop(), left) {
            (None, _) if !ending.chains.has_run_since(ending.node, ending.opened_at) => {
                return Ok(());
            }
            (None, Unanswered::NotBegun) if ending.was_refused => return Ok(()),
            (None, _) if ending.was_refused => "a refused pipeline is closed before its end",
            (None, _) => "a client is cut off for no reason",
            (Some(_), Unanswered::NotBegun | Unanswered::RestOf(..PIPELINE_BYTES_MIN)) => {
                return Ok(());
            }
            (Some(_), Unanswered::RestOf(_)) if self.may_split_pipelines => return Ok(()),
            (Some(stop), _) if is_slow && stop.ran_out_of_time() => return Ok(()),
            (Some(_), _) => "a planned stop leaves commands unanswered",
        };
        Err(ending.broken(symptom, "closed the connection of"))
    }
}

impl Ending<'_> {
    /// A pipeline has stood still while its client was sending it, and then succeeded once that read.
    pub fn deadlock(&self) -> Violation {
        self.broken("a long pipeline deadlocks", "neither read nor executed the pipeline of")
    }

    fn stop(&self) -> Option<Stop> {
        self.chains.stop(self.node).filter(|it| it.ended.is_none_or(|at| at >= self.opened_at))
    }

    fn has_had(&self, is_it: impl Fn(&FiredFault<'_>) -> bool) -> bool {
        let faults = faults_since(self.world, Span::ZERO);
        let strikes = |it: &&FiredFault<'_>| {
            it.nodes.contains(&self.node) || matches!(it.action, Action::Operator(_))
        };
        faults.iter().filter(strikes).any(is_it)
    }

    fn broken(&self, symptom: &str, did: &str) -> Violation {
        let Ending { node, client, opened_at, unread_for, .. } = *self;
        let summary = format!(
            "{node} {did} client {client}, which had connected at {opened_at}, and had gone at most \
             {unread_for} without reading"
        );
        Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
    }
}
