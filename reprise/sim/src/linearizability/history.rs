//! What clients asked and were told.

use crate::linearizability::{Access, Cells, Model};
use std::collections::BTreeMap;

/// An operation's number. They count up from zero in the order of the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpId(pub u32);

/// How an operation ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome<O> {
    /// Nobody knows. It may take effect at any time after its call, or never.
    Unknown,
    /// It certainly had no effect.
    Refused,
    /// It took effect, and gave this.
    Returned(O),
}

/// What an operation counts for in a [branch](History::branch) of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InBranch {
    /// It has its recorded outcome, and this hint.
    Whole(u64),
    /// It may have taken effect, with this hint if there is one. Its reply may be another branch's.
    Unanswered(Option<u64>),
    /// It had no effect there.
    Absent,
}

/// A place in the sequence of calls and returns. The first is 1.
pub(crate) type Tick = u32;
pub(crate) const NEVER: Tick = Tick::MAX;

pub(crate) struct Op<M: Model> {
    pub input: M::Input,
    pub outcome: Outcome<M::Output>,
    pub called: Tick,
    /// [`NEVER`] unless there is an output.
    pub returned: Tick,
    pub stream: Option<u32>,
    pub hint: Option<u64>,
    /// Its outcome is unknown, but if it took effect, it did so before this one.
    pub before: Option<OpId>,
}

impl<M: Model> Op<M> {
    pub fn output(&self) -> Option<&M::Output> {
        match &self.outcome {
            Outcome::Returned(output) => Some(output),
            Outcome::Unknown | Outcome::Refused => None,
        }
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.outcome, Outcome::Refused)
    }
}

/// Calls and returns, recorded in the order in which they happened. No clock is needed.
pub struct History<M: Model> {
    pub(crate) model: M,
    ops: Vec<Op<M>>,
    /// The operations with an output, in the order of their returns.
    pub(crate) returns: Vec<OpId>,
    /// By stream, the operations that were given up, and that no later one has yet followed.
    given_up: BTreeMap<u32, Vec<OpId>>,
    now: Tick,
}

impl<M: Model> History<M> {
    /// An empty history.
    pub fn new(model: M) -> History<M> {
        History { model, ops: Vec::new(), returns: Vec::new(), given_up: BTreeMap::new(), now: 0 }
    }

    /// Makes room for this many more operations, to save copying them as the history grows.
    pub fn reserve(&mut self, operations: usize) {
        self.ops.reserve(operations);
        self.returns.reserve(operations);
    }

    /// Records a call. Its outcome is unknown until something else is recorded.
    pub fn call(&mut self, input: M::Input) -> OpId {
        self.now += 1;
        self.ops.push(Op {
            input,
            outcome: Outcome::Unknown,
            called: self.now,
            returned: NEVER,
            stream: None,
            hint: None,
            before: None,
        });
        OpId(self.ops.len() as u32 - 1)
    }

    /// Records a pipelined call. Those of a stream's operations that return must take effect in the
    /// order of their calls. Number streams from zero.
    pub fn call_on(&mut self, stream: u32, input: M::Input) -> OpId {
        let id = self.call(input);
        self.ops[id.0 as usize].stream = Some(stream);
        id
    }

    /// Records a return.
    pub fn finish(&mut self, id: OpId, output: M::Output) {
        self.now += 1;
        self.settle(id, Outcome::Returned(output));
        self.ops[id.0 as usize].returned = self.now;
        self.returns.push(id);
        if let Some(given_up) = self.op(id).stream.and_then(|it| self.given_up.get_mut(&it)) {
            for earlier in given_up.extract_if(.., |earlier| *earlier < id) {
                self.ops[earlier.0 as usize].before = Some(id);
            }
        }
    }

    /// Records that the outcome of a pipelined call is unknown, but that it keeps its place: it takes
    /// effect before the next operation of its stream that returns, or never.
    pub fn give_up(&mut self, id: OpId) {
        let stream = self.op(id).stream.expect("only a call on a stream has a place to keep");
        self.given_up.entry(stream).or_default().push(id);
    }

    /// Records that an operation certainly had no effect.
    pub fn refuse(&mut self, id: OpId) {
        self.settle(id, Outcome::Refused);
    }

