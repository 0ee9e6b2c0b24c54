//! The machines, what happens to them, and what must hold afterwards.

use crate::flaws::Flaw;
use chainkv_core::{
    Ancestor, BootId, Chain, Epoch, Lineage, LineageId, Member, NODES, Position, Processes, Quorum,
    Seat, Status, find_quorum, next_era,
};
use fastrand::Rng;
use reprise_host::NodeId;
use std::collections::BTreeSet;
use std::fmt::Write;

const MAJORITY: usize = 3;
const MACHINES_MAX: usize = NODES + 4;

/// How often each case was reached.
#[derive(Debug, Default)]
pub struct Tally {
    pub by_voters: u64,
    pub by_five: u64,
    pub by_order: u64,
    pub plain_power_cuts: u64,
    /// Sets of five that lacked a member of the newest chain, and were refused.
    pub refused: u64,
    /// Those that were accepted, but of which no machine had any part in that chain's lineage.
    pub undecidable: u64,
}

/// One that is off is the same as one whose process has just started, and is not asked.
#[derive(Clone, Default)]
struct Machine {
    node: u8,
    seat: Seat,
    /// The lineages of the chains that it has confirmed, and that have started.
    witnessed: BTreeSet<LineageId>,
    process: Process,
}

#[derive(Clone, Default)]
struct Process {
    boot: BootId,
    lineage: LineageId,
    promised: Epoch,
    voted_in: Option<Epoch>,
    known: Processes,
}

/// A chain change. Machines are given by their numbers.
struct Change {
    lineage: Lineage,
    quorum: Vec<usize>,
    members: Vec<usize>,
    stage: Stage,
    /// The machines that got as far as the stage says.
    furthest: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Stage {
    /// All were sealed, and some have confirmed.
    Confirmed,
    /// All have confirmed, and some have synced the START.
    Started,
    /// A write is acknowledged, and some know of the commit.
    Committed,
}

#[derive(Default)]
pub struct World {
    flaw: Option<Flaw>,
    machines: Vec<Machine>,
    /// The first five machines' seats after the first chain.
    first_seats: Vec<Seat>,
    /// Those whose first chains have started.
    lineages: Vec<Lineage>,
    /// The lineage and the members of the last chain that acknowledged a write.
    newest: (LineageId, Vec<usize>),
    /// The chains that never started, each with its lineage, and whether it was to begin that.
    unstarted: Vec<(Chain, LineageId, bool)>,
    ids_drawn: u64,
    pub story: String,
}

impl World {
    pub fn founded(flaw: Option<Flaw>) -> World {
        let mut world = World { flaw, ..World::default() };
        (0..NODES as u8).for_each(|node| world.add_machine(node));
        let all = Vec::from_iter(0..NODES);
        let first = Change {
            lineage: Lineage::default(),
            quorum: all.clone(),
            members: all.clone(),
            stage: Stage::Committed,
            furthest: all,
        };
        world.carry_out(&first, None);
        world.first_seats = world.machines.iter().map(|machine| machine.seat.clone()).collect();
        world
    }

    pub fn step(&mut self, rng: &mut Rng, tally: &mut Tally) -> Result<(), String> {
        match rng.u8(..11) {
            0 => self.restart(rng.usize(..self.machines.len())),
            1 | 2 => (0..self.machines.len()).for_each(|machine| self.restart(machine)),
            3 | 4 if self.machines.len() < MACHINES_MAX => self.add_machine(rng.u8(..NODES as u8)),
            10 => self.confirm_late(rng),
            kind => return self.change_chain(rng, kind == 9, tally),
        }
        Ok(())
    }

