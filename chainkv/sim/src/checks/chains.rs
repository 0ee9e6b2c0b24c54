//! Tracks which chain is current and which replicas are intact, for several checks.
//!
//! The current chain is that of the highest-epoch START ever created, committed or not. But
//! epochs of different lineages have no order, and the later quorum counts. A member is
//! *intact* if no fault has damaged its disk. That is decided from the injected faults and never
//! from the disk's contents, or a node that skipped a sync would simply count as damaged.

use super::losses::Losses;
use super::stops::Stop;
use crate::record::EventTime;
use chainkv_core::{BootId, Chain, CheckEvent, Epoch, LineageId, Member, NODES};
use reprise::{Damage, DamageKind, Inspector, NodeId, Span};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Chains {
    /// In order of epoch, each with its creation.
    started: Vec<(Chain, EventTime)>,
    /// The epochs of those whose STARTs have committed.
    committed: BTreeSet<Epoch>,
    /// By epoch, its lineage, and when its quorum was sealed.
    picked: BTreeMap<Epoch, (LineageId, Span)>,
    pub losses: Losses,
    /// By node, its newest machine.
    machines: [Machine; NODES],
    /// The processes of replaced machines, each with its machine, and whether it runs.
    replaced: Vec<(BootId, NodeId, bool)>,
    /// Each process that a CONFIRM has named, in the order in which that happened.
    named: Vec<Naming>,
    boot_or_exit_at: Span,
    left_to_mend_at: Span,
    /// Whether an operator has ever stopped a node.
    pub has_had_planned_stop: bool,
    /// Whether a spare has ever replaced a machine, even one that was down.
    pub has_had_spare: bool,
    /// Whether a gateway has ever submitted a client's write.
    has_had_request: bool,
    recovery: Recovery,
}

/// That the CONFIRM of a chain named a process in its quorum.
pub(super) struct Naming {
    pub process: Member,
    pub epoch: Epoch,
    /// The lineage in which the chain was to serve.
    pub lineage: LineageId,
    pub is_member: bool,
}

/// How far the latest forced recovery has got.
#[derive(Clone, Copy, Default, PartialEq)]
enum Recovery {
    #[default]
    FirstBoot,
    /// Its lineage is begun, and the next chain is its first.
    Begun,
    Started,
    Serving,
    /// All five nodes have served in one lineage since.
    Over,
    /// One was cut short, so that some nodes may have a lineage that the others never follow.
    Interrupted,
}

#[derive(Default)]
struct Machine {
    running: Option<BootId>,
    /// Every process that has run on it.
    boots: Vec<BootId>,
    booted_at: Span,
    /// The last process that began a planned stop.
    stopping: Option<BootId>,
    stop: Option<Stop>,
    /// The processes that began after the disk's last damage, with none of it left.
    sound_boots: Vec<BootId>,
    /// Whether injected corruption may be in the files that it uses.
    corrupt: bool,
    ever_corrupt: bool,
    /// Whether it has ever lost data, to a fault or to another lineage.
    ever_harmed: bool,
    /// Whether it has lost data since it was last intact in a chain that acknowledged a write.
    may_be_blank: bool,
    /// Whether it has been given an old disk since then.
    may_be_old: bool,
    /// The last process that deleted outdated data for lack of room.
    emptied_by: Option<BootId>,
    /// Whether it has entered a lineage since the latest was begun.
    has_followed: bool,
    /// Whether the process has found damage, and none was injected since. If it goes on to boot,
    /// it has set those files aside.
    found_damage: bool,
    /// The last process that asked to be left out, because of damage.
    mending: Option<BootId>,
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

    /// The epoch of the first chain that had the node's running process.
    pub fn first_with(&self, node: NodeId) -> Option<Epoch> {
        let process = Member { node, boot: self.machines[node.index()].running? };
        self.started.iter().find(|(it, _)| it.members.contains(&process)).map(|(it, _)| it.epoch)
    }

    /// When a process last booted, ended or asked to be left out.
    pub fn coming_or_going_at(&self) -> Span {
        self.boot_or_exit_at.max(self.left_to_mend_at)
    }

