//! The file `state` of formats 1 and 2, as redb sees it. It is only read, and every page is verified.
//!
//! ```text
//! header, header | slots, 512 data pages | slots, 512 data pages | ...
//! ```
//!
//! A header holds redb's own header, and the root of a tree with a checksum for every page. Each
//! group of pages begins with two slots for every level of that tree, and a node lives in the first
//! group that it covers.

use chainkv_core::engine::StorageError;
use redb::{BackendError, StorageBackend};
use reprise_host::{DiskError, File};
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use xxhash_rust::xxh3::xxh3_64;

const PAGE_BYTES: usize = 4096;
/// The checksums in one node.
const FANOUT: u64 = PAGE_BYTES as u64 / 8;
const LEVELS: u32 = 4;
const SLOT_PAGES: u64 = 2 * LEVELS as u64;
const HEADER_COPIES: u64 = 2;
const MAGIC: u64 = u64::from_le_bytes(*b"chainkvE");
/// The same in both formats, which differ only in what redb holds.
const VERSION: u64 = 2;
/// An odd number, so that every line can be reached from every level.
const CACHED_NODES: usize = 16_383;

struct Header {
    generation: u64,
    virtual_size: u64,
    root: u64,
    redb: Vec<u8>,
}

impl Header {
    /// `None` for a copy that is torn, rotten or of another format.
    fn read(file: &dyn File, copy: u64) -> Result<Option<Header>, DiskError> {
        let mut words = [[0; 8]; 64];
        match file.read(copy * PAGE_BYTES as u64, words.as_flattened_mut()) {
            Err(DiskError::PastEnd) => return Ok(None),
            read => read?,
        }
        let [magic, version, generation, virtual_size, root, .., checksum] =
            words.map(u64::from_le_bytes);
        let expected = [MAGIC, VERSION, xxh3_64(words[..63].as_flattened())];
        let header = Header { generation, virtual_size, root, redb: words[8..48].concat() };
        Ok(([magic, version, checksum] == expected).then_some(header))
    }
}

/// A node's place in the file, and its bytes.
type Node = (u64, Vec<u8>);

pub(crate) struct Pages {
    file: Arc<dyn File>,
    root: u64,
    /// redb changes it even if it only reads. That stays in memory.
    header: Mutex<Header>,
    /// A direct-mapped cache.
    nodes: Mutex<Vec<Node>>,
    /// The first failure. redb swallows some, and after others stops its IO without saying why.
    pub(crate) failure: Arc<OnceLock<StorageError>>,
}

impl Pages {
    /// `None` unless the file has a sound header of these formats.
    pub(crate) fn open(file: Arc<dyn File>) -> Result<Option<Pages>, DiskError> {
        let copies = [Header::read(&*file, 0)?, Header::read(&*file, 1)?];
        Ok(copies.into_iter().flatten().max_by_key(|it| it.generation).map(|header| Pages {
            file,
            root: header.root,
            header: header.into(),
            nodes: vec![Node::default(); CACHED_NODES].into(),
            failure: Arc::default(),
        }))
    }

    /// The checksum of a data page at level zero, and above that of a node of the level below.
    fn checksum(&self, nodes: &mut [Node], level: u32, index: u64) -> Result<u64, StorageError> {
        if level == LEVELS {
            return Ok(self.root);
        }
        let node = index / FANOUT;
        let place = page_in_group(node * FANOUT.pow(level), 2 * u64::from(level));
        let line = (node * u64::from(LEVELS) + u64::from(level)) as usize % nodes.len();
        if nodes[line].0 != place {
            let (checksum, mut bytes) =
                (self.checksum(nodes, level + 1, node)?, vec![0; PAGE_BYTES]);
            self.read_page(place + (checksum & 1), checksum, &mut bytes)?;
            nodes[line] = (place, bytes);
        }
        Ok(u64::from_le_bytes(nodes[line].1.as_chunks().0[(index % FANOUT) as usize]))
    }

    /// A checksum has 62 bits of the page's hash, a bit that is always set, and for a node the slot
    /// that holds it. Zero stands for a page that was never written.
    fn read_page(&self, place: u64, checksum: u64, page: &mut [u8]) -> Result<(), StorageError> {
        if checksum == 0 {
            page.fill(0);
            return Ok(());
        }
        let offset = place * PAGE_BYTES as u64;
        match self.file.read(offset, page) {
            Ok(()) if xxh3_64(page) << 2 | 3 == checksum | 1 => Ok(()),
            Ok(()) | Err(DiskError::PastEnd) => {
                Err(StorageError::Damaged(format!("`state` has no sound page at byte {offset}")))
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn page_in_group(group: u64, page: u64) -> u64 {
    HEADER_COPIES + group * (SLOT_PAGES + FANOUT) + page
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// redb's first page holds only its header.
impl StorageBackend for Pages {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(lock(&self.header).virtual_size)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        lock(&self.header).virtual_size = len;
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let Some(first) = (offset / PAGE_BYTES as u64).checked_sub(1) else {
            out.copy_from_slice(&lock(&self.header).redb[..out.len()]);
            return Ok(());
        };
        let read = (first..).zip(out.chunks_mut(PAGE_BYTES)).try_for_each(|(page, bytes)| {
            let checksum = self.checksum(&mut lock(&self.nodes), 0, page)?;
            self.read_page(
                page_in_group(page / FANOUT, SLOT_PAGES + page % FANOUT),
                checksum,
                bytes,
            )
        });
        read.map_err(|error| BackendError::Other(self.failure.get_or_init(|| error).clone().into()))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        if offset > 0 {
            return Err(BackendError::Other("the file is only read".into()));
        }
        lock(&self.header).redb.copy_from_slice(data);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }
}

impl fmt::Debug for Pages {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("checksummed pages")
    }
}
