//! The procedures of `docs/chainkv/operating.md`, as steps that plans schedule among their faults.
//!
//! The commands are the real ones. Only the person is simulated, who follows the manual, and knows no
//! more than the commands show.

mod procedures;
mod shell;
pub mod tools;

use crate::checks::{Checks, losses};
use crate::workload::Remedy;
use reprise::Stage::{Ask, Beside, EmptyDisk, OnNode, Repeatable, SameTarget, Start, Stop};
use reprise::Whom::{All, Others, Target};
use reprise::plan::Violation;
use reprise::{ClientEvent, Clients, Errand, Span, Stage, Step};
use shell::{Procedure, Shell, TIMER};

const fn step(name: &'static str, stages: &'static [Stage]) -> Step {
    Step { name, stages, goes_back_to: None, must_finish: false }
}

pub const STEPS: &[Step] = &[
    step("restart", &[Ask("await_steady"), Stop(Target)]),
    step("restart_all", &[Stop(All)]),
    step("replace", &[EmptyDisk(Target)]),
    step("recover", &[Ask("end_wait")]),
    step("recover_from_one", &[EmptyDisk(Others), Start(Others), Ask("end_wait")]),
    step("backup", &[Beside("backup")]),
    Step {
        name: "restore",
        stages: &[
            SameTarget,
            Stop(All),
            EmptyDisk(All),
            Repeatable("restore"),
            Start(All),
            Ask("recover_restored"),
        ],
        goes_back_to: Some("backup"),
        must_finish: true,
    },
    step("leave_files", &[Stop(Target), OnNode("leave_files")]),
];

/// The share of steps in which the operator reads before confirming, and for how long at most.
const TYPING_PERCENT: u64 = 35;
const TYPING_MAX: Span = Span::secs(2);
/// How often it looks whether what it began before the calm has ended.
const LOOK_EVERY: Span = Span::millis(100);

pub struct Runbook {
    shell: Shell,
    /// The stage that the shell is carrying out, if it is one.
    errand: Option<u64>,
    /// Whether faults have stopped, but a restore or a planned stop has yet to end.
    holds_calm: bool,
    /// Whether a step has sent an order to recover.
    pub has_ordered: bool,
    /// How many orders nodes have obeyed, whoever gave them.
    pub obeyed_orders: u32,
}

impl Runbook {
    pub fn new(password: Option<&'static str>) -> Runbook {
        let shell = Shell::new(password);
        Runbook { shell, errand: None, holds_calm: false, has_ordered: false, obeyed_orders: 0 }
    }

    pub fn begin(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        let (terminal, mut rng) = (self.shell.terminal.clone(), clients.rng(u32::MAX));
        let typing = Span::micros(rng.below(TYPING_MAX.as_micros()));
        terminal.0.borrow_mut().typing =
            if rng.below(100) < TYPING_PERCENT { typing } else { Span::ZERO };
        let procedure: Procedure = match errand.name {
            "await_steady" => Box::pin(procedures::await_steady(terminal)),
            "end_wait" => Box::pin(procedures::end_wait(terminal, errand.node)),
            "recover_restored" => Box::pin(procedures::recover_restored(terminal, errand.node)),
            other => unreachable!("no step asks for {other}"),
        };
        self.launch(clients, Some(errand.id), procedure);
    }

    /// Ends a wait that has outlasted the faults, unless an earlier remedy is still at work.
    pub fn apply(&mut self, clients: &mut dyn Clients, Remedy { keep }: Remedy) {
        if !self.shell.is_busy() || self.errand.is_some() {
            let terminal = self.shell.terminal.clone();
            terminal.0.borrow_mut().typing = Span::ZERO;
            self.launch(clients, None, Box::pin(procedures::recover_all(terminal, keep)));
        }
    }

    fn launch(&mut self, clients: &mut dyn Clients, errand: Option<u64>, procedure: Procedure) {
        self.errand = errand;
        self.shell.replace(clients, Some(procedure));
        clients.set_timer(TIMER, Span::ZERO);
    }

    /// Handles the operator's events, and gives the one that the workload is to handle.
    pub fn drive<'e>(
        &mut self,
        clients: &mut dyn Clients,
        checks: &mut Checks,
        event: ClientEvent<'e>,
    ) -> Option<ClientEvent<'e>> {
        if matches!(event, ClientEvent::Calm) {
            self.holds_calm = true;
        } else if !self.shell.take(&event) {
            return Some(event);
        }
        if self.errand.take_if(|id| !clients.is_on_errand(*id)).is_some() {
            self.shell.replace(clients, None);
        }
        let result = self.shell.run(clients, |world, shown, keep| {
            self.has_ordered |= self.errand.is_some();
            checks.confirm_recovery(world, shown, keep, self.errand.is_some())
        });
        if let Some((has_succeeded, id)) = result.zip(self.errand) {
            clients.end_errand(id, has_succeeded);
        }
        if !self.holds_calm {
            return None;
        }
        self.holds_calm = losses::is_restoring(clients) || checks.chains.is_any_stopping();
        if self.holds_calm && !self.shell.is_busy() {
            clients.set_timer(TIMER, LOOK_EVERY);
        }
        (!self.holds_calm).then_some(ClientEvent::Calm)
    }

    /// `recover` may say that nothing was done only if no node obeys it, however late.
    pub fn check_reports(&self, other_orders: u32) -> Result<(), Violation> {
        let screen = self.shell.terminal.0.borrow();
        if self.obeyed_orders + screen.denied_orders <= screen.orders + other_orders {
            return Ok(());
        }
        let summary = "`chainkv recover` said that nothing was done, but a node obeyed its order";
        Err(Violation::new(losses::PROPERTY.0, "recover denies what it did", summary))
    }
}
