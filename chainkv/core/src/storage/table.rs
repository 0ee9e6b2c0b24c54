//! The keys: recent changes in memory, over the engine's last checkpoint.

use super::changes::Changes;
use super::checkpoints::Checkpoints;
use super::key::Key;
use super::read_once::VALUE_BYTES_MAX;
use super::values::Values;
use crate::command::Keyspace;
use crate::engine::{Change, Engine, StorageError, View};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use foldhash::fast::FixedState;
use reprise_host::Host;

pub(super) struct Table {
    recent: Changes,
    /// Roughly the length of its values.
    pub(super) recent_bytes: u64,
    /// The changes that a checkpoint job is writing.
    frozen: Option<Arc<Changes>>,
    /// The same once it has ended, and until the next begins. Values that entries carry may be older than those.
    saved: Option<Arc<Changes>>,
    /// What `view` is known to hold of the next entry's keys, without a lookup.
    given: Values,
    /// What lookups have lately found in `view`.
    found: Values,
    /// What they have found for the next entries. Other lookups cannot push it out.
    held: Values,
    view: Arc<dyn View>,
    pub(super) checkpoints: Checkpoints,
}

impl Table {
    /// `hash_key` should be secret, so that clients cannot choose keys that collide.
    pub(super) fn new(engine: Box<dyn Engine>, hash_key: u64) -> Table {
        let recent = Changes::new(0, FixedState::with_seed(hash_key));
        let [given, found, held] = [(); 3].map(|()| Values::new(FixedState::with_seed(hash_key)));
        let (view, checkpoints) = (engine.view(), Checkpoints::new(engine));
        Table {
            recent,
            recent_bytes: 0,
            frozen: None,
            saved: None,
            given,
            found,
            held,
            view,
            checkpoints,
        }
    }

    pub(super) fn view(&self) -> &Arc<dyn View> {
        &self.view
    }

    pub(super) fn is_checkpointing(&self) -> bool {
        self.frozen.is_some()
    }

    /// Whether a key can be read without the engine, for as long as the view stays.
    pub(super) fn has_changed(&self, key: &[u8]) -> bool {
        self.changed(key).is_some()
    }

    #[inline]
    fn changed(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.recent.get(key).or_else(|| self.frozen.as_ref()?.get(key))
    }

    /// Whether a key has changed since the latest checkpoint began.
    pub(super) fn has_changed_lately(&self, key: &[u8]) -> bool {
        self.recent.get(key).is_some()
    }

    /// A key's value, if it is among any of the changes that memory holds.
    pub(super) fn remembered(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.changed(key).or_else(|| self.saved.as_ref()?.get(key))
    }

    /// Makes the first `bytes` bytes of a key readable if they are among the saved changes, or else if
    /// its value from before all the changes in memory is `carried`.
    pub(super) fn give(&mut self, key: &[u8], bytes: usize, carried: Option<Option<&[u8]>>) {
        if self.has_changed(key) || self.is_given(key, bytes) {
            return;
        }
        let saved = self.saved.as_ref().and_then(|saved| saved.get(key));
        let Some(value) = saved.or(carried) else { return };
        let front = value.map(|value| &value[..value.len().min(bytes.saturating_add(1))]);
        if front.is_none_or(|front| front.len() <= VALUE_BYTES_MAX) {
            self.given.insert(Key::new(key).into_owned(), front.map(Bytes::copy_from_slice), bytes);
        }
    }

    pub(super) fn is_given(&self, key: &[u8], bytes: usize) -> bool {
        self.given.get(&Key::new(key), bytes).is_some()
    }

    pub(super) fn forget_given(&mut self) {
        self.given.clear();
    }

    pub(super) fn forget_saved(&mut self) -> Option<Arc<Changes>> {
        self.saved.take()
    }

    /// A key's value, if its first `bytes` bytes can be read without the engine now.
    pub(super) fn in_memory(&self, key: &[u8], bytes: usize) -> Option<Option<&[u8]>> {
        self.changed(key).or_else(|| {
            let key = Key::new(key);
            [&self.given, &self.found, &self.held].iter().find_map(|values| values.get(&key, bytes))
        })
    }

    pub(super) fn no_values(&self) -> Values {
        Values::new(self.recent.hasher())
    }

    /// Keeps values from the present view. Earlier ones stay too, unless all weigh over `limit`.
    pub(super) fn learn(&mut self, values: Values, limit: usize) {
        if self.found.weight + values.weight > limit {
            self.found = values;
        } else {
            self.found.extend(values);
        }
    }

    /// Keeps values from the present view until [`Table::release`].
    pub(super) fn hold(&mut self, values: Values) {
        self.held.extend(values);
    }

    /// Treats the held values like any others that were found.
    pub(super) fn release(&mut self, limit: usize) {
        let none = self.no_values();
        let held = core::mem::replace(&mut self.held, none);
        if held.weight <= limit {
            self.learn(held, limit);
        }
    }

    /// The changes since the latest checkpoint began, and those that it is still writing.
    pub(super) fn unsaved(&self) -> (&Changes, Option<&Arc<Changes>>) {
        (&self.recent, self.frozen.as_ref())
    }

    /// The number of keys changed since the latest checkpoint began.
    pub(super) fn changed_keys(&self) -> u64 {
        self.recent.len() as u64
    }

    /// Roughly the size of the table that those changes would make.
    pub(super) fn checkpoint_bytes(&self) -> u64 {
        const OVERHEAD: usize = 8;
        let lengths =
            self.recent.iter().map(|(key, value)| key.len() + value.map_or(0, <[u8]>::len));
        lengths.map(|length| (OVERHEAD + length) as u64).sum()
    }

    /// The changes since the last checkpoint, when none is under way.
    pub(super) fn changes(&self) -> Vec<Change> {
        self.recent.sorted()
    }

    /// Freezes the recent changes, for a job to write.
    pub(super) fn begin_checkpoint(&mut self, host: &mut dyn Host, summary: Vec<u8>) {
        let next = Changes::new(self.recent.len(), self.recent.hasher());
        let frozen = Arc::new(core::mem::replace(&mut self.recent, next));
        (self.frozen, self.recent_bytes) = (Some(frozen.clone()), 0);
        self.checkpoints.begin(host, Arc::new(move || frozen.sorted()), summary);
    }

    /// The view must be replaced next.
    pub(super) fn end_checkpoint(&mut self) {
        self.given.clear();
        (self.found, self.held) = (self.no_values(), self.no_values());
        self.saved = self.frozen.take();
    }

    pub(super) fn replace_view(&mut self, view: Arc<dyn View>) -> Arc<dyn View> {
        core::mem::replace(&mut self.view, view)
    }
}

impl Keyspace for Table {
    /// A running node looks keys up first, so only offline tools come to read the engine here.
    fn get<T>(
        &self,
        key: &[u8],
        bytes: usize,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, StorageError> {
        match self.in_memory(key, bytes) {
            Some(value) => Ok(look(value)),
            None => Ok(look(self.view.get(key)?.as_deref())),
        }
    }

    fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.recent_bytes += self.recent.put(key, value) as u64;
    }
}