    /// When a process last booted or ended.
    pub fn boot_or_exit_at(&self) -> Span {
        self.boot_or_exit_at
    }

    /// The chains that have taken over from that of this epoch.
    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &(Chain, EventTime)> {
        let later =
            self.started.iter().rev().take_while(move |(it, _)| self.follows(it.epoch, epoch));
        later.filter(move |(it, _)| {
            !self.losses.lineages.may_both_serve(self.lineage_of(it.epoch), self.lineage_of(epoch))
        })
    }

    fn follows(&self, epoch: Epoch, other: Epoch) -> bool {
        if let Some((one, other)) = self.picked.get(&epoch).zip(self.picked.get(&other))
            && one.0 != other.0
        {
            return one.1 > other.1;
        }
        epoch > other
    }

    pub fn lineage_of(&self, epoch: Epoch) -> LineageId {
        self.picked.get(&epoch).map(|it| it.0).unwrap_or_default()
    }

    /// The current chain's.
    pub fn lineage(&self) -> LineageId {
        self.current().map(|(chain, _)| self.lineage_of(chain.epoch)).unwrap_or_default()
    }

    /// The number under which a process's machine is inspected.
    pub fn machine_of(&self, member: Member) -> NodeId {
        self.replaced.iter().find(|it| it.0 == member.boot).map_or(member.node, |it| it.1)
    }

    pub fn runs_on(&self, member: Member, machine: NodeId) -> bool {
        (member.node == machine && self.is_running(member))
            || self.replaced.contains(&(member.boot, machine, true))
    }

    /// The namings of processes on machines that spares have replaced.
    pub(super) fn namings_of_replaced(&self) -> impl Iterator<Item = &Naming> {
        let is_replaced = |Naming { process, .. }: &&Naming| {
            !self.machines[process.node.index()].boots.contains(&process.boot)
        };
        self.named.iter().filter(is_replaced)
    }

    pub fn may_be_blank(&self, node: NodeId) -> bool {
        self.machines[node.index()].may_be_blank
    }

    /// Whether the running process emptied the disk to make room for a copy. Once it has that, the disk is
    /// an ordinary old one, just as if both had fitted.
    pub fn is_refilling(&self, node: NodeId) -> bool {
        let machine = &self.machines[node.index()];
        machine.running.is_some() && machine.emptied_by == machine.running
    }

    pub fn is_any_stopping(&self) -> bool {
        self.machines.iter().any(|it| it.running.is_some() && it.stopping == it.running)
    }

    /// Whether a node was given an old disk, and has not served in a chain since.
    pub fn has_old_disk(&self) -> bool {
        self.machines.iter().any(|it| it.may_be_old)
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
        self.members().iter().filter(|it| self.is_sound(it)).map(|member| member.node)
    }

    fn is_sound(&self, member: &Member) -> bool {
        self.machines[member.node.index()].sound_boots.contains(&member.boot)
    }

    /// Whether a replica stays intact if this node's disk is damaged. A chain does not count if its
    /// tail ended before its START had committed, since no write can depend on it.
    pub fn can_spare(&self, node: NodeId) -> bool {
        for (chain, _) in self.started.iter().rev() {
            let tail = chain.members[chain.members.len() - 1];
            if chain.members.iter().any(|it| it.node != node && self.is_sound(it)) {
                if self.committed.contains(&chain.epoch)
                    || Some(chain) == self.current().map(|it| &it.0)
                {
                    return true;
                }
            } else if self.committed.contains(&chain.epoch)
                || self.runs_on(tail, self.machine_of(tail))
            {
                break;
            }
        }
        false
    }

    /// The running processes of nodes that have never lost data.
    pub fn unharmed(&self) -> impl Iterator<Item = Member> {
        let machines = (0..).map(NodeId).zip(&self.machines).filter(|(_, it)| !it.ever_harmed);
        machines.filter_map(|(node, machine)| Some(Member { node, boot: machine.running? }))
    }

