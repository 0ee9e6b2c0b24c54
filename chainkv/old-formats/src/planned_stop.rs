//! Format 1's record of where the log ended at a planned stop. Each boot removed it.

use crate::layouts;
use chainkv_core::Position;
use reprise_host::{Disk, DiskError};
use xxhash_rust::xxh3::xxh3_64;

/// The position, if there is a sound record. It was never synced, so a torn one is no damage.
pub(crate) fn read(disk: &dyn Disk) -> Result<Option<Position>, DiskError> {
    let file = match disk.open("planned-stop") {
        Err(DiskError::NotFound) => return Ok(None),
        file => file?,
    };
    let mut bytes = vec![0; file.size()? as usize];
    file.read(0, &mut bytes)?;
    let sound = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    Ok(sound.and_then(|(body, _)| layouts::decode::<layouts::Position>(body)).map(Position::from))
}
