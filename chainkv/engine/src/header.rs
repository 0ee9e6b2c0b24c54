//! The header, whose writing commits a checkpoint.
//!
//! Both copies are written, one after the other, with a sync after each. So a power loss tears at
//! most one, and once a checkpoint has returned, rot in one cannot bring back an older state.

use crate::checksums::Checksum;
use crate::layout::{HEADER_COPIES, header_offset, read_written};
use chainkv_core::engine::StorageError;
use reprise_host::File;
use xxhash_rust::xxh3::xxh3_64;

/// The length of redb's header, which is all that it keeps in its first page.
pub const REDB_HEADER_BYTES: usize = 320;

/// Every version keeps the magic, the version, the length and the final checksum where they are.
const MAGIC: [u8; 8] = *b"chainkvE";
const VERSION: u64 = 2;
const ENCODED_BYTES: usize = 512;
const REDB_HEADER_AT: usize = 64;
const CHECKSUM_AT: usize = ENCODED_BYTES - 8;

/// All that is needed to find and verify one checkpoint.
#[derive(Clone, PartialEq, Eq)]
pub struct Header {
    /// The number of checkpoints made in this file.
    pub generation: u64,
    /// The length of the file as redb sees it.
    pub virtual_size: u64,
    /// The root of the checksum tree.
    pub root: Checksum,
    /// redb's own header.
    pub redb: [u8; REDB_HEADER_BYTES],
}

impl Header {
    /// The state of an empty file.
    pub const EMPTY: Header = Header {
        generation: 0,
        virtual_size: 0,
        root: Checksum::UNWRITTEN,
        redb: [0; REDB_HEADER_BYTES],
    };

    /// Finds the newest sound copy, and mends the other if it is torn, rotten or behind.
    pub fn recover(file: &dyn File) -> Result<Header, StorageError> {
        // The last process may have left a copy unsynced, or in the cache alone after a failed
        // sync.
        file.sync()?;
        file.drop_cache()?;
        let mut copies = Vec::new();
        for copy in 0..HEADER_COPIES {
            let mut bytes = [0; ENCODED_BYTES];
            read_written(file, header_offset(copy), &mut bytes)?;
            copies.push(Header::decode(&bytes)?);
        }
        let newest = copies.iter().flatten().max_by_key(|header| header.generation);
        let newest = newest.ok_or_else(|| {
            StorageError::Damaged("both copies of the engine's header fail their checksum".into())
        })?;
        for (copy, header) in copies.iter().enumerate() {
            if header.as_ref() != Some(newest) {
                newest.save_copy(file, copy)?;
            }
        }
        Ok(newest.clone())
    }

    /// Makes this the file's state. All that it refers to must be durable already.
    pub fn save(&self, file: &dyn File) -> Result<(), StorageError> {
        (0..HEADER_COPIES).try_for_each(|copy| self.save_copy(file, copy))
    }

    fn save_copy(&self, file: &dyn File, copy: usize) -> Result<(), StorageError> {
        file.write(header_offset(copy), &self.encode())?;
        Ok(file.sync()?)
    }

    fn encode(&self) -> [u8; ENCODED_BYTES] {
        let mut bytes = [0; ENCODED_BYTES];
        let numbers = [VERSION, self.generation, self.virtual_size, self.root.0];
        bytes[..8].copy_from_slice(&MAGIC);
        bytes[8..40].copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        bytes[REDB_HEADER_AT..][..REDB_HEADER_BYTES].copy_from_slice(&self.redb);
        let checksum = xxh3_64(&bytes[..CHECKSUM_AT]);
        bytes[CHECKSUM_AT..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Returns `None` for a torn or rotten copy.
    fn decode(bytes: &[u8; ENCODED_BYTES]) -> Result<Option<Header>, StorageError> {
        let (words, _) = bytes.as_chunks::<8>();
        let number = |word: usize| u64::from_le_bytes(words[word]);
        if words[0] != MAGIC || number(CHECKSUM_AT / 8) != xxh3_64(&bytes[..CHECKSUM_AT]) {
            return Ok(None);
        }
        if number(1) != VERSION {
            return Err(StorageError::Foreign(format!(
                "the engine's file has format {}, and this program reads only format {VERSION}",
                number(1)
            )));
        }
        Ok(Some(Header {
            generation: number(2),
            virtual_size: number(3),
            root: Checksum(number(4)),
            redb: *bytes[REDB_HEADER_AT..].first_chunk().expect("redb's header fits in ours"),
        }))
    }
}
