//! When the system has been set up, so that faults may begin. See journal/readiness.md.

use crate::checks::liveness::LIVENESS;
use crate::loaded::loaded;
use reprise::{ClientEvent, Clients, Inspector, NodeId, Setup, Span, Violation};
use reprise_plan::Departure;
use std::collections::BTreeSet;

/// The setting that makes a run wait for the first call to succeed.
pub const WAIT_FOR_SERVICE: &str = "wait_for_service";

/// Tokens of timers, which the ready-made clients leave free.
const WARM_UP_ENDS: u64 = 1;
const DEADLINE: u64 = 2;
const TRY_A_READ: u64 = 3;
const READ_EVERY: Span = Span::millis(100);

/// Something that must happen before the system is ready.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// The machine has printed its `ready` text.
    Printed(NodeId),
    /// The machine's `ready_check` has succeeded.
    Checked(NodeId),
    /// The commands that follow the machine's start have succeeded.
    Started(NodeId),
    /// The client has exited with success.
    Finished(NodeId),
    /// Some process has called an SDK's `setup_complete`.
    SetupComplete,
    /// Some call has succeeded.
    Served,
    WarmedUp,
    /// The `first_` test command, which starts after all the above, has ended.
    FirstCommand,
}

impl Condition {
    fn machine(self) -> Option<NodeId> {
        match self {
            Condition::Printed(it)
            | Condition::Checked(it)
            | Condition::Started(it)
            | Condition::Finished(it) => Some(it),
            _ => None,
        }
    }
}

/// The conditions that the description states, or that its programs do through an SDK.
pub fn stated_conditions(description: &crate::description::Description) -> BTreeSet<Condition> {
    let mut conditions = BTreeSet::new();
    for (machine, id) in description.machines.iter().zip((0..).map(NodeId)) {
        conditions.extend(machine.ready.is_some().then_some(Condition::Printed(id)));
        conditions.extend((!machine.ready_check.is_empty()).then_some(Condition::Checked(id)));
        conditions.extend(machine.sets_up.then_some(Condition::Finished(id)));
    }
    let has_sdk_call = description.setup_complete.unwrap_or(description.trial.completed_setup);
    conditions.extend(has_sdk_call.then_some(Condition::SetupComplete));
    conditions.extend((description.warm_up > Span::ZERO).then_some(Condition::WarmedUp));
    conditions
}

pub struct Readiness {
    awaited: BTreeSet<Condition>,
    /// Whether the run is made only to see if `setup_complete` comes.
    is_watching: bool,
}

impl Readiness {
    pub fn new(setup: &Setup<'_>, has_first_command: bool) -> Readiness {
        let mut awaited = stated_conditions(&loaded().description);
        for (machine, id) in loaded().description.machines.iter().zip((0..).map(NodeId)) {
            awaited.extend((!machine.after_start.is_empty()).then_some(Condition::Started(id)));
        }
        awaited.extend((setup.settings[WAIT_FOR_SERVICE] > 0).then_some(Condition::Served));
        let is_watching = setup.settings[Departure::WATCH_FOR_SET_UP] > 0;
        awaited.extend(is_watching.then_some(Condition::SetupComplete));
        awaited.extend(has_first_command.then_some(Condition::FirstCommand));
        Readiness { awaited, is_watching }
    }

    pub fn is_ready(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether all has happened that does not need a test command.
    pub fn allows_test_commands(&self) -> bool {
        self.awaited.iter().all(|it| matches!(it, Condition::Served | Condition::FirstCommand))
    }

    /// The machines that have yet to get ready.
    pub fn awaited_machines(&self) -> BTreeSet<NodeId> {
        self.awaited.iter().filter_map(|it| it.machine()).collect()
    }

    pub fn meet(&mut self, condition: Condition) {
        self.awaited.remove(&condition);
    }

    pub fn complete_set_up(&mut self) -> Result<(), Violation> {
        self.meet(Condition::SetupComplete);
        if !self.is_watching {
            return Ok(());
        }
        let Departure { name, reason } = Departure::late_set_up();
        Err(Violation::new(Violation::UNSUPPORTED, &name, reason))
    }

    pub fn read_line(&mut self, node: NodeId, line: &str) {
        if !self.is_ready() && ready_text(node).is_some_and(|text| line.contains(text)) {
            self.meet(Condition::Printed(node));
        }
    }

    /// Whether the ready-made clients should now try a read, since they have no load until one
    /// succeeds.
    pub fn wants_read(&self, clients: &mut dyn Clients, event: &ClientEvent<'_>) -> bool {
        let is_due = matches!(event, ClientEvent::Start | ClientEvent::Timer(TRY_A_READ))
            && self.awaited.contains(&Condition::Served);
        if is_due {
            clients.set_timer(TRY_A_READ, READ_EVERY);
        }
        is_due
    }

    pub fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: &ClientEvent<'_>,
    ) -> Result<(), Violation> {
        if self.is_ready() {
            return Ok(());
        }
        let description = &loaded().description;
        match event {
            ClientEvent::Start => {
                if self.awaited.contains(&Condition::WarmedUp) {
                    clients.set_timer(WARM_UP_ENDS, description.warm_up);
                }
                clients.set_timer(DEADLINE, description.warm_up + description.ready_within);
            }
            ClientEvent::Timer(WARM_UP_ENDS) => self.meet(Condition::WarmedUp),
            ClientEvent::Timer(DEADLINE) => return Err(never_ready(self.culprit(), clients)),
            _ => {}
        }
        Ok(())
    }

    /// A machine that waits for another is not the cause of the wait.
    fn culprit(&self) -> Condition {
        let (machines, unready) = (&loaded().description.machines, self.awaited_machines());
        let waits = |it: NodeId| machines[it.index()].after.iter().any(|it| unready.contains(it));
        let all = self.awaited.iter().copied();
        all.min_by_key(|it| it.machine().is_none_or(waits)).expect("the system is not ready")
    }
}

fn ready_text(node: NodeId) -> Option<&'static str> {
    loaded().description.machines[node.index()].ready.as_deref()
}

fn never_ready(condition: Condition, world: &dyn Inspector) -> Violation {
    // A run that had no faults has tested nothing, so it cannot pass even if liveness is left out.
    let property = if world.reports(LIVENESS.0) { LIVENESS.0 } else { Violation::UNSUPPORTED };
    let waited = world.since_boot();
    let (node, what) = match condition {
        Condition::Printed(node) => {
            (Some(node), format!("{node} has not printed `{}`", ready_text(node).unwrap_or("")))
        }
        Condition::Checked(node) => (Some(node), format!("the check of {node} has not succeeded")),
        Condition::Started(node) => {
            (Some(node), format!("a command that follows the start of {node} has not succeeded"))
        }
        Condition::Finished(node) => (Some(node), format!("{node} has not exited with status 0")),
        Condition::SetupComplete => (None, "no program has called `setup_complete`".into()),
        Condition::Served => (None, "no call has succeeded".into()),
        Condition::FirstCommand => (None, "the `first_` command has not ended".into()),
        Condition::WarmedUp => unreachable!("the warm-up ends before the deadline"),
    };
    let summary = format!(
        "The system is not ready after {waited} without faults: {what}. If it needs longer, raise \
         `ready_within`."
    );
    Violation { nodes: Vec::from_iter(node), ..Violation::new(property, "never ready", summary) }
}
