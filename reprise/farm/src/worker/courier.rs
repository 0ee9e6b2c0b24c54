//! The thread that delivers the failures which no lease of this process has: those of dead workers,
//! those that the uploader has set aside, and those that the database has lost.
//!
//! One that the farm will not take stays in the spool, and is tried again less and less often.

use crate::api::{Client, Error, Exchange, ExchangeReply, Key, Mark, Piece};
use crate::worker::builds;
use crate::worker::spool::{Entry, Spool};
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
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
    /// How long each that was not taken last had to wait.
    waits: BTreeMap<PathBuf, Duration>,
    /// Those that were in a request which was refused.
    refused: BTreeSet<PathBuf>,
}

impl Courier {
    pub fn new(
        client: Client,
        identity: Exchange,
        spool: Arc<Spool>,
        predecessor: Option<Key>,
    ) -> Courier {
        let (due, waits, refused) = Default::default();
        Courier { client, identity, spool, predecessor, due, waits, refused }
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
                Ok(replies) => self.settle(files, &entries, &replies),
                // The uploader tells of an outage. Only these may be blocked, so others go first.
                Err(Error::Unreachable(_)) => {
                    self.due.extend(files.into_iter().map(|it| (it, Instant::now() + BACKOFF_MIN)));
                    std::thread::sleep(TICK);
                }
                Err(error) => {
                    self.refused.extend(files.clone());
                    files.into_iter().for_each(|file| self.keep(file, &error.to_string()));
                }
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
                && [file, first.0].iter().all(|it| !self.refused.contains(*it))
        });
        [first].into_iter().chain(others).map(|(file, it)| (file.clone(), it.clone())).collect()
    }

    fn deliver(&self, entries: &[Entry]) -> Result<Vec<ExchangeReply>, Error> {
        let sender = self.identity.on_behalf_of(entries[0].contents.key.clone());
        let pieces = Vec::from_iter(entries.iter().flat_map(|it| &it.contents.pieces).cloned());
        // A file of an earlier version may hold more than fits in a request.
        let loads =
            Vec::from_iter(pieces.chunks(if entries.len() == 1 { 1 } else { LOAD_FILES_MAX }));
        // It can be kept under only one mark, so an empty request then gets a successor for all.
        let last = (loads.len() > 1).then_some(&[][..]);
        let (mut replies, mut marks) = (Vec::new(), Vec::new());
        for pieces in loads.into_iter().chain(last) {
            // Otherwise the last would be a dead worker's farewell.
            let sender = if pieces.is_empty() { &self.identity } else { &sender };
            let exchange =
                Exchange { pieces: pieces.into(), marks: marks.clone(), ..sender.clone() };
            let reply = self.client.exchange(&exchange)?;
            if !reply.forgotten.is_empty() {
                return Err(Error::Setup("the database has lost a part of it".into()));
            }
            marks = reply.mark.map_or(marks, |successor| vec![successor]);
            marks.extend(reply.acknowledgements.iter().map(|acknowledged| acknowledged.mark));
            replies.push(reply);
        }
        Ok(replies)
    }

    /// Forgets the files that the replies acknowledge, once the farm has their builds.
    fn settle(&mut self, files: Vec<PathBuf>, entries: &[Entry], replies: &[ExchangeReply]) {
        let mut uploads = BTreeMap::new();
        for (file, entry) in files.into_iter().zip(entries) {
            match self.mark_of(&file, &entry.contents.pieces, replies, &mut uploads) {
                Ok(mark) => self.forget(file, mark),
                Err(why) => self.keep(file, &why),
            }
        }
        let key = &entries[0].contents.key;
        if *key != self.spool.key && self.spool.entries().values().all(|it| it.contents.key != *key)
        {
            tracing::info!("delivered the spool of an earlier worker process");
        }
    }

    /// The mark that stands for a file's failures, if it has any, or why it must be kept.
    fn mark_of(
        &self,
        file: &Path,
        pieces: &[Piece],
        replies: &[ExchangeReply],
        uploads: &mut BTreeMap<BuildId, Result<(), String>>,
    ) -> Result<Option<Mark>, String> {
        let mut mark = None;
        for piece in pieces.iter().filter(|piece| piece.has_failure()) {
            let is_recorded = replies.iter().all(|reply| !reply.unrecorded.contains(&piece.lease));
            let found = replies.iter().rev().find_map(|reply| reply.acknowledgement(piece.lease));
            let Some(acknowledgement) = found.filter(|_| is_recorded) else {
                // Nobody has a use for the failure of a canary that the database has lost.
                if piece.terms.as_ref().is_some_and(|terms| terms.is_canary) {
                    continue;
                }
                let work = piece.terms.as_ref().map_or("its lease".into(), ToString::to_string);
                return Err(format!("the farm does not know {work}; was its database replaced?"));
            };
            if let Some(build) = &acknowledgement.missing_build {
                uploads.entry(build.clone()).or_insert_with(|| self.upload(build, file)).clone()?;
            }
            mark = Some(acknowledgement.mark);
        }
        Ok(replies.last().and_then(|reply| reply.mark).or(mark))
    }

    /// Gives the farm a build from the cache that is beside a spool's file.
    fn upload(&self, build: &BuildId, file: &Path) -> Result<(), String> {
        let work_dir = file.ancestors().nth(2).unwrap_or(file);
        let Some(executable) = builds::from_cache(work_dir, build) else {
            tracing::error!(%build, "neither the farm nor this worker has a failure's build");
            return Ok(());
        };
        self.client.upload_missing(executable).map_err(|error| error.to_string())?;
        tracing::info!(%build, "gave the farm the build of a late failure");
        Ok(())
    }

    fn forget(&mut self, file: PathBuf, mark: Option<Mark>) {
        self.due.remove(&file);
        self.waits.remove(&file);
        self.refused.remove(&file);
        match mark {
            Some(mark) => self.spool.acknowledge(&[file], mark),
            None => self.spool.remove(&file),
        }
    }

    fn keep(&mut self, file: PathBuf, why: &str) {
        let last = self.waits.get(&file).copied();
        if last.is_none() {
            tracing::warn!(file = %file.display(), why, "cannot deliver a spool file; it is kept");
        }
        let wait = last.map_or(BACKOFF_MIN, |last| BACKOFF_MAX.min(2 * last));
        self.due.insert(file.clone(), Instant::now() + wait);
        self.waits.insert(file, wait);
    }
}
