//! The farm's corpora, which its workers and users share: one for each system and profile.
//!
//! A corpus can be recomputed, so it takes no part in the transactions that record results, and
//! nothing waits for it. Each coordinator works on a copy in memory, and now and then merges that
//! with the stored one. An update that is lost in a race is written again by the next merge.
//!
//! A worker fetches a corpus once. The best of what is added to it then reaches every coordinator as
//! *news*, within a second, and each worker with its next exchange.

use crate::api::{ChunkHash, CorpusPart, News};
use crate::database::sql::values;
use crate::database::{Database, Error, chunks, read};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use reprise_campaign::guided::{Change, Corpus, Entry};
use reprise_driver::runner::BuildId;
use reprise_plan::Shares;
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The space for stored corpora, where even the smallest counts for something. Beyond it,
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
/// Each round of news is sent to every worker, and has about so many entries for all of them together.
const NEWS_ENTRIES_SENT: u64 = 3_000;
const NEWS_ENTRIES_MAX: u64 = 128;
/// How long news is kept, and how much of the latest a worker is sent at once.
const KEEP_NEWS: i64 = 60_000;
const NEWS_BYTES_MAX: usize = 512 << 10;

/// One coordinator's copies.
pub struct Corpora {
    db: Database,
    copies: Mutex<BTreeMap<String, Copy>>,
    /// The time of the latest news that it has read. What commits later with an earlier time is missed.
    heard: AtomicI64,
}

struct Copy {
    corpus: Corpus,
    /// What this coordinator has added since the last [`Corpora::spread`].
    added: Vec<Arc<Entry>>,
    /// Packed, with its time, the earliest first.
    news: VecDeque<(i64, Vec<u8>)>,
    /// As workers fetch it, since the last merge or upload.
    packed: Option<Bytes>,
    used: Instant,
    /// Its size, as of the last [`Corpora::step`].
    bytes: usize,
    merged: Option<Instant>,
    /// Identifies what was stored at the last merge.
    version: u64,
    is_unsaved: bool,
    has_grown: bool,
}

impl Corpora {
    /// No copies yet. Each is loaded when it is first wanted.
    pub fn new(db: Database) -> Corpora {
        Corpora { db, copies: Mutex::default(), heard: 0.into() }
    }

    /// The additions to a corpus after this time, if there are any.
    pub fn news(&self, name: &str, after: i64) -> Option<News> {
        let (until, packed) = self.with(name, |Copy { news, .. }| {
            let new = news.range(news.partition_point(|it| it.0 <= after)..);
            Some((new.clone().next_back()?.0, Vec::from_iter(new.map(|it| &it.1[..])).concat()))
        })?;
        Some(News { name: name.into(), until, packed: BASE64_STANDARD.encode(packed) })
    }

    /// Takes what a worker has learnt, unless this coordinator is not using that corpus.
    pub fn take(&self, part: CorpusPart) {
        if let Some(copy) = self.copies().get_mut(&part.name) {
            let added = copy.add(part);
            copy.is_unsaved |= !added.is_empty();
            // The database may be away.
            copy.added.truncate(16 * NEWS_ENTRIES_MAX as usize);
            copy.added.extend(added);
        }
    }

    /// Takes plans from a user, and loads the corpus so that a campaign's first leases can have it.
    pub fn upload(&self, part: CorpusPart) -> Result<(), Error> {
        let name = part.name.clone();
        self.with(&name, |copy| {
            let added = copy.add(part);
            if !added.is_empty() {
                (copy.is_unsaved, copy.packed) = (true, None);
            }
            // The database may be away, and then nothing else is done.
            copy.bytes = copy.corpus.shrink_to(COPY_BYTES_MAX);
        });
        self.process(&name)
    }

    /// A whole corpus.
    pub fn download(&self, name: &str) -> Result<CorpusPart, Error> {
        self.with(name, |_| ());
        self.process(name)?;
        let (shares, best) = self.with(name, |it| (it.corpus.shares.clone(), it.corpus.best()));
        Ok(part(name, shares, &best))
    }

    /// The same as workers fetch it, if that is at hand: the time of its latest news, and zstd.
    pub fn packed(&self, name: &str) -> Option<Bytes> {
        self.with(name, |copy| copy.packed.clone())
    }

