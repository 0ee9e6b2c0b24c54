//! One number that outlasts a power cut.

use reprise::{Disk, DiskError};

/// The number that was last saved, or zero.
pub fn load(disk: &dyn Disk) -> Result<u64, DiskError> {
    let mut bytes = [0; 8];
    match disk.open("highest") {
        Err(DiskError::NotFound) => {}
        file => file?.read(0, &mut bytes)?,
    }
    Ok(u64::from_le_bytes(bytes))
}

/// Replaces the whole file, since a write in place could be torn.
pub fn save(disk: &dyn Disk, number: u64) -> Result<(), DiskError> {
    let file = disk.create("highest.new")?;
    file.write(0, &number.to_le_bytes())?;
    file.sync()?;
    disk.rename("highest.new", "highest")?;
    disk.sync()
}
