//! Finding out which installed files the programs use.
//!
//! No header says that an interpreter needs its library, or that a script runs `sed`. So the trial
//! run sees what is installed on this machine through the common root, and what it uses is packed.

use super::installed::Installed;
use super::roots::COMMON;
use reprise_linux::{Entry, EntryId, Roots, Table};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, mpsc};
use xxhash_rust::xxh3::xxh3_64;

/// The build's own entries have lower numbers.
const FIRST_FOUND: EntryId = 1 << 29;

/// What the programs asked of this machine, whether or not it was there.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sought {
    pub places: BTreeSet<String>,
    pub listed: BTreeSet<String>,
}

impl Sought {
    pub fn extend(&mut self, other: Sought) {
        self.places.extend(other.places);
        self.listed.extend(other.listed);
    }

    /// Changes whenever this machine would now answer differently.
    pub fn fingerprint(&self, installed: &Installed) -> u64 {
        let state =
            |place: &String| installed.branch(place).map(|it| (it.entry, xxh3_64(it.contents)));
        let lists = self.listed.iter().map(|it| Vec::from_iter(installed.list(it).into_keys()));
        let answers = (Vec::from_iter(self.places.iter().map(state)), Vec::from_iter(lists));
        xxh3_64(format!("{answers:?}").as_bytes())
    }
}

type Question = Box<dyn FnOnce(&Installed) + Send>;

/// A build's roots, with this machine's files behind the common one.
pub struct Survey {
    table: Table,
    /// The simulation's own thread may not touch real files.
    reader: mpsc::Sender<Question>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those of what was found, and of the directories behind which this machine shows.
    places: BTreeMap<EntryId, String>,
    ids: BTreeMap<String, Option<EntryId>>,
    found: Vec<(Entry, Option<&'static [u8]>)>,
    sought: Sought,
}

impl State {
    fn id_of(&mut self, place: String, look: impl FnOnce() -> Option<Entry>) -> Option<EntryId> {
        *self.ids.entry(place).or_insert_with_key(|place| {
            let id = FIRST_FOUND + self.found.len() as EntryId;
            self.found.push((look()?, None));
            self.places.insert(id, place.clone());
            Some(id)
        })
    }
}

impl Survey {
    pub fn begin(table: Table, installed: Installed) -> Survey {
        let (mut state, mut unvisited) = (State::default(), vec![(COMMON, String::new())]);
        while let Some((id, place)) = unvisited.pop() {
            if table.entry(id).is_directory() && !table.entry(id).is_read_only {
                let children = table.children(id).into_iter();
                unvisited.extend(children.map(|(name, id)| (id, format!("{place}/{name}"))));
                state.places.insert(id, place);
            }
        }
        let (reader, questions) = mpsc::channel::<Question>();
        std::thread::spawn(move || questions.iter().for_each(|question| question(&installed)));
        Survey { table, reader, state: Mutex::new(state) }
    }

    pub fn sought(&self) -> Sought {
        self.state().sought.clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("only one thread runs the simulation")
    }

    fn ask<T: Send + 'static>(
        &self,
        place: &str,
        question: impl FnOnce(&Installed, &str) -> T + Send + 'static,
    ) -> T {
        let ((reply, answer), place) = (mpsc::channel(), place.to_string());
        let question = move |installed: &Installed| drop(reply.send(question(installed, &place)));
        self.reader.send(Box::new(question)).expect("the reader lives as long as the survey");
        answer.recv().expect("the reader answers")
    }
}

impl Roots for Survey {
    fn entry(&self, id: EntryId) -> Entry {
        match id.checked_sub(FIRST_FOUND) {
            Some(index) => self.state().found[index as usize].0,
            None => self.table.entry(id),
        }
    }

    fn contents(&self, id: EntryId) -> &'static [u8] {
        let Some(index) = id.checked_sub(FIRST_FOUND) else { return self.table.contents(id) };
        let State { places, found, .. } = &mut *self.state();
        let &mut (entry, ref mut contents) = &mut found[index as usize];
        contents.get_or_insert_with(|| {
            self.ask(&places[&id], move |it, place| it.contents(place, entry).unwrap_or_default())
        })
    }

    fn links(&self, id: EntryId) -> u32 {
        if id < FIRST_FOUND { self.table.links(id) } else { 1 }
    }

    fn linked_files(&self, directory: EntryId) -> Vec<(String, EntryId)> {
        if directory < FIRST_FOUND { self.table.linked_files(directory) } else { Vec::new() }
    }

    fn child(&self, directory: EntryId, name: &str) -> Option<EntryId> {
        let packed = (directory < FIRST_FOUND).then(|| self.table.child(directory, name));
        packed.flatten().or_else(|| {
            let mut state = self.state();
            let place = format!("{}/{name}", state.places.get(&directory)?);
            state.sought.places.insert(place.clone());
            state.id_of(place.clone(), || self.ask(&place, Installed::entry))
        })
    }

    fn children(&self, directory: EntryId) -> Vec<(String, EntryId)> {
        let (mut state, mut children) = (self.state(), BTreeMap::new());
        if let Some(place) = state.places.get(&directory).cloned() {
            for (name, entry) in self.ask(&place, Installed::list) {
                let id = state.id_of(format!("{place}/{name}"), || Some(entry));
                children.extend(id.map(|id| (name, id)));
            }
            state.sought.listed.insert(place);
        }
        if directory < FIRST_FOUND {
            children.extend(self.table.children(directory));
        }
        Vec::from_iter(children)
    }
}
