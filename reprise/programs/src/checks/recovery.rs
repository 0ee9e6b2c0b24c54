//! Proof that a system serves again, where no history shows that. See journal/proof-of-success.md.
//!
//! Bytes from a server prove nothing, since they may be errors. Only a program of the user's can tell,
//! by an assertion that follows a reply or by a `ready_check`. The trial run learns which programs can
//! give such proof, and every later run asks those for it.
//!
//! A program may reach an assertion after an error too. So a proof must be like the trial's, in its
//! assertion and in its reply. Any other is doubtful, and leaves the run undecided. If the replies
//! are encrypted, nothing can be compared, and the hunt cannot pass.

use super::assertions::Assertion;
use super::exits::is_client;
use super::liveness::{LIVENESS, NO_REPLIES};
use super::replies::Likeness;
use crate::composer;
use crate::finally;
use crate::loaded::loaded;
use crate::pack::trial;
use crate::unused::UnusedInput;
use reprise::{NodeId, Span, Violation};
use reprise_linux::Reply;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A program that takes longer to give its proof without faults is no witness.
pub const PROOF_WITHIN: Span = Span::secs(30);

/// What `may_not_reach` calls a recovery that nothing proves.
const RECOVERY: &str = "recovery";

/// Something that can prove that the system serves.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Witness {
    /// This machine's program, by an assertion. An SDK reports each once, so it is started again.
    Client(u8),
    /// The repeated commands of this template, by an assertion.
    Template(String),
    /// The singleton at this path, by an assertion. It is run again.
    Singleton(String),
    /// This machine's `ready_check`.
    ReadyCheck(u8),
}

/// What the check asks of the machines.
#[derive(Default)]
pub struct Requests {
    /// The clients that are to exit and be started again.
    pub to_restart: BTreeSet<NodeId>,
    /// All that have been asked to.
    pub restarted: BTreeSet<NodeId>,
    /// The machines that are to run their `ready_check` until it succeeds.
    pub to_check: BTreeSet<NodeId>,
}

impl Requests {
    pub fn restart(&mut self, client: NodeId) {
        self.to_restart.insert(client);
        self.restarted.insert(client);
    }

    pub fn has_restarted(&self, client: NodeId) -> bool {
        self.restarted.contains(&client) && !self.to_restart.contains(&client)
    }
}

#[derive(Default)]
pub struct Proofs {
    /// When each witness last gave one.
    given: BTreeMap<Witness, Span>,
    /// When each last gave one whose reply could be compared with the trial's.
    compared: BTreeMap<Witness, Span>,
    /// When each last gave a doubtful one, and what is wrong with that.
    doubtful: BTreeMap<Witness, (Span, String)>,
    /// In a trial, when each last met each assertion, by whether that is a `sometimes` and its message.
    met: BTreeMap<Witness, BTreeMap<(bool, String), Span>>,
    /// When the run began to wait for the missing ones.
    asked_at: Option<Span>,
    restarted_at: Option<Span>,
}

/// Whether a machine must look out for a request to start again.
pub fn may_be_restarted(machine: NodeId) -> bool {
    let is_witness = loaded().description.trial.witnesses.contains(&Witness::Client(machine.0));
    let has_own_life = !finally::is_command(machine) && !composer::has_commands(machine);
    is_client(machine) && has_own_life && (is_witness || trial::is_running())
}

/// What a hunt says if only bytes show that its system serves.
pub fn lack_of_witnesses() -> UnusedInput {
    let reason = "replies may be errors, so nothing proves it; give a node a `ready_check = [...]` \
                  that makes a request, or have a client print a history, or reach an assertion \
                  after a reply each time that it starts";
    UnusedInput::new(RECOVERY, reason)
}

/// What a hunt says if its only proofs follow replies in which errors would not stand out.
pub fn unreadable_replies() -> UnusedInput {
    let reason = "replies are encrypted or have no fixed part, so an assertion may follow an error \
                  unnoticed; give a node a `ready_check = [...]` that makes a request, or have a \
                  client print a history";
    UnusedInput::new(RECOVERY, reason)
}

impl Proofs {
    pub fn note(&mut self, witness: Witness, now: Span) {
        self.compared.insert(witness.clone(), now);
        self.given.insert(witness, now);
    }

