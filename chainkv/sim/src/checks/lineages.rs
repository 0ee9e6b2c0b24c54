//! The tree of histories that recoveries make, and the clients' operations along each branch of it.
//!
//! Once an operator has accepted a loss, no one order need explain a whole run. `linearizability` then
//! demands one for each lineage, of its own operations and the writes that it has inherited. And a
//! lineage may answer without an earlier write only if a recovery that was allowed to has dropped it.

use super::linearizability::{self, PROPERTY};
use crate::record::{Effect, Record};
use chainkv_core::{Epoch, LineageId, Position};
use reprise::linearizability::{InBranch, OpId};
use reprise::plan::Violation;
use reprise::{Inspector, Span};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Lineages {
    pub forks: BTreeMap<LineageId, Fork>,
    /// The end of the log that each epoch's START follows.
    pub inherited: BTreeMap<Epoch, Position>,
    /// Each lineage that a `recover --keep` has kept, with each that it has given up for that. The choice
    /// stands even if the command is cut short.
    pub choices: Vec<(LineageId, LineageId)>,
}

/// How a lineage began.
pub struct Fork {
    pub parent: LineageId,
    /// The end of what it kept of its parent's log.
    pub kept: Position,
    /// The epoch of its first chain, and when that was created.
    pub epoch: Epoch,
    pub at: Span,
    /// Whether an operator had accepted that it may lack writes.
    pub may_lose: bool,
    /// Whether a replaced machine was on. The operator then vouched wrongly that the absent processes
    /// were stopped, and both sides may serve.
    pub has_rival: bool,
}

impl Lineages {
    /// The lineage and its ancestors, each with how it began.
    fn ancestry(&self, lineage: LineageId) -> impl Iterator<Item = (&LineageId, &Fork)> {
        let first = self.forks.get_key_value(&lineage);
        std::iter::successors(first, |(_, fork)| self.forks.get_key_value(&fork.parent))
            .take(self.forks.len())
    }

    /// The position up to which `lineage` has the history of `ancestor`, if it descends from it.
    pub fn kept_of(&self, lineage: LineageId, ancestor: LineageId) -> Option<Position> {
        let last = self.ancestry(lineage).position(|(_, fork)| fork.parent == ancestor)?;
        self.ancestry(lineage).take(last + 1).map(|(_, fork)| fork.kept).min()
    }

    /// The recoveries that lead to `lineage`, and not to `other`.
    fn forks_apart(&self, lineage: LineageId, other: LineageId) -> impl Iterator<Item = &Fork> {
        let is_own = move |id| self.ancestry(other).all(|(shared, _)| shared != id);
        self.ancestry(lineage).filter(move |(id, _)| is_own(*id)).map(|(_, fork)| fork)
    }

    pub fn may_both_serve(&self, one: LineageId, other: LineageId) -> bool {
        self.forks_apart(one, other).chain(self.forks_apart(other, one)).any(|it| it.has_rival)
    }

    /// Whether `lineage` has the entry that `origin` committed at this position.
    pub fn has(&self, lineage: LineageId, origin: LineageId, position: Position) -> bool {
        let mut inherited =
            self.ancestry(lineage).take_while(|(_, fork)| self.leads_to(position, fork.kept));
        lineage == origin || inherited.any(|(_, fork)| fork.parent == origin)
    }

    /// Whether the log that ends at `end` has the entry at `position`. To rank above it is not enough,
    /// since a later chain may have committed that entry in place of this log's START.
    pub fn leads_to(&self, position: Position, end: Position) -> bool {
        std::iter::successors(Some(end), |end| self.inherited.get(&end.epoch).copied())
            .take(self.inherited.len() + 1)
            .any(|end| end.epoch == position.epoch && position.index <= end.index)
    }

    fn sees(&self, lineage: LineageId, effect: &Effect) -> bool {
        let position = effect.hint.position();
        position.map_or(lineage == effect.lineage, |it| self.has(lineage, effect.lineage, it))
    }

    pub fn check(&self, world: &dyn Inspector, record: &Record) -> Result<(), Violation> {
        let effects = record.effects();
        // Those from which an operation's reply may have come.
        let sources = |op: OpId| {
            let ended = record.details(op).ended.filter(|_| record.reply(op).is_some());
            effects[op.0 as usize].iter().filter(move |it| ended.is_some_and(|end| it.at <= end.at))
        };
        let mut last_answers = BTreeMap::new();
        for op in record.history.ids() {
            if let Some(first) = sources(op).next()
                && sources(op).all(|it| it.lineage == first.lineage)
            {
                last_answers.insert(first.lineage, op);
            }
        }
        // A lineage that is too hard to check must not hide a violation in a later one.
        let mut undecided = None;
        for (lineage, last) in last_answers {
            let seen = |op: OpId| effects[op.0 as usize].iter().rfind(|it| self.sees(lineage, it));
            for op in record.history.ids().filter(|&op| seen(op).is_none()) {
                let first = effects[op.0 as usize].first();
                first.map_or(Ok(()), |lost| {
                    world.reported(self.check_loss(record, lost, lineage, last))
                })?;
            }
            let branch = record.history.branch(|op| match seen(op) {
                None if effects[op.0 as usize].is_empty() => InBranch::Unanswered(None),
                None => InBranch::Absent,
                Some(effect) if sources(op).all(|it| self.sees(lineage, it)) => {
                    InBranch::Whole(effect.hint.order())
                }
                Some(effect) => InBranch::Unanswered(Some(effect.hint.order())),
            });
            match linearizability::check(world, record, &branch) {
                Err(doubt) if !doubt.kind().is_bug() => _ = undecided.get_or_insert(doubt),
                decided => decided?,
            }
        }
        undecided.map_or(Ok(()), Err)
    }

    /// `lineage` lacks the effect, and has answered `last`.
    fn check_loss(
        &self,
        record: &Record,
        lost: &Effect,
        lineage: LineageId,
        last: OpId,
    ) -> Result<(), Violation> {
        let (command, called) = (record.history.input(lost.op), record.details(lost.op).called.at);
        let descends = |child, from| self.ancestry(child).any(|(&id, _)| id == from);
        let was_chosen = |&(kept, given_up): &_| {
            descends(lineage, kept) && descends(given_up, lost.lineage) && !self.sees(kept, lost)
        };
        if command.is_read()
            || self.choices.iter().any(was_chosen)
            || record.details(last).called.at <= lost.at
            || self.forks_apart(lineage, lost.lineage).any(|it| it.may_lose && called <= it.at)
            || self.may_both_serve(lineage, lost.lineage)
        {
            return Ok(());
        }
        let summary = format!(
            "{command} took effect in lineage {}, but {lineage} answered later without it, and no \
             operator had accepted its loss",
            lost.lineage
        );
        let broken = Violation::new(PROPERTY.0, "an abandoned history serves", summary);
        let at = record.details(last).ended.map(|ended| ended.at);
        Err(record.cite(&[lost.op, last], Violation { at, ..broken }))
    }
}
