//! The operator, who carries out the steps of a runbook one at a time.
//!
//! A stage may wait for many things: an exit, a tool, power, a reply. So the operator looks every few
//! milliseconds while a step is under way, and nothing else in the simulator needs to know of steps.

use super::Simulation;
use crate::disk::{AwaitedCall, Drive, FileSystem, Mount};
use crate::world::{Context, Due, Input, Power, Task, World};
use crate::{AllowedLoss, BegunStep, DamageKind, Errand, Stage, Step, Whom};
use reprise_host::{NodeId, Span};
use reprise_plan::{Action, Actor, Effect, EventKind};
use std::collections::{BTreeMap, VecDeque};

const LOOKS_EVERY: u64 = 2_000;
/// How long the operator waits before beginning a step again.
const RETRY_AFTER: u64 = 200_000;

pub(crate) struct Operator {
    machine: NodeId,
    /// The target of the last tool on that machine. Its connections may be heard of after its end.
    tool_for: Option<NodeId>,
    /// The faults whose steps have yet to end, each with its target. The first is under way.
    waiting: VecDeque<(usize, NodeId)>,
    work: Option<Work>,
    /// By step, when its last success began, its target, and what it left on the operator's machine.
    saved: BTreeMap<&'static str, (u64, NodeId, FileSystem)>,
    /// The ID of the latest errand, and its result once it has ended.
    pub errands: u64,
    pub result: Option<bool>,
    pub was_tool_killed: bool,
    /// The kills that wait for a tool to start on a node.
    pub awaited_calls: Vec<(NodeId, AwaitedCall)>,
    pub losses: Vec<AllowedLoss>,
    /// The fault and the target of the last step that allowed one.
    recovery: Option<(usize, NodeId)>,
    /// Whether that step is to be done once more, in the calm.
    is_called_back: bool,
    pub begun: Vec<BegunStep>,
}

/// A step that is under way.
#[derive(Clone, Copy)]
struct Work {
    fault: usize,
    node: NodeId,
    step: &'static Step,
    began: u64,
    /// When it is interrupted. That happens once at most.
    deadline: Option<u64>,
    stage: usize,
    /// When that stage began, if it has.
    stage_began: Option<u64>,
    /// Whether that stage's tool is running within the target's own process.
    is_guest: bool,
    /// When it failed. It is over once its tool has gone.
    failed_at: Option<u64>,
}

impl Operator {
    #[inline]
    pub fn speaks_for(&self, machine: NodeId) -> Option<NodeId> {
        self.tool_for.filter(|_| machine == self.machine)
    }

    pub fn new(machine: NodeId) -> Operator {
        let (tool_for, waiting, work, saved, errands, result, losses) = Default::default();
        Operator {
            machine,
            tool_for,
            waiting,
            work,
            saved,
            errands,
            result,
            was_tool_killed: false,
            awaited_calls: Vec::new(),
            losses,
            recovery: None,
            is_called_back: false,
            begun: Vec::new(),
        }
    }

    fn latest(&mut self) -> &mut BegunStep {
        self.begun.last_mut().expect("a step is under way")
    }
}

impl<'a> World<'a> {
    pub fn call_operator(&mut self, fault: usize, node: NodeId) {
        if self.operator.waiting.is_empty() {
            self.schedule(self.now, Due::Operate);
        }
        self.operator.waiting.push_back((fault, node));
    }

    pub fn call_operator_back(&mut self) {
        if let Some((fault, node)) = self.operator.recovery
            && self.operator.waiting.is_empty()
            && !std::mem::replace(&mut self.operator.is_called_back, true)
        {
            self.call_operator(fault, node);
        }
    }

    /// The step that a fault names, and its arguments.
    fn step_of(&self, fault: usize) -> (&'static Step, &'a str) {
        let Action::Operator(words) = &self.faults[fault].fault.action else {
            unreachable!("no other fault calls the operator")
        };
        let (name, arguments) = words.split_once(' ').unwrap_or((words, ""));
        let step = self.hooks.runbook.iter().find(|step| step.name == name);
        (step.expect("the plan is valid"), arguments)
    }

