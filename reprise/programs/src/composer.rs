//! Decides when the commands of an Antithesis test template run. See journal/antithesis-tests.md.
//!
//! Commands are named by their place in the description, which is also their processes' tag.

use crate::description::{CommandKind as Kind, TestCommand};
use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{NodeId, Rng, Span, Violation};
use std::collections::BTreeSet;

pub const TEST_COMMAND: (&str, &str) = ("test_command", "Every test command exits with status 0.");
/// The setting that picks a template, and one of each kind of command that runs only once.
pub const SCHEDULE: &str = "test_schedule";
pub const SCHEDULE_MAX: u64 = 1 << 20;

/// How often a machine starts commands. Each start may be that of an interpreter, and so is dear.
const START_EVERY: Span = Span::millis(250);
const LOOK_EVERY: Span = Span::millis(50);
/// A machine has room for eight programs. A command may have a child, and a shell script a pipeline.
const USUAL_AT_ONCE: usize = 3;
const USUAL_SHELLS_AT_ONCE: usize = 2;
/// The setting that lets so many more commands run at once, in the room that absent machines leave.
pub const AT_ONCE: &str = "more_test_commands";
pub const AT_ONCE_MAX: u64 = 48;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Phase {
    #[default]
    AwaitingSetUp,
    Driving,
    /// No more commands start, until the last.
    Resting,
    Ending {
        began: Span,
    },
    /// The singleton runs again, only to show whether the system replies. It was not written for that,
    /// so nothing else that happens from now on is judged.
    Encore {
        began: Span,
    },
}

#[derive(Default)]
pub struct Composer {
    pub phase: Phase,
    /// Those that run once, until they have started.
    first: Option<usize>,
    singleton: Option<usize>,
    last: Option<usize>,
    /// The singleton, even once it has started.
    chosen_singleton: Option<usize>,
    /// Whether a last command judges the run.
    has_last: bool,
    repeated: Vec<usize>,
    running: Vec<usize>,
    /// How many more than usual each machine may run at once.
    more_at_once: usize,
    /// How many have started, after the first.
    pub started: u64,
}

/// What a machine is to do now.
#[derive(Default)]
pub struct Orders {
    pub kill: Vec<usize>,
    pub start: Vec<usize>,
    pub ask_again_after: Span,
}

pub fn command(place: usize) -> &'static TestCommand {
    &loaded().description.test_commands[place]
}

pub fn has_commands(machine: NodeId) -> bool {
    loaded().description.test_commands.iter().any(|it| it.machine == machine)
}

/// For each machine with commands, how many machines' room no other uses. Spares and the operator
/// need some too.
fn spare_machines() -> usize {
    /// The simulator has eight processes for each of so many.
    const ROOMS: usize = 16;
    let machines = (0..loaded().description.machines.len() as u8).map(NodeId);
    let unused = ROOMS.saturating_sub(machines.len() + 2);
    unused / machines.filter(|&machine| has_commands(machine)).count()
}

fn is_driver(place: usize) -> bool {
    matches!(command(place).kind, Kind::Parallel | Kind::Serial | Kind::Singleton)
}

fn templates() -> Vec<&'static str> {
    let names = loaded().description.test_commands.iter().map(|it| &*it.template);
    Vec::from_iter(BTreeSet::from_iter(names))
}

fn of_kinds(template: &str, kinds: &[Kind]) -> Vec<usize> {
    let is_wanted =
        |&it: &usize| command(it).template == template && kinds.contains(&command(it).kind);
    (0..loaded().description.test_commands.len()).filter(is_wanted).collect()
}

/// The candidates for a run's first command, its singleton and its last command.
fn alternatives(template: &str) -> [Vec<Option<usize>>; 3] {
    let [first, mut singleton, last] =
        [&[Kind::First][..], &[Kind::Singleton], &[Kind::Eventually, Kind::Finally]]
            .map(|kinds| Vec::from_iter(of_kinds(template, kinds).into_iter().map(Some)));
    if !of_kinds(template, &[Kind::Parallel, Kind::Serial]).is_empty() {
        singleton.insert(0, None);
    }
    [first, singleton, last]
}

