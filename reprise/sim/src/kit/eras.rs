//! Checking a history in which an operator was allowed to take the state back.
//!
//! Each such step ends an *era*, and each era is checked by itself, with all that came before it. Of
//! the writes that a step was allowed to lose, only those count whose values are seen afterwards. So
//! each key may go back once, to any value that it had since the backup began, and to no other.

use crate::AllowedLoss;
use reprise_host::Span;

/// The part of a run that ends where a step may lose data, or where the run does.
#[derive(Clone, Copy)]
pub struct Era<'a> {
    earlier: &'a [AllowedLoss],
    ends_at: Option<Span>,
}

/// What an operation counts for in the check of one era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// All of it holds.
    Whole,
    /// It may or may not have taken effect, whatever its reply said.
    Unanswered,
    /// It may have been lost. If a value that it wrote is seen, it counts as a plain write of that.
    Losable,
    /// It belongs to a later era.
    Later,
}

impl<'a> Era<'a> {
    /// The eras of a run, of which there is one if it has no allowed loss.
    pub fn all(losses: &'a [AllowedLoss]) -> impl Iterator<Item = Era<'a>> {
        (0..=losses.len()).map(|count| Era {
            earlier: &losses[..count],
            ends_at: losses.get(count).map(|it| it.from),
        })
    }

    /// `succeeded` is when an operation returned with an effect, if it did.
    pub fn standing(self, called: Span, succeeded: Option<Span>) -> Standing {
        let is_later = |at: Span| self.ends_at.is_some_and(|end| at >= end);
        let under = |loss: &AllowedLoss| {
            let is_within = |at: Span| loss.until.is_none_or(|until| at <= until);
            match succeeded {
                Some(at) if called >= loss.since && is_within(at) => Standing::Losable,
                Some(at) if at >= loss.since && is_within(called) => Standing::Unanswered,
                _ => Standing::Whole,
            }
        };
        match succeeded {
            _ if is_later(called) => Standing::Later,
            Some(at) if is_later(at) => Standing::Unanswered,
            _ => self.earlier.iter().map(under).max().unwrap_or(Standing::Whole),
        }
    }
}