    fn errand(&mut self, work: &Work, machine: NodeId, name: &'static str) -> Errand<'a> {
        (self.operator.errands, self.operator.result) = (self.operator.errands + 1, None);
        self.operator.was_tool_killed = false;
        let files = work.step.goes_back_to.map(|step| self.operator.saved[step].2.clone());
        let mount = files.map(|files| Mount::new(Drive::holding(files)));
        let saved = mount.map(|mount| (mount.directory(), mount.tree()));
        Errand {
            name,
            node: work.node,
            machine,
            arguments: self.step_of(work.fault).1,
            id: self.operator.errands,
            saved,
        }
    }

    fn nodes_of(&self, whom: Whom, target: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        self.nodes()
            .filter(move |&node| whom == Whom::All || (node == target) == (whom == Whom::Target))
    }

    /// Kills a machine's process and keeps its node down. Returns whether the process has gone.
    fn take_down(&mut self, machine: NodeId) -> bool {
        self.machine(machine).is_held_down = true;
        if self.machine(machine).power == Power::Running {
            self.mark_dying(machine, || "killed by the operator".into());
            self.schedule(self.now, Due::Kill { node: machine, fault: None });
        }
        !self.machine(machine).has_process()
    }

    fn give_new_disk(&mut self, machine: NodeId) {
        let disk = self.initial_disk(machine);
        self.machine(machine).mount.drive().files.replace_with(disk);
    }

    fn let_start(&mut self, node: NodeId) {
        if std::mem::take(&mut self.machine(node).is_held_down) {
            let at = self.now.max(self.machine(node).restart_at);
            self.schedule(at, Due::Boot(node));
        }
    }
}

impl Simulation<'_, '_> {
    pub(super) fn operate(&mut self) {
        while let Some(&(fault, node)) = self.world.operator.waiting.front() {
            let work = self.world.operator.work.or_else(|| self.begin_step(fault, node));
            self.world.operator.work = work.and_then(|work| self.advance(work));
            let step = self.world.operator.work.map(|work| (work.step.name, work.node));
            self.world.recorder.watcher.operating(step);
            if step.is_some() {
                return self.world.schedule(self.world.now + LOOKS_EVERY, Due::Operate);
            }
            self.world.operator.waiting.pop_front();
        }
    }

    fn tell(&mut self, work: &Work, what: &str) {
        self.begin_fault(Actor::World, work.fault, None);
        self.world
            .took_effect(work.fault, || format!("`{}` for {} {what}", work.step.name, work.node));
    }

    fn begin_step(&mut self, fault: usize, node: NodeId) -> Option<Work> {
        let (world, now) = (&self.world, self.world.now);
        let (step, _) = world.step_of(fault);
        let since =
            step.goes_back_to.map(|it| world.operator.saved.get(it).map(|(began, ..)| *began));
        let is_fault = !world.operator.is_called_back;
        if (is_fault && (now >= world.calm_at || world.is_quiet())) || since == Some(None) {
            self.world.withhold(fault, node);
            return None;
        }
        let loss = since.flatten().map(|since| AllowedLoss {
            since: world.plan_time(since),
            from: world.plan_time(now),
            until: None,
        });
        let (own, deadline) =
            (world.operator.machine, is_fault.then(|| world.fault_end(fault, now)));
        self.world.operator.losses.extend(loss);
        self.world.give_new_disk(own);
        self.world.machine(own).is_held_down = true;
        let work = Work {
            fault,
            node,
            step,
            began: now,
            deadline,
            stage: 0,
            stage_began: None,
            is_guest: false,
            failed_at: None,
        };
        self.world.operator.begun.push(BegunStep {
            name: step.name,
            node,
            is_repeated: false,
            has_succeeded: false,
            ended: None,
        });
        self.tell(&work, "begins");
        Some(work)
    }

