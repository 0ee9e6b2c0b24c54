//! Goes on from a moment of a plan with a few large *steps*, such as taking nodes away or bringing an
//! old disk back.
//!
//! Other mutations give each fault a length. A step's fault is *open*: it stays in force until a later
//! step ends it. So what a plan has set up lasts, and phases follow each other in order.

use super::{Mutator, is_event};
use crate::profile::Rules;
use reprise_plan::FaultKind::{self, *};
use reprise_plan::{Action, Burst, Chance, CrashPoint, Fault, NodeId, Pick, Plan, Span, Target};

/// The length of an open fault, until the plan is closed.
const OPEN: Span = Span::secs(1_000_000);
/// Faults that begin together are this far apart, which keeps them in order.
const INSTANT: Span = Span::micros(1);
/// The chance of each further step, and the most that one mutation takes.
const MORE_STEPS_PERCENT: u32 = 62;
const STEPS_MAX: u64 = 12;
/// The share of mutations that begin by making the cluster forget something.
const FORGET_PERCENT: u32 = 25;
/// One stretch of load leaves enough of the profile's bursts for so many.
const LOADS_PER_PLAN: u32 = 3;
const ABSENCES: [FaultKind; 4] = [Crash, PowerLoss, Partition, Pause];
const LOST_DISKS: [FaultKind; 3] = [Wipe, Rollback, Spare];

/// A bit for each node.
type Nodes = u32;

/// Adds steps to a plan.
pub(crate) struct Stepper<'a> {
    mutator: Mutator<'a>,
    now: Span,
}