    /// Whether three disks may be blank, so that the store may wait for an operator.
    pub fn may_lack_disks(&self) -> bool {
        self.machines.iter().filter(|it| it.may_be_blank).count() > NODES / 2
    }

    pub fn may_lack_all_disks(&self) -> bool {
        self.machines.iter().all(|it| it.may_be_blank)
    }

    /// Whether forcing recovery with all five nodes would lose nothing.
    pub fn has_survivor(&self) -> bool {
        self.current().is_none() || self.intact().next().is_some()
    }

    /// Whether a forced recovery may have left nodes in lineages that only an operator can unite.
    /// One that went well may too, if a disk has lost data since it last served. Damage can lie unseen
    /// from before the recovery, and a rollback can go back past it.
    pub fn may_be_split(&self) -> bool {
        !matches!(self.recovery, Recovery::FirstBoot | Recovery::Serving | Recovery::Over)
            || self.machines.iter().any(|it| it.may_be_blank)
            || self.losses.is_in_doubt()
    }

    /// Whether a process of the node has been running since then.
    pub fn has_run_since(&self, node: NodeId, since: Span) -> bool {
        let machine = &self.machines[node.index()];
        machine.running.is_some() && machine.booted_at <= since
    }

    /// When the node last finished booting.
    pub fn booted_at(&self, node: NodeId) -> Span {
        self.machines[node.index()].booted_at
    }

    pub fn is_running(&self, member: Member) -> bool {
        self.machines[member.node.index()].running == Some(member.boot)
    }

    /// Whether the process runs, and has not been asked to stop.
    pub fn is_staying(&self, member: Member) -> bool {
        let machine = &self.machines[member.node.index()];
        self.is_running(member) && ![machine.stopping, machine.mending].contains(&Some(member.boot))
    }

    /// Whether a chain without the process that is stopping has been current at some time from `since` on.
    pub fn has_lacked(&self, node: NodeId, since: Span) -> bool {
        let boot = self.machines[node.index()].stopping;
        let first = self.started.iter().rposition(|(_, created)| created.at <= since).unwrap_or(0);
        self.started[first..]
            .iter()
            .any(|(it, _)| it.members.iter().all(|it| Some(it.boot) != boot))
    }