/// The schedules below this one run every command between them.
pub fn covering_schedules() -> u64 {
    let longest = templates().into_iter().flat_map(alternatives).map(|it| it.len()).max();
    (templates().len() * longest.unwrap_or_default().max(1)) as u64
}

impl Composer {
    pub fn new(schedule: u64, more_at_once: u64) -> Composer {
        let templates = templates();
        let Some(round) = schedule.checked_div(templates.len() as u64) else {
            return Composer::default();
        };
        let (template, mut rng) =
            (templates[schedule as usize % templates.len()], Rng::new(schedule));
        let [first, singleton, last] = alternatives(template).map(|candidates| {
            let number = if schedule < covering_schedules() { round } else { rng.next_u64() };
            candidates[number.checked_rem(candidates.len() as u64)? as usize]
        });
        let mut repeated = of_kinds(template, &[Kind::Parallel, Kind::Serial, Kind::Anytime]);
        repeated.retain(|&it| singleton.is_none() || !is_driver(it));
        let (chosen_singleton, has_last) = (singleton, last.is_some());
        Composer {
            first,
            singleton,
            last,
            chosen_singleton,
            has_last,
            repeated,
            more_at_once: more_at_once as usize,
            ..Composer::default()
        }
    }

    /// Whether the first command has yet to end. No fault strikes until it has.
    pub fn is_setting_up(&self) -> bool {
        self.first.is_some() || self.running.iter().any(|&it| command(it).kind == Kind::First)
    }

