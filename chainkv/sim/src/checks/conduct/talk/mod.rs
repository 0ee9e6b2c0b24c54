//! What the nodes say to each other about the chain and its copies, judged by what each had been
//! told when it spoke. These checks hold under any faults, except for those in `follow_through`.

mod candour;
mod dialogue;
mod follow_through;
mod grounds;
mod hearsay;
mod pace;
mod stalls;

use super::Scene;
use super::troubles::has_fired;
use chainkv_core::{BootId, Chain, Fact, Message, NODES, Settings, Status};
use dialogue::Dialogue;
use follow_through::FollowThrough;
use hearsay::Hearsay;
use pace::Pace;
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;
use stalls::Stall;

/// What a kind of message needs.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Ack,
    Heartbeat,
    Fetched,
    Decoding,
    Nothing,
}

pub struct Talk {
    settings: Settings,
    kinds: [Kind; Message::KINDS.len()],
    processes: [Process; NODES],
    /// Each node's last heartbeat. It goes to four peers, and is often the same as the one before.
    heartbeats: [(Vec<u8>, Option<Status>); NODES],
    follow_through: Option<FollowThrough>,
}

#[derive(Default)]
struct Process {
    boot: BootId,
    knows: Hearsay,
    dialogue: Dialogue,
    pace: Pace,
    stall: Stall,
}

impl Talk {
    pub fn new(settings: &Settings, is_brisk: bool) -> Talk {
        let kinds = Message::KINDS.map(|name| match name {
            "ack" => Kind::Ack,
            "heartbeat" => Kind::Heartbeat,
            "fetched" => Kind::Fetched,
            "seal" | "sealed" | "confirm" => Kind::Decoding,
            "snapshot_offer" | "snapshot_fetch" | "snapshot_chunk" => Kind::Decoding,
            _ => Kind::Nothing,
        });
        Talk {
            settings: *settings,
            kinds,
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
        match *fact {
            Fact::Booted(boot) => {
                *process =
                    Process { boot, knows: Hearsay::new(&self.settings), ..Process::default() };
                self.caught_up(node, None);
            }
            Fact::CaughtUp if process.knows.is_surely_outside() => {
                self.caught_up(node, Some(world.now()));
            }
            Fact::Proposed { epoch, is_forced } => {
                let (now, knows) = (world.now(), &mut process.knows);
                let verdict = grounds::check(&self.settings, (node, knows), now);
                knows.promises(epoch);
                if let Some(follow_through) = &mut self.follow_through {
                    follow_through.proposed(node, epoch, is_forced, now);
                }
                let lately = knows.said.map_or(Span::ZERO, |(_, at)| at);
                if verdict.is_err() && !is_forced && !has_fired(world, "proposal.needless", lately)
                {
                    return verdict;
                }
            }
            _ => {}
        }
        Ok(())
    }

    #[inline]
    pub fn sent(
        &mut self,
        scene: &Scene<'_>,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        match self.kinds[kind] {
            Kind::Heartbeat if to.0 == u8::from(from.0 == 0) => {
                self.status(from, bytes).map_or(Ok(()), |it| self.heartbeat(scene, from, &it))
            }
            Kind::Decoding => self.decode_sent(scene.world, (from, to), bytes),
            _ => Ok(()),
        }
    }

    fn heartbeat(
        &mut self,
        scene: &Scene<'_>,
        node: NodeId,
        status: &Status,
    ) -> Result<(), Violation> {
        let (world, now) = (scene.world, scene.world.now());
        let Process { knows, pace, stall, .. } = &mut self.processes[node.index()];
        knows.says(*status, now);
        knows.sends_heartbeat();
        let followed = self.follow_through.as_mut().map(|it| it.heartbeat(scene, node, status));
        candour::check_content(world, &self.settings, (node, knows), status)?;
        candour::check_level((node, knows), status, false, now)?;
        stall.heartbeat(world, &self.settings, (node, knows), status)?;
        pace.heartbeat(world, node, status.promised)?;
        followed.unwrap_or(Ok(()))
    }

    fn decode_sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Process { knows, dialogue, .. } = &mut self.processes[from.index()];
        match Message::decode(bytes) {
            Some(Message::Sealed(status)) => {
                knows.says(status, world.now());
                if dialogue.reports((from, to), status.promised)? {
                    knows.sealed_by(to);
                }
                candour::check_level((from, knows), &status, true, world.now())?;
            }
            Some(Message::Confirm { chain, .. }) => {
                self.follow_through.iter_mut().for_each(|it| it.picked(chain.epoch));
                self.invited(from, &chain);
            }
            Some(Message::SnapshotFetch { loan, number }) => {
                dialogue.asks_for_chunk(from, loan, number)?;
            }
            Some(Message::SnapshotChunk { .. }) => dialogue.sends_chunk((from, to))?,
            _ => {}
        }
        Ok(())
    }

    #[inline]
    pub fn delivered(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) {
        match self.kinds[kind] {
            Kind::Nothing => {}
            Kind::Ack => {
                if let Some(Message::Ack { epoch, index }) = Message::decode(bytes) {
                    self.processes[to.index()].knows.acknowledged(epoch, index, world.now());
                }
            }
            Kind::Fetched => self.processes[to.index()].knows.fed = Some(0),
            Kind::Heartbeat => {
                if let Some(status) = self.status(from, bytes) {
                    self.told(world, (from, to), status);
                }
            }
            Kind::Decoding => self.decode_delivered(world, (from, to), bytes),
        }
    }

    fn decode_delivered(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) {
        let Process { knows, dialogue, .. } = &mut self.processes[to.index()];
        match Message::decode(bytes) {
            Some(Message::Seal { epoch }) => dialogue.sealed_by(from, epoch),
            Some(Message::Sealed(status)) => {
                self.told(world, (from, to), status);
                self.follow_through.iter_mut().for_each(|it| it.reported((from, to), &status));
            }
            Some(Message::Confirm { chain, .. }) => self.invited(to, &chain),
            Some(Message::SnapshotOffer { .. }) => self.caught_up(to, None),
            Some(Message::SnapshotFetch { .. }) => dialogue.asked_for_chunk(from),
            Some(Message::SnapshotChunk { loan, number, .. }) => {
                knows.fed = Some(0);
                dialogue.given_chunk(loan, number);
            }
            _ => {}
        }
    }

    /// A node that was asked at `asked_at` has told an operator whether a chain is serving.
    pub fn visited(
        &self,
        node: NodeId,
        says_serving: bool,
        times: (Span, Span),
    ) -> Result<(), Violation> {
        candour::check_serving((node, &self.processes[node.index()].knows), says_serving, times)
    }

    fn told(&mut self, world: &dyn Inspector, (from, to): (NodeId, NodeId), status: Status) {
        let process = &mut self.processes[to.index()];
        let is_unbroken = process.knows.told(from, status, world.now());
        process.stall.told(from, &status, is_unbroken);
        process.dialogue.told_by(from);
    }

    fn invited(&mut self, node: NodeId, chain: &Chain) {
        let process = &mut self.processes[node.index()];
        if chain.members.iter().any(|member| member.boot == process.boot) {
            process.knows.invited(chain);
            self.caught_up(node, None);
        }
    }

    fn caught_up(&mut self, node: NodeId, at: Option<Span>) {
        self.follow_through.iter_mut().for_each(|it| it.caught_up(node, at));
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