    pub fn stop(&self, node: NodeId) -> Option<Stop> {
        self.machines[node.index()].stop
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
                let later = self
                    .started
                    .iter()
                    .rev()
                    .take_while(|it| self.follows(it.0.epoch, chain.epoch));
                let place = self.started.len() - later.count();
                self.started.insert(place, (chain.clone(), EventTime::of(world)));
                self.recovery = match self.recovery {
                    Recovery::Begun => Recovery::Started,
                    Recovery::Started => Recovery::Interrupted,
                    other => other,
                };
            }
            &CheckEvent::StartCommitted(epoch) => _ = self.committed.insert(epoch),
            CheckEvent::Submitted { .. } => self.has_had_request = true,
            CheckEvent::LineageFollowed => machine.has_followed = true,
            &CheckEvent::ChainPicked { epoch, lineage, log } => {
                self.losses.lineages.inherited.insert(epoch, log);
                self.picked.insert(epoch, (lineage, world.now()));
            }
            &CheckEvent::ConfirmSent { ref chain, ref quorum, lineage } => {
                self.named.extend(quorum.iter().map(|&process| Naming {
                    process,
                    epoch: chain.epoch,
                    lineage,
                    is_member: chain.members.contains(&process),
                }));
            }
            CheckEvent::LineageBegun(lineage) => {
                self.picked.entry(lineage.epoch).or_default().0 = lineage.id;
                self.losses.lineage_begun(world, lineage);
                for (index, machine) in self.machines.iter_mut().enumerate() {
                    machine.has_followed = index == node.index();
                }
                self.recovery = match self.recovery {
                    Recovery::FirstBoot => Recovery::FirstBoot,
                    Recovery::Over => Recovery::Begun,
                    _ => Recovery::Interrupted,
                };
            }
            CheckEvent::Stopping => {
                machine.stopping = machine.running;
                machine.stop = Some(Stop { began: world.now(), ended: None });
                (self.boot_or_exit_at, self.has_had_planned_stop) = (world.now(), true);
            }
            CheckEvent::LeavesToMend => {
                (machine.mending, self.left_to_mend_at) = (machine.running, world.now());
            }
            CheckEvent::SnapshotInstalled => machine.mending = None,
            CheckEvent::DamageFound => machine.found_damage = true,
            CheckEvent::Outdated => {
                (machine.ever_harmed, machine.may_be_blank) = (true, true);
                machine.emptied_by = machine.running;
            }
            CheckEvent::Superseded => self.superseded(node),
            CheckEvent::Booted(boot) => {
                self.boot_or_exit_at = self.boot_or_exit_at.max(world.now());
                (machine.running, machine.booted_at) = (Some(*boot), world.now());
                machine.boots.push(*boot);
                machine.corrupt &= !machine.found_damage;
                if !machine.corrupt {
                    machine.sound_boots.push(*boot);
                }
            }
            _ => {}
        }
    }

    /// A machine that a spare has replaced can still begin a chain or a lineage for the others.
    pub fn emitted_by_replaced(&mut self, world: &dyn Inspector, node: NodeId, event: &CheckEvent) {
        use CheckEvent::{Booted, ChainPicked, ChainStarted, ConfirmSent, LineageBegun, Submitted};
        match event {
            ChainPicked { .. }
            | ConfirmSent { .. }
            | LineageBegun(_)
            | ChainStarted(_)
            | CheckEvent::StartCommitted(_)
            | Submitted { .. } => self.emitted(world, node, event),
            Booted(boot) => self.replaced.push((*boot, world.old_machine(), true)),
            _ => {}
        }
    }

    pub(super) fn replace(&mut self, node: NodeId, old: NodeId) {
        self.has_had_spare = true;
        self.machines[node.index()].boots.clear();
        self.replaced.extend(self.machines[node.index()].running.map(|boot| (boot, old, true)));
    }

    pub(super) fn replaced_down(&mut self, old: NodeId) {
        self.replaced.iter_mut().for_each(|(_, machine, runs)| *runs &= *machine != old);
    }

    fn superseded(&mut self, node: NodeId) {
        let may_abandon = self.losses.may_abandon(self.lineage());
        let is_last_copy = self.intact().all(|intact| intact == node);
        let is_member = self.members().iter().any(|&it| it.node == node && self.is_running(it));
        let machine = &mut self.machines[node.index()];
        // A blank disk goes wherever an operator recovers, unless it is helping to start
        // the new lineage. It has synced no START, so no write has depended on it yet.
        let is_adrift = matches!(self.recovery, Recovery::Serving | Recovery::Interrupted)
            || (self.recovery == Recovery::Started && !(is_member && machine.has_followed));
        let may_leave = machine.may_be_blank && is_adrift && !is_last_copy;
        // During first boot there is nothing to lose, nor on a blank disk until a client has written.
        let is_empty =
            self.recovery == Recovery::FirstBoot || (machine.may_be_blank && !self.has_had_request);
        if may_leave || is_empty || may_abandon {
            machine.sound_boots.clear();
        }
        (machine.ever_harmed, machine.may_be_blank) = (true, true);
    }

    /// A write that was sent at `called` has been acknowledged. If that was after the current chain
    /// began, no earlier chain can have committed it, so every member has synced the START.
    pub(super) fn acknowledged(&mut self, called: Span, now: Span) {
        let is_news = self.recovery != Recovery::Over
            || self.machines.iter().any(|it| it.may_be_blank)
            || self.losses.is_in_doubt();
        if !is_news || self.current().is_none_or(|(_, created)| created.at >= called) {
            return;
        }
        let intact: Vec<_> = self.intact().collect();
        for node in &intact {
            let machine = &mut self.machines[node.index()];
            (machine.may_be_blank, machine.may_be_old) = (false, false);
        }
        if intact.len() == NODES
            && let Some(&(_, created)) = self.current()
        {
            self.losses.served_by_all(created.at, now);
        }
        self.recovery = match self.recovery {
            Recovery::Started | Recovery::Serving if intact.len() == NODES => Recovery::Over,
            Recovery::Started => Recovery::Serving,
            other => other,
        };
    }

    /// From now on, a new lineage is the work of a forced recovery.
    pub fn end_first_boot(&mut self) {
        if self.recovery == Recovery::FirstBoot {
            self.recovery = Recovery::Over;
        }
    }

    pub(super) fn down(&mut self, now: Span, node: NodeId) {
        self.boot_or_exit_at = self.boot_or_exit_at.max(now);
        let machine = &mut self.machines[node.index()];
        (machine.running, machine.found_damage) = (None, false);
        machine.stop.iter_mut().for_each(|stop| stop.ended = stop.ended.or(Some(now)));
    }

    pub(super) fn damaged(&mut self, damage: Damage) {
        // The absent nodes follow a new lineage only while three disks hold it.
        if self.recovery == Recovery::Serving {
            self.recovery = Recovery::Interrupted;
        }
        let machine = &mut self.machines[damage.node.index()];
        machine.sound_boots.clear();
        (machine.ever_harmed, machine.may_be_blank) = (true, true);
        machine.may_be_old = damage.kind != DamageKind::Wipe;
        machine.found_damage = false;
        machine.ever_corrupt |= damage.kind == DamageKind::Corruption;
        // A rollback may bring back files that had been set aside.
        machine.corrupt = machine.ever_corrupt && damage.kind != DamageKind::Wipe;
    }
}

