//! Tracks which chain is current and which replicas are intact, for several checks.
//!
//! The current chain is that of the highest-epoch START ever created, committed or not. A member is
//! *intact* if no fault has damaged its disk. That is decided from the injected faults and never
//! from the disk's contents, or a node that skipped a sync would simply count as damaged.

use crate::record::EventTime;
use chainkv_core::{BootId, Chain, CheckEvent, Epoch, Member, NODES};
use reprise::{Damage, DamageKind, Inspector, NodeId, Span};

#[derive(Default)]
pub struct Chains {
    /// In order of epoch, each with its creation.
    started: Vec<(Chain, EventTime)>,
    machines: [Machine; NODES],
    boot_or_exit_at: Span,
    /// Whether an operator has ever stopped a node.
    pub has_had_planned_stop: bool,
}

#[derive(Default)]
struct Machine {
    running: Option<BootId>,
    /// The last process that began a planned stop.
    stopping: Option<BootId>,
    /// The processes that began after the disk's last damage, with none of it left.
    sound_boots: Vec<BootId>,
    /// Whether injected corruption may be in the files that it uses.
    corrupt: bool,
    ever_corrupt: bool,
    /// Whether it has ever lost data, to a fault or to another lineage.
    ever_harmed: bool,
    /// Whether the process has found damage, and none was injected since. If it goes on to boot,
    /// it has set those files aside.
    found_damage: bool,
}

impl Chains {
    pub fn current(&self) -> Option<&(Chain, EventTime)> {
        self.started.last()
    }

    pub fn of_epoch(&self, epoch: Epoch) -> Option<&Chain> {
        self.started.iter().rev().map(|(chain, _)| chain).find(|chain| chain.epoch == epoch)
    }

    /// The chain of the highest epoch below this one.
    pub fn before(&self, epoch: Epoch) -> Option<&(Chain, EventTime)> {
        self.started.iter().rev().find(|(chain, _)| chain.epoch < epoch)
    }

    /// The chain that was current at this time.
    pub fn at(&self, time: Span) -> Option<&Chain> {
        self.started.iter().rev().find(|(_, created)| created.at <= time).map(|(chain, _)| chain)
    }

    /// When a process last booted or ended.
    pub fn boot_or_exit_at(&self) -> Span {
        self.boot_or_exit_at
    }

    /// The chains of higher epochs.
    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &(Chain, EventTime)> {
        self.started.iter().rev().take_while(move |(chain, _)| chain.epoch > epoch)
    }

    /// The creation of each chain from this time on.
    pub fn created_since(&self, time: Span) -> impl Iterator<Item = &EventTime> {
        self.started.iter().map(|(_, created)| created).filter(move |created| created.at >= time)
    }

    fn members(&self) -> &[Member] {
        self.current().map_or(&[], |(chain, _)| &chain.members)
    }

    /// The current members that must hold every acknowledged write, whether they are up or down.
    pub fn intact(&self) -> impl Iterator<Item = NodeId> {
        let sound = |m: &&Member| self.machines[m.node.index()].sound_boots.contains(&m.boot);
        self.members().iter().filter(sound).map(|member| member.node)
    }

    /// The running processes of nodes that have never lost data.
    pub fn unharmed(&self) -> impl Iterator<Item = Member> {
        let machines = (0..).map(NodeId).zip(&self.machines).filter(|(_, it)| !it.ever_harmed);
        machines.filter_map(|(node, machine)| Some(Member { node, boot: machine.running? }))
    }

    pub fn is_running(&self, member: Member) -> bool {
        self.machines[member.node.index()].running == Some(member.boot)
    }

    /// Whether the process runs, and has not been asked to stop.
    pub fn is_staying(&self, member: Member) -> bool {
        self.is_running(member) && self.machines[member.node.index()].stopping != Some(member.boot)
    }

    /// The nodes with no running process in the current chain.
    pub fn non_members(&self) -> impl Iterator<Item = NodeId> {
        let is_inside = |node| self.members().iter().any(|&m| m.node == node && self.is_running(m));
        (0..NODES as u8).map(NodeId).filter(move |&node| !is_inside(node))
    }

    pub fn is_whole(&self) -> bool {
        self.non_members().next().is_none()
    }

    pub fn may_be_corrupt(&self, node: NodeId) -> bool {
        self.machines[node.index()].corrupt
    }

    /// The current chain in words.
    pub fn describe(&self) -> String {
        self.current().map_or("no chain has ever started".into(), |(chain, created)| {
            format!(
                "the current chain is {chain}, of epoch {:?}, since {}",
                chain.epoch, created.at
            )
        })
    }

    pub(super) fn emitted(&mut self, world: &dyn Inspector, node: NodeId, event: &CheckEvent) {
        let machine = &mut self.machines[node.index()];
        match event {
            CheckEvent::ChainStarted(chain) => {
                let place = self.started.partition_point(|(old, _)| old.epoch <= chain.epoch);
                self.started.insert(place, (chain.clone(), EventTime::of(world)));
            }
            CheckEvent::Stopping => {
                machine.stopping = machine.running;
                (self.boot_or_exit_at, self.has_had_planned_stop) = (world.now(), true);
            }
            CheckEvent::DamageFound => machine.found_damage = true,
            CheckEvent::Superseded | CheckEvent::Outdated => machine.ever_harmed = true,
            CheckEvent::Booted(boot) => {
                self.boot_or_exit_at = self.boot_or_exit_at.max(world.now());
                machine.running = Some(*boot);
                machine.corrupt &= !machine.found_damage;
                if !machine.corrupt {
                    machine.sound_boots.push(*boot);
                }
            }
            _ => {}
        }
    }

    pub(super) fn down(&mut self, now: Span, node: NodeId) {
        self.boot_or_exit_at = self.boot_or_exit_at.max(now);
        let machine = &mut self.machines[node.index()];
        (machine.running, machine.found_damage) = (None, false);
    }

    pub(super) fn damaged(&mut self, damage: Damage) {
        let machine = &mut self.machines[damage.node.index()];
        machine.sound_boots.clear();
        machine.ever_harmed = true;
        machine.found_damage = false;
        machine.ever_corrupt |= damage.kind == DamageKind::Corruption;
        // A rollback may bring back files that had been set aside.
        machine.corrupt = machine.ever_corrupt && damage.kind != DamageKind::Wipe;
    }
}
