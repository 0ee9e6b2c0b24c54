//! Records the clients' history, checks it for linearizability, and describes any contradiction.

use super::copies::Copies;
use super::model::Registers;
use super::order::likely_order;
use super::{Op, Value};
use crate::linearizability::{
    Contradiction, DEFAULT_BUDGET, History, Key, OpId, Outcome, Verdict, check,
    contradictions_behind,
};
use crate::{AllowedLoss, Era, Inspector, Operation, Standing};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct HistoryChecker {
    history: History<Registers>,
    /// By operation.
    notes: Vec<Note>,
    /// The history numbers keys in the order of their first use, since they index tables.
    numbers: BTreeMap<Key, Key>,
    pub losses: Vec<AllowedLoss>,
    pub copies: Option<Copies>,
}

#[derive(Clone, Copy)]
struct Note {
    op: Op,
    client: u32,
    called: Span,
    /// The node that was asked first, and in which event.
    asked: (NodeId, u64),
    gave_up_at: Option<Span>,
    /// Who last answered, when, and in which event.
    answer: Option<(NodeId, Span, u64)>,
}

impl HistoryChecker {
    pub fn new() -> HistoryChecker {
        HistoryChecker {
            history: History::new(Registers),
            notes: Vec::new(),
            numbers: BTreeMap::new(),
            losses: Vec::new(),
            copies: None,
        }
    }

    pub fn calls(&self) -> u32 {
        self.notes.len() as u32
    }

    pub fn call(&mut self, world: &dyn Inspector, client: u32, node: NodeId, op: Op) -> u32 {
        self.copies.iter_mut().for_each(|copies| copies.call(world, op));
        let (called, asked) = (world.now(), (node, world.event_number()));
        self.notes.push(Note { op, client, called, asked, gave_up_at: None, answer: None });
        let (mut numbered, next) = (op, self.numbers.len() as Key);
        let (Op::Read { key } | Op::Write { key, .. } | Op::Swap { key, .. }) = &mut numbered;
        *key = *self.numbers.entry(*key).or_insert(next);
        self.history.call(numbered).0
    }

    /// An operation with no output was refused.
    pub fn end(&mut self, world: &dyn Inspector, id: u32, node: NodeId, output: Option<Value>) {
        self.notes[id as usize].answer = Some((node, world.now(), world.event_number()));
        self.copies.iter_mut().for_each(|it| it.end(world, self.notes[id as usize].op, output));
        match output {
            Some(output) => self.history.finish(OpId(id), output),
            None => self.history.refuse(OpId(id)),
        }
    }

    pub fn give_up(&mut self, id: u32, now: Span) {
        self.notes[id as usize].gave_up_at = Some(now);
    }

    /// An operation, as the check of service sees it.
    pub fn operation(&self, id: u32) -> Operation {
        let Note { op, called, asked, gave_up_at, answer, .. } = self.notes[id as usize];
        Operation {
            kind: if matches!(op, Op::Read { .. }) { "reads" } else { "writes" },
            node: Some(asked.0),
            sent_at: called,
            ended_at: answer.map(|(_, at, _)| at).or(gave_up_at),
            has_succeeded: matches!(self.history.outcome(OpId(id)), Outcome::Returned(_)),
            event: answer.map_or(asked.1, |(.., event)| event),
        }
    }

    /// With a `world`, it goes past the violations that the plan does not report.
    pub fn verdict(&mut self, world: Option<&dyn Inspector>) -> Result<(), Violation> {
        if self.losses.is_empty() {
            return self.check(world);
        }
        Era::all(&self.losses).try_for_each(|era| self.within(era).check(world))
    }