    /// Offers every set of five, with or without machines that are new, after a power cut.
    pub fn check(&self, tally: &mut Tally) -> Result<(), String> {
        let mut sets: Vec<Vec<Option<usize>>> = vec![Vec::new()];
        for node in 0..NODES as u8 {
            let choices = Vec::from_iter(self.machines_of(node).map(Some).chain([None]));
            let longer =
                |set: &Vec<_>| Vec::from_iter(choices.iter().map(|&it| [&set[..], &[it]].concat()));
            sets = sets.iter().flat_map(longer).collect();
        }
        for lineage in &self.lineages {
            let status = used_disk(lineage);
            let nodes = Vec::from_iter((0..NODES as u8).map(|node| (NodeId(node), &status)));
            for set in &sets {
                let present = Vec::from_iter(set.iter().copied().flatten());
                let is_plain = self.machines.len() == NODES
                    && present.len() == NODES
                    && self.lineages.iter().all(|other| descends(lineage, other))
                    && lineage.id == self.newest.0;
                if self.has_newest_chain(&present) && !is_plain {
                    continue;
                }
                let seats = Vec::from_iter(
                    (0..NODES).map(|node| self.seat_shown(node, set[node], lineage)),
                );
                let found =
                    find_quorum(&nodes, &Processes::default(), |node| Some(&seats[node.index()]));
                match found {
                    Ok(_) if is_plain => tally.plain_power_cuts += 1,
                    Err(why) if is_plain => {
                        return Err(format!("a plain power cut waits: {why:?}"));
                    }
                    Ok(_) if self.is_undecidable(&present, lineage) => tally.undecidable += 1,
                    Ok(_) => {
                        return Err(format!("{set:?} in {} lack the newest chain", lineage.id.0));
                    }
                    Err(_) => tally.refused += 1,
                }
            }
        }
        Ok(())
    }

    fn change_chain(
        &mut self,
        rng: &mut Rng,
        has_order: bool,
        tally: &mut Tally,
    ) -> Result<(), String> {
        let change = self.draw_change(rng);
        let found = self.find_quorum(&change);
        let has_newest = self.has_newest_chain(&change.quorum);
        match found {
            // Later steps could only blame the rule for what no rule can decide.
            Some(Quorum::AllFive)
                if !has_newest && self.is_undecidable(&change.quorum, &change.lineage) =>
            {
                return Ok(());
            }
            Some(Quorum::AllFive) if !has_newest => {
                return Err(format!("{:?} lack the newest chain", change.quorum));
            }
            Some(Quorum::AllFive) => tally.by_five += 1,
            Some(Quorum::Voters) => tally.by_voters += 1,
            None if has_order && !self.overlooks_voters(&change.quorum) => tally.by_order += 1,
            None => return Ok(()),
        }
        self.carry_out(&change, found);
        Ok(())
    }

    /// A proposer that was paused wakes, and reaches a machine whose disk has forgotten later promises.
    fn confirm_late(&mut self, rng: &mut Rng) {
        let Some((chain, lineage, is_first)) = rng.choice(&self.unstarted).cloned() else { return };
        let machine = rng.usize(..self.machines.len());
        self.restart(machine);
        self.machines[machine].seat.confirm(&chain, lineage, is_first);
        _ = writeln!(self.story, "{machine} confirms {:?} late", chain.epoch);
    }

    fn draw_change(&self, rng: &mut Rng) -> Change {
        let mut quorum = Vec::new();
        for node in 0..NODES as u8 {
            let machines = Vec::from_iter(self.machines_of(node));
            // Most sets would be refused, unless the machines that served last were preferred.
            let served = machines.iter().copied().find(|machine| self.newest.1.contains(machine));
            quorum.extend(served.filter(|_| rng.bool()).or(rng.choice(machines)));
        }
        rng.shuffle(&mut quorum);
        quorum.truncate(rng.usize(MAJORITY..=NODES + 2));
        let members = quorum[..rng.usize(MAJORITY..=quorum.len())].to_vec();
        let share = rng.u8(..=3);
        let furthest = quorum.iter().copied().filter(|_| rng.u8(..3) < share).collect();
        let stages = [Stage::Confirmed, Stage::Started, Stage::Committed, Stage::Committed];
        let newest = self.lineages.iter().find(|lineage| lineage.id == self.newest.0);
        let lineage = *newest.filter(|_| rng.bool()).or(rng.choice(&self.lineages)).unwrap();
        Change { lineage, quorum, members, stage: rng.choice(stages).unwrap(), furthest }
    }

