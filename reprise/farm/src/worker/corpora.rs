//! This worker's copy of each corpus, which all its cores share.
//!
//! A copy is a file in memory, with a [`CorpusPart`](crate::api::CorpusPart) on each line. The first is
//! fetched whole, and the farm's news is added after it. Executors read on from where they were.

use crate::api::{Client, News};
use crate::worker::builds::{file_in_memory, path_of};
use base64::prelude::{BASE64_STANDARD, Engine};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const COPIES_MAX: usize = 4;
/// News has only the best additions, and no deletions. So a copy is fetched anew after this long, or
/// at this size.
const AGE_MAX: Duration = Duration::from_secs(900);
const BYTES_MAX: u64 = 96 << 20;
/// A search begins without its corpus after this long.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(20);

pub struct Corpora {
    client: Client,
    /// The most recently used last.
    copies: Mutex<Vec<Arc<Copy>>>,
}

pub struct Copy {
    name: String,
    file: File,
    began: Instant,
    state: Mutex<State>,
    fetched: Condvar,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Fetching,
    /// It has the news until this time.
    Until(i64),
    Failed,
}

impl Corpora {
    pub fn new(client: &Client) -> Corpora {
        Corpora { client: client.apart(), copies: Mutex::default() }
    }

    /// A copy, which is followed while it is held. It may still be on its way.
    pub fn get(&self, name: &str) -> Option<Arc<Copy>> {
        let mut copies = self.copies();
        copies.retain(|copy| !copy.is_stale());
        let place = copies.iter().position(|copy| copy.name == name);
        let copy = place.map(|place| copies.remove(place)).or_else(|| self.fetch(name))?;
        copies.push(Arc::clone(&copy));
        let idle = copies.iter().position(|copy| Arc::strong_count(copy) == 1);
        idle.filter(|_| copies.len() > COPIES_MAX).map(|place| copies.remove(place));
        Some(copy)
    }

    fn fetch(&self, name: &str) -> Option<Arc<Copy>> {
        let (file, state, fetched) =
            (file_in_memory("reprise-corpus").ok()?, State::Fetching.into(), Condvar::new());
        let copy =
            Arc::new(Copy { name: name.into(), file, began: Instant::now(), state, fetched });
        let (client, filled) = (self.client.clone(), Arc::clone(&copy));
        std::thread::spawn(move || match client.packed_corpus(&filled.name) {
            Ok((until, packed)) => filled.add(until, &packed),
            Err(error) => {
                tracing::warn!(%error, corpus = filled.name, "searching without the corpus");
                filled.set(State::Failed);
            }
        });
        Some(copy)
    }

    /// Those that cores are using, and until when each has the news.
    pub fn followed(&self) -> BTreeMap<String, i64> {
        let until = |copy: &Arc<Copy>| match *copy.state() {
            State::Until(until) if Arc::strong_count(copy) > 1 => Some((copy.name.clone(), until)),
            _ => None,
        };
        self.copies().iter().filter_map(until).take(16).collect()
    }

    pub fn add(&self, News { name, until, packed }: News) {
        let is_it =
            |copy: &&Arc<Copy>| copy.name == name && matches!(*copy.state(), State::Until(_));
        let copy = self.copies().iter().find(is_it).cloned();
        if let Some((copy, packed)) = copy.zip(BASE64_STANDARD.decode(packed).ok()) {
            copy.add(until, &packed);
        }
    }

    fn copies(&self) -> MutexGuard<'_, Vec<Arc<Copy>>> {
        self.copies.lock().expect("nothing panics over the list")
    }
}

impl Copy {
    /// Where executors find it. It waits a little for one that is new.
    pub fn path(&self) -> PathBuf {
        let left = PATIENCE.saturating_sub(self.began.elapsed());
        drop(self.fetched.wait_timeout_while(self.state(), left, |it| *it == State::Fetching));
        path_of(&self.file)
    }

    fn add(&self, until: i64, packed: &[u8]) {
        let added = zstd::Decoder::with_buffer(packed)
            .and_then(|lines| io::copy(&mut lines.take(BYTES_MAX), &mut &self.file));
        self.set(added.map_or(State::Failed, |_| State::Until(until)));
    }

    fn is_stale(&self) -> bool {
        let age_max = if *self.state() == State::Failed { RETRY_AFTER } else { AGE_MAX };
        self.began.elapsed() > age_max || self.file.metadata().is_ok_and(|it| it.len() > BYTES_MAX)
    }

    fn set(&self, state: State) {
        *self.state() = state;
        self.fetched.notify_all();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics over it")
    }
}
