//! The thread that delivers spool files which no process is keeping up: those of dead workers in
//! any folder of the state directory, and those that this worker has set aside.
//!
//! A file is removed only once the farm has recorded every failure in it. One that cannot be read,
//! or that the farm will not take, stays as it is, and is tried again less and less often.

use crate::api::{Client, End, Error, Exchange, Key, LeaseId, LeaseUpdate};
use crate::worker::reminder::{REMINDERS_MAX, remind};
use crate::worker::spool::Spool;
use reprise_campaign::Lock;
use reprise_plan::Seed;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const BACKOFF_MAX: Duration = Duration::from_secs(600);

pub struct Courier {
    client: Client,
    identity: Exchange,
    spool: Arc<Spool>,
    /// The folder that holds every worker's folder.
    workers: PathBuf,
    /// When each file that had to be kept was last tried, and how long it is to wait.
    kept: BTreeMap<PathBuf, (Instant, Duration)>,
    /// For each dead worker's key, how many reminders in a row have been answered.
    reminders: BTreeMap<String, u32>,
}

impl Courier {
    pub fn new(client: Client, identity: Exchange, spool: Arc<Spool>, workers: PathBuf) -> Courier {
        let (kept, reminders) = Default::default();
        Courier { client, identity, spool, workers, kept, reminders }
    }

