//! Looks for values in the synced part of a node's files. A value is asked for again and again, so it
//! remembers how far each disk has been searched. See journal/where-a-hunts-time-goes.md.

use crate::Inspector;
use memchr::memmem::Finder;
use reprise_host::NodeId;

/// A value is mostly among a file's last bytes, so this many are searched first.
const RECENT_BYTES: usize = 512;

/// A copy of one node's synced files.
pub(super) struct SyncedFiles {
    node: NodeId,
    /// While this stays the same, the files only grow.
    generation: Option<u64>,
    files: Vec<(String, Vec<u8>)>,
}

/// Some bytes, and what is known of them on each node's disk.
pub(super) struct SoughtValue {
    finder: Box<Finder<'static>>,
    searches: Vec<Search>,
}

#[derive(Default)]
struct Search {
    generation: Option<u64>,
    has_found: bool,
    /// How long each file was when it was found not to hold the value.
    lengths: Vec<usize>,
}

impl SoughtValue {
    pub fn new(bytes: &[u8]) -> SoughtValue {
        SoughtValue { finder: Box::new(Finder::new(bytes).into_owned()), searches: Vec::new() }
    }

    pub fn bytes(&self) -> &[u8] {
        self.finder.needle()
    }
}

impl SyncedFiles {
    pub fn of(node: NodeId) -> SyncedFiles {
        SyncedFiles { node, generation: None, files: Vec::new() }
    }

    /// Brings the copy up to date.
    pub fn catch_up(&mut self, world: &dyn Inspector) {
        let generation = Some(world.durable_generation(self.node));
        if std::mem::replace(&mut self.generation, generation) != generation {
            let names = world.durable_files(self.node).into_iter();
            self.files = names.map(|name| (name, Vec::new())).collect();
        }
        for (name, bytes) in &mut self.files {
            world.read_durable(self.node, name, bytes.len() as u64, bytes);
        }
    }

    /// Whether the copy has the value in one of its files.
    pub fn holds(&self, SoughtValue { finder, searches }: &mut SoughtValue) -> bool {
        searches.resize_with(searches.len().max(self.node.index() + 1), Search::default);
        let search = &mut searches[self.node.index()];
        if search.generation != self.generation {
            *search = Search { generation: self.generation, ..Search::default() };
        }
        if search.has_found {
            return true;
        }
        // A value may begin in what has been searched, and end in what has not.
        let overlap = finder.needle().len();
        let unsearched = self.files.iter().enumerate().map(|(place, (_, bytes))| {
            &bytes[search.lengths.get(place).map_or(0, |length| length.saturating_sub(overlap))..]
        });
        let recent = RECENT_BYTES + overlap;
        let ends = unsearched.clone().map(|bytes| &bytes[bytes.len().saturating_sub(recent)..]);
        let longer = unsearched.filter(|bytes| bytes.len() > recent);
        search.has_found = ends.chain(longer).any(|bytes| finder.find(bytes).is_some());
        if !search.has_found {
            search.lengths.clear();
            search.lengths.extend(self.files.iter().map(|(_, bytes)| bytes.len()));
        }
        search.has_found
    }
}

#[test]
fn a_remembered_search_answers_as_a_search_of_every_file_would() {
    let mut rng = crate::Rng::new(1);
    let mut disks = [0, 2].map(|node| SyncedFiles::of(NodeId(node)));
    let random_bytes =
        |rng: &mut crate::Rng, count| Vec::from_iter((0..count).map(|_| rng.below(4) as u8));
    let mut values =
        [3, 4, 5, 6, 7, 8].map(|count| SoughtValue::new(&random_bytes(&mut rng, count)));
    let mut answers = [0; 2];
    for step in 0..5_000 {
        let disk = &mut disks[rng.below(2) as usize];
        if disk.generation.is_none() || rng.percent(3) {
            (disk.generation, disk.files) = (Some(step), vec![Default::default(); 2]);
        }
        let count = if rng.percent(3) { 2 * RECENT_BYTES as u64 } else { rng.below(4) };
        disk.files[rng.below(2) as usize].1.extend(random_bytes(&mut rng, count));
        for value in values.iter_mut().filter(|_| rng.percent(50)) {
            let sought = value.bytes();
            let has = |bytes: &[u8]| bytes.windows(sought.len()).any(|window| window == sought);
            let expected = disk.files.iter().any(|(_, bytes)| has(bytes));
            assert_eq!(disk.holds(value), expected, "in step {step}");
            answers[usize::from(expected)] += 1;
        }
    }
    assert!(answers.iter().all(|&count| count > 1_000), "{answers:?}");
}
