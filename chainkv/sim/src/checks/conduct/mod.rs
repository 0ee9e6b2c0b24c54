//! How the store goes about its work, while faults last: whether it serves when it could, keeps to
//! its settings, and wastes no effort. Retries and chain changes hide most such mistakes from clients.
//!
//! A wrong answer matters more, and often comes with some of these. So the first lapse is only
//! noted, and is reported at the end of a run that nothing else has failed.

mod chunks;
mod churn;
mod copying;
mod files;
mod handlers;
mod handover;
mod jobs;
mod level;
mod lineup;
mod memory;
mod patience;
mod resends;
mod service;
mod silence;
mod storms;
mod talk;
mod troubles;

pub use troubles::is_brisk;

use super::Chains;
use super::agreement::Agreement;
use super::durable_log::DurableLogs;
use crate::record::Record;
use chainkv_core::{Fact, Message, Recovered, Settings};
use churn::Churn;
use copying::Copying;
use files::Files;
use handlers::Handlers;
use handover::Handover;
use jobs::Jobs;
use level::Level;
use lineup::Lineup;
use memory::Memory;
use reprise_host::{NodeId, Span};
use reprise_linearizability::OpId;
use reprise_plan::Violation;
use reprise_sim::{Inspector, Setup};
use resends::Resends;
use service::Service;
use silence::Silence;
use std::collections::BTreeMap;
use storms::Storms;
use talk::Talk;

pub const SETTINGS: (&str, &str) =
    ("settings", "Memory, messages, files and chains stay within what the settings say.");

/// Long messages are costly to decode, so only the first few of each kind are.
const DECODED_MAX: u32 = 150;

/// A longer answer to a node that is catching up holds something to copy.
const EMPTY_ANSWER_BYTES: usize = 48;

#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub world: &'a dyn Inspector,
    pub record: &'a Record,
    pub chains: &'a Chains,
    pub agreement: &'a Agreement,
    pub logs: &'a DurableLogs,
}

/// What a kind of message means to these checks.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Append,
    Ack,
    Heartbeat,
    Seal,
    Confirm,
    Request,
    Chunk,
    OtherControl,
    Traffic,
}

pub struct Conduct {
    kinds: [Kind; Message::KINDS.len()],
    decoded: [u32; Message::KINDS.len()],
    chunk_bytes: u64,
    is_brisk: bool,
    /// Whether any write has succeeded, so that first boot is over.
    has_served: bool,
    service: Service,
    churn: Churn,
    handlers: Handlers,
    handover: Handover,
    resends: Resends,
    silence: Silence,
    storms: Storms,
    copying: Copying,
    files: Files,
    level: Level,
    lineup: Lineup,
    jobs: Jobs,
    memory: Memory,
    talk: Talk,
    lapse: Option<Violation>,
}

impl Conduct {
    pub fn new(setup: &Setup<'_>, settings: &Settings) -> Conduct {
        let kinds = Message::KINDS.map(|name| match name {
            "append" => Kind::Append,
            "ack" => Kind::Ack,
            "heartbeat" => Kind::Heartbeat,
            "seal" | "sealed" => Kind::Seal,
            "confirm" => Kind::Confirm,
            "fetch" | "snapshot_fetch" => Kind::Request,
            "fetched" | "snapshot_chunk" => Kind::Chunk,
            "confirmed" | "snapshot_offer" | "snapshot_keep" => Kind::OtherControl,
            _ => Kind::Traffic,
        });
        let is_brisk = is_brisk(setup, settings);
        Conduct {
            kinds,
            decoded: Default::default(),
            chunk_bytes: settings.chunk_bytes,
            is_brisk,
            has_served: false,
            service: Service::new(settings),
            churn: Churn::new(settings),
            handlers: Handlers::new(setup),
            handover: Handover::default(),
            resends: Resends::new(is_brisk),
            silence: Silence::default(),
            storms: Storms::default(),
            copying: Copying::new(settings, is_brisk),
            files: Files::new(settings),
            level: Level::new(settings),
            lineup: Lineup::new(settings.join_lag_entries),
            jobs: Jobs::new(settings),
            memory: Memory::new(settings),
            talk: Talk::new(settings, is_brisk),
            lapse: None,
        }
    }

