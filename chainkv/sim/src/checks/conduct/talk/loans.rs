//! Verifies that neither side gives up the copy of a snapshot without need. A large one takes
//! minutes, and would have to be begun again.
//!
//! It leaves alone a lender that has copied a snapshot itself, and so may have recalled its loans.

use super::hearsay::Hearsay;
use crate::checks::conduct::troubles::{has_fired, was_held};
use crate::checks::economy::PROPERTY;
use chainkv_core::{Message, NODES};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// A loan ends after ten idle seconds, and a lender is given up after three mute ones.
const IDLE_MIN: Span = Span::secs(9);
const MUTE_MIN: Span = Span::millis(2_500);

/// One process's loans, on either side.
#[derive(Default)]
pub struct Loans {
    lent: [Option<Lent>; NODES],
    has_borrowed: bool,
    borrowed: Option<Borrowed>,
    /// The last loan that it asked for a chunk of, and the highest number.
    asked: (u64, u64),
}

#[derive(Clone, Copy)]
struct Lent {
    loan: u64,
    used_at: Span,
    /// The event in which the peer last asked for it in time, and when it had used it before that.
    renewed: (u64, Span),
}

struct Borrowed {
    lender: NodeId,
    /// When it last asked for a new chunk.
    at: Span,
}

impl Loans {
    pub fn receives(&mut self, world: &dyn Inspector, from: NodeId, message: &Message) {
        match *message {
            Message::SnapshotFetch { loan, .. } | Message::SnapshotKeep { loan } => {
                let (now, lent) = (world.now(), &mut self.lent[from.index()]);
                lent.take_if(|it| now > it.used_at + IDLE_MIN);
                if let Some(it) = lent.as_mut().filter(|it| it.loan == loan) {
                    (it.renewed, it.used_at) = ((world.event_number(), it.used_at), now);
                }
            }
            Message::SnapshotChunk { ref last, .. } => {
                self.has_borrowed = true;
                self.borrowed.take_if(|_| last.is_some());
            }
            // Its loan may have ended, or a new chain may have no more need of the copy.
            Message::SnapshotOffer { .. } | Message::Confirm { .. } => self.borrowed = None,
            _ => {}
        }
    }

    pub fn sends(
        &mut self,
        world: &dyn Inspector,
        (node, knows): (NodeId, &Hearsay),
        to: NodeId,
        message: &Message,
    ) -> Result<(), Violation> {
        let now = world.now();
        let (symptom, peer, since) = match *message {
            Message::SnapshotOffer { loan, .. } => {
                let new = Lent { loan, used_at: now, renewed: (0, now) };
                match self.lent[to.index()].replace(new).map(|old| old.renewed) {
                    Some((event, since)) if event == world.event_number() && !self.has_borrowed => {
                        ("a loan ends while it is in use", to, since)
                    }
                    _ => return Ok(()),
                }
            }
            Message::SnapshotFetch { loan, number } => {
                if self.asked.0 == loan && self.asked.1 < number {
                    self.borrowed = Some(Borrowed { lender: to, at: now });
                }
                self.asked = (loan, number);
                return Ok(());
            }
            Message::Fetch { last, .. } => {
                let Some(Borrowed { lender, at }) = self.borrowed.take() else { return Ok(()) };
                let will_do = knows.surely_heard(now).any(|(peer, word)| {
                    peer == lender && word.status.hears.contains(node) && word.status.rank > last
                });
                let may_be_mute = now > at + MUTE_MIN;
                if !will_do || may_be_mute || has_fired(world, "copy.change_source", at) {
                    return Ok(());
                }
                ("a snapshot is given up for no reason", lender, at)
            }
            Message::Confirm { .. } => {
                self.borrowed = None;
                return Ok(());
            }
            _ => return Ok(()),
        };
        if was_held(world, node, since) {
            return Ok(());
        }
        let summary =
            format!("{node} broke off a snapshot with {peer}, which was in use at {since}");
        Err(Violation { nodes: vec![node, peer], ..Violation::new(PROPERTY.0, symptom, summary) })
    }
}
