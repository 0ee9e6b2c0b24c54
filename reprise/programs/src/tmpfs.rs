//! A machine's `tmpfs` directories. They lie on its disk, and are emptied before each start.

use crate::description::Machine;
use reprise::{FileTree, PathError};
use std::path::Path;

/// After a power loss, its `scratch` directories are emptied too.
pub fn empty_all(machine: &Machine, disk: &dyn FileTree, is_new: bool) -> Result<(), PathError> {
    let all = machine.tmpfs.iter().chain(machine.scratch.iter().filter(|_| is_new));
    let mut used = all.filter(|path| disk.peek(path).is_some());
    used.try_for_each(|directory| empty(machine, disk, directory.trim_end_matches('/')))
}

/// Leaves what the description itself has put or mounted there.
fn empty(machine: &Machine, disk: &dyn FileTree, directory: &str) -> Result<(), PathError> {
    for (name, _) in disk.list(directory)? {
        let path = format!("{directory}/{name}");
        let Some(found) = disk.peek(&path).filter(|_| !machine.volumes.contains(&path)) else {
            continue;
        };
        let stays = found.attributes.origin.is_some()
            || machine.files.keys().any(|it| Path::new(it).starts_with(&path));
        if found.is_directory {
            empty(machine, disk, &path)?;
        }
        match found.is_directory {
            _ if stays => {}
            true => disk.remove_directory(&path)?,
            false => disk.remove_file(&path)?,
        }
    }
    Ok(())
}