    #[inline]
    fn note(&mut self, world: &dyn Inspector, verdict: Result<(), Violation>) {
        if let Err(mut lapse) = verdict {
            lapse.events.push(world.event_number());
            self.lapse.get_or_insert(Violation { at: Some(world.now()), ..lapse });
        }
    }

    /// A write has succeeded, and has been looked for in each intact member's log.
    pub fn acknowledged(&mut self, scene: &Scene<'_>, op: OpId) {
        self.has_served = true;
        self.service.acknowledged(scene, op);
        self.note(scene.world, self.files.check_window(scene));
    }

    pub fn gave_up_early(&mut self, scene: &Scene<'_>, op: OpId) {
        self.note(scene.world, patience::check(scene, op));
    }

    /// A node that was asked at `asked_at` has told an operator whether a chain is serving.
    pub fn visited(&mut self, world: &dyn Inspector, node: NodeId, serves: bool, asked_at: Span) {
        self.note(world, self.talk.visited(node, serves, (asked_at, world.now())));
    }

    /// Any fact, for the checks that need no other's view of it.
    #[inline]
    pub fn overheard(&mut self, world: &dyn Inspector, node: NodeId, fact: &Fact) {
        let verdict = match fact {
            Fact::Applied { .. } | Fact::Submitted { .. } | Fact::ReadAnswered { .. } => return,
            Fact::ReadArrived(_) | Fact::ReadServed { .. } | Fact::LeaseGranted { .. } => return,
            _ => {
                self.talk.announced(world, node, fact).and(self.memory.announced(world, node, fact))
            }
        };
        self.note(world, verdict);
    }

    pub fn every_second(&mut self, scene: &Scene<'_>) {
        if self.is_brisk {
            self.level.every_second(scene);
            let verdict = self.service.check(scene);
            self.note(scene.world, verdict);
        }
    }

    pub fn announced(&mut self, scene: &Scene<'_>, node: NodeId, fact: &Fact) {
        let mut verdict = Ok(());
        match *fact {
            Fact::ChainStarted(ref chain) if self.is_brisk && self.has_served => {
                let near = scene.logs.last_index(node).saturating_sub(handover::LAG_MAX);
                if self.lineup.all_reported(chain.epoch, near) {
                    verdict = self.handover.ended(scene, chain.epoch);
                }
                verdict = verdict.and(self.churn.chain_started(scene, chain));
            }
            Fact::Checkpointed { index } => {
                self.copying.interrupted(node);
                verdict = (self.files.checkpointed(scene, node, index))
                    .and(self.jobs.checkpointed(scene.world, node));
            }
            Fact::Booted(_) => self.handlers.booted(scene.world, node),
            Fact::LogTrimmed => self.files.trimmed(scene, node),
            Fact::SnapshotInstalled => self.files.forget(node),
            _ => return,
        }
        self.note(scene.world, verdict);
    }

    #[inline]
    pub fn sent(
        &mut self,
        scene: &Scene<'_>,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) {
        let verdict = match self.kinds[kind] {
            Kind::Ack | Kind::Traffic => return,
            Kind::Append => {
                let verdict = self.resends.appended(scene.world, from, bytes);
                self.note(scene.world, verdict);
                if bytes.len() as u64 <= self.chunk_bytes {
                    return;
                }
                self.chunk_sent(scene.world, (from, to), kind, bytes)
            }
            _ => (self.storms.sent(scene.world, (from, to), kind, bytes))
                .and_then(|()| self.control_sent(scene, (from, to), kind, bytes))
                .and(self.talk.sent(scene.world, (from, to), kind, bytes)),
        };
        self.note(scene.world, verdict);
    }