    /// The run's template, if its drivers are of the kinds that go on.
    pub fn repeated_template(&self) -> Option<&'static str> {
        let repeated = self.repeated.first().filter(|_| self.chosen_singleton.is_none());
        repeated.map(|&it| &*command(it).template)
    }

    /// The same, if no last command judges recovery.
    pub fn endless_template(&self) -> Option<&'static str> {
        self.repeated_template().filter(|_| !self.has_last)
    }

    /// The path of the run's singleton, once all is over, if no last command has judged recovery. The
    /// trial must allow for runs that lose theirs.
    pub fn unjudged_singleton(&self) -> Option<&'static str> {
        let singleton = command(self.chosen_singleton.filter(|_| self.awaited().is_none())?);
        let may_lose_last = trial::note(|_| singleton.machine.0 < loaded().description.nodes);
        (!self.has_last || may_lose_last == Some(true)).then_some(&singleton.path)
    }

    /// Has the singleton start again, unless it is running. Says how long that has been going on.
    pub fn give_encore(&mut self, now: Span) -> Span {
        let began = if let Phase::Encore { began } = self.phase { began } else { now };
        self.phase = Phase::Encore { began };
        self.singleton = self.chosen_singleton.filter(|it| !self.running.contains(it));
        now - began
    }

    /// A command whose verdict the run must still wait for.
    pub fn awaited(&self) -> Option<usize> {
        let is_optional =
            |it: usize| matches!(command(it).kind, Kind::Parallel | Kind::Serial | Kind::Anytime);
        let running = self.running.iter().copied().find(|&it| !is_optional(it));
        running.or(self.last.filter(|_| self.started > 0)).filter(|_| !self.is_in_encore())
    }

    pub fn has_last(&self) -> bool {
        self.has_last
    }

    pub fn is_in_encore(&self) -> bool {
        matches!(self.phase, Phase::Encore { .. })
    }

    pub fn ended(&mut self, place: usize) {
        if let Some(index) = self.running.iter().position(|&it| it == place) {
            self.running.remove(index);
        }
    }

    /// A machine's commands die with its program.
    pub fn lose_commands_of(&mut self, machine: NodeId) {
        for lost in
            Vec::from_iter(self.running.extract_if(.., |it| command(*it).machine == machine))
        {
            match command(lost).kind {
                Kind::First => self.first = Some(lost),
                Kind::Eventually | Kind::Finally => self.last = Some(lost),
                Kind::Anytime => {}
                _ if self.last.is_some_and(|it| command(it).kind == Kind::Finally) => {
                    self.last = of_kinds(&command(lost).template, &[Kind::Eventually]).pop();
                    self.has_last = self.last.is_some();
                }
                _ => {}
            }
        }
    }

    /// `choose` gives the machine's next choice, or how long to wait for it.
    pub fn orders(&mut self, machine: NodeId, choose: impl FnMut() -> Result<u64, Span>) -> Orders {
        let mut orders = Orders { ask_again_after: LOOK_EVERY, ..Orders::default() };
        let is_own = |it: &mut usize| command(*it).machine == machine;
        let once = match self.phase {
            Phase::AwaitingSetUp | Phase::Resting => None,
            Phase::Driving if self.is_setting_up() => self.first.take_if(is_own),
            Phase::Driving if self.singleton.is_some() => self.singleton.take_if(is_own),
            Phase::Encore { .. } => self.singleton.take_if(is_own),
            Phase::Driving => {
                let wait = self.start_some(machine, &mut orders, choose).err();
                // A crowd is followed by a longer rest, so that starts are no more frequent.
                let crowds = orders.start.len().div_ceil(USUAL_AT_ONCE).max(1);
                orders.ask_again_after = wait.unwrap_or(START_EVERY * crowds as u64);
                None
            }
            Phase::Ending { .. } => {
                if self.last.is_some_and(|it| command(it).kind == Kind::Eventually) {
                    orders
                        .kill
                        .extend(self.running.extract_if(.., |it| is_own(it) && is_driver(*it)));
                }
                let is_due = self.started > 0 && !self.running.iter().copied().any(is_driver);
                self.last.take_if(|it| is_due && is_own(it))
            }
        };
        once.into_iter().for_each(|it| self.start(it, &mut orders));
        orders
    }

    fn start(&mut self, place: usize, orders: &mut Orders) {
        self.started += u64::from(command(place).kind != Kind::First);
        self.running.push(place);
        orders.start.push(place);
    }

    /// Several start at the same instant, since short commands would otherwise never overlap.
    fn start_some(
        &mut self,
        machine: NodeId,
        orders: &mut Orders,
        mut choose: impl FnMut() -> Result<u64, Span>,
    ) -> Result<(), Span> {
        let on_machine = |all: &[usize]| {
            Vec::from_iter(all.iter().copied().filter(|&it| command(it).machine == machine))
        };
        let has_shell = on_machine(&self.repeated).iter().any(|&it| command(it).is_shell_script);
        let usual = if has_shell { USUAL_SHELLS_AT_ONCE } else { USUAL_AT_ONCE };
        let most = usual + self.more_at_once.min(usual * spare_machines());
        let (own, room) = (on_machine(&self.repeated), most - on_machine(&self.running).len());
        if own.is_empty() || room == 0 {
            return Ok(());
        }
        for _ in 0..=choose()? as usize % room {
            let allowed = Vec::from_iter(own.iter().copied().filter(|&it| self.may_start(it)));
            let Some(drawn) = (choose()? as usize).checked_rem(allowed.len()) else { break };
            // The trial must run each, to learn of its assertions and of the files that it uses.
            let untried =
                trial::note(|trial| allowed.iter().copied().find(|&it| trial.commands.insert(it)));
            self.start(untried.flatten().unwrap_or(allowed[drawn]), orders);
        }
        Ok(())
    }

    fn may_start(&self, place: usize) -> bool {
        let mut drivers = self.running.iter().filter(|&&it| is_driver(it));
        match command(place).kind {
            Kind::Parallel => drivers.all(|&it| command(it).kind == Kind::Parallel),
            Kind::Serial => drivers.next().is_none(),
            _ => !self.running.contains(&place),
        }
    }
}

pub fn unfinished(place: usize) -> Violation {
    let TestCommand { machine, path, .. } = command(place);
    let summary = format!(
        "{path} on {machine} gave no verdict in {}. Every test command must end; if they need longer, \
         raise `finish_within`.",
        loaded().description.finish_within
    );
    let violation = Violation::new(Violation::UNSUPPORTED, "test command unfinished", summary);
    Violation { nodes: vec![*machine], ..violation }
}

pub fn stranded(machine: NodeId) -> Violation {
    let summary = format!(
        "{machine} has test commands, but its program has exited. Keep it up, as with `sleep infinity`."
    );
    Violation::new(Violation::UNSUPPORTED, "test commands cannot run", summary)
}
