//! `DBSIZE`: the checkpoint's number of keys, corrected for the changes since.
//!
//! To count a large checkpoint may take longer than a client waits, and longer than it stays the
//! latest. So for a while after a count, a job finds how many keys each new checkpoint adds, and
//! later counts go on from the first. A store that nobody counts does none of that.

use super::Store;
use super::key::Key;
use super::table::Changes;
use crate::engine::{RESERVED_KEYS, StorageError, View};
use crate::job::{self, JobOutput};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::Host;

/// Fewer keys are quickly counted afresh.
const MANY_KEYS: u64 = 1 << 16;
/// That is, unless their values are long.
const MANY_BYTES: u64 = 64 << 20;
/// A count is kept up for this many checkpoints after it was last made or asked for.
const CHECKPOINTS_KEPT: u32 = 64;
/// Each job holds a checkpoint's changes. If they fall this far behind, the count is given up.
const JOBS_MAX: usize = 4;

/// The number of keys that were added between two log indexes. At index 0 there were none.
#[derive(Clone, Copy)]
pub(crate) struct Growth {
    from: u64,
    to: u64,
    keys: i64,
}

#[derive(Default)]
pub(super) struct Counts {
    /// By `to`, and with nothing while a job is finding it.
    growths: BTreeMap<u64, Option<Growth>>,
    /// The index of the checkpoint whose keys are all being counted.
    counting: Option<u64>,
    jobs: usize,
    checkpoints_left: u32,
}

impl Counts {
    fn at(&self, mut index: u64) -> Option<i64> {
        let mut keys = 0;
        while index > 0 {
            let growth = (*self.growths.get(&index)?)?;
            (index, keys) = (growth.from, keys + growth.keys);
        }
        Some(keys)
    }

    /// Keeps the count up for longer. Says whether this checkpoint can be counted now.
    fn ask(&mut self, index: u64) -> bool {
        let must_wait = self.at(index).is_none() && (self.counting.is_some() || self.jobs > 0);
        // More jobs would not mend a count that was given up, and would hold a new one off.
        if !must_wait || self.checkpoints_left > 0 {
            self.checkpoints_left = CHECKPOINTS_KEPT;
        }
        !must_wait
    }

    fn give_up(&mut self) {
        self.checkpoints_left = 0;
        self.growths.clear();
    }

    /// Says whether a job is to find how many keys the checkpoint at `to` adds.
    fn begin_growth(&mut self, to: u64) -> bool {
        if self.growths.contains_key(&to) {
            return false;
        }
        if self.counting.is_none() {
            self.checkpoints_left = self.checkpoints_left.saturating_sub(1);
        }
        if self.checkpoints_left == 0 || self.jobs == JOBS_MAX {
            self.give_up();
            return false;
        }
        self.growths.insert(to, None);
        self.jobs += 1;
        true
    }
}

/// A count that is waiting to be made.
pub(crate) struct Count {
    view: Arc<dyn View>,
    /// The view's count, if it is known, and its index, if that count is to be kept.
    saved: Option<i64>,
    to_keep: Option<u64>,
    frozen: Option<Arc<Changes>>,
    recent: Vec<(Key, bool)>,
}

impl Store {
    /// Captures the applied state, which holds a view. Gives nothing if it is better to ask again,
    /// because jobs are already counting.
    pub(crate) fn count(&mut self, host: &mut dyn Host) -> Option<Count> {
        let index = self.checkpoint.index;
        let (saved, mut to_keep) = (self.counts.at(index), None);
        if self.table.view().keys_estimate() >= MANY_KEYS || self.state_bytes() >= MANY_BYTES {
            if !self.counts.ask(index) {
                return None;
            } else if saved.is_none() {
                to_keep = Some(index);
                self.counts.counting = to_keep;
            }
            self.count_growth(host);
        }
        let view = self.acquire_view();
        let (recent, frozen) = self.table.unsaved();
        let recent = recent.iter().map(|(key, it)| (Key::new(key).into_owned(), it.is_some()));
        Some(Count { view, saved, to_keep, frozen: frozen.cloned(), recent: recent.collect() })
    }