    fn control_sent(
        &mut self,
        scene: &Scene<'_>,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let world = scene.world;
        match self.kinds[kind] {
            // Each heartbeat goes to every peer, and is counted once.
            Kind::Heartbeat if to.0 == u8::from(from.0 == 0) => {
                self.silence.heartbeat(world, from)?;
                self.handlers.heartbeat(world, from);
                self.talk.heartbeat(scene, from, bytes)?;
                self.level.heartbeat(scene, from, bytes)?;
                self.resends.heartbeat(from, || {
                    matches!(Message::decode(bytes), Some(Message::Heartbeat(status))
                    if scene.chains.of_epoch(status.promised).is_some_and(|chain| {
                        chain.members.iter().any(|member| member.boot == status.boot)
                    }))
                })
            }
            Kind::Seal | Kind::Confirm => {
                self.resends.settled(from);
                match Message::decode(bytes) {
                    Some(Message::Seal { epoch }) => self.handover.sealing(world.now(), epoch),
                    Some(Message::Sealed(status)) => self.lineup.sealed(from, status),
                    Some(Message::Confirm { chain, quorum, log }) if self.has_served => {
                        return self.lineup.picked(scene, &chain, &quorum, log);
                    }
                    _ => {}
                }
                Ok(())
            }
            Kind::Request => self.copying.asked(world, from, bytes),
            Kind::Chunk => {
                if bytes.len() > EMPTY_ANSWER_BYTES {
                    self.service.copying(world.now());
                }
                self.chunk_sent(world, (from, to), kind, bytes)
            }
            _ => Ok(()),
        }
    }

    fn chunk_sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        if self.decoded[kind] >= DECODED_MAX {
            return Ok(());
        }
        let Some(message) = Message::decode(bytes) else { return Ok(()) };
        self.decoded[kind] += u32::from(bytes.len() > EMPTY_ANSWER_BYTES);
        self.copying.lent(world.now(), to, &message);
        chunks::check(world, self.chunk_bytes, from, &message)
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
            Kind::Append | Kind::Traffic => return,
            Kind::Heartbeat => {
                return self.talk.heartbeat_delivered(world.now(), (from, to), bytes);
            }
            Kind::Ack => self.resends.settled(to),
            Kind::Request | Kind::Chunk if Message::KINDS[kind].starts_with("snapshot") => {
                self.jobs.excuse(to);
            }
            _ => {}
        }
        self.talk.delivered(world, (from, to), kind, bytes);
    }

    pub fn down(&mut self, node: NodeId) {
        self.resends.settled(node);
        self.copying.interrupted(node);
        self.files.forget(node);
        self.jobs.down(node);
        self.level.down(node);
        self.silence.down(node);
    }

    /// What a node's disk holds, once the store has come to rest.
    pub fn rested(&mut self, world: &dyn Inspector, node: NodeId, disk: &Recovered) {
        if self.is_brisk {
            self.note(world, self.files.check_at_rest(node, disk));
        }
    }

    pub fn verdict(&mut self) -> Result<(), Violation> {
        self.lapse.take().or(self.handlers.lapse.take()).map_or(Ok(()), Err)
    }

    /// How near the store came to the limits that leave room for bad luck.
    pub fn report(&self, into: &mut BTreeMap<String, u64>) {
        let nearness = [
            ("outage_seconds", self.service.longest.as_micros() / 1_000_000),
            ("needless_chain_changes", self.churn.needless.len() as u64),
            ("members_left_out", self.churn.shortened.len() as u64),
            ("slow_chain_changes", self.handover.slow.len() as u64),
            ("false_claims_to_be_level", self.level.claims.len() as u64),
            ("hasty_resends", self.resends.hasty.into()),
            ("repeats_in_a_second", self.storms.most.into()),
            ("slow_requests_in_a_row", self.copying.slowest_streak.into()),
        ];
        let nearness = nearness.into_iter().chain(self.talk.nearness());
        into.extend(nearness.map(|(name, count)| (name.into(), count)));
    }
}