    /// Takes a step as far as it goes now, and gives it back unless it is over.
    fn advance(&mut self, mut work: Work) -> Option<Work> {
        let now = self.world.now;
        self.world.faults[work.fault].until = now + LOOKS_EVERY;
        while work.failed_at.is_none() && !self.world.stopped {
            let Some(&stage) = work.step.stages.get(work.stage) else {
                self.end_step(&work, true);
                return None;
            };
            match self.do_stage(&mut work, stage) {
                Some(true) => {
                    work =
                        Work { stage: work.stage + 1, stage_began: None, is_guest: false, ..work }
                }
                None if work.deadline.is_none_or(|deadline| now < deadline) => return Some(work),
                result => {
                    self.tell(&work, if result.is_some() { "fails" } else { "is interrupted" });
                    (work.failed_at, work.deadline) = (Some(now), None);
                    self.world.operator.errands += 1;
                }
            }
        }
        let Some(failed_at) = work.failed_at else { return Some(work) };
        for machine in [work.node, self.world.operator.machine] {
            let has_tool = self.world.machine(machine).tool_for.is_some()
                || (work.is_guest && machine == work.node);
            if has_tool && !self.world.take_down(machine) {
                return Some(work);
            }
        }
        work.is_guest = false;
        let passed = &work.step.stages[..work.stage];
        let no_return = passed.iter().rposition(|stage| *stage == Stage::AcceptLoss);
        if !work.step.must_finish && no_return.is_none() {
            self.end_step(&work, false);
            return None;
        }
        self.world.operator.latest().is_repeated = true;
        if now >= failed_at + RETRY_AFTER {
            self.tell(&work, "begins again");
            self.world.give_new_disk(self.world.operator.machine);
            work.stage = no_return.map_or(0, |stage| stage + 1);
            (work.stage_began, work.failed_at) = (None, None);
        }
        Some(work)
    }

    fn end_step(&mut self, work: &Work, has_succeeded: bool) {
        self.tell(work, if has_succeeded { "succeeds" } else { "is given up" });
        let world = &mut self.world;
        world.recorder.note(|| Effect::FaultEnded(work.fault));
        world.nodes().for_each(|node| world.let_start(node));
        let now = world.plan_time(world.now);
        for loss in world.operator.losses.iter_mut().filter(|it| it.until.is_none()) {
            (loss.until, world.operator.recovery) = (Some(now), Some((work.fault, work.node)));
        }
        let latest = world.operator.latest();
        (latest.ended, latest.has_succeeded) = (Some(now), has_succeeded);
        if has_succeeded {
            let files = world.machine(world.operator.machine).mount.drive().files.clone();
            world.operator.saved.insert(work.step.name, (work.began, work.node, files));
        }
    }