#[test]
fn a_blank_member_may_leave_an_unfinished_recovery_unless_it_is_the_last_intact_one() {
    let members = [0, 1, 2].map(|node| Member { node: NodeId(node), boot: BootId(1) }).into();
    let started = (
        Chain { epoch: Epoch::default(), members, by_voters: true },
        EventTime { at: Span::ZERO, event: 0 },
    );
    let mut chains =
        Chains { started: vec![started], recovery: Recovery::Interrupted, ..Chains::default() };
    chains.has_had_request = true;
    for machine in &mut chains.machines {
        (machine.sound_boots, machine.may_be_blank) = (vec![BootId(1)], true);
    }
    (0..3).for_each(|node| chains.superseded(NodeId(node)));
    assert_eq!(Vec::from_iter(chains.intact()), [NodeId(2)]);
}

#[test]
fn a_replaced_machine_excuses_a_wait_only_while_a_roll_asks_for_it_in_vain() {
    use chainkv_core::{Origin, Roll, Seat, Status, Wait};
    let epoch = |counter| Epoch { counter, ..Epoch::default() };
    let lineage = LineageId::default();
    // The last chain that is known to have committed is that of epoch 2.
    for (named_in, is_member, is_on_roll, has_signed, is_excused) in [
        (1, true, true, false, false),
        (2, true, true, false, true),
        (3, true, true, false, true),
        (3, false, true, false, false),
        (3, true, false, false, false),
        (3, true, true, true, false),
    ] {
        let mut chains = Chains::default();
        let process = Member { node: NodeId(4), boot: BootId(1) };
        chains.named.push(Naming { process, epoch: epoch(named_in), lineage, is_member });
        let signatures = Vec::from_iter(is_on_roll.then_some((process, epoch(named_in))));
        let roll = Roll { lineage, origin: Origin::Commit(epoch(2)), signatures };
        let signed = Vec::from_iter(has_signed.then_some((process.boot, epoch(named_in))));
        let seat = Seat { signed, rolls: vec![roll] };
        let mut waits = super::Waits::default();
        (0..5).for_each(|node| {
            waits.heard(NodeId(node), Some((Status::default(), Some(seat.clone()))))
        });
        assert_eq!(waits.is_documented(Wait::ReplacedProcess, &chains), is_excused);
        assert!(!waits.is_documented(Wait::BlankDisks, &chains));
    }
}