    /// Suggests where an operation took effect: lower positions first, ties in the order of calls.
    /// To give an operation of unknown outcome no hint is to suggest that it never took effect.
    pub fn hint(&mut self, id: OpId, position: u64) {
        self.ops[id.0 as usize].hint = Some(position);
    }

    /// What an operation asked.
    pub fn input(&self, id: OpId) -> &M::Input {
        &self.op(id).input
    }

    /// How an operation ended.
    pub fn outcome(&self, id: OpId) -> &Outcome<M::Output> {
        &self.op(id).outcome
    }

    /// Every operation, in the order of the calls.
    pub fn ids(&self) -> impl DoubleEndedIterator<Item = OpId> + use<M> {
        (0..self.ops.len() as u32).map(OpId)
    }

    /// The places of an operation's call and return in the sequence of all such events.
    pub fn interval(&self, id: OpId) -> (u32, Option<u32>) {
        let op = self.op(id);
        (op.called, op.output().map(|_| op.returned))
    }

    /// Whether one operation returned before another was called.
    pub fn precedes(&self, first: OpId, second: OpId) -> bool {
        self.op(first).returned < self.op(second).called
    }

    /// One branch of the history of a system that went back to an earlier state, as by a restore, and
    /// on from there. Operations keep their numbers.
    pub fn branch(&self, standing: impl Fn(OpId) -> InBranch) -> History<M>
    where
        M: Clone,
        M::Input: Clone,
        M::Output: Clone,
    {
        let mut branch = History { now: self.now, ..History::new(self.model.clone()) };
        for (id, op) in self.ids().zip(&self.ops) {
            let (outcome, hint) = match standing(id) {
                _ if op.is_refused() => (Outcome::Refused, op.hint),
                InBranch::Whole(hint) => (op.outcome.clone(), Some(hint)),
                InBranch::Unanswered(hint) => (Outcome::Unknown, hint),
                InBranch::Absent => (Outcome::Refused, None),
            };
            let is_open = matches!(outcome, Outcome::Unknown);
            let before =
                op.before.filter(|&next| is_open && matches!(standing(next), InBranch::Whole(_)));
            let returned =
                if matches!(outcome, Outcome::Returned(_)) { op.returned } else { NEVER };
            branch.ops.push(Op { input: op.input.clone(), outcome, hint, before, returned, ..*op });
        }
        let returned = self.returns.iter().filter(|&&id| branch.op(id).output().is_some());
        History { returns: returned.copied().collect(), ..branch }
    }

    /// A finished history of other operations, whose calls and returns are among this one's.
    pub(crate) fn with_ops<N: Model>(&self, model: N, ops: Vec<Op<N>>) -> History<N> {
        let other = History { ops, now: self.now, ..History::new(model) };
        let mut returns = Vec::from_iter(other.ids().filter(|&id| other.op(id).returned != NEVER));
        returns.sort_by_key(|&id| other.op(id).returned);
        History { returns, ..other }
    }

    fn settle(&mut self, id: OpId, outcome: Outcome<M::Output>) {
        let op = &mut self.ops[id.0 as usize];
        assert!(matches!(op.outcome, Outcome::Unknown), "an operation ends only once");
        op.outcome = outcome;
    }

    pub(crate) fn op(&self, id: OpId) -> &Op<M> {
        &self.ops[id.0 as usize]
    }

    pub(crate) fn fresh_cells(&self) -> Cells<M::Value> {
        Cells::new(self.model.initial())
    }

    /// Carries out an operation, and tells whether that agrees with its recorded output.
    pub(crate) fn fits(&self, id: OpId, cells: &mut Cells<M::Value>) -> bool {
        let op = self.op(id);
        let output = self.model.apply(cells, &op.input);
        op.output().is_none_or(|recorded| *recorded == output)
    }

    pub(crate) fn accesses(&self, id: OpId, mut visit: impl FnMut(Access<M::Value>)) {
        let op = self.op(id);
        self.model.accesses(&op.input, op.output(), &mut visit);
    }

    pub(crate) fn writes(&self, id: OpId) -> bool {
        let mut writes = false;
        self.accesses(id, |access| writes |= access.writes());
        writes
    }
}
