//! `DBSIZE`: a checkpoint's number of keys, corrected for the changes since.
//!
//! Either may take longer to find than a client waits. So the number is a running sum of *parts*, each
//! of which a job finds once. The first counts a checkpoint, and each later one looks up the keys that
//! have changed since the part before. The sum is kept up for a while after it was last asked for, so
//! the next count has little left to do. A store that nobody counts does none of that.

use super::Store;
use super::changes::Changes;
use crate::engine::{RESERVED_KEYS, StorageError, View};
use crate::job::{self, JobOutput};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Host, sometimes};

/// The sum is kept up for this many checkpoints after a count.
const CHECKPOINTS_KEPT: u32 = 64;
/// Each job holds a view and up to a checkpoint's keys. If they fall this far behind, the sum is given up.
const JOBS_MAX: usize = 8;
/// So many changed keys are worth a part, though no count is waiting.
const PART_KEYS: usize = 1_024;

/// Parts are numbered in the order in which they are summed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PartId(u64);

#[derive(Default)]
pub(super) struct Counts {
    /// The parts that are not in `sum` yet.
    parts: BTreeMap<PartId, Part>,
    last_part: PartId,
    jobs: usize,
    /// Nothing after a part has failed, until the next checkpoint has been counted.
    sum: Option<i64>,
    /// The part with which the count that is under way ends.
    awaited: Option<PartId>,
    /// How far the parts cover the recent changes.
    covered: Mark,
    /// Zero unless the sum is being kept up.
    checkpoints_left: u32,
}

struct Part {
    /// Whether the sum begins again with it.
    is_first: bool,
    has_ended: bool,
    keys: Option<i64>,
}

/// An instant in the life of [`Changes`].
#[derive(Clone, Copy, Default)]
struct Mark {
    changed: usize,
    existing: i64,
}

/// What has become of the count that was under way.
pub(crate) enum Counted {
    NotYet,
    Keys(i64),
    Failed,
}

impl Store {
    /// Begins to count the applied state, for [`Store::part_counted`] to answer. One count runs at a time.
    pub(crate) fn begin_count(&mut self, host: &mut dyn Host) {
        if self.counts.checkpoints_left == 0 {
            self.begin_part(host, true, |view| Ok(view.count()? as i64));
            if let (_, Some(frozen)) = self.table.unsaved() {
                self.begin_part(host, false, growth(frozen, Mark::default(), None));
            }
            self.counts.covered = Mark::default();
        }
        self.counts.checkpoints_left = CHECKPOINTS_KEPT;
        self.cover_recent_changes(host);
        assert!(self.counts.awaited.replace(self.counts.last_part).is_none(), "one at a time");
    }

    /// To be called at each tick.
    pub(crate) fn keep_count_up(&mut self, host: &mut dyn Host) {
        let Counts { checkpoints_left, jobs, covered, .. } = self.counts;
        let is_behind = || self.table.unsaved().0.len() - covered.changed >= PART_KEYS;
        if checkpoints_left > 0 && jobs == 0 && is_behind() {
            self.cover_recent_changes(host);
        }
    }

    /// To be called just before a checkpoint takes the recent changes.
    pub(super) fn count_for_checkpoint(&mut self, host: &mut dyn Host) {
        let counts = &mut self.counts;
        if counts.jobs >= JOBS_MAX {
            sometimes!(host, "count.given_up");
            counts.checkpoints_left = 0;
        } else if counts.awaited.is_none() {
            counts.checkpoints_left = counts.checkpoints_left.saturating_sub(1);
        }
        if counts.checkpoints_left > 0 {
            self.cover_recent_changes(host);
        }
        self.counts.covered = Mark::default();
    }

    fn cover_recent_changes(&mut self, host: &mut dyn Host) {
        let (recent, frozen) = self.table.unsaved();
        let now = Mark { changed: recent.len(), existing: recent.existing() };
        let since = core::mem::replace(&mut self.counts.covered, now);
        self.begin_part(host, false, growth(recent, since, frozen.cloned()));
    }

    fn begin_part(&mut self, host: &mut dyn Host, is_first: bool, find: impl FindPart) {
        let (view, counts) = (self.acquire_view(), &mut self.counts);
        let id = PartId(counts.last_part.0 + 1);
        (counts.last_part, counts.jobs) = (id, counts.jobs + 1);
        counts.parts.insert(id, Part { is_first, has_ended: false, keys: None });
        job::spawn(host, move |_| JobOutput::PartCounted(id, find(&*view)));
    }

    /// Takes what a part has found, which is nothing if it has met damage.
    pub(crate) fn part_counted(&mut self, id: PartId, keys: Option<i64>) -> Counted {
        let (counts, mut counted) = (&mut self.counts, Counted::NotYet);
        let part = counts.parts.get_mut(&id).expect("it was begun");
        (part.has_ended, part.keys, counts.jobs) = (true, keys, counts.jobs - 1);
        if keys.is_none() {
            counts.checkpoints_left = 0;
        }
        while let Some(next) = counts.parts.first_entry().filter(|next| next.get().has_ended) {
            let (id, Part { is_first, keys, .. }) = next.remove_entry();
            let before = if is_first { Some(0) } else { counts.sum };
            counts.sum = before.zip(keys).map(|(before, keys)| before + keys);
            if counts.awaited.take_if(|awaited| *awaited == id).is_some() {
                counted = counts.sum.map_or(Counted::Failed, Counted::Keys);
            }
        }
        counted
    }
}

/// The work of a part's job, which reads the disk.
trait FindPart: FnOnce(&dyn View) -> Result<i64, StorageError> + Send + 'static {}

impl<F: FnOnce(&dyn View) -> Result<i64, StorageError> + Send + 'static> FindPart for F {}

/// Finds how many clients' keys `changes` have added since a mark. They lie over `frozen`, and that
/// over the view.
fn growth(changes: &Changes, since: Mark, frozen: Option<Arc<Changes>>) -> impl FindPart + use<> {
    let (keys, gained) = (changes.keys_after(since.changed), changes.existing() - since.existing);
    move |view: &dyn View| {
        let mut keys: Vec<_> = keys.iter().filter(|key| !RESERVED_KEYS.contains(key)).collect();
        keys.sort_unstable();
        keys.into_iter().try_fold(gained, |gained, key| {
            let existed = match frozen.as_ref().and_then(|frozen| frozen.get(key)) {
                Some(value) => value.is_some(),
                None => view.get(key)?.is_some(),
            };
            Ok(gained - i64::from(existed))
        })
    }
}