    /// Notes that a witness has met an assertion after a reply that is no known error.
    pub fn note_assertion(
        &mut self,
        witness: Witness,
        assertion: &Assertion,
        reply: &Reply,
        now: Span,
    ) {
        let (trial, message) = (&loaded().description.trial, &assertion.message);
        let flaw = if trial::note(|trial| trial.seen_replies.add(reply)).is_some() {
            let met = self.met.entry(witness.clone()).or_default();
            met.insert((assertion.is_sometimes(), message.clone()), now);
            return self.note(witness, now);
        } else if !trial.proofs.contains(&(witness.clone(), message.clone())) {
            format!("reached `{message}`, but not the assertions that it reaches")
        } else {
            match trial.replies.compare(reply, assertion.is_sometimes()) {
                Likeness::Familiar => return self.note(witness, now),
                Likeness::Unreadable => {
                    self.given.insert(witness, now);
                    return;
                }
                Likeness::Unfamiliar(part) => format!("got replies with {part}, unlike any"),
            }
        };
        self.doubtful.insert(witness, (now, flaw));
    }

    /// Whether all of a witness's proofs since some time followed replies that tell nothing.
    pub fn is_unreadable(&self, witness: &Witness, since: Span) -> bool {
        self.given.get(witness) >= Some(&since) && self.compared.get(witness) < Some(&since)
    }

    /// Whether a witness has given proof since some time. A trial run learns from that.
    pub fn has(&self, witness: &Witness, since: Span) -> bool {
        let is_given = self.given.get(witness) >= Some(&since);
        trial::note(|trial| {
            trial.witnesses.extend(is_given.then(|| witness.clone()));
            let met = self.met.get(witness).into_iter().flatten().filter(|(_, at)| **at >= since);
            let has_sometimes = met.clone().any(|((is_sometimes, _), _)| *is_sometimes);
            let best = met.filter(|((is_sometimes, _), _)| *is_sometimes == has_sometimes);
            trial.proofs.extend(best.map(|((_, message), _)| (witness.clone(), message.clone())));
        });
        is_given
    }

    /// Why a run is undecided, if this witness has given a doubtful proof since some time.
    pub fn doubt(&self, witness: &Witness, since: Span) -> Option<Violation> {
        let (_, flaw) = self.doubtful.get(witness).filter(|(at, _)| *at >= since)?;
        let who = match witness {
            &Witness::Client(id) | &Witness::ReadyCheck(id) => NodeId(id).to_string(),
            Witness::Template(name) | Witness::Singleton(name) => format!("`{name}`"),
        };
        let summary = format!(
            "The system may give only errors after {since}: {who} {flaw} without faults. To decide \
             that, give a node a `ready_check = [...]` that makes a request."
        );
        Some(Violation::new(Violation::UNSUPPORTED, "recovery in doubt", summary))
    }

    /// Says how long the run has been waiting for proof, which it begins to at the first call.
    pub fn waited(&mut self, now: Span) -> Span {
        now - *self.asked_at.get_or_insert(now)
    }

    /// Whether clients are to be started again now. One that was started before the system served
    /// may have used up its assertion.
    pub fn take_restart(&mut self, now: Span) -> bool {
        let is_due = self.restarted_at.is_none_or(|at| now >= at + PROOF_WITHIN);
        if is_due {
            self.restarted_at = Some(now);
        }
        is_due
    }
}

impl Witness {
    /// The violation that its silence is.
    pub fn silence(&self, since: Span) -> Violation {
        const NO_ASSERTION: &str = "reached no assertion after a reply";
        let (machine, symptom, what) = match self {
            &Witness::Client(id) => {
                let what = format!("{} was started again, and {NO_ASSERTION}", NodeId(id));
                (Some(NodeId(id)), NO_REPLIES, what)
            }
            Witness::Template(name) | Witness::Singleton(name) => {
                (None, NO_REPLIES, format!("`{name}` {NO_ASSERTION}"))
            }
            &Witness::ReadyCheck(id) => {
                let what = format!("the `ready_check` of {} kept failing", NodeId(id));
                (Some(NodeId(id)), "not ready again", what)
            }
        };
        let summary = format!(
            "Nothing shows that the system serves after {since}: {what}, unlike without faults."
        );
        Violation { nodes: Vec::from_iter(machine), ..Violation::new(LIVENESS.0, symptom, summary) }
    }
}
