//! The thread that delivers the failures which no lease of this process has: those of dead workers,
//! and those that the uploader has set aside.
//!
//! One that the farm will not take stays in the spool, and is tried again less and less often.

use crate::api::{Client, Error, Exchange, Key};
use crate::worker::spool::{Entry, Spool};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(500);
const BACKOFF_MIN: Duration = Duration::from_secs(2);
const BACKOFF_MAX: Duration = Duration::from_secs(600);
const LOAD_FILES_MAX: usize = 256;
const LOAD_BYTES_MAX: usize = 1 << 20;

pub struct Courier {
    client: Client,
    identity: Exchange,
    spool: Arc<Spool>,
    /// The dead worker that had this one's folder, until its leases have been given back.
    predecessor: Option<Key>,
    /// When each file that has been tried is next due.
    due: BTreeMap<PathBuf, Instant>,
    /// How long each that has been refused last had to wait.
    refused: BTreeMap<PathBuf, Duration>,
}

impl Courier {
    pub fn new(
        client: Client,
        identity: Exchange,
        spool: Arc<Spool>,
        predecessor: Option<Key>,
    ) -> Courier {
        let (due, refused) = Default::default();
        Courier { client, identity, spool, predecessor, due, refused }
    }

    pub fn work(&mut self) -> ! {
        loop {
            let (files, entries): (Vec<_>, Vec<_>) = self.load().into_iter().unzip();
            if files.is_empty() {
                self.say_farewell();
                std::thread::sleep(TICK);
                continue;
            }
            self.spool.sync(&files);
            match self.deliver(&entries) {
                Ok(()) => self.forget(&files, &entries[0].contents.key),
                // The uploader tells of an outage. Only these may be blocked, so others go first.
                Err(Error::Unreachable(_)) => {
                    self.due.extend(files.into_iter().map(|it| (it, Instant::now() + BACKOFF_MIN)));
                    std::thread::sleep(TICK);
                }
                Err(error) => files.into_iter().for_each(|file| self.keep(file, &error)),
            }
        }
    }

    /// A lease with a failure that is still here is left to expire, by when that has been named.
    fn say_farewell(&mut self) {
        self.predecessor.take_if(|key| {
            let has_told_all = self.spool.entries().values().all(|it| it.contents.key != *key);
            has_told_all && self.client.exchange(&self.identity.on_behalf_of(key.clone())).is_ok()
        });
    }

    /// The next files of one worker. One that has been refused goes alone, so that none is refused
    /// twice for another's sake.
    fn load(&self) -> Vec<(PathBuf, Entry)> {
        let entries = self.spool.entries();
        let mut due = entries.iter().filter(|(file, entry)| {
            entry.is_loose && self.due.get(*file).is_none_or(|&at| at <= Instant::now())
        });
        let Some(first) = due.next() else { return Vec::new() };
        let mut bytes = first.1.bytes;
        let others = due.take(LOAD_FILES_MAX - 1).take_while(|(file, entry)| {
            bytes += entry.bytes;
            bytes <= LOAD_BYTES_MAX
                && entry.contents.key == first.1.contents.key
                && [file, first.0].iter().all(|it| !self.refused.contains_key(*it))
        });
        [first].into_iter().chain(others).map(|(file, it)| (file.clone(), it.clone())).collect()
    }

    fn deliver(&self, entries: &[Entry]) -> Result<(), Error> {
        let sender = self.identity.on_behalf_of(entries[0].contents.key.clone());
        let pieces = Vec::from_iter(entries.iter().flat_map(|it| &it.contents.pieces).cloned());
        // A file of an earlier version may hold more than fits in a request.
        for pieces in pieces.chunks(if entries.len() == 1 { 1 } else { LOAD_FILES_MAX }) {
            let reply =
                self.client.exchange(&Exchange { pieces: pieces.into(), ..sender.clone() })?;
            if !reply.unrecorded.is_empty() {
                let message = "it knows of no such lease; was its database replaced?".into();
                return Err(Error::Refused { status: 404, message });
            }
        }
        Ok(())
    }

    fn forget(&mut self, files: &[PathBuf], key: &Key) {
        self.spool.remove(files);
        for file in files {
            self.due.remove(file);
            self.refused.remove(file);
        }
        if *key != self.spool.key && self.spool.entries().values().all(|it| it.contents.key != *key)
        {
            tracing::info!("delivered the spool of an earlier worker process");
        }
    }

    fn keep(&mut self, file: PathBuf, why: &Error) {
        let last = self.refused.get(&file).copied();
        if last.is_none() {
            tracing::warn!(file = %file.display(), %why, "cannot deliver a spool file; it is kept");
        }
        let wait = last.map_or(BACKOFF_MIN, |last| BACKOFF_MAX.min(2 * last));
        self.due.insert(file.clone(), Instant::now() + wait);
        self.refused.insert(file, wait);
    }
}
