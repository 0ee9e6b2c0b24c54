//! Asks the [witnesses](crate::checks::recovery) for proof that the system serves, once all else is over.

use super::Programs;
use crate::checks::assertions::Assertion;
use crate::checks::liveness::LIVENESS;
use crate::checks::recovery::{self, PROOF_WITHIN, Witness};
use crate::description::CommandKind;
use crate::finally;
use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{Inspector, NodeId, Span, Violation};
use reprise_linux::{Reply, Writer};

const AGAIN_WITHIN: Span = Span::secs(5);

impl Programs {
    /// Notes that an assertion has been reached and was true.
    pub(super) fn note_met_assertion(
        &mut self,
        now: Span,
        node: NodeId,
        writer: &Writer,
        assertion: &Assertion,
    ) {
        let commands = &loaded().description.test_commands;
        let witness = match writer.command.map(|tag| commands.get(tag as usize)) {
            None => Witness::Client(node.0),
            Some(Some(command)) => match command.kind {
                CommandKind::Singleton => Witness::Singleton(command.path.clone()),
                CommandKind::Parallel | CommandKind::Serial | CommandKind::Anytime => {
                    Witness::Template(command.template.clone())
                }
                CommandKind::First | CommandKind::Eventually | CommandKind::Finally => return,
            },
            Some(None) => return, // It is a tool, or a check of a role or of readiness.
        };
        // Other runs must be able to get the same proof, so the trial takes a client's only on request.
        let is_by_chance = trial::is_running()
            && matches!(witness, Witness::Client(_))
            && !self.pending.borrow().requests.has_restarted(node);
        if let Some(reply) =
            writer.reply.as_ref().filter(|reply| !reply.is_error() && !is_by_chance)
        {
            self.proofs.note_assertion(witness, assertion, reply, now);
        }
    }

    /// A trial learns what a client's replies look like, once the system's start is long past.
    pub(super) fn note_reply(&self, now: Span, reply: &Reply) {
        if now >= self.liveness.calm_at {
            trial::note(|trial| trial.seen_replies.add_sample(reply));
        }
    }

    fn judges_recovery(&self, world: &dyn Inspector) -> bool {
        self.is_live && !self.is_held_back && self.ready_made.is_none() && world.reports(LIVENESS.0)
    }

    /// Whether a late call in the history, or a last command, has judged the system as a whole.
    fn has_verdict(&self) -> bool {
        let since = Some(self.liveness.first_deadline);
        self.history
            .history()
            .calls()
            .iter()
            .any(|call| call.succeeded() && call.ended_at() >= since)
            || finally::commands().next().is_some()
            || self.pending.borrow().composer.has_last()
    }

    /// The witness that the run's test commands would be.
    fn drivers(&self) -> Option<Witness> {
        if !self.is_judged_by_test_commands() || finally::commands().next().is_some() {
            return None;
        }
        let singleton = self.pending.borrow().composer.unjudged_singleton();
        let template = self.liveness.driving_template.map(|name| Witness::Template(name.into()));
        template.or(singleton.map(|path| Witness::Singleton(path.into())))
    }

    /// Those that owe this run a proof. A trial asks all that might give one.
    fn witnesses(&self, world: &dyn Inspector) -> Vec<Witness> {
        let description = &loaded().description;
        let is_running = |machine: &NodeId| !self.liveness.finished.contains_key(machine);
        let served = trial::note(|trial| trial.served_clients.clone())
            .unwrap_or_else(|| description.trial.served_clients.clone());
        let clients = served.into_iter().map(NodeId).filter(is_running);
        let clients = clients.filter(|&client| recovery::may_be_restarted(client));
        let mut witnesses = Vec::from_iter(clients.map(|client| Witness::Client(client.0)));
        witnesses.extend(self.drivers());
        if trial::is_running() || !self.has_verdict() {
            // A node may rightly refuse to start on a disk that a fault has damaged or emptied.
            let is_sound = |machine: &NodeId| world.damage().iter().all(|it| it.node != *machine);
            let has_check = |it: &NodeId| !description.machines[it.index()].ready_check.is_empty();
            let machines = (0..description.machines.len() as u8).map(NodeId);
            let checked = machines.filter(has_check).filter(is_running).filter(is_sound);
            witnesses.extend(checked.map(|machine| Witness::ReadyCheck(machine.0)));
        }
        witnesses.retain(|it| trial::is_running() || description.trial.witnesses.contains(it));
        witnesses
    }

