//! A Bloom filter, which spares a lookup nearly all the tables that lack its key.
//!
//! All of a key's bits lie in one block, so asking costs one cache miss. Filters are saved, so the
//! hash is part of the file's format.

use xxhash_rust::xxh3::xxh3_128;

const BLOCK_BYTES: usize = 32;
/// Two bytes a key, which gives fewer than one false positive in 400.
const KEYS_PER_BLOCK: usize = 16;

/// A key, hashed once for all filters: 64 bits choose a block, and each further byte a bit in it.
#[derive(Clone, Copy)]
pub struct Fingerprint {
    block: u64,
    bits: [u8; 8],
}

impl Fingerprint {
    pub fn of(key: &[u8]) -> Fingerprint {
        let hash = xxh3_128(key);
        Fingerprint { block: hash as u64, bits: ((hash >> 64) as u64).to_le_bytes() }
    }

    /// Its bits in a filter of this size, each as the index of a byte and a mask.
    fn places(self, filter_bytes: usize) -> [(usize, u8); 8] {
        let block = (self.block % (filter_bytes / BLOCK_BYTES) as u64) as usize;
        self.bits.map(|bit| (block * BLOCK_BYTES + usize::from(bit / 8), 1 << (bit % 8)))
    }
}

/// The filter of these keys.
pub fn build(keys: &[Fingerprint]) -> Vec<u8> {
    let mut filter = vec![0; (keys.len() / KEYS_PER_BLOCK + 1) * BLOCK_BYTES];
    for key in keys {
        for (byte, mask) in key.places(filter.len()) {
            filter[byte] |= mask;
        }
    }
    filter
}

pub fn may_hold(filter: &[u8], key: Fingerprint) -> bool {
    key.places(filter.len()).iter().all(|&(byte, mask)| filter[byte] & mask != 0)
}

#[test]
fn it_holds_its_keys_and_few_others() {
    let keys: Vec<_> = (0..200_000u32).map(|key| Fingerprint::of(&key.to_le_bytes())).collect();
    let (ours, others) = keys.split_at(100_000);
    let filter = build(ours);
    let may_hold = |key: &&Fingerprint| may_hold(&filter, **key);
    assert_eq!(ours.iter().filter(may_hold).count(), ours.len());
    assert!(others.iter().filter(may_hold).count() < others.len() / 400);
}
