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
/// A dynamic linker searches by itself those of these that its distribution uses.
pub const LIBRARY_DIRECTORIES: [&str; 6] = [
    "/lib/x86_64-linux-gnu",
    "/usr/lib/x86_64-linux-gnu",
    "/lib64",
    "/usr/lib64",
    "/lib",
    "/usr/lib",
];
/// It prefers these, but knows them only from its cache, which a build leaves out.
pub const LOCAL_LIBRARIES: [&str; 2] = ["/usr/local/lib", "/usr/local/lib/x86_64-linux-gnu"];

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
    /// Folders whose libraries stand in for the installed ones.
    pub library_path: Vec<String>,
}

fn os_path(path: &str) -> PathBuf {
    OsString::from_vec(raw_bytes(path)).into()
}

fn names_in(directory: PathBuf) -> impl Iterator<Item = String> {
    let children = fs::read_dir(directory).into_iter().flatten().flatten();
    children.map(|it| from_bytes(it.file_name().as_bytes()))
}

/// The dynamic linker itself is never searched for.
fn is_library(name: &str) -> bool {
    (name.ends_with(".so") || name.contains(".so.")) && !name.starts_with("ld-")
}

impl Installed {
    fn path_in_a_home(&self, place: &str) -> Option<String> {
        self.homes.iter().find_map(|(home, path)| Some([path, within(place, home)?].concat()))
    }

    fn own_path(&self, place: &str) -> PathBuf {
        os_path(self.path_in_a_home(place).as_deref().unwrap_or(place))
    }

    /// The library that shows at a place where the dynamic linker looks, if on this machine it would
    /// find that one first. So it makes no difference how a program comes to load it.
    fn preferred_library(&self, place: &str) -> Option<PathBuf> {
        let (directory, name) = place.rsplit_once('/').filter(|it| is_library(it.1))?;
        let own = self.own_path(place).canonicalize().ok();
        let is_usual = LIBRARY_DIRECTORIES.contains(&directory);
        // A program's run path may name any other folder of software.
        let is_shown = is_software(place) || self.path_in_a_home(place).is_some();
        (is_usual || is_shown && own.is_some() && name.starts_with("lib")).then_some(())?;
        let local = LOCAL_LIBRARIES.into_iter().filter(|_| is_usual);
        let folders = self.library_path.iter().map(String::as_str).chain(local);
        let first = folders.map(|it| os_path(&format!("{it}/{name}"))).find(|it| it.is_file())?;
        first.canonicalize().ok().filter(|it| Some(it) != own.as_ref())
    }

    /// The names of the libraries in `library_path`.
    pub fn given_libraries(&self) -> impl Iterator<Item = String> {
        self.library_path.iter().flat_map(|it| names_in(os_path(it))).filter(|it| is_library(it))
    }

    /// Where a place is on this machine.
    pub fn path_of(&self, place: &str) -> PathBuf {
        self.preferred_library(place).unwrap_or_else(|| self.own_path(place))
    }

    pub fn entry(&self, place: &str) -> Option<Entry> {
        let found = || local::entry_of(&fs::symlink_metadata(self.own_path(place)).ok()?);
        let entry = if self.preferred_library(place).is_some() {
            return Some(Branch::read_only(&[]).entry);
        } else if self.path_in_a_home(place).is_some() {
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
        let local = LOCAL_LIBRARIES.into_iter().flat_map(|it| names_in(it.into()));
        let preferred =
            LIBRARY_DIRECTORIES.contains(&directory).then(|| self.given_libraries().chain(local));
        let names = names_in(self.own_path(&format!("{directory}/")))
            .chain(preferred.into_iter().flatten());
        let with_entry =
            |name: String| self.entry(&format!("{directory}/{name}")).map(|it| (name, it));
        names.filter_map(with_entry).collect()
    }
}