    /// The history as it counts for one era.
    fn within(&self, era: Era<'_>) -> HistoryChecker {
        let output = |id| match self.history.outcome(id) {
            Outcome::Returned(output) => Some(*output),
            Outcome::Unknown | Outcome::Refused => None,
        };
        let standing = |id: OpId| {
            let Note { called, answer, .. } = self.notes[id.0 as usize];
            era.standing(called, output(id).and(answer).map(|(_, at, _)| at))
        };
        // Values are unique, and a swap expects an older one than it writes.
        let (mut seen, mut edges) = (BTreeSet::new(), Vec::new());
        seen.extend(
            self.history.ids().filter(|&id| standing(id) == Standing::Whole).filter_map(output),
        );
        for id in self.history.ids().rev() {
            let is_open = standing(id) == Standing::Unanswered || output(id).is_none();
            if let Op::Swap { expected, value, .. } = *self.history.input(id)
                && is_open
                && seen.contains(&value)
            {
                seen.insert(expected);
            }
            let (called, returned) = self.history.interval(id);
            edges.extend([called].into_iter().chain(returned).map(|tick| (tick, id)));
        }
        edges.sort_unstable();

        let (mut part, mut places) = (HistoryChecker::new(), BTreeMap::new());
        for (_, id) in edges {
            if let Some(&(place, output)) = places.get(&id) {
                Option::iter(&output).for_each(|&output| part.history.finish(place, output));
                continue;
            }
            let (op, output) = match (standing(id), *self.history.input(id)) {
                (Standing::Whole, op) => (op, output(id)),
                (Standing::Unanswered, op) => (op, None),
                (
                    Standing::Losable,
                    op @ (Op::Write { key, value } | Op::Swap { key, value, .. }),
                ) if seen.contains(&value)
                    && output(id).is_some_and(|it| op.leaves(it) == value) =>
                {
                    (Op::Write { key, value }, Some(0))
                }
                (Standing::Losable | Standing::Later, _) => continue,
            };
            let place = part.history.call(op);
            if *self.history.outcome(id) == Outcome::Refused {
                part.history.refuse(place);
            }
            let note = self.notes[id.0 as usize];
            part.notes.push(Note {
                answer: note.answer.filter(|_| standing(id) != Standing::Unanswered),
                ..note
            });
            places.insert(id, (place, output));
        }
        part
    }

    fn check(&mut self, world: Option<&dyn Inspector>) -> Result<(), Violation> {
        for (position, id) in (0..).zip(likely_order(&self.history)) {
            self.history.hint(id, position);
        }
        let found = match check(&self.history, DEFAULT_BUDGET) {
            Verdict::Linearizable => return Ok(()),
            // With unique values, the hinted order fails only if every order does, so an undecided
            // search is a violation too.
            Verdict::Violated(found) | Verdict::Undecided(found) => found,
        };
        let Some(world) = world else { return Err(self.violation(&found)) };
        world.reported(Err(self.violation(&found)))?;
        if !world.reports(super::LINEARIZABILITY.0) {
            return Ok(());
        }
        contradictions_behind(&self.history, &found, |it| it.symptom.misses_a_write())
            .into_iter()
            .try_for_each(|other| world.reported(Err(self.violation(&other))))
    }

    fn violation(&self, found: &Contradiction) -> Violation {
        let answer = |id: &OpId| self.notes[id.0 as usize].answer;
        let (node, at, _) = answer(&found.culprit).expect("a culprit has an output");
        let (op, symptom) = (self.notes[found.culprit.0 as usize].op, found.symptom.to_string());
        let summary = format!("No order of operations explains {node}'s reply to `{op}`.");
        Violation {
            evidence: found.operations.iter().map(|&id| self.describe(id)).collect(),
            nodes: vec![node],
            events: found.operations.iter().filter_map(answer).map(|(.., event)| event).collect(),
            at: Some(at),
            ..Violation::new(super::LINEARIZABILITY.0, &symptom, summary)
        }
    }

    fn describe(&self, id: OpId) -> String {
        let Note { op, client, called, answer, .. } = &self.notes[id.0 as usize];
        let ending = match (answer, self.history.outcome(id), op) {
            (None, ..) => "no reply".into(),
            (Some((node, at, _)), Outcome::Returned(_), Op::Write { .. }) => {
                format!("{node} confirmed it at {at}")
            }
            (Some((node, at, _)), Outcome::Returned(value), _) => {
                format!("{node} found {value} at {at}")
            }
            (Some((node, at, _)), ..) => format!("{node} refused it at {at}"),
        };
        format!("{called}: c{client} sent `{op}`; {ending}")
    }
}
