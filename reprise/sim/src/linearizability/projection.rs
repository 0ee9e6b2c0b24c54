//! Proofs of violation from a few keys of a part that is too wide to search.
//!
//! One read of many keys ties them into one part, whose search tries every combination of their
//! states. A *projection* keeps only keys whose new values depend on each other. Of an operation
//! that uses other keys too, it keeps what [`Model::accesses`] says about its own. Any order of the
//! history would give one of each projection, so a projection with none proves a violation. That
//! each has an order proves nothing.

use crate::linearizability::check::decide;
use crate::linearizability::history::Op;
use crate::linearizability::order::{self, took_effect};
use crate::linearizability::partition::{KeySets, Part};
use crate::linearizability::search::Optionals;
use crate::linearizability::{
    Access, Cells, Contradiction, History, Key, Leaves, Model, OpId, Outcome,
};
use std::collections::{BTreeMap, BTreeSet};

/// That step of [`check`](super::check) alone. It gives up after about `budget` steps.
pub fn refute_projections<M: Model>(
    history: &History<M>,
    mut budget: u64,
) -> Option<Contradiction> {
    let mut suspects = Vec::new();
    for pieces in split(history).into_values() {
        let projected = project(history, pieces);
        let part = Part { ops: projected.ids().collect(), returns: projected.returns.clone() };
        let order = order::hinted(&projected, &part.ops, &part.returns, took_effect);
        if let Err(dead_end) = order::replay(&projected, &order) {
            suspects.push((projected, part, dead_end));
        }
    }
    suspects.sort_by_key(|(projected, _, dead_end)| projected.op(dead_end.culprit).returned);
    suspects.iter().enumerate().find_map(|(done, (projected, part, dead_end))| {
        let mut share = budget / (suspects.len() - done) as u64;
        budget -= share;
        let decided = decide(projected, part, dead_end, Optionals::Last, &mut share);
        budget += share;
        let Contradiction { symptom, culprit, operations } = decided?.err()?;
        let original = |id| projected.input(id).of;
        Some(Contradiction::new(symptom, original(culprit), operations.into_iter().map(original)))
    })
}

/// What a projection keeps of one operation.
struct Piece<V> {
    of: OpId,
    /// `None` if it keeps all of it.
    accesses: Option<Vec<Access<V>>>,
}

/// The model of a projection of this history. An output tells whether the piece fits.
struct Projection<'a, M: Model>(&'a History<M>);

impl<M: Model> Model for Projection<'_, M> {
    type Input = Piece<M::Value>;
    type Output = bool;
    type Value = M::Value;

    fn initial(&self) -> M::Value {
        self.0.model.initial()
    }

    fn apply(&self, cells: &mut Cells<M::Value>, piece: &Self::Input) -> bool {
        let Some(accesses) = &piece.accesses else { return self.0.fits(piece.of, cells) };
        let mut fits = true;
        for Access { key, finds, leaves } in accesses {
            fits &= finds.as_ref().is_none_or(|value| value == cells.get(*key));
            if let Leaves::Value(value) = leaves {
                cells.set(*key, value.clone());
            }
        }
        fits
    }

    fn accesses(
        &self,
        piece: &Self::Input,
        _: Option<&bool>,
        visit: &mut dyn FnMut(Access<M::Value>),
    ) {
        match &piece.accesses {
            Some(accesses) => accesses.iter().cloned().for_each(visit),
            None => self.0.accesses(piece.of, visit),
        }
    }
}

/// The pieces of each projection.
fn split<M: Model>(history: &History<M>) -> BTreeMap<Key, Vec<Piece<M::Value>>> {
    let accesses = |id| {
        let mut all = Vec::new();
        history.accesses(id, |access| all.push(access));
        all
    };
    let mut sets = KeySets::default();
    for all in history.ids().map(accesses) {
        if all.iter().any(|access| access.leaves == Leaves::Anything) {
            all.iter().for_each(|access| sets.join(all[0].key, access.key));
        }
    }
    let mut projections = BTreeMap::<Key, Vec<_>>::new();
    for of in history.ids() {
        let mut all = accesses(of);
        all.sort_by_key(|access| sets.root(access.key));
        let roots: Vec<Key> = all.iter().map(|access| sets.root(access.key)).collect();
        let is_whole = roots.first() == roots.last();
        // With no output, each key may have been written or not, whatever became of the others.
        let is_atomic = is_whole || history.op(of).output().is_some();
        let mut rest = all.into_iter();
        for same in roots.chunk_by(|one, next| is_atomic && one == next) {
            let accesses = (!is_whole).then(|| rest.by_ref().take(same.len()).collect());
            projections.entry(same[0]).or_default().push(Piece { of, accesses });
        }
    }
    projections
}

fn project<M: Model>(
    history: &History<M>,
    mut pieces: Vec<Piece<M::Value>>,
) -> History<Projection<'_, M>> {
    // An operation that a given-up write must precede is kept for that, whatever its keys.
    let writes = pieces.iter().filter(|piece| history.writes(piece.of));
    let mut limits: BTreeSet<_> = writes.filter_map(|it| history.op(it.of).before).collect();
    pieces.iter().for_each(|piece| _ = limits.remove(&piece.of));
    pieces.extend(limits.into_iter().map(|of| Piece { of, accesses: Some(Vec::new()) }));
    pieces.sort_by_key(|piece| piece.of);

    let originals: Vec<OpId> = pieces.iter().map(|piece| piece.of).collect();
    let renumber = |id| originals.binary_search(&id).ok().map(|at| OpId(at as u32));
    let ops = pieces.into_iter().map(|input| {
        let &Op { ref outcome, called, returned, stream, hint, before, .. } = history.op(input.of);
        let outcome = match outcome {
            Outcome::Unknown => Outcome::Unknown,
            Outcome::Refused => Outcome::Refused,
            Outcome::Returned(_) => Outcome::Returned(true),
        };
        Op { input, outcome, called, returned, stream, hint, before: before.and_then(renumber) }
    });
    history.with_ops(Projection(history), ops.collect())
}
