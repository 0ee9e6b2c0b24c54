//! What a log proves about the writes of another log, however far either has been trimmed.
//!
//! A *series* is a chain that voters did not form, together with all the chains that its own voters have
//! formed from it. Voters forget nothing, so a series has only one committed history, whatever has happened to
//! any disk. Two series may contradict each other, since each began from whichever disks were at hand.
//!
//! A write is *settled* by a later position of its own series that is known to have committed. The write
//! is then either before that position, or has not committed and never will. Only settled writes may be
//! overwritten. `journal/only-a-prefix-is-overwritten.md` has the argument.

use crate::codec::layout;
use crate::{Entry, Epoch, Position};
use alloc::vec::Vec;

/// A disk that has missed more restarts of all five nodes, or recoveries, is proved nothing.
const SERIES_MAX: usize = 256;

/// A position, and the series that it belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// The epoch of the series' first START.
    series: Epoch,
    position: Position,
}

layout!(struct Mark { series, position });

/// For each series that a log has passed through, oldest first, how far that log settles it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History(Vec<Mark>);

layout!(struct History { 0 } if |history: &History| history.0.len() <= SERIES_MAX);

impl History {
    /// Whether a log with this history holds the write at this mark, or shows that it never committed.
    pub(crate) fn settles(&self, write: Mark) -> bool {
        self.end_of(write.series).is_some_and(|settled| write.position <= settled)
    }

    /// How far the series that began in this epoch is settled, if the log has passed through it.
    pub(crate) fn end_of(&self, series: Epoch) -> Option<Position> {
        self.0.iter().rfind(|mark| mark.series == series).map(|mark| mark.position)
    }

    /// Fills in the older series from another log's history. Two logs that have the first START of one series
    /// have everything before it, though this one may have forgotten that, or had it in an earlier format.
    pub(crate) fn complete_from(&mut self, other: &History) {
        let Some(oldest) = self.0.first() else { return };
        let shared = other.0.iter().position(|mark| mark.series == oldest.series);
        self.0.splice(..0, other.0[..shared.unwrap_or(0)].iter().copied());
    }

    /// Takes in the entry that follows `previous`, and gives that entry's mark.
    pub(crate) fn extend(&mut self, previous: Position, entry: &Entry) -> Mark {
        let position = entry.position_after(previous);
        match entry {
            // A head logs nothing after its START until that has committed.
            Entry::Register(_) | Entry::Request { .. } => self.settle(position),
            // It may never commit, and a later chain may commit the entries that it lacks.
            Entry::Start(chain) if chain.by_voters => {}
            Entry::Start(_) => _ = self.begin(position),
        }
        Mark { series: self.series(), position }
    }

    /// The first epoch of the series in which the log ends.
    pub(crate) fn series(&self) -> Epoch {
        self.0.last().map(|mark| mark.series).unwrap_or_default()
    }

    /// Takes in the word that the log's `end` has committed, or that a quorum has picked it. Five disks
    /// without an intact one may have done either, so that settles nothing of a log that ranks higher.
    pub(crate) fn confirm(&mut self, end: Position, own_last: Position) {
        if own_last <= end {
            self.settle(end);
        }
    }

    fn settle(&mut self, last: Position) {
        if let Some(mark) = self.0.last_mut() {
            mark.position = mark.position.max(last);
        }
    }

    /// Begins a series in the epoch of this position, and gives its mark.
    pub(crate) fn begin(&mut self, position: Position) -> Mark {
        if self.0.len() == SERIES_MAX {
            self.0.remove(0);
        }
        let mark = Mark { series: position.epoch, position };
        self.0.push(mark);
        mark
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod model;
