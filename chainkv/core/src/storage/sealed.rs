//! Files that hold one value, followed by its checksum.

use crate::codec::{self, Decode, Encode};
use alloc::vec;
use alloc::vec::Vec;
use reprise_host::{DiskError, File};
use xxhash_rust::xxh3::xxh3_64;

pub(super) fn write(file: &dyn File, value: &impl Encode) -> Result<(), DiskError> {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    file.write(0, &bytes)
}

/// The value, or `None` if the file is damaged on its device.
pub(super) fn read<T: for<'a> Decode<'a>>(file: &dyn File) -> Result<Option<T>, DiskError> {
    file.drop_cache()?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read(0, &mut bytes)?;
    let body = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    Ok(body.and_then(|(body, _)| codec::decode(body)))
}