    fn find_quorum(&self, change: &Change) -> Option<Quorum> {
        let mut known = Processes::default();
        let mut reports = Vec::new();
        for &number in &change.quorum {
            let Machine { node, process, .. } = &self.machines[number];
            let process = process.in_lineage(&change.lineage);
            known.merge(&process.known);
            let status = Status {
                boot: process.boot,
                voted_in: process.voted_in,
                ..used_disk(&change.lineage)
            };
            let seat = self.seat_shown(usize::from(*node), Some(number), &change.lineage);
            reports.push((NodeId(*node), status, seat));
        }
        let nodes = Vec::from_iter(reports.iter().map(|(node, status, _)| (*node, status)));
        let seat_of = |node| reports.iter().find(|report| report.0 == node).map(|report| &report.2);
        find_quorum(&nodes, &known, seat_of).ok()
    }

    /// Follows `acceptor.rs` and `proposer.rs`. With no quorum `found`, the change is a recovery.
    fn carry_out(&mut self, change: &Change, found: Option<Quorum>) {
        let (epoch, mut known) = self.seal(change, found);
        let lineage =
            if found.is_some() { change.lineage } else { self.child_of(&change.lineage, epoch) };
        let chain = Chain {
            by_voters: found == Some(Quorum::Voters),
            epoch,
            members: change.members.iter().map(|&it| self.member(it)).collect(),
        };
        if found.is_some() {
            change.quorum.iter().for_each(|&machine| known.note(epoch, self.member(machine)));
        }
        for &number in &change.quorum {
            let has_reached = |stage| {
                change.stage > stage || (change.stage == stage && change.furthest.contains(&number))
            };
            let Machine { seat, witnessed, process, .. } = &mut self.machines[number];
            if !has_reached(Stage::Confirmed) {
                continue;
            }
            if self.flaw == Some(Flaw::SignsAtConfirm) {
                seat.sign(process.boot, epoch);
            }
            if self.flaw != Some(Flaw::RollWaitsForCommit) || has_reached(Stage::Committed) {
                seat.confirm(&chain, lineage.id, found.is_none());
            }
            process.known = known.clone();
            process.voted_in.take_if(|_| found.is_none());
            if change.stage > Stage::Confirmed {
                witnessed.insert(lineage.id);
            }
            if has_reached(Stage::Started) && change.members.contains(&number) {
                process.lineage = lineage.id;
                process.voted_in = Some(epoch);
            }
            if has_reached(Stage::Committed) || self.flaw == Some(Flaw::ConfirmIsCommit) {
                seat.note_commit(epoch);
            }
        }
        if change.stage == Stage::Confirmed {
            self.unstarted.push((chain, lineage.id, found.is_none()));
        } else if found.is_none() {
            self.lineages.push(lineage);
        }
        if change.stage == Stage::Committed {
            self.newest = (lineage.id, change.members.clone());
        }
        let Change { quorum, members, stage, furthest, .. } = change;
        let (from, to) = (change.lineage.id.0, lineage.id.0);
        _ = writeln!(
            self.story,
            "{epoch:?} by {found:?}, lineage {from} to {to}: {members:?} of {quorum:?}, {stage:?} at {furthest:?}"
        );
    }

    /// Gives the new epoch, and what the quorum knows of processes.
    fn seal(&mut self, change: &Change, found: Option<Quorum>) -> (Epoch, Processes) {
        let mut known = Processes::default();
        let mut highest = Epoch::default();
        for &machine in &change.quorum {
            let process = &mut self.machines[machine].process;
            *process = process.in_lineage(&change.lineage);
            known.merge(&process.known);
            highest = highest.max(process.promised);
        }
        let proposer = self.member(change.members[0]).boot;
        let mut epoch = Epoch { counter: highest.counter + 1, proposer };
        if found == Some(Quorum::AllFive) {
            let seats = change.quorum.iter().map(|&machine| &self.machines[machine].seat);
            epoch = next_era(epoch, seats.filter(|_| self.flaw != Some(Flaw::EpochIgnoresRolls)));
        }
        for &machine in &change.quorum {
            let Machine { seat, process, .. } = &mut self.machines[machine];
            process.promised = epoch;
            if self.flaw != Some(Flaw::SignsAtConfirm) {
                seat.sign(process.boot, epoch);
            }
        }
        (epoch, known)
    }

