//! Saving files so that neither a full disk nor a power cut loses the old contents or the new.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

/// Writes a file, and any directories that it needs. If this fails, the old contents are intact.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let former = fs::metadata(path).ok();
    if former.as_ref().is_some_and(|it| !it.is_file()) {
        // Such as /dev/stdout.
        return fs::write(path, contents);
    }
    // A link stays, and its file is replaced.
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let draft = draft(&path, contents)?;
    if let Some(former) = former {
        // Renaming would ignore that the file is read-only.
        File::options().write(true).open(&path)?;
        draft.as_file().set_permissions(former.permissions())?;
    }
    draft.persist(&path)?;
    sync_folder_of(&path)
}

/// Writes a file without replacing a different one, and returns its path. If the name is taken, it
/// gets a suffix that is made from the contents.
pub fn add(path: &Path, contents: &[u8]) -> io::Result<PathBuf> {
    let mut name = path.file_stem().unwrap_or_default().to_owned();
    name.push(format!("-{:08x}.", xxh3_64(contents) as u32));
    name.push(path.extension().unwrap_or_default());
    for path in [path.to_owned(), path.with_file_name(name)] {
        let absolute = std::path::absolute(&path)?;
        match draft(&absolute, contents)?.persist_noclobber(&absolute) {
            Ok(_) => {}
            Err(taken) if taken.error.kind() != ErrorKind::AlreadyExists => return Err(taken.error),
            Err(_) if fs::read(&path).is_ok_and(|it| it == contents) => {
                File::open(&path)?.sync_all()?
            }
            Err(_) => continue,
        }
        return sync_folder_of(&absolute).map(|()| path);
    }
    Err(ErrorKind::AlreadyExists.into())
}

/// A synced file beside the absolute `path`.
fn draft(path: &Path, contents: &[u8]) -> io::Result<NamedTempFile> {
    let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let missing: Vec<_> = folder.ancestors().take_while(|it| !it.exists()).collect();
    fs::create_dir_all(folder)?;
    missing.into_iter().try_for_each(sync_folder_of)?;
    let mut draft =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder)?;
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
