//! Judges a record, and knows nothing of how the store works.
//!
//! `acceptance::store::checks` searches for an order, so its keys must come in small groups. This
//! derives the order from the replies, so it can take transactions and pipelines over any keys.
//!
//! Every complaint is a proof: a correct store never gets one. A write with an unknown outcome may
//! take effect at any time after it was sent, or never. Operations are named by their places.

mod facts;
mod lifetimes;
mod order;
mod transfers;

use super::*;
use facts::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Lost,
    Stale,
    Order,
    Atomic,
    Effect,
    Money,
    Transfer,
    Scan,
    Form,
}

struct Complaints<'a> {
    ops: &'a [Op],
    all: Vec<(Kind, String)>,
}

impl Complaints<'_> {
    /// The operation at fault comes first. A place beyond the record is a step that nobody saw.
    fn add(&mut self, kind: Kind, text: impl std::fmt::Display, places: &[usize]) {
        let is_final = self.ops.get(places[0]).is_some_and(|op| op.is_final);
        let kind = if kind == Kind::Stale && is_final { Kind::Lost } else { kind };
        // One read of a whole backup can earn a hundred thousand complaints.
        let room = if self.all.len() < 10 { 6 } else { 0 };
        let shown = places.iter().filter_map(|it| self.ops.get(*it)).take(room);
        self.all.push((
            kind,
            format!("{text}:{}", String::from_iter(shown.map(|it| format!(" {it}")))),
        ));
    }
}

pub fn judge(ops: &[Op]) -> Vec<(Kind, String)> {
    let mut complaints = Complaints { ops, all: Vec::new() };
    let facts = Facts::collect(&mut complaints);
    order::check(&facts, &mut complaints);
    lifetimes::check_reads(&facts, &mut complaints);
    lifetimes::check_scans(&facts, &mut complaints);
    transfers::check(&facts, &mut complaints);
    complaints.all
}

pub fn expect_no_complaint(ops: &[Op]) {
    let (count, all) = (ops.len(), judge(ops));
    expect!(all.is_empty(), "{count} operations got {} complaints: {:?}", all.len(), all.first());
}
