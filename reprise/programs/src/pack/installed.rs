//! What is installed on this machine, as far as a plain `program` may see it.
//!
//! A *place* is a path in the simulation, with no link in the directories on its way.

use super::{PackError, local};
use reprise_linux::{Branch, Entry, from_bytes, raw_bytes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

/// Of these, a program sees what every user may read.
const SOFTWARE: [&str; 8] = ["/bin", "/etc", "/lib", "/lib64", "/nix", "/opt", "/sbin", "/usr"];
/// Of these, it sees the directories that packages have made for their servers, empty and writable.
const STATE: [&str; 5] = ["/run", "/var/cache", "/var/lib", "/var/log", "/var/spool"];
/// These describe the machine and not its software.
const OF_THE_MACHINE: [&str; 9] = [
    "/etc/gai.conf",
    "/etc/host.conf",
    "/etc/hostname",
    "/etc/ld.so.cache",
    "/etc/ld.so.preload",
    "/etc/localtime",
    "/etc/machine-id",
    "/etc/mtab",
    "/etc/timezone",
];
/// A directory whose path has only these names holds the files of many packages.
const COMMON_NAMES: [&str; 14] = [
    "bin",
    "etc",
    "lib",
    "lib64",
    "libexec",
    "local",
    "locale",
    "nix",
    "opt",
    "sbin",
    "share",
    "store",
    "usr",
    "x86_64-linux-gnu",
];

pub fn is_common(directory: &str) -> bool {
    directory.split('/').all(|name| name.is_empty() || COMMON_NAMES.contains(&name))
}

pub fn directory_of(place: &str) -> &str {
    place.rsplit_once('/').unwrap_or_default().0
}

/// The rest of a path, if it is that of this directory or of something in it.
pub fn within<'a>(path: &'a str, directory: &str) -> Option<&'a str> {
    path.strip_prefix(directory).filter(|rest| rest.is_empty() || rest.starts_with('/'))
}

pub fn text_of(path: &Path) -> String {
    from_bytes(path.as_os_str().as_bytes())
}

pub fn is_software(place: &str) -> bool {
    SOFTWARE.iter().any(|it| within(place, it).is_some())
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Installed {
    /// Further folders in which programs are installed, by their places.
    pub homes: BTreeMap<String, String>,
}

impl Installed {
    fn path_in_a_home(&self, place: &str) -> Option<String> {
        self.homes.iter().find_map(|(home, path)| Some([path, within(place, home)?].concat()))
    }

    /// Where a place is on this machine.
    pub fn path_of(&self, place: &str) -> PathBuf {
        OsString::from_vec(raw_bytes(self.path_in_a_home(place).as_deref().unwrap_or(place))).into()
    }

    pub fn entry(&self, place: &str) -> Option<Entry> {
        let found = || local::entry_of(&fs::symlink_metadata(self.path_of(place)).ok()?);
        let entry = if self.path_in_a_home(place).is_some() {
            found()?
        } else if self.homes.keys().any(|home| within(home, place).is_some()) {
            return Some(Branch::directory().entry);
        } else if STATE.contains(&directory_of(place)) {
            return found()?.is_directory().then_some(Branch::directory().entry);
        } else if is_software(place) && !OF_THE_MACHINE.contains(&place) {
            found().filter(|it| it.mode & libc::S_IROTH != 0)?
        } else {
            return None;
        };
        let mode = if is_common(place) { entry.mode } else { entry.mode & !0o222 };
        Some(Entry { mode, is_read_only: !entry.is_directory(), ..entry })
    }

    pub fn contents(&self, place: &str, entry: Entry) -> Result<&'static [u8], PackError> {
        local::contents(&self.path_of(place), entry)
    }

    /// A directory comes empty. What this user may not read is not seen.
    pub fn branch(&self, place: &str) -> Option<Branch> {
        let mut entry = self.entry(place)?;
        let contents = self.contents(place, entry).ok()?;
        // Compiling the same program again must not change the build's ID.
        if contents.starts_with(b"\x7fELF") {
            entry.modified = 0;
        }
        Some(Branch { entry, contents, ..Branch::default() })
    }

    pub fn list(&self, directory: &str) -> BTreeMap<String, Entry> {
        if !is_software(directory) && self.path_in_a_home(directory).is_none() {
            return BTreeMap::new();
        }
        self.all_in(directory)
    }

    /// Also has what a program would find there only by its name.
    pub fn all_in(&self, directory: &str) -> BTreeMap<String, Entry> {
        let children =
            fs::read_dir(self.path_of(&format!("{directory}/"))).into_iter().flatten().flatten();
        let with_entry =
            |name: String| self.entry(&format!("{directory}/{name}")).map(|it| (name, it));
        children.filter_map(|it| with_entry(from_bytes(it.file_name().as_bytes()))).collect()
    }
}
