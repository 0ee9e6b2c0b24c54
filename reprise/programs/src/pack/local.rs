//! Reading this machine's files. What is read stays for the life of the process.

use super::PackError;
use reprise_linux::{Branch, Entry, from_bytes};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Smaller files are copied, since a process can have only so many mappings.
const MAPPED_BYTES_MIN: u64 = 256 << 10;

/// It holds earlier builds, so a folder that included it would give another build each time.
const STATE_FOLDER: &str = ".reprise";

/// How a folder is copied.
#[derive(Clone, Copy, PartialEq)]
pub enum Copying {
    /// With its links, modes and times.
    Exactly,
    /// With what its links lead to, and without what differs between two checkouts of a project.
    Contents { is_read_only: bool, keeps_times: bool },
}

pub fn unreadable(path: &Path) -> impl Fn(io::Error) -> PackError {
    |error| PackError::Unreadable(path.into(), error)
}

#[allow(unsafe_code, reason = "a root of gigabytes must not be copied into memory")]
pub fn read(path: &Path) -> Result<&'static [u8], PackError> {
    let read = || -> io::Result<&'static [u8]> {
        if fs::metadata(path)?.len() < MAPPED_BYTES_MIN {
            // An ELF file must be aligned to be read in place, and the allocator aligns enough.
            return Ok(fs::read(path)?.leak());
        }
        // SAFETY: as for any compiler or linker, an input must not change during the build.
        Ok(Box::leak(Box::new(unsafe { memmap2::Mmap::map(&File::open(path)?)? })))
    };
    read().map_err(unreadable(path))
}

/// `None` for a device, a socket or a pipe. A directory gets no time, since that changes whenever
/// anything is put in it.
pub fn entry_of(found: &Metadata) -> Option<Entry> {
    let time = (found.mtime().max(0) as u64).saturating_mul(1_000_000_000);
    let modified = if found.is_file() { time } else { 0 };
    (found.is_file() || found.is_dir() || found.is_symlink()).then_some(Entry {
        mode: found.mode(),
        modified,
        is_read_only: false,
    })
}

/// A file's bytes, or a link's target.
pub fn contents(path: &Path, entry: Entry) -> Result<&'static [u8], PackError> {
    if entry.is_link() {
        return Ok(fs::read_link(path)
            .map_err(unreadable(path))?
            .into_os_string()
            .into_vec()
            .leak());
    }
    if entry.is_directory() { Ok(&[]) } else { read(path) }
}

/// A file, or a folder with all that is in it.
pub fn copy(path: &Path, how: Copying) -> Result<Branch, PackError> {
    let special =
        || PackError::Invalid(format!("{} is neither a file nor a folder", path.display()));
    let real = path.canonicalize().map_err(unreadable(path))?;
    if real.is_dir()
        && (real.parent().is_none() || real.starts_with("/proc") || real.starts_with("/sys"))
    {
        let problem = "has the files of this machine's kernel; name only the files that are needed";
        return Err(PackError::Invalid(format!("{} {problem}", path.display())));
    }
    copy_unless_special(&real, how)?.ok_or_else(special)
}

fn copy_unless_special(path: &Path, how: Copying) -> Result<Option<Branch>, PackError> {
    let mut found = fs::symlink_metadata(path).map_err(unreadable(path))?;
    if found.is_symlink() && how != Copying::Exactly && leads_onward(path) {
        found = fs::metadata(path).map_err(unreadable(path))?;
    }
    let Some(mut entry) = entry_of(&found) else { return Ok(None) };
    if let Copying::Contents { is_read_only, keeps_times } = how {
        let permissions = match entry.mode & 0o100 {
            _ if is_read_only => 0o555,
            0 => 0o644,
            _ => 0o755,
        };
        let modified = if keeps_times { entry.modified } else { 0 };
        entry = Entry { mode: entry.mode & libc::S_IFMT | permissions, modified, is_read_only };
    }
    let mut branch = Branch { entry, contents: contents(path, entry)?, ..Branch::default() };
    if how == Copying::Exactly && !found.is_dir() && found.nlink() > 1 {
        branch.identity = Some([found.dev(), found.ino()]);
    }
    if entry.is_directory() {
        for child in fs::read_dir(path).map_err(unreadable(path))? {
            let child = child.map_err(unreadable(path))?;
            let name = from_bytes(child.file_name().as_bytes());
            if name == STATE_FOLDER {
                continue;
            }
            branch.children.extend(copy_unless_special(&child.path(), how)?.map(|it| (name, it)));
        }
    }
    Ok(Some(branch))
}

/// Whether a link leads to something, and not back to a folder through which it was reached.
fn leads_onward(link: &Path) -> bool {
    let mut passed = link.ancestors().skip(1).filter_map(|it| it.canonicalize().ok());
    link.canonicalize().is_ok_and(|target| !passed.any(|it| it.starts_with(&target)))
}