    /// Whether nothing but assertions can show this run's recovery, and the user wants it shown.
    fn rests_on_assertions(&self, witnesses: &[Witness]) -> bool {
        !self.has_verdict()
            && !witnesses.iter().any(|witness| matches!(witness, Witness::ReadyCheck(_)))
            && !recovery::lack_of_witnesses().is_among(&loaded().description.may_not_reach)
    }

    fn silent_witnesses(&self, world: &dyn Inspector) -> Vec<Witness> {
        let mut witnesses = self.witnesses(world);
        let since = self.liveness.first_deadline;
        let doubts_do_not_matter = !self.rests_on_assertions(&witnesses);
        witnesses.retain(|witness| {
            let is_excused = doubts_do_not_matter && self.proofs.doubt(witness, since).is_some();
            !self.proofs.has(witness, since) && !is_excused
        });
        witnesses
    }

    pub(super) fn time_for_proof(&mut self, world: &dyn Inspector) -> Option<Span> {
        self.judges_recovery(world).then_some(())?;
        let mut silent = self.silent_witnesses(world);
        let mut patience = PROOF_WITHIN;
        if trial::is_running() {
            // Those commands have been running all along, and would have shown it by now.
            silent.retain(|witness| !matches!(witness, Witness::Template(_)));
            silent.retain(|witness| {
                !matches!(witness, Witness::Singleton(_)) || self.liveness.has_command_input()
            });
        } else {
            patience += loaded().description.recover_within;
        }
        let now = world.now();
        let waited =
            (!silent.is_empty()).then(|| self.proofs.waited(now)).filter(|&it| it < patience)?;
        let restarts = self.proofs.take_restart(now);
        let pending = &mut *self.pending.borrow_mut();
        for witness in silent {
            match witness {
                Witness::Client(id) if restarts => pending.requests.restart(NodeId(id)),
                Witness::Singleton(_) => _ = pending.composer.give_encore(now),
                Witness::ReadyCheck(id) if pending.requests.to_check.insert(NodeId(id)) => {
                    pending.checking.remove(&NodeId(id));
                }
                Witness::Client(_) | Witness::Template(_) | Witness::ReadyCheck(_) => {}
            }
        }
        Some(waited.clamp(finally::POLL_EVERY, AGAIN_WITHIN))
    }

    pub(super) fn check_proof(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        if !self.judges_recovery(world) {
            return Ok(());
        }
        let silent = self.silent_witnesses(world);
        if trial::is_running() {
            return Ok(());
        }
        let since = self.liveness.first_deadline;
        let lacks = silent.iter().map(|witness| {
            self.proofs.doubt(witness, since).unwrap_or_else(|| witness.silence(since))
        });
        if let Some(lack) = lacks.min_by_key(|lack| !lack.kind().is_bug()) {
            return Err(lack);
        }
        let witnesses = self.witnesses(world);
        if self.rests_on_assertions(&witnesses)
            && witnesses.iter().any(|witness| self.proofs.is_unreadable(witness, since))
        {
            self.coverage.extend([recovery::unreadable_replies().statistic()]);
        }
        let description = &loaded().description;
        let trial = &description.trial;
        let drivers = self.drivers();
        let has_served_drivers = drivers.is_some() && self.liveness.has_command_input();
        let has_requests =
            has_served_drivers || trial.had_late_input && trial.first_calls.is_empty();
        let could_prove = |witness: &Witness| match witness {
            Witness::Client(_) | Witness::ReadyCheck(_) => true,
            Witness::Template(_) | Witness::Singleton(_) => drivers.as_ref() == Some(witness),
        };
        let lack = recovery::lack_of_witnesses();
        if has_requests
            && !self.has_verdict()
            && !trial.witnesses.iter().any(could_prove)
            && !lack.is_among(&description.may_not_reach)
        {
            self.coverage.extend([lack.statistic()]);
        }
        Ok(())
    }
}
