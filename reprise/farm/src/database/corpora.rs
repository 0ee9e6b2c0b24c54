//! The farm's corpora, which its workers and users share: one for each system and profile.
//!
//! A corpus can be recomputed, so it takes no part in the transactions that record results, and
//! nothing waits for it. Each coordinator works on a copy in memory, and now and then merges that
//! with the database's. An update that is lost in a race is written again by the next merge.

use crate::api::{Assignment, CorpusPart, FarmId};
use crate::database::sql::{Packed, values};
use crate::database::{Database, Error};
use reprise_campaign::guided::{Corpus, Entry};
use reprise_driver::runner::BuildId;
use reprise_plan::Shares;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The space for corpora in the database, where even the smallest counts for something. Beyond it,
/// those that were saved longest ago are deleted.
const STORED_BYTES_MAX: usize = 1 << 30;
const STORED_BYTES_EACH: usize = 256 << 10;
/// How many a coordinator holds at once.
const COPIES_MAX: usize = 64;
/// The memory for one copy, and for all. A full corpus of chainkv's is about 15 MB of text.
const COPY_BYTES_MAX: usize = 48 << 20;
const BYTES_MAX: usize = 320 << 20;
/// A coordinator drops its copy once that is saved and has not been used for this long.
const IDLE_MAX: Duration = Duration::from_secs(120);
const MERGE_EVERY: Duration = Duration::from_secs(20);
/// Once a campaign has been sent its corpus this many times over, its leases carry fewer plans.
const ROUNDS_AT_FULL_RATE: usize = 8;
const CAMPAIGNS_MAX: usize = 1_000;

/// One coordinator's copies.
pub struct Corpora {
    db: Database,
    copies: Mutex<BTreeMap<String, Copy>>,
}

struct Copy {
    corpus: Corpus,
    /// The entries in the arbitrary order in which they are handed out, as of the last
    /// [`Corpora::step`].
    order: Vec<Arc<Entry>>,
    /// How many entries each campaign has been sent.
    sent: BTreeMap<FarmId, usize>,
    used: Instant,
    /// Its size, as of the last [`Corpora::step`].
    bytes: usize,
    merged: Option<Instant>,
    /// Identifies what the database held at the last merge.
    version: u64,
    is_unsaved: bool,
    is_unsorted: bool,
}

impl Corpora {
    /// No copies yet. Each is loaded when it is first wanted.
    pub fn new(db: Database) -> Corpora {
        Corpora { db, copies: Mutex::default() }
    }

    /// Gives a lease its part of the corpus. A campaign's leases go through the corpus in turn, so
    /// its workers replay different plans and soon have replayed all.
    pub fn supply(&self, assignment: &mut Assignment) {
        let Some(part) = &mut assignment.corpus else { return };
        self.with(&part.name, |Copy { corpus, order, sent, .. }| {
            if sent.len() > CAMPAIGNS_MAX {
                sent.pop_first();
            }
            let sent = sent.entry(assignment.campaign).or_default();
            let is_early = *sent < order.len() * ROUNDS_AT_FULL_RATE;
            let count = (assignment.corpus_room / if is_early { 1 } else { 4 }).min(order.len());
            let next = (*sent..*sent + count).map(|place| &order[place % order.len()]);
            part.entries = next.map(|entry| Entry::clone(entry)).collect();
            part.shares = corpus.shares.clone();
            *sent += count;
        });
    }

    /// Takes what a worker has learnt, unless this coordinator is not using that corpus.
    pub fn take(&self, part: CorpusPart) {
        if let Some(copy) = self.copies().get_mut(&part.name) {
            copy.add(part);
        }
    }

    /// Takes plans from a user, and loads the corpus so that a campaign's first leases can have it.
    pub fn upload(&self, part: CorpusPart) -> Result<(), Error> {
        let name = part.name.clone();
        self.with(&name, |copy| {
            copy.add(part);
            // The database may be away, and then nothing else is done.
            copy.bytes = copy.corpus.shrink_to(COPY_BYTES_MAX);
        });
        self.process(&name)
    }

    /// A whole corpus.
    pub fn download(&self, name: &str) -> Result<CorpusPart, Error> {
        self.with(name, |_| ());
        self.process(name)?;
        let (shares, best) =
            self.with(name, |copy| (copy.corpus.shares.clone(), copy.order.clone()));
        let entries = best.iter().map(|entry| Entry::clone(entry)).collect();
        Ok(CorpusPart { name: name.into(), shares, entries })
    }

    /// Loads, sorts and saves what needs it. Call it a few times a second.
    pub fn step(&self) -> Result<(), Error> {
        self.copies().retain(|_, copy| copy.is_unsaved || copy.used.elapsed() < IDLE_MAX);
        let names: Vec<_> = self.copies().keys().cloned().collect();
        names.iter().try_for_each(|name| self.process(name))
    }

    /// Brings a copy up to date, and drops the least recently used if there is no room for all.
    fn process(&self, name: &str) -> Result<(), Error> {
        let merged = self.merge(name);
        let mut copies = self.copies();
        while copies.values().map(|copy| copy.bytes).sum::<usize>() > BYTES_MAX {
            drop_oldest(&mut copies);
        }
        merged
    }