    pub fn work(&mut self) -> ! {
        loop {
            self.deliver_files();
            let unwritten = self.spool.take_unwritten();
            let mut owing = failing_leases(&unwritten);
            let delivered = self.deliver(&self.spool.key, unwritten.clone(), &mut owing);
            if !delivered.is_ok_and(|it| it.is_none()) {
                self.spool.set_aside(unwritten);
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn deliver_files(&mut self) {
        let mut by_key = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for file in self.files() {
            if self.kept.get(&file).is_some_and(|(tried, wait)| tried.elapsed() < *wait) {
                continue;
            }
            match Spool::read(&file) {
                Ok(Some(report)) => {
                    let (files, updates) = by_key.entry(report.key.0).or_default();
                    files.push(file);
                    updates.extend(report.updates);
                }
                Ok(None) => self.remove(&file),
                // Another worker may have delivered it meanwhile.
                Err(_) if !file.exists() => {}
                Err(why) => self.keep(file, &why),
            }
        }
        for (key, (files, updates)) in by_key {
            let failures: usize = updates.iter().map(|update| update.batch.failures.len()).sum();
            let (key, mut owing) = (Key(key), failing_leases(&updates));
            let delivered = self.deliver(&key, updates, &mut owing);
            let is_answered = self.remind(key, owing, delivered.is_ok());
            match delivered {
                Ok(None) => {
                    files.iter().for_each(|file| self.remove(file));
                    tracing::info!(failures, "delivered the spool of an earlier worker process");
                }
                Ok(Some(why)) => files.into_iter().for_each(|file| self.keep(file, &why)),
                Err(_) if is_answered => {}
                // The uploader tells of an outage, and of a bad token.
                Err(_) => return,
            }
        }
    }

    fn files(&self) -> Vec<PathBuf> {
        let mut files = list(&self.spool.folder);
        for work_dir in list(&self.workers) {
            // The files were listed first, so if nobody has the folder now, their writers are dead.
            let (left, lock) = (list(&Spool::folder(&work_dir)), work_dir.join("lock"));
            if !left.is_empty() && !Lock::is_held(&lock) {
                files.extend(left);
            }
        }
        // This worker's own folder looks free if its lock file has been deleted.
        files.retain(|file| !self.spool.is_live(file));
        files.sort();
        files.dedup();
        files
    }

    fn identity_of(&self, key: &Key) -> Exchange {
        Exchange { key: key.clone(), leaving: *key != self.identity.key, ..self.identity.clone() }
    }

    /// Reminds the farm of a dead worker's failures, and says whether it answered. The uploader
    /// does that for this worker's own.
    fn remind(&mut self, key: Key, owing: BTreeSet<LeaseId>, is_refused: bool) -> bool {
        let reminders = self.reminders.remove(&key.0).unwrap_or(0);
        let (owing, is_blocked) = (Vec::from_iter(owing), is_refused || reminders >= REMINDERS_MAX);
        let is_answered = key != self.identity.key
            && remind(&self.client, &self.identity_of(&key), owing, is_blocked).is_some();
        if is_answered {
            self.reminders.insert(key.0, reminders + 1);
        }
        is_answered
    }

    /// Sends one update at a time, so that none is refused for another's sake. If a failure was not
    /// recorded, it says why. A lease leaves `owing` once all its failures are on record.
    fn deliver(
        &self,
        key: &Key,
        updates: Vec<LeaseUpdate>,
        owing: &mut BTreeSet<LeaseId>,
    ) -> Result<Option<String>, Error> {
        let (mut trouble, mut refused, updates) = (None, BTreeSet::new(), in_order(updates));
        for (place, update) in updates.iter().enumerate() {
            let (lease, has_failure) = (update.lease, update.has_failure());
            // It might take the refused update's place, and end the lease as if that had no failure.
            if !has_failure && refused.contains(&lease) {
                continue;
            }
            let mut rest = updates[place + 1..].iter().take_while(|it| it.lease == lease);
            // An earlier stage of this update has nothing more.
            let is_other =
                |it: &LeaseUpdate| it.number != update.number || it.number >= LeaseUpdate::TOO_LATE;
            let owes_more =
                refused.contains(&lease) || rest.any(|it| it.has_failure() && is_other(it));
            let exchange = Exchange {
                holding: vec![lease],
                owing: Vec::from_iter(owes_more.then_some(lease)),
                updates: vec![update.clone()],
                ..self.identity_of(key)
            };
            let why = match self.client.exchange(&exchange) {
                Ok(reply) if reply.unrecorded.is_empty() => {
                    owing.retain(|&it| it != lease || owes_more);
                    continue;
                }
                Ok(_) => "the farm knows of no such lease; was its database replaced?".into(),
                Err(error) if error.blames_request() => error.to_string(),
                Err(error) => return Err(error),
            };
            if has_failure {
                refused.insert(lease);
                trouble.get_or_insert(why);
            }
        }
        Ok(trouble)
    }

    fn keep(&mut self, file: PathBuf, why: &str) {
        let last = self.kept.get(&file).map(|&(_, wait)| wait);
        if last.is_none() {
            tracing::warn!(file = %file.display(), why, "cannot deliver a spool file; it is kept");
        }
        let wait = last.map_or(LOOK_EVERY, |last| BACKOFF_MAX.min(2 * last));
        self.kept.insert(file, (Instant::now(), wait));
    }

    fn remove(&mut self, file: &Path) {
        match fs::remove_file(file) {
            Err(error) if file.exists() => self.keep(file.into(), &error.to_string()),
            _ => drop(self.kept.remove(file)),
        }
    }
}

fn failing_leases(updates: &[LeaseUpdate]) -> BTreeSet<LeaseId> {
    updates.iter().filter(|it| it.has_failure()).map(|it| it.lease).collect()
}

fn list(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// Each lease's updates in order, and then one that ends it. Files may hold an update at several
/// stages of its growth. The fullest comes first, and the others go as repeats.
fn in_order(mut updates: Vec<LeaseUpdate>) -> Vec<LeaseUpdate> {
    updates.sort_by_key(|it| {
        let size = (it.has_failure(), it.batch.tally.totals.seeds_done(), it.batch.failures.len());
        (it.lease, it.number, Reverse(size))
    });
    let mut ordered = Vec::new();
    for updates in updates.chunk_by(|one, other| one.lease == other.lease) {
        let last = updates.last().expect("a chunk has some");
        let end = LeaseUpdate::new(last.lease, last.number.saturating_add(1));
        let counted = updates.iter().find(|it| it.number == last.number).unwrap_or(last);
        let stopped_at = counted.batch.checked.last().map(|seeds| Seed(seeds.end));
        ordered.extend_from_slice(updates);
        if counted.end.is_none() {
            ordered.push(LeaseUpdate { end: Some(End::Done), stopped_at, ..end });
        }
    }
    ordered
}

#[test]
fn a_worker_does_not_deliver_its_own_live_files_after_its_disk_was_wiped() {
    let workers = tempfile::tempdir().unwrap();
    let identity = crate::fixtures::FakeWorker::new("wiped", |_| None).exchange();
    let spool = Arc::new(Spool::new(&workers.path().join("0"), identity.key.clone()));
    let update = LeaseUpdate::new(crate::api::LeaseId(1), 0);
    spool.keep(vec![update.clone()], |_, _| false);
    spool.set_aside(vec![update]);
    let nowhere = Client::new("http://127.0.0.1:9", "", None).unwrap();
    assert_eq!(Courier::new(nowhere, identity, spool, workers.path().into()).files().len(), 1);
}
