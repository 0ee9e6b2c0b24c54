//! A tree of checksums, with one leaf entry for every data page.
//!
//! Every node is vouched for by its parent, and the root by the header. So a page that is sound in
//! itself but stale, because a write was lost, fails like any other damage.
//!
//! A node has two slots, and a commit writes the one that the durable tree does not use. redb
//! likewise never overwrites a page that its durable state uses. Until the header changes, then,
//! the last checkpoint is whole, whatever becomes of the writes since.

use crate::layout::{FANOUT, LEVELS, PAGE_BYTES, node_offset, read_written};
use chainkv_core::engine::StorageError;
use reprise_host::File;
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// 62 bits of a page's hash, a bit that is always set, and for a node the slot that holds it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Checksum(pub u64);

impl Checksum {
    /// Stands for a page or node that has never been written, and reads as zeros.
    pub const UNWRITTEN: Checksum = Checksum(0);

    /// The checksum of a data page.
    pub fn of(page: &[u8]) -> Checksum {
        Checksum::in_slot(page, 0)
    }

    fn in_slot(page: &[u8], slot: u64) -> Checksum {
        Checksum(xxh3_64(page) << 2 | 2 | slot)
    }

    fn slot(self) -> u64 {
        self.0 & 1
    }

    /// Reads the page at `offset`, which must have this checksum.
    pub fn read(self, file: &dyn File, offset: u64, page: &mut [u8]) -> Result<(), StorageError> {
        if self == Checksum::UNWRITTEN {
            page.fill(0);
            return Ok(());
        }
        read_written(file, offset, page)?;
        if Checksum::in_slot(page, self.slot()) != self {
            let what = format!("the engine's page at byte {offset} fails its checksum");
            return Err(StorageError::Damaged(what));
        }
        Ok(())
    }
}

/// Names a node. Leaves have level zero, so children sort before their parents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NodeId {
    level: u32,
    index: u64,
}

impl NodeId {
    fn offset(self, slot: u64) -> u64 {
        node_offset(self.level, self.index, slot)
    }
}

/// Names an entry by what it vouches for: a data page at level zero, and above that a node of the
/// level below. The one entry at level [`LEVELS`] is the root.
#[derive(Clone, Copy)]
struct EntryId {
    level: u32,
    index: u64,
}

impl EntryId {
    fn of_node(node: NodeId) -> EntryId {
        EntryId { level: node.level + 1, index: node.index }
    }

    /// The node that holds the entry, and the entry's place in it.
    fn place(self) -> Option<(NodeId, usize)> {
        let node = NodeId { level: self.level, index: self.index / FANOUT };
        (self.level < LEVELS).then_some((node, (self.index % FANOUT) as usize))
    }
}

type Node = Box<[[u8; 8]; FANOUT as usize]>;

/// The latest checksum of every page. Older views need no tree of their own, since redb leaves
/// their pages alone.
pub struct Checksums {
    file: Arc<dyn File>,
    root: Checksum,
    /// Nodes that the next commit must write. They are bounded by the size of a checkpoint.
    changed: BTreeMap<NodeId, Node>,
    /// A direct-mapped cache of the other nodes.
    cache: Vec<Option<(NodeId, Node)>>,
}

impl Checksums {
    /// The tree with this root, using about `cache_bytes` of memory.
    pub fn new(file: Arc<dyn File>, root: Checksum, cache_bytes: usize) -> Checksums {
        // An odd number of lines, so that every line can be reached from every level.
        let lines = (cache_bytes / PAGE_BYTES).clamp(2 * LEVELS as usize, 1 << 20) | 1;
        Checksums { file, root, changed: BTreeMap::new(), cache: vec![None; lines] }
    }

    /// What a data page must match.
    pub fn of_page(&mut self, page: u64) -> Result<Checksum, StorageError> {
        self.get(EntryId { level: 0, index: page })
    }

    /// Records that a data page was written.
    pub fn set_page(&mut self, page: u64, checksum: Checksum) -> Result<(), StorageError> {
        assert!(page < FANOUT.pow(LEVELS), "the engine's file has outgrown its checksum tree");
        self.set(EntryId { level: 0, index: page }, checksum)
    }

    /// Writes one changed node, or answers with the root once none is left. Readers can have
    /// their turn between calls.
    pub fn write_next(&mut self) -> Result<Option<Checksum>, StorageError> {
        let Some((&id, _)) = self.changed.first_key_value() else {
            return Ok(Some(self.root));
        };
        let spare_slot = 1 - self.get(EntryId::of_node(id))?.slot();
        let bytes = self.changed[&id].as_flattened();
        self.file.write(id.offset(spare_slot), bytes)?;
        self.set(EntryId::of_node(id), Checksum::in_slot(bytes, spare_slot))?;
        let line = self.line(id);
        self.cache[line] = self.changed.remove_entry(&id);
        Ok(None)
    }

    fn get(&mut self, entry: EntryId) -> Result<Checksum, StorageError> {
        let Some((id, place)) = entry.place() else { return Ok(self.root) };
        if let Some(node) = self.changed.get(&id) {
            return Ok(Checksum(u64::from_le_bytes(node[place])));
        }
        let node = self.take_unchanged(id)?;
        let checksum = Checksum(u64::from_le_bytes(node[place]));
        let line = self.line(id);
        self.cache[line] = Some((id, node));
        Ok(checksum)
    }

    fn set(&mut self, entry: EntryId, checksum: Checksum) -> Result<(), StorageError> {
        let Some((id, place)) = entry.place() else {
            self.root = checksum;
            return Ok(());
        };
        if !self.changed.contains_key(&id) {
            let node = self.take_unchanged(id)?;
            self.changed.insert(id, node);
        }
        self.changed.get_mut(&id).expect("it was just added")[place] = checksum.0.to_le_bytes();
        Ok(())
    }

    /// Takes a node out of the cache, or else reads it.
    fn take_unchanged(&mut self, id: NodeId) -> Result<Node, StorageError> {
        let line = self.line(id);
        if let Some((_, node)) = self.cache[line].take_if(|(cached, _)| *cached == id) {
            return Ok(node);
        }
        let checksum = self.get(EntryId::of_node(id))?;
        let mut node: Node = Box::new([[0; 8]; FANOUT as usize]);
        checksum.read(&*self.file, id.offset(checksum.slot()), node.as_flattened_mut())?;
        Ok(node)
    }

    fn line(&self, id: NodeId) -> usize {
        ((id.index * u64::from(LEVELS) + u64::from(id.level)) % self.cache.len() as u64) as usize
    }
}