    fn merge(&self, name: &str) -> Result<(), Error> {
        let is_due = |copy: &Copy| copy.merged.is_none_or(|at| at.elapsed() > MERGE_EVERY);
        let due = self.copies().get(name).filter(|copy| is_due(copy)).map(|copy| copy.version);
        let stored = due.map(|version| self.load(name, version)).transpose()?.flatten();
        let mut copies = self.copies();
        let Some(copy) = copies.get_mut(name) else { return Ok(()) };
        if let Some((version, shares, entries)) = stored {
            copy.corpus.merge(entries);
            if copy.corpus.shares.is_empty() {
                copy.corpus.shares = shares;
            }
            (copy.version, copy.is_unsorted) = (version, true);
        }
        if std::mem::take(&mut copy.is_unsorted) {
            copy.bytes = copy.corpus.shrink_to(COPY_BYTES_MAX);
            copy.order = copy.corpus.best();
            copy.order.sort_by_cached_key(|entry| entry.id());
        }
        copy.merged = due.map(|_| Instant::now()).or(copy.merged);
        if due.is_none() || !std::mem::take(&mut copy.is_unsaved) {
            return Ok(());
        }
        copy.version = fastrand::u64(1..);
        let (version, shares, order) =
            (copy.version, copy.corpus.shares.clone(), copy.order.clone());
        drop(copies);
        let saved = self.save(name, version, &shares, &order);
        saved.inspect_err(|_| self.with(name, |copy| copy.is_unsaved = true))
    }

    /// What the database holds, unless it is `known` or damaged.
    fn load(&self, name: &str, known: u64) -> Result<Option<(u64, Shares, Vec<Entry>)>, Error> {
        let query = "SELECT version, contents FROM corpora WHERE name = $1 AND version <> $2";
        match self.db.pool.ask(|sql| sql.maybe(query, values![name, known])) {
            Ok(row) => Ok(row.map(|(version, Packed((shares, all)))| (version, shares, all))),
            Err(Error::Inconsistent(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn save(
        &self,
        name: &str,
        version: u64,
        shares: &Shares,
        entries: &[Arc<Entry>],
    ) -> Result<(), Error> {
        let entries: Vec<&Entry> = entries.iter().map(|entry| &**entry).collect();
        let row = values![name, version, Packed((shares, entries))];
        self.db.pool.write(|sql| {
            sql.change(
                "INSERT INTO corpora VALUES ($1, $2, NOW_MS, $3) ON CONFLICT (name) DO UPDATE
                 SET version = excluded.version, saved = excluded.saved, contents = excluded.contents",
                row,
            );
            sql.change(
                "DELETE FROM corpora WHERE name IN (
                     SELECT name FROM (
                         SELECT name, sum(length(contents) + CAST($2 AS BIGINT))
                             OVER (ORDER BY saved DESC, name) AS bytes
                         FROM corpora) AS latest
                     WHERE bytes > CAST($1 AS BIGINT))",
                values![STORED_BYTES_MAX, STORED_BYTES_EACH],
            );
            Ok(())
        })
    }

    fn copies(&self) -> MutexGuard<'_, BTreeMap<String, Copy>> {
        self.copies.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Acts on a copy, which is made if need be, in place of the least recently used.
    fn with<T>(&self, name: &str, act: impl FnOnce(&mut Copy) -> T) -> T {
        let mut copies = self.copies();
        if copies.len() >= COPIES_MAX && !copies.contains_key(name) {
            drop_oldest(&mut copies);
        }
        let copy = copies.entry(name.into()).or_insert_with(Copy::new);
        copy.used = Instant::now();
        act(copy)
    }
}

fn drop_oldest(copies: &mut BTreeMap<String, Copy>) {
    let oldest = copies.iter().min_by_key(|(_, copy)| copy.used).map(|it| it.0.clone());
    copies.remove(&oldest.expect("there are some"));
}

impl Copy {
    fn new() -> Copy {
        Copy {
            // A coordinator runs no build.
            corpus: Corpus::new(&BuildId::of(&[])),
            order: Vec::new(),
            sent: BTreeMap::new(),
            used: Instant::now(),
            bytes: 0,
            merged: None,
            version: 0,
            is_unsaved: false,
            is_unsorted: false,
        }
    }

    fn add(&mut self, CorpusPart { shares, entries, .. }: CorpusPart) {
        self.is_unsaved |= !entries.is_empty();
        self.is_unsorted |= !entries.is_empty();
        self.corpus.merge_later(entries.into_iter().filter(|entry| entry.confirmed));
        if !shares.is_empty() {
            self.corpus.shares = shares;
        }
    }
}

#[test]
fn the_least_recently_used_copies_give_way_when_all_are_too_large() {
    let database = crate::fixtures::TestDatabase::sqlite();
    let corpora = Corpora::new(Database::open(&database.location()).unwrap());
    for number in 10..30 {
        corpora.with(&number.to_string(), |copy| copy.bytes = COPY_BYTES_MAX);
        corpora.download(&number.to_string()).unwrap();
    }
    assert_eq!(Vec::from_iter(corpora.copies().keys()), ["24", "25", "26", "27", "28", "29"]);
}