    /// Returns whether the stage has succeeded, or `None` while it goes on.
    fn do_stage(&mut self, work: &mut Work, stage: Stage) -> Option<bool> {
        if let Stage::Alongside(name) = stage
            && !self.world.machine(work.node).is_serving()
        {
            work.stage_began.take_if(|_| std::mem::take(&mut work.is_guest));
            return self.do_stage(work, Stage::Repeatable(name));
        }
        if matches!(stage, Stage::Repeatable(_)) && self.world.operator.was_tool_killed {
            work.stage_began = None;
        }
        let (now, is_new) = (self.world.now, work.stage_began.is_none());
        if let Stage::OnNode(name) | Stage::Repeatable(name) | Stage::Beside(name) = stage
            && is_new
        {
            let machine = match stage {
                Stage::Beside(_) => self.world.operator.machine,
                _ => work.node,
            };
            (self.world.take_down(machine) && self.start_process(machine)).then_some(())?;
            self.start_tool(work, machine, name);
        }
        let (began, world) = (*work.stage_began.get_or_insert(now), &mut self.world);
        match stage {
            Stage::Stop(whom) => {
                for node in world.nodes_of(whom, work.node).filter(|_| is_new) {
                    world.machine(node).is_held_down = true;
                    let input = Input::Terminate {
                        life: world.machine(node).life,
                        fault: work.fault as u32,
                    };
                    // Otherwise it would reach the next process, which may be this step's tool.
                    if world.machine(node).has_process() {
                        world.schedule(now, Due::Inbound(node, input));
                    }
                }
                world
                    .nodes_of(whom, work.node)
                    .all(|it| !world.machine(it).has_process())
                    .then_some(true)
            }
            Stage::Kill(whom) | Stage::EmptyDisk(whom) => {
                let left =
                    world.nodes_of(whom, work.node).filter(|&it| !world.take_down(it)).count();
                let mut emptied =
                    world.nodes_of(whom, work.node).filter(|_| stage != Stage::Kill(whom));
                (left == 0).then(|| emptied.all(|node| self.empty_disk(work, node)))
            }
            Stage::Start(whom) => {
                world.nodes_of(whom, work.node).for_each(|node| world.let_start(node));
                Some(true)
            }
            Stage::SameTarget => {
                work.node =
                    work.step.goes_back_to.map_or(work.node, |it| world.operator.saved[it].1);
                Some(true)
            }
            Stage::FetchDisk => {
                let files = world.machine(work.node).mount.drive().files.clone();
                world.machine(world.operator.machine).mount.drive().files.replace_with(files);
                Some(true)
            }
            Stage::AcceptLoss => {
                let from = world.plan_time(now);
                world.operator.losses.push(AllowedLoss { since: Span::ZERO, from, until: None });
                self.tell(work, "may lose data from now on");
                Some(true)
            }
            Stage::Wait(span) => (now >= began + span.as_micros()).then_some(true),
            Stage::Ask(name) if is_new => {
                let errand = world.errand(work, world.operator.machine, name);
                self.begin_fault(Actor::World, work.fault, None);
                self.checks.operate(&mut self.world, &errand);
                self.world.operator.result
            }
            Stage::Alongside(name) if is_new => {
                let (errand, machine) =
                    (world.errand(work, work.node, name), world.machine(work.node));
                (work.is_guest, machine.is_held_down) = (true, true);
                machine.local_time = machine.local_time.max(now);
                self.begin_fault(Actor::World, work.fault, None);
                self.checks.operate(&mut self.world, &errand);
                self.world.set_timer(work.node, Errand::TIMER, 0);
                None
            }
            Stage::OnNode(_)
            | Stage::Repeatable(_)
            | Stage::Alongside(_)
            | Stage::Beside(_)
            | Stage::Ask(_) => world.operator.result,
        }
    }

    fn start_tool(&mut self, work: &Work, machine: NodeId, name: &'static str) {
        let errand = self.world.errand(work, machine, name);
        self.world.machine(machine).tool_for = Some(work.node);
        if machine == self.world.operator.machine {
            self.world.operator.tool_for = Some(work.node);
        }
        self.begin(Actor::Node(machine), EventKind::Fault, "tool", 0, None);
        self.world.took_effect(work.fault, || format!("the tool `{name}` starts"));
        self.world.reset_connections(machine);
        let awaited = self.world.operator.awaited_calls.extract_if(.., |it| it.0 == machine).next();
        if let Some((_, call)) = awaited {
            self.world.machine(machine).mount.drive().instructions.awaited_call = Some(call);
        }
        let mut host = Context::enter(&mut self.world, self.checks, machine, Task::Handler);
        self.processes.start_tool(machine, &errand, &mut host);
        host.leave();
    }

    /// Returns whether the step can go on.
    fn empty_disk(&mut self, work: &Work, node: NodeId) -> bool {
        let (survival, is_declared) = (self.world.survival, work.step.goes_back_to.is_some());
        if !is_declared && !self.may_damage(node, DamageKind::Wipe) {
            // Beginning again would not help, so such a step goes on with the disk as it is.
            return work.step.must_finish;
        }
        self.world.give_new_disk(node);
        self.begin_fault(Actor::Node(node), work.fault, None);
        self.world.took_effect(work.fault, || format!("{node}'s disk was emptied"));
        // A declared loss weakens no claim, but later damage is judged together with it.
        self.record_damage(node, DamageKind::Wipe);
        if is_declared {
            self.world.survival = survival;
        }
        true
    }
}
