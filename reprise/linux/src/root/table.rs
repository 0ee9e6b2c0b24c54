//! Finished roots, in a form that is read in place: the number of records, the records, and their
//! names. The roots come first, and each directory's entries lie together in order of name.

use super::{Branch, Entry, EntryId, Roots, Tree};
use std::collections::BTreeMap;
use std::ops::Range;

/// Its name, its entries if it is a directory, its contents and [`Kinship`], its mode and flag, and its time.
/// The first two are ranges. Each field is made of two little-endian halves.
type Record = [[[u8; 4]; 2]; 5];

/// For a file's first name, how many more it has. For one of those, the first one's place, negated.
type Kinship = i32;

fn halves(field: [[u8; 4]; 2]) -> [u32; 2] {
    field.map(u32::from_le_bytes)
}

fn range(field: [[u8; 4]; 2]) -> Range<usize> {
    let [start, end] = halves(field);
    start as usize..end as usize
}

/// A build's finished roots.
pub struct Table {
    records: &'static [Record],
    names: &'static [u8],
    blobs: Vec<&'static [u8]>,
}

impl Table {
    /// Encodes trees, each of which gets its place in the list as its [`EntryId`]. `store` keeps
    /// some contents, and gives their number.
    pub fn encode(trees: &[&Tree], mut store: impl FnMut(&'static [u8]) -> usize) -> Vec<u8> {
        let mut all = Vec::from_iter(trees.iter().enumerate().map(|(root, it)| (root, "", &it.0)));
        let (mut records, mut names) = (Vec::<Record>::new(), String::new());
        let mut first_names = BTreeMap::new();
        while let Some(&(root, name, branch)) = all.get(records.len()) {
            let Branch { entry, contents, children, identity } = branch;
            let first = identity.map(|it| *first_names.entry((root, it)).or_insert(records.len()));
            // A name that has been changed since it was copied is a file of its own.
            let is_same = |it: &Branch| (it.entry, it.contents) == (*entry, *contents);
            let mut kinship: Kinship = 0;
            if let Some(first) = first.filter(|&it| it < records.len() && is_same(all[it].2)) {
                let more = &mut records[first][2][1];
                *more = (Kinship::from_le_bytes(*more) + 1).to_le_bytes();
                kinship = -(first as Kinship);
            }
            let fields = [
                [names.len(), names.len() + name.len()],
                [all.len(), all.len() + children.len()],
                [store(contents), kinship as usize],
                [entry.mode as usize, entry.is_read_only.into()],
                [entry.modified as usize, (entry.modified >> 32) as usize],
            ];
            records.push(fields.map(|field| field.map(|half| (half as u32).to_le_bytes())));
            names.push_str(name);
            all.extend(children.iter().map(|(name, child)| (root, &**name, child)));
        }
        [&records.len().to_le_bytes(), bytemuck::cast_slice(&records), names.as_bytes()].concat()
    }

    /// Takes what [`Table::encode`] gave, and the contents by their numbers.
    pub fn new(encoded: &'static [u8], blobs: Vec<&'static [u8]>) -> Table {
        let (count, rest) = encoded.split_first_chunk().expect("a table starts with its length");
        let (records, names) = rest.split_at(usize::from_le_bytes(*count) * size_of::<Record>());
        Table { records: bytemuck::cast_slice(records), names, blobs }
    }

    fn kinship(&self, place: usize) -> Kinship {
        Kinship::from_le_bytes(self.records[place][2][1])
    }

    fn id_at(&self, place: usize) -> EntryId {
        match self.kinship(place) {
            first @ ..0 => first.unsigned_abs(),
            _ => place as EntryId,
        }
    }

    fn name(&self, record: &Record) -> &'static [u8] {
        &self.names[range(record[0])]
    }
}

impl Roots for Table {
    fn entry(&self, id: EntryId) -> Entry {
        let [.., [mode, flag], [low, high]] = self.records[id as usize].map(halves);
        Entry { mode, modified: u64::from(high) << 32 | u64::from(low), is_read_only: flag != 0 }
    }

    fn contents(&self, id: EntryId) -> &'static [u8] {
        self.blobs[range(self.records[id as usize][2]).start]
    }

    fn child(&self, directory: EntryId, name: &str) -> Option<EntryId> {
        let ids = range(self.records[directory as usize][1]);
        let found =
            self.records[ids.clone()].binary_search_by(|it| self.name(it).cmp(name.as_ref()));
        found.ok().map(|place| self.id_at(ids.start + place))
    }

    fn links(&self, id: EntryId) -> u32 {
        1 + self.kinship(id as usize).unsigned_abs()
    }

    fn linked_files(&self, directory: EntryId) -> Vec<(String, EntryId)> {
        let (mut files, mut unvisited) = (Vec::new(), vec![(String::new(), directory)]);
        while let Some((path, directory)) = unvisited.pop() {
            for (name, id) in self.children(directory) {
                if self.entry(id).is_directory() {
                    unvisited.push((format!("{path}/{name}"), id));
                } else if self.links(id) > 1 {
                    files.push((format!("{path}/{name}"), id));
                }
            }
        }
        files
    }

    fn leaves_out(&self, directory: EntryId, name: &str) -> bool {
        self.contents(directory).as_chunks().0.binary_search(&super::name_hash(name)).is_ok()
    }

    fn children(&self, directory: EntryId) -> Vec<(String, EntryId)> {
        let name = |id: usize| String::from_utf8_lossy(self.name(&self.records[id])).into();
        range(self.records[directory as usize][1]).map(|id| (name(id), self.id_at(id))).collect()
    }
}
