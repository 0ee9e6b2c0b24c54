//! The properties, one to a file, and the dispatch of events to them.
//!
//! A symptom is part of a finding's identity. It must name the way in which a property broke, and
//! never a key, a node or a time.

mod agreement;
mod chains;
mod conduct;
mod durability;
mod durable_log;
mod economy;
mod lease;
mod linearizability;
pub mod liveness;
mod log_size;
mod membership;
mod money;
pub mod replies;
mod rising_map;
mod seen_requests;

pub use chains::Chains;
pub use conduct::is_brisk;
pub use durable_log::logged_command;

use crate::record::Record;
use crate::workload::{RESTING_CLIENTS, Workload};
use agreement::Agreement;
use chainkv_core::{Config, Fact, Message};
use conduct::Conduct;
use durability::{Durability, Occasion, Scene};
use economy::Economy;
use lease::Leases;
use log_size::LogSize;
use membership::Membership;
use reprise_host::NodeId;
use reprise_linearizability::OpId;
use reprise_plan::Violation;
use reprise_sim::{Damage, Inspector, Setup};

pub const PROPERTIES: &[(&str, &str)] = &[
    linearizability::PROPERTY,
    durability::PROPERTY,
    money::PROPERTY,
    agreement::PROPERTY,
    lease::PROPERTY,
    membership::PROPERTY,
    liveness::PROPERTY,
    replies::PROPERTY,
    economy::PROPERTY,
    conduct::SETTINGS,
];

pub struct Checks {
    pub chains: Chains,
    durability: Durability,
    agreement: Agreement,
    leases: Leases,
    membership: Membership,
    economy: Economy,
    log_size: LogSize,
    pub conduct: Conduct,
    /// Decoding every message would cost more than all the checks, so kinds are looked at first.
    watched: [Watched; Message::KINDS.len()],
}

/// What a kind of message needs.
#[derive(Clone, Copy, PartialEq)]
enum Watched {
    /// An answer to a probe, which is decoded when it arrives too.
    Probed,
    Decoding,
    ReadDone,
    Heartbeat,
    /// It shows that a snapshot is being lent, by whichever of the two nodes.
    Loan,
    Nothing,
}

/// The view of the run that [`Conduct`] takes, borrowing none of the other checks.
macro_rules! conduct_scene {
    ($checks:ident, $world:ident, $record:ident) => {
        &conduct::Scene {
            $world,
            $record,
            chains: &$checks.chains,
            agreement: &$checks.agreement,
            logs: $checks.durability.logs(),
        }
    };
}

impl Checks {
    pub fn new(setup: &Setup<'_>, config: &Config) -> Checks {
        let watched = Message::KINDS.map(|kind| match kind {
            "probed" => Watched::Probed,
            "probe" | "sealed" | "confirmed" => Watched::Decoding,
            "read_done" => Watched::ReadDone,
            "heartbeat" => Watched::Heartbeat,
            "snapshot_offer" | "snapshot_fetch" | "snapshot_keep" => Watched::Loan,
            _ => Watched::Nothing,
        });
        Checks {
            chains: Chains::default(),
            durability: Durability::new(config.clone()),
            agreement: Agreement::default(),
            leases: Leases::default(),
            membership: Membership::default(),
            economy: Economy::new(setup),
            log_size: LogSize::new(&config.settings),
            conduct: Conduct::new(setup, &config.settings),
            watched,
        }
    }

    /// A client was told that an operation was carried out.
    pub fn answered(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        op: OpId,
    ) -> Result<(), Violation> {
        if record.history.input(op).is_read() {
            if record.details(op).client >= RESTING_CLIENTS {
                self.economy.read(record, op, world.now());
            }
            lease::check_mode(record, op)?;
            money::check_audit(record, op)
        } else {
            if record.details(op).client >= RESTING_CLIENTS {
                self.economy.answered(world, record, op);
            }
            self.durability.acknowledged(&Scene { world, record, chains: &self.chains }, op)?;
            self.conduct.acknowledged(conduct_scene!(self, world, record), op);
            Ok(())
        }
    }

    /// A client was told that an operation had timed out, well before it could have.
    pub fn gave_up_early(&mut self, world: &dyn Inspector, record: &Record, op: OpId) {
        self.conduct.gave_up_early(conduct_scene!(self, world, record), op);
    }

    pub fn every_second(&mut self, world: &dyn Inspector, record: &Record) {
        self.conduct.every_second(conduct_scene!(self, world, record));
    }