    fn has_newest_chain(&self, machines: &[usize]) -> bool {
        self.newest.1.iter().all(|member| machines.contains(member))
    }

    /// Whether these machines are just as they would be if the newest chain's recovery had never been.
    fn is_undecidable(&self, machines: &[usize], lineage: &Lineage) -> bool {
        let is_witness =
            |&machine: &usize| self.machines[machine].witnessed.contains(&self.newest.0);
        lineage.id != self.newest.0 && !machines.iter().any(is_witness)
    }

    /// Whether three voters run elsewhere. The operator who gives an order vouches that they do not.
    fn overlooks_voters(&self, quorum: &[usize]) -> bool {
        let others = (0..self.machines.len()).filter(|machine| !quorum.contains(machine));
        others.filter(|&machine| self.machines[machine].process.voted_in.is_some()).count()
            >= MAJORITY
    }

    /// What a node's `machine`, or else a new one, shows the rule.
    fn seat_shown(&self, node: usize, machine: Option<usize>, lineage: &Lineage) -> Seat {
        let mut seat = match machine {
            Some(machine) => self.machines[machine].seat.clone(),
            None if self.flaw == Some(Flaw::KeptWithData) => self.first_seats[node].clone(),
            None => Seat::default(),
        };
        if self.flaw == Some(Flaw::IgnoresOtherLineages) {
            seat.rolls.retain(|roll| roll.lineage == lineage.id);
        }
        seat
    }

    fn machines_of(&self, node: u8) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(move |&machine| self.machines[machine].node == node)
    }

    fn member(&self, machine: usize) -> Member {
        let Machine { node, process, .. } = &self.machines[machine];
        Member { node: NodeId(*node), boot: process.boot }
    }

    fn add_machine(&mut self, node: u8) {
        let process = Process { boot: BootId(self.draw_id()), ..Process::default() };
        _ = writeln!(self.story, "node {node} gets machine {}", self.machines.len());
        self.machines.push(Machine { node, process, ..Machine::default() });
    }

    /// The disk is taken to have forgotten every promise since its lineage began.
    fn restart(&mut self, machine: usize) {
        _ = write!(self.story, "{machine} restarts; ");
        self.machines[machine].process =
            Process { boot: BootId(self.draw_id()), ..Process::default() };
    }

    fn child_of(&mut self, parent: &Lineage, epoch: Epoch) -> Lineage {
        let mut ancestors = parent.ancestors;
        ancestors.rotate_right(1);
        ancestors[0] = Ancestor { id: parent.id, ..Ancestor::default() };
        Lineage { id: LineageId(self.draw_id()), epoch, ancestors, ..Lineage::default() }
    }

    fn draw_id(&mut self) -> u64 {
        self.ids_drawn += 1;
        self.ids_drawn
    }
}

impl Process {
    /// The process once it has followed `lineage`, if it was in another.
    fn in_lineage(&self, lineage: &Lineage) -> Process {
        if self.lineage == lineage.id {
            return self.clone();
        }
        let promised = self.promised.max(lineage.epoch);
        Process { boot: self.boot, lineage: lineage.id, promised, ..Process::default() }
    }
}

fn used_disk(lineage: &Lineage) -> Status {
    let last_position = Position { epoch: lineage.epoch, index: 1 };
    Status { lineage: *lineage, last_position, ..Status::default() }
}

fn descends(lineage: &Lineage, other: &Lineage) -> bool {
    lineage.id == other.id || lineage.kept_of(other).is_some()
}