type Step = fn(&mut Stepper<'_>) -> Option<()>;

/// Each step, with its weight. One that cannot be taken gives `None`.
const STEPS: [(u64, Step); 18] = [
    (18, |steps| steps.on_some(steps.present(), Stepper::take_away)),
    (10, |steps| steps.on_some(steps.all(), Stepper::restart)),
    (7, |steps| steps.end_one()),
    (6, |steps| steps.heal()),
    (10, |steps| steps.swap_absent_nodes()),
    (7, |steps| steps.block_a_kind_of_message()),
    (10, |steps| steps.on_some(steps.all(), |own, nodes| own.replace_disks(nodes, Action::Wipe))),
    (12, |steps| steps.on_some(steps.all(), Stepper::roll_back)),
    (16, |steps| steps.return_a_lost_disk()),
    (3, |steps| steps.on_some(steps.all(), |own, nodes| own.add(nodes, INSTANT, Action::BitRot))),
    (5, |steps| steps.add_spare()),
    (6, |steps| steps.restart_an_old_machine()),
    (12, |steps| steps.operate()),
    (8, |steps| steps.write(120)),
    (6, |steps| steps.add_lull()),
    (3, |steps| steps.buggify()),
    (8, |steps| steps.on_some(steps.all(), Stepper::slow_down)),
    (6, |steps| steps.cut_power_in_a_disk_call()),
];

fn target(nodes: Nodes) -> Target {
    Target::Nodes(
        (0..Nodes::BITS as u8).filter(|node| nodes >> node & 1 == 1).map(NodeId).collect(),
    )
}

/// The nodes that a fault names. Who has a role is not known before the run.
fn named_by(fault: &Fault) -> Nodes {
    let Target::Nodes(nodes) = &fault.target else { return 0 };
    nodes.iter().fold(0, |all, node| all | 1 << node.0)
}

fn is_one_of(fault: &Fault, kinds: &[FaultKind]) -> bool {
    kinds.contains(&fault.action.kind())
}

/// Whether its length is how long something is amiss, so that a later step may end it.
fn can_be_open(fault: &Fault) -> bool {
    let ends_by_itself = [Operator, Wipe, Rollback, LoadDisk, Reconfigure, Upgrade, Downgrade];
    fault.on.is_none() && is_event(fault) && !is_one_of(fault, &ends_by_itself)
}

impl<'a> Stepper<'a> {
    /// Keeps what the plan has done before `now`. What is in force then is open.
    pub fn new(mut mutator: Mutator<'a>, now: Span) -> Stepper<'a> {
        let brief = mutator.reaction_time() / 12;
        mutator.keep_until(now.saturating_sub(INSTANT));
        for fault in mutator.plan.faults.iter_mut().filter(|fault| can_be_open(fault)) {
            if fault.at + fault.lasts >= now && fault.lasts > brief {
                fault.lasts = OPEN;
            }
        }
        Stepper { mutator, now }
    }

    /// Takes at least `least` steps, and then begins the calm.
    pub fn go_on(mut self, least: u64) -> Plan {
        let mut count = least;
        while count < STEPS_MAX && self.mutator.rng.percent(MORE_STEPS_PERCENT) {
            count += 1;
        }
        self.take_steps(count);
        self.mutator.plan.calm_at = self.now;
        self.mutator.fit_lengths();
        self.mutator.plan
    }

    /// Takes a step or two in the middle of `parent`, which then goes on as it did. Each new fault ends
    /// when one of the parent's begins or ends.
    pub fn insert_into(mut self, parent: &Plan) -> Plan {
        let Plan { faults, workload, .. } = &self.mutator.plan;
        let (old_faults, old_bursts) = (faults.len(), workload.bursts.len());
        let count = self.mutator.rng.between(1, 2);
        self.take_steps(count);
        let Mutator { plan, rng, .. } = &mut self.mutator;
        let mut new_faults = plan.faults.split_off(old_faults);
        let new_bursts = plan.workload.bursts.split_off(old_bursts);
        for fault in new_faults.iter_mut().filter(|fault| fault.lasts == OPEN) {
            let changes = parent.faults.iter().flat_map(|old| [old.at, old.at + old.lasts]);
            let ends = Vec::from_iter(changes.chain([parent.calm_at]).filter(|&at| at > fault.at));
            fault.lasts = rng.pick(&ends).map_or(OPEN, |&end| end - fault.at);
        }
        plan.faults = [&parent.faults[..], &new_faults].concat();
        plan.workload.bursts = [&parent.workload.bursts[..], &new_bursts].concat();
        plan.calm_at = parent.calm_at.max(self.now);
        self.mutator.fit_lengths();
        self.mutator.plan
    }

    fn take_steps(&mut self, count: u64) {
        let mut forgets = self.mutator.rng.percent(FORGET_PERCENT);
        for left in (0..count).rev() {
            if !std::mem::take(&mut forgets) || self.forget().is_none() {
                // The profile may forbid most of them.
                (0..STEPS.len()).find_map(|_| self.any_step()(self));
            }
            match self.mutator.rng.below(100) {
                0..45 if left > 0 => {}
                45..60 if left > 0 => self.now += self.mutator.reaction_times(0, 50),
                _ => self.wait(),
            }
        }
    }

    fn any_step(&mut self) -> Step {
        let mut ticket = self.mutator.rng.below(STEPS.iter().map(|(weight, _)| weight).sum());
        let is_drawn = |(weight, _): &&(u64, Step)| {
            ticket.checked_sub(*weight).inspect(|&rest| ticket = rest).is_none()
        };
        STEPS.iter().find(is_drawn).expect("the ticket is below the sum").1
    }

    /// Lets the system react, and then perhaps writes.
    fn wait(&mut self) {
        self.now += self.mutator.reaction_times(55, 110);
        if self.mutator.rng.percent(40) {
            self.write(60);
            self.now += self.mutator.reaction_times(2, 8);
        }
    }

    fn all(&self) -> Nodes {
        self.mutator.nodes().fold(0, |all, node| all | 1 << node.0)
    }

    fn present(&self) -> Nodes {
        let faults = self.mutator.plan.faults.iter();
        let absences = faults.filter(|fault| fault.lasts == OPEN && is_one_of(fault, &ABSENCES));
        absences.fold(self.all(), |present, fault| present & !named_by(fault))
    }

    fn pick(&mut self, among: Nodes, count: u32) -> Nodes {
        let mut nodes =
            Vec::from_iter(self.mutator.nodes().filter(|node| among >> node.0 & 1 == 1));
        self.mutator.rng.shuffle(&mut nodes);
        nodes.iter().take(count as usize).fold(0, |picked, node| picked | 1 << node.0)
    }

    /// Nodes that have a fault in common, or else all the others.
    fn class(&mut self) -> Nodes {
        let Mutator { plan, rng, .. } = &mut self.mutator;
        let class = rng.pick(&plan.faults).map_or(0, named_by);
        if rng.percent(30) { !class } else { class }
    }

    /// At least one of these nodes, if there is any.
    fn choose(&mut self, among: Nodes) -> Nodes {
        let half = self.all().count_ones() / 2;
        let class = self.class() & among;
        let chosen = match self.mutator.rng.below(100) {
            0..30 => 0,
            30..55 => class,
            55..67 => self.pick(class, 1),
            67..80 => self.pick(among, half),
            80..88 => self.pick(among, half + 1),
            88..95 => among & self.present(),
            _ => among,
        };
        if chosen == 0 { self.pick(among, 1) } else { chosen }
    }

    fn choose_one(&mut self, among: Nodes) -> Nodes {
        let chosen = self.choose(among);
        self.pick(chosen, 1)
    }

    fn on_some(&mut self, among: Nodes, step: fn(&mut Self, Nodes) -> Option<()>) -> Option<()> {
        let nodes = self.choose(among);
        step(self, nodes)
    }

    fn add(&mut self, nodes: Nodes, lasts: Span, action: Action) -> Option<()> {
        (nodes != 0).then(|| self.add_to(target(nodes), lasts, action))?
    }

    fn add_to(&mut self, target: Target, lasts: Span, action: Action) -> Option<()> {
        self.mutator.one_of(&[action.kind()])?;
        self.mutator.add(self.now, lasts, target, action);
        if lasts == OPEN {
            self.latest_fault().lasts = OPEN;
        }
        self.now += INSTANT;
        Some(())
    }

    fn latest_fault(&mut self) -> &mut Fault {
        self.mutator.plan.faults.last_mut().expect("one was just added")
    }

    /// Ends the open faults that pass a test, unless there are none.
    fn end(&mut self, is_chosen: impl Fn(&Fault) -> bool) -> Option<()> {
        let faults = self.mutator.plan.faults.iter_mut();
        let chosen = faults.filter(|fault| fault.lasts == OPEN && is_chosen(fault));
        chosen.map(|fault| fault.lasts = self.now.saturating_sub(fault.at)).reduce(|(), ()| ())
    }

    fn end_one(&mut self) -> Option<()> {
        let Mutator { plan, rng, .. } = &mut self.mutator;
        let open = Vec::from_iter(plan.faults.iter().filter(|fault| fault.lasts == OPEN));
        let chosen = Fault::clone(rng.pick(&open)?);
        self.end(|fault| *fault == chosen)
    }

    /// To end a spare would switch off the machine that it replaced.
    fn heal(&mut self) -> Option<()> {
        self.end(|fault| fault.action.kind() != Spare)
    }

    fn take_away(&mut self, nodes: Nodes) -> Option<()> {
        let kinds = [[Crash, PowerLoss].repeat(2), vec![Partition; 5], vec![Pause]].concat();
        let mut action = self.mutator.plain(&kinds)?;
        if let Action::Partition { one_way, clients, .. } = &mut action {
            (*one_way, *clients) = (self.mutator.rng.percent(15), self.mutator.rng.percent(25));
            if self.mutator.rng.percent(50) {
                return self.add(nodes, OPEN, action);
            }
        }
        // Each can then come back by itself.
        let each = self.mutator.nodes().map(|node| nodes & 1 << node.0).filter(|&node| node != 0);
        each.filter_map(|node| self.add(node, OPEN, action.clone())).reduce(|(), ()| ())
    }

    fn swap_absent_nodes(&mut self) -> Option<()> {
        let present = self.present();
        self.end(|fault| is_one_of(fault, &ABSENCES))?;
        self.on_some(present, Stepper::take_away).or(Some(()))
    }

    fn restart(&mut self, nodes: Nodes) -> Option<()> {
        let (kill, lasts) = (self.mutator.plain(&[Crash, PowerLoss])?, self.brief());
        self.add(nodes, lasts, kill)
    }

    fn brief(&mut self) -> Span {
        self.mutator.reaction_times(0, 7)
    }

    fn cut_power_in_a_disk_call(&mut self) -> Option<()> {
        let (node, lasts) = (self.choose_one(self.present()), self.brief());
        self.add(node, lasts, Action::PowerLoss)?;
        let calls = self.mutator.rng.log_uniform(0, 20) as u32;
        self.latest_fault().crash_point = Some(CrashPoint::after_calls(calls));
        self.mutator.drop_unsynced(40);
        Some(())
    }

    fn block_a_kind_of_message(&mut self) -> Option<()> {
        let kind = Some(self.mutator.rng.pick(&self.mutator.swarm.catalog.message_kinds)?.clone());
        let senders =
            if self.mutator.rng.percent(70) { self.all() } else { self.choose(self.all()) };
        self.add(senders, OPEN, Action::Loss(Pick { kind, ..Pick::ALL }))
    }

    fn slow_down(&mut self, nodes: Nodes) -> Option<()> {
        let kinds = [DiskStall, JobStall, JobStall, DiskSlow, ReadSlow, CpuSlow, ThrottleDisk];
        let action = self.mutator.plain(&kinds)?;
        self.add(nodes, OPEN, action)
    }

    fn buggify(&mut self) -> Option<()> {
        let action = self.mutator.buggify()?;
        self.add_to(Target::All, OPEN, action)
    }

    fn write(&mut self, operations_max: u64) -> Option<()> {
        self.end(|fault| fault.action.kind() == Lull);
        let operations = self.mutator.rng.log_uniform(3, operations_max);
        self.mutator.add_operations(self.now, operations)
    }

    /// Steady load soon overwrites or repairs what a step has left behind.
    fn add_lull(&mut self) -> Option<()> {
        self.add_to(Target::All, OPEN, Action::Lull { per_million: Chance::CERTAIN, except: None })
    }

    fn operate(&mut self) -> Option<()> {
        let step = self.mutator.plain(&[Operator])?;
        let node = self.choose_one(if self.present() == 0 { self.all() } else { self.present() });
        self.add(node, self.mutator.reaction_time() * 2, step)
    }

    fn add_spare(&mut self) -> Option<()> {
        let (spare, node) = (self.mutator.plain(&[Spare])?, self.choose_one(self.all()));
        self.add(node, OPEN, spare)
    }

    fn restart_an_old_machine(&mut self) -> Option<()> {
        let faults = self.mutator.plan.faults.iter();
        let spares = faults.filter(|fault| fault.action.kind() == Spare).count() as u64;
        let machine = (spares > 0).then(|| self.mutator.rng.below(spares.min(2)) as u8)?;
        let (kill, lasts) = (self.mutator.plain(&[Crash, PowerLoss])?, self.brief());
        self.add_to(Target::OldMachine(machine), lasts, kill)
    }

    /// Often restarts the others too, so that no process remembers what the disks have forgotten.
    fn replace_disks(&mut self, nodes: Nodes, action: Action) -> Option<()> {
        let lasts = self.brief();
        self.add(nodes, lasts, action)?;
        if self.mutator.rng.percent(40) {
            self.restart(self.present() & !nodes);
        }
        if self.mutator.rng.percent(30) {
            self.heal();
        }
        Some(())
    }

    /// The action that gives a node the disk which it had just before `then`.
    fn back_to(&self, then: Span) -> Action {
        Action::Rollback { by: self.now.saturating_sub(then) + INSTANT * 20 }
    }

    /// Any earlier fault of these kinds, or of any kind.
    fn earlier_fault(&mut self, kinds: Option<&[FaultKind]>) -> Option<Fault> {
        let Mutator { plan, rng, .. } = &mut self.mutator;
        let is_wanted = |fault: &&Fault| kinds.is_none_or(|kinds| is_one_of(fault, kinds));
        rng.pick(&Vec::from_iter(plan.faults.iter().filter(is_wanted))).map(|&fault| fault.clone())
    }

    fn roll_back(&mut self, nodes: Nodes) -> Option<()> {
        let then = match self.earlier_fault(None) {
            Some(fault) if self.mutator.rng.percent(75) => fault.at,
            _ => self.mutator.share_of(self.now, 0, 100),
        };
        self.replace_disks(nodes, self.back_to(then))
    }

    fn return_a_lost_disk(&mut self) -> Option<()> {
        let loss = self.earlier_fault(Some(&LOST_DISKS))?;
        let nodes = match self.mutator.rng.below(100) {
            0..45 => named_by(&loss),
            45..80 => self.pick(named_by(&loss), 1),
            _ => self.choose(self.all()),
        };
        self.replace_disks(nodes, self.back_to(loss.at))
    }

    /// Removes the nodes that stayed when others left, and so each witness of what those have missed.
    /// Then it brings those back.
    fn forget(&mut self) -> Option<()> {
        let (since, witnesses) = (self.earlier_fault(Some(&ABSENCES))?.at, self.present());
        (witnesses != self.all()).then_some(())?;
        if self.mutator.rng.percent(75) {
            self.end(|fault| fault.action.kind() != Spare && named_by(fault) & !witnesses != 0);
        }
        let (usual, are_alike) = (self.mutator.rng.below(100), self.mutator.rng.percent(50));
        for node in self.mutator.nodes().map(|node| witnesses & 1 << node.0) {
            let lasts = self.brief();
            let lost_disk = match if are_alike { usual } else { self.mutator.rng.below(100) } {
                0..45 => self.add(node, lasts, self.back_to(since)),
                45..70 => self.add(node, lasts, Action::Wipe),
                _ => None,
            };
            lost_disk.or_else(|| self.take_away(node & self.present()));
        }
        if self.mutator.rng.percent(30) {
            self.restart(self.present() & !witnesses);
        }
        Some(())
    }
}

impl Mutator<'_> {
    /// Adds about so many operations from `at` on, in bursts that the profile allows.
    pub fn add_operations(&mut self, at: Span, operations: u64) -> Option<()> {
        let bursts = &self.rules().bursts;
        let (lasts, rate_max) = (bursts.lasts.high, bursts.rate.high);
        let rate = (operations * 1_000_000).checked_div(lasts.as_micros())?;
        let has_room = self.plan.workload.bursts.len() < bursts.count.high as usize;
        let burst = Burst::new(at, lasts, rate.min(rate_max.into()) as u32);
        has_room.then(|| self.plan.workload.bursts.push(burst))
    }

    /// Adds as many operations as `load` has, and as evenly as the profile allows.
    pub fn add_load_like(&mut self, load: Burst) {
        let Rules { bursts, load_windows: windows, .. } = self.rules();
        let is_modest = windows.percent > 0 && load.rate <= windows.rate.high;
        let longest = if is_modest { windows.lasts.high } else { bursts.lasts.high };
        let pieces = load.lasts.as_micros().div_ceil(longest.as_micros().max(1));
        let pieces = pieces.min((bursts.count.high / LOADS_PER_PLAN).max(1).into());
        for piece in (0..pieces).filter(|_| load.rate > 0) {
            let (at, lasts) = (load.at + load.lasts * piece / pieces, load.lasts / pieces);
            if is_modest && lasts <= longest {
                self.plan.workload.bursts.push(Burst::new(at, lasts, load.rate));
            } else {
                self.add_operations(at, (load.operations() as u64).div_ceil(pieces));
            }
        }
    }

    /// Ends every fault by the calm. One that is longer than the profile allows is renewed, unless it
    /// would then strike other nodes, or do its damage again.
    pub fn fit_lengths(&mut self) {
        let (calm_at, rules) = (self.plan.calm_at, self.rules());
        for mut fault in std::mem::take(&mut self.plan.faults) {
            fault.lasts = fault.lasts.min(calm_at.saturating_sub(fault.at));
            let until = fault.at + fault.lasts;
            if let Some(rule) = rules.faults.get(&fault.action.kind()) {
                fault.lasts = fault.lasts.min(rule.lasts.high);
            }
            let has_fixed_target = matches!(fault.target, Target::All | Target::Nodes(_));
            let is_renewable = [Crash, PowerLoss, Partition, Loss, Pause, DiskStall, JobStall];
            if fault.at + fault.lasts < until
                && fault.lasts > self.reaction_time() / 2
                && has_fixed_target
                && can_be_open(&fault)
                && is_one_of(&fault, &is_renewable)
            {
                // It overlaps what it renews, so that nothing gets through in between.
                let rest = (fault.at + fault.lasts - INSTANT, until);
                self.add_throughout(rest, fault.target.clone(), fault.action.clone());
            }
            self.plan.faults.push(fault);
        }
        self.plan.faults.sort_by_key(|fault| fault.at);
        self.plan.workload.bursts.sort_by_key(|burst| burst.at);
    }
}
