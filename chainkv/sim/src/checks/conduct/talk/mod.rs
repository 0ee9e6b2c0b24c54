//! What the nodes say to each other about the chain and its copies, judged by what each had been
//! told when it spoke. These checks hold under any faults, except for those in `follow_through`.

mod candour;
mod dialogue;
mod disks;
mod follow_through;
mod grace;
mod grounds;
mod hearsay;
mod loans;
mod pace;
mod process;
mod sources;
mod stalls;

use super::Scene;
use chainkv_core::{Fact, Message, NODES, Settings, Status};
use follow_through::FollowThrough;
use process::Process;
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// Whether a kind of message is decoded when it is sent, and when it arrives.
fn is_decoded(kind: &str) -> (bool, bool) {
    let is_always = matches!(kind, "seal" | "sealed" | "confirm") || kind.starts_with("snapshot");
    (is_always || kind == "fetch", is_always || matches!(kind, "ack" | "fetched"))
}

pub struct Talk {
    settings: Settings,
    is_decoded: [(bool, bool); Message::KINDS.len()],
    processes: [Option<Process>; NODES],
    /// Each node's last heartbeat. It goes to four peers, and is often the same as the one before.
    heartbeats: [(Vec<u8>, Option<Status>); NODES],
    follow_through: Option<FollowThrough>,
}

impl Talk {
    pub fn new(settings: &Settings, is_brisk: bool) -> Talk {
        Talk {
            settings: *settings,
            is_decoded: Message::KINDS.map(is_decoded),
            processes: Default::default(),
            heartbeats: Default::default(),
            follow_through: is_brisk.then(FollowThrough::default),
        }
    }

    pub fn announced(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        fact: &Fact,
    ) -> Result<(), Violation> {
        let process = &mut self.processes[node.index()];
        if let Fact::Booted(boot) = *fact {
            *process = Some(Process::new(&self.settings, node, boot));
        }
        let Some(process) = process else { return Ok(()) };
        if let Some(follow_through) = &mut self.follow_through {
            follow_through.announced(world.now(), (node, &process.knows), fact);
        }
        match *fact {
            Fact::Proposed { epoch, is_forced } => process.proposes(world, epoch, is_forced),
            _ => Ok(()),
        }
    }

    /// To be called for one of the four copies.
    pub fn heartbeat(
        &mut self,
        scene: &Scene<'_>,
        node: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let status = self.status(node, bytes);
        let (Some(status), Some(process)) = (status, &mut self.processes[node.index()]) else {
            return Ok(());
        };
        let followed = self.follow_through.as_mut().map(|it| it.heartbeat(scene, node, &status));
        process.heartbeat(scene.world, &status).and(followed.unwrap_or(Ok(())))
    }

    pub fn heartbeat_delivered(&mut self, now: Span, (from, to): (NodeId, NodeId), bytes: &[u8]) {
        let status = self.status(from, bytes);
        if let (Some(status), Some(process)) = (status, &mut self.processes[to.index()]) {
            process.told(now, from, &status);
        }
    }

    pub fn sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let process = self.processes[from.index()].as_mut().filter(|_| self.is_decoded[kind].0);
        let Some((process, message)) = process.and_then(|it| Some((it, Message::decode(bytes)?)))
        else {
            return Ok(());
        };
        self.follow_through.iter_mut().for_each(|it| it.sent(from, &message));
        process.sends(world, to, &message)
    }

    pub fn delivered(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) {
        let process = self.processes[to.index()].as_mut().filter(|_| self.is_decoded[kind].1);
        if let Some((process, message)) = process.and_then(|it| Some((it, Message::decode(bytes)?)))
        {
            self.follow_through.iter_mut().for_each(|it| it.delivered((from, to), &message));
            process.receives(world, from, &message);
        }
    }

    /// A node that was asked at `asked_at` has told an operator whether a chain is serving.
    pub fn visited(
        &self,
        node: NodeId,
        says_serving: bool,
        times: (Span, Span),
    ) -> Result<(), Violation> {
        let Some(process) = &self.processes[node.index()] else { return Ok(()) };
        candour::check_serving((node, &process.knows), says_serving, times)
    }

    fn status(&mut self, from: NodeId, bytes: &[u8]) -> Option<Status> {
        let (known, status) = &mut self.heartbeats[from.index()];
        if known != bytes {
            bytes.clone_into(known);
            *status = match Message::decode(bytes) {
                Some(Message::Heartbeat(status)) => Some(status),
                _ => None,
            };
        }
        *status
    }

    /// How near the store came to the limits that leave room for bad luck.
    pub fn nearness(&self) -> [(&'static str, u64); 2] {
        let of = |count: fn(&FollowThrough) -> u64| self.follow_through.as_ref().map_or(0, count);
        [
            ("proposals_given_up", of(|it| it.abandoned.len() as u64)),
            ("denials_of_being_level", of(|it| it.denials.len() as u64)),
        ]
    }
}