    /// The same, made now if need be.
    pub fn pack(&self, name: &str) -> Result<Bytes, Error> {
        if let Some(packed) = self.packed(name) {
            return Ok(packed);
        }
        let until = self.heard.load(Relaxed).to_le_bytes();
        let packed = Bytes::from([&until[..], &pack(&self.download(name)?)].concat());
        Ok(self.with(name, |copy| copy.packed.insert(packed).clone()))
    }

    /// Sends and takes in news. Call it a few times a second.
    pub fn spread(&self) -> Result<(), Error> {
        if self.copies().is_empty() {
            return Ok(());
        }
        let query = "SELECT name, at, entries FROM corpus_news WHERE at > $1 ORDER BY at";
        let (news, (farm, _)) = self.db.pool.read(|sql| {
            Ok((
                sql.later::<(String, _, Vec<u8>)>(query, values![self.heard.load(Relaxed)]),
                read::farm(sql)?,
            ))
        })?;
        for (name, at, packed) in news.rows()? {
            let part =
                zstd::decode_all(&packed[..]).ok().and_then(|it| serde_json::from_slice(&it).ok());
            if let Some((copy, part)) = self.copies().get_mut(&name).zip(part) {
                copy.add(part);
                copy.news.push_back((at, packed));
                while copy.news.len() > 1
                    && copy.news.iter().map(|it| it.1.len()).sum::<usize>() > NEWS_BYTES_MAX
                {
                    copy.news.pop_front();
                }
            }
            self.heard.store(at, Relaxed);
        }

        let workers = farm.worker_counts.workers.max(1);
        let room = ((NEWS_ENTRIES_SENT + fastrand::u64(..workers)) / workers).min(NEWS_ENTRIES_MAX);
        let best = |(name, copy): (&String, &mut Copy)| copy.best_added(name, room as usize);
        let parts = Vec::from_iter(self.copies().iter_mut().filter_map(best));
        let rows = Vec::from_iter(parts.iter().map(|it| (&it.name, pack(it))));
        if !rows.is_empty() {
            self.db.transaction_on(&[], |tx| {
                let rows =
                    rows.into_iter().map(|(name, it)| values![&**name, tx.now, it]).collect();
                tx.sql.insert("INSERT INTO corpus_news VALUES ROWS", rows);
                tx.sql.change("DELETE FROM corpus_news WHERE at < $1", values![tx.now - KEEP_NEWS]);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Loads and saves what needs it. Call it a few times a second.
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
            (copy.version, copy.has_grown) = (version, true);
        }
        if std::mem::take(&mut copy.has_grown) {
            copy.bytes = copy.corpus.shrink_to(COPY_BYTES_MAX);
        }
        if due.is_some() {
            (copy.merged, copy.packed) = (Some(Instant::now()), None);
        }
        if due.is_none() || !std::mem::take(&mut copy.is_unsaved) {
            return Ok(());
        }
        copy.version = fastrand::u64(1..);
        let (version, shares, mut best) =
            (copy.version, copy.corpus.shares.clone(), copy.corpus.best());
        drop(copies);
        // In this order, most of a mature corpus's chunks stay as they were.
        best.sort_by_cached_key(|entry| entry.id());
        let saved = self.save(name, version, &shares, &best);
        saved.inspect_err(|_| self.with(name, |copy| copy.is_unsaved = true))
    }

    /// What is stored, unless it is `known` or damaged.
    fn load(&self, name: &str, known: u64) -> Result<Option<(u64, Shares, Vec<Entry>)>, Error> {
        let query = "SELECT version, contents FROM corpora WHERE name = $1 AND version <> $2";
        let row = self.db.pool.ask(|sql| sql.maybe::<(_, Vec<u8>)>(query, values![name, known]))?;
        let Some((version, of_layout_9)) = row else { return Ok(None) };
        let mut json = zstd::decode_all(&of_layout_9[..]).unwrap_or_default();
        if !self.db.read_parts(&object(name), |chunk| json.extend(chunk))? {
            json = self.latest_in_store(name)?;
        }
        Ok(serde_json::from_slice(&json).ok().map(|(shares, entries)| (version, shares, entries)))
    }

    /// A corpus's chunks are deleted soon after it is next saved, so a backup of the database never has
    /// them. The store therefore has a list of the latest ones too.
    fn latest_in_store(&self, name: &str) -> Result<Vec<u8>, Error> {
        let Some(store) = self.db.store()? else { return Ok(Vec::new()) };
        let list = store.get(&list_name(name))?.unwrap_or_default();
        let list: Vec<(ChunkHash, String)> = serde_json::from_slice(&list).unwrap_or_default();
        let mut json = Vec::new();
        for (hash, name) in list {
            json.extend(store.get(&name)?.and_then(|it| hash.unpack(&it)).unwrap_or_default());
        }
        Ok(json)
    }

    fn save(
        &self,
        name: &str,
        version: u64,
        shares: &Shares,
        entries: &[Arc<Entry>],
    ) -> Result<(), Error> {
        let entries: Vec<&Entry> = entries.iter().map(|entry| &**entry).collect();
        let json = serde_json::to_vec(&(shares, entries)).expect("a corpus is plain data");
        let place = self.db.place()?;
        let parts = self.db.cut_and_put(&json[..])?;
        self.db.transaction(|tx| {
            tx.sql.change(
                "INSERT INTO corpora VALUES ($1, $2, NOW_MS, $3) ON CONFLICT (name) DO UPDATE
                 SET version = excluded.version, saved = excluded.saved, contents = excluded.contents",
                values![name, version, Vec::<u8>::new()],
            );
            chunks::link(tx, &object(name), &parts, place.as_ref())
        })?;
        if let Some(store) = self.db.store()? {
            let list = Vec::from_iter(parts.iter().map(|it| (it.hash, it.name())));
            store.check()?;
            store
                .put(&list_name(name), serde_json::to_vec(&list).expect("a list is plain data"))?;
        }
        let query = "SELECT name FROM (
                         SELECT name, sum(length(contents) + CAST($2 AS BIGINT) + (
                                 SELECT coalesce(sum(bytes), 0) FROM parts JOIN chunks ON id = chunk
                                 WHERE object = 'corpus ' || name))
                             OVER (ORDER BY saved DESC, name) AS bytes
                         FROM corpora) AS latest
                     WHERE bytes > CAST($1 AS BIGINT)";
        let bounds = values![STORED_BYTES_MAX, STORED_BYTES_EACH];
        for oldest in self.db.pool.ask(|sql| sql.rows::<String>(query, bounds))?.chunks(64) {
            self.db.transaction(|tx| {
                for name in oldest {
                    tx.sql.change("DELETE FROM corpora WHERE name = $1", values![&**name]);
                    chunks::unlink(tx.sql, &object(name), tx.now);
                }
                Ok(())
            })?;
        }
        Ok(())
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

fn object(name: &str) -> String {
    format!("corpus {name}")
}

fn list_name(name: &str) -> String {
    format!("corpora/{}", ChunkHash::of(name.as_bytes()))
}

fn part(name: &str, shares: Shares, entries: &[Arc<Entry>]) -> CorpusPart {
    CorpusPart {
        name: name.into(),
        shares,
        entries: entries.iter().map(|it| Entry::clone(it)).collect(),
    }
}

/// As a line of JSON, in zstd.
fn pack(part: &CorpusPart) -> Vec<u8> {
    let mut line = serde_json::to_vec(part).expect("a corpus is plain data");
    line.push(b'\n');
    zstd::bulk::compress(&line, 3).expect("memory suffices")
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
            added: Vec::new(),
            news: VecDeque::new(),
            packed: None,
            used: Instant::now(),
            bytes: 0,
            merged: None,
            version: 0,
            is_unsaved: false,
            has_grown: false,
        }
    }

    /// Gives the entries that it has taken.
    fn add(&mut self, CorpusPart { shares, entries, .. }: CorpusPart) -> Vec<Arc<Entry>> {
        self.has_grown |= !entries.is_empty();
        if !shares.is_empty() {
            self.corpus.shares = shares;
        }
        self.corpus.merge_later(entries)
    }

    /// New plans come first, and then those whose run an edit has changed. The rest are only saved.
    fn best_added(&mut self, name: &str, count: usize) -> Option<CorpusPart> {
        let mut added = std::mem::take(&mut self.added);
        added.sort_by_cached_key(|it| {
            (
                it.change != Change::NotCompared,
                it.change == Change::Unchanged,
                Reverse(self.corpus.value(it)),
            )
        });
        added.truncate(count);
        (!added.is_empty()).then(|| part(name, Shares::new(), &added))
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
