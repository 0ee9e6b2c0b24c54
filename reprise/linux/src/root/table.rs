//! Finished roots, in a form that is read in place: the number of records, the records, and their
//! names. The roots come first, and each directory's entries lie together in order of name.

use super::{Branch, Entry, EntryId, Roots, Tree};
use std::ops::Range;

/// Its name, its entries if it is a directory, its contents, its mode and flag, and its time. The
/// first two are ranges. Each field is made of two little-endian halves.
type Record = [[[u8; 4]; 2]; 5];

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
        let mut all: Vec<(&str, &Branch)> = trees.iter().map(|tree| ("", &tree.0)).collect();
        let (mut records, mut names) = (Vec::<Record>::new(), String::new());
        while let Some(&(name, Branch { entry, contents, children })) = all.get(records.len()) {
            let fields = [
                [names.len(), names.len() + name.len()],
                [all.len(), all.len() + children.len()],
                [store(contents), 0],
                [entry.mode as usize, entry.is_read_only.into()],
                [entry.modified as usize, (entry.modified >> 32) as usize],
            ];
            records.push(fields.map(|field| field.map(|half| (half as u32).to_le_bytes())));
            names.push_str(name);
            all.extend(children.iter().map(|(name, child)| (&**name, child)));
        }
        [&records.len().to_le_bytes(), bytemuck::cast_slice(&records), names.as_bytes()].concat()
    }

    /// Takes what [`Table::encode`] gave, and the contents by their numbers.
    pub fn new(encoded: &'static [u8], blobs: Vec<&'static [u8]>) -> Table {
        let (count, rest) = encoded.split_first_chunk().expect("a table starts with its length");
        let (records, names) = rest.split_at(usize::from_le_bytes(*count) * size_of::<Record>());
        Table { records: bytemuck::cast_slice(records), names, blobs }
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
        found.ok().map(|place| (ids.start + place) as EntryId)
    }

    fn leaves_out(&self, directory: EntryId, name: &str) -> bool {
        self.contents(directory).as_chunks().0.binary_search(&super::name_hash(name)).is_ok()
    }

    fn children(&self, directory: EntryId) -> Vec<(String, EntryId)> {
        let name = |id: usize| String::from_utf8_lossy(self.name(&self.records[id])).into();
        range(self.records[directory as usize][1]).map(|id| (name(id), id as EntryId)).collect()
    }
}