    pub fn announced(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        node: NodeId,
        fact: &Fact,
    ) -> Result<(), Violation> {
        self.chains.announced(world, node, fact);
        self.conduct.overheard(world, node, fact);
        let scene = &Scene { world, record, chains: &self.chains };
        match *fact {
            Fact::Applied { request, index, reply_hash } => {
                self.agreement.applied(world, node, request, index, reply_hash)
            }
            Fact::ReadArrived(read) => {
                self.leases.read_arrived(world, node, read);
                Ok(())
            }
            Fact::ReadServed { read, leased } => {
                self.leases.read_served(world, &self.chains, node, read, leased)
            }
            Fact::LeaseGranted { round } => self.leases.granted(node, round),
            Fact::DamageFound => {
                // Its files will be set aside, and their names used again.
                self.durability.damaged(node);
                membership::check_damage_is_real(&self.chains, node)
            }
            Fact::Booted(_) => {
                self.durability.audit(scene, node, Occasion::Boot)?;
                self.conduct.announced(conduct_scene!(self, world, record), node, fact);
                Ok(())
            }
            Fact::ChainStarted(ref chain) => {
                self.durability.audit_all(scene, Occasion::NewChain)?;
                self.conduct.announced(conduct_scene!(self, world, record), node, fact);
                self.leases.chain_started(world, node, chain)
            }
            Fact::Checkpointed { index } => {
                self.durability.checkpointed(scene, node)?;
                self.conduct.announced(conduct_scene!(self, world, record), node, fact);
                if self.chains.may_be_corrupt(node) {
                    return Ok(());
                }
                self.log_size.checkpointed(self.durability.logs(), node, index)
            }
            Fact::LogTrimmed | Fact::SnapshotInstalled => {
                self.conduct.announced(conduct_scene!(self, world, record), node, fact);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub fn sent(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Some(kind) = Message::kind(bytes) else { return Ok(()) };
        self.economy.sent(kind);
        self.conduct.sent(conduct_scene!(self, world, record), (from, to), kind, bytes);
        match self.watched[kind] {
            Watched::Probed | Watched::Decoding => return self.decode_sent(world, from, bytes),
            Watched::ReadDone => return self.leases.answer_sent(from),
            Watched::Heartbeat => {
                self.log_size.heartbeat(from);
                // Each heartbeat goes to every peer, and is read once.
                if to.0 == u8::from(from.0 == 0) {
                    self.leases.heartbeat(from, bytes);
                }
            }
            Watched::Loan => self.log_size.lent(from),
            Watched::Nothing => {}
        }
        Ok(())
    }

    fn decode_sent(
        &mut self,
        world: &dyn Inspector,
        from: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        match Message::decode(bytes) {
            Some(Message::Probe { epoch, round }) => self.leases.probed(world, from, epoch, round),
            Some(Message::Probed { epoch, .. }) => {
                self.membership.vouched(&self.chains, from, epoch)?;
            }
            Some(Message::Sealed(status)) => {
                self.leases.sealed(from);
                self.membership.sealed(world, from, status.promised);
            }
            Some(Message::Confirmed { epoch }) => self.membership.confirmed(from, epoch)?,
            _ => {}
        }
        Ok(())
    }

    pub fn delivered(&mut self, world: &dyn Inspector, from: NodeId, to: NodeId, bytes: &[u8]) {
        let Some(kind) = Message::kind(bytes) else { return };
        self.conduct.delivered(world, (from, to), kind, bytes);
        if self.watched[kind] == Watched::Loan {
            self.log_size.lent(to);
        } else if self.watched[kind] == Watched::Probed
            && let Some(Message::Probed { epoch, round, .. }) = Message::decode(bytes)
        {
            self.leases.answered(world, &self.chains, (from, to), epoch, round);
        }
    }

    pub fn down(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        node: NodeId,
    ) -> Result<(), Violation> {
        self.chains.down(world.now(), node);
        self.conduct.down(node);
        self.leases.down(node);
        self.membership.down(node);
        self.log_size.down(node);
        self.durability.down(&Scene { world, record, chains: &self.chains }, node)
    }

    pub fn damaged(&mut self, damage: Damage) {
        self.chains.damaged(damage);
        self.durability.damaged(damage.node);
    }

    /// Wrong answers come first, because they often cause a stall, and seldom the other way round.
    pub fn finish(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        world.reported(linearizability::check(record))?;
        world.reported(self.check_disks(world, record, workload))?;
        world.reported(liveness::check_recovered(world, record, &self.chains, workload))?;
        if let Some(rest) = workload.prover.rests_from() {
            world.reported(self.economy.check(record, &self.chains, rest))?;
        }
        self.conduct.verdict()
    }

    fn check_disks(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        let disks = self.durability.recover_all(&Scene { world, record, chains: &self.chains })?;
        let rest = workload.prover.rests_from();
        for (node, disk) in disks.iter().filter(|_| rest.is_some()) {
            self.conduct.rested(world, *node, disk);
        }
        if let Some((node, contents)) = agreement::check_contents(&self.chains, disks)? {
            money::check_contents(node, &contents)?;
        }
        Ok(())
    }
}
