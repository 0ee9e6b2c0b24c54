//! Which machine's disk has each shared folder in a run. See journal/shared-folders.md.

use crate::description::{Folder, Machine, Mounted};
use crate::loaded::loaded;
use reprise_host::NodeId;
use reprise_linux::Mount;

/// The setting that picks a folder's keeper, if several nodes can write to it.
pub const KEEPER: &str = "folder_keeper";
/// Every number of nodes up to ten divides the count of its values.
pub const KEEPER_MAX: u64 = 2519;

/// The mounts of a command that runs on a machine, under that setting's value.
pub fn mounts(command: &Machine, machine: NodeId, keeper: u64) -> Vec<Mount> {
    let mount = |Mounted { place, folder, is_read_only }: &Mounted| {
        let own = Mount {
            place: place.clone(),
            keeper: machine,
            keepers_place: place.clone(),
            contents: (command.root, place.clone()),
            is_shared: false,
            is_read_only: *is_read_only,
        };
        let Some(folder) = *folder else { return own };
        let Folder { root, ref keepers, is_shared } = loaded().description.folders[folder];
        let (keeper, keepers_place) = keepers[keeper as usize % keepers.len()].clone();
        Mount { keeper, keepers_place, contents: (root, Folder::CONTENTS.into()), is_shared, ..own }
    };
    command.mounts.iter().map(mount).collect()
}