    /// Starts to find how many keys the checkpoint under way adds, if a count is being kept up.
    pub(super) fn count_growth(&mut self, host: &mut dyn Host) {
        let (from, to) = (self.checkpoint.index, self.next_checkpoint.index);
        if !self.table.is_checkpointing() || !self.counts.begin_growth(to) {
            return;
        }
        let (changes, view) = (self.table.frozen().clone(), self.acquire_view());
        job::spawn(host, move |_| {
            let keys = growth(&*view, existence(&changes));
            JobOutput::GrowthCounted(keys.map(|keys| Growth { from, to, keys }))
        });
    }

    /// If the job has met damage, the next count begins afresh.
    pub(crate) fn growth_counted(&mut self, growth: Option<Growth>) {
        self.counts.jobs -= 1;
        match growth {
            Some(growth) => self.keep(growth),
            None => self.counts.give_up(),
        }
    }

    /// A read has met damage. If it was counting the checkpoint, later counts must not wait for it.
    pub(crate) fn count_failed(&mut self) {
        self.counts.counting = None;
        self.counts.give_up();
    }

    pub(crate) fn checkpoint_counted(&mut self, growth: Growth) {
        self.counts.counting = None;
        self.keep(growth);
    }

    fn keep(&mut self, growth: Growth) {
        let (counts, to) = (&mut self.counts, self.checkpoint.index);
        counts.growths.insert(growth.to, Some(growth));
        if let Some(keys) = counts.at(to) {
            counts.growths = counts.growths.split_off(&to);
            counts.growths.insert(to, Some(Growth { from: 0, to, keys }));
        }
    }
}

impl Count {
    /// The number of keys, and what to pass to [`Store::checkpoint_counted`]. This reads the disk.
    pub(crate) fn read(self) -> Result<(i64, Option<Growth>), StorageError> {
        let keys = self.saved.map_or_else(|| self.view.count().map(|keys| keys as i64), Ok)?;
        let frozen = self.frozen.iter().flat_map(|frozen| existence(frozen));
        let changes = frozen.chain(self.recent.iter().map(|(key, exists)| (&**key, *exists)));
        let kept = self.to_keep.map(|to| Growth { from: 0, to, keys });
        Ok((keys + growth(&*self.view, changes)?, kept))
    }
}

fn existence(changes: &Changes) -> impl Iterator<Item = (&[u8], bool)> {
    changes.iter().map(|(key, value)| (&**key, value.is_some()))
}

/// How many clients' keys these changes add to `view`. Of several to one key, the last counts.
fn growth<'a>(
    view: &dyn View,
    changes: impl Iterator<Item = (&'a [u8], bool)>,
) -> Result<i64, StorageError> {
    let mut changes: Vec<_> = changes.filter(|(key, _)| !RESERVED_KEYS.contains(key)).collect();
    changes.sort_by_key(|&(key, _)| key);
    let latest = changes.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last);
    latest.map(|&(key, exists)| Ok(i64::from(exists) - i64::from(view.get(key)?.is_some()))).sum()
}

#[test]
fn a_count_that_was_given_up_begins_again_though_each_job_outlasts_a_checkpoint() {
    let mut counts = Counts::default();
    assert!(counts.ask(0));
    let mut jobs = Vec::from_iter((1..=JOBS_MAX as u64 + 1).filter(|&to| counts.begin_growth(to)));
    let begins_again = (JOBS_MAX as u64 + 1..100).any(|index| {
        let to = jobs.remove(0);
        counts.jobs -= 1;
        counts.growths.insert(to, Some(Growth { from: to - 1, to, keys: 1 }));
        let can_count = counts.ask(index);
        jobs.extend(counts.begin_growth(index + 1).then_some(index + 1));
        can_count
    });
    assert!(begins_again);
}
