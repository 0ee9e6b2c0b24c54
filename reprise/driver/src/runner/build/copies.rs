//! What the copies of a repository have in common, whether they hold a base or a patch.

use super::BuildError;
use super::error::At;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// Where a repository's copy for some `purpose` is built. In a cache it lasts, so that the next needs
/// less compiling. Otherwise it goes with the `TempDir`.
///
/// It is never in the working tree, where it would get the change's `.cargo/config.toml` and the like.
/// Nor is it in the state directory, since whatever uploads that would follow its links to the rest of
/// the machine.
pub fn folder_for(
    purpose: &str,
    repository: &Path,
) -> Result<(PathBuf, Option<TempDir>), BuildError> {
    let is_outside = |path: &PathBuf| {
        let existing = path.ancestors().find_map(|outer| outer.canonicalize().ok());
        path.is_absolute() && existing.is_some_and(|real| !real.starts_with(repository))
    };
    let make_in = |cache: &Path| {
        let folder = cache.join("reprise").join(purpose).join(name_for(repository));
        fs::create_dir_all(&folder).and_then(|()| folder.canonicalize())
    };
    let named = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let caches = named.into_iter().chain(std::env::home_dir().map(|home| home.join(".cache")));
    if let Some(folder) = caches.filter(is_outside).find_map(|cache| make_in(&cache).ok()) {
        return Ok((folder, None));
    }
    let place = [std::env::temp_dir(), "/tmp".into()].into_iter().find(is_outside);
    let advice = "set XDG_CACHE_HOME to a folder outside the repository";
    let place = place.ok_or(BuildError::Workspace(advice.into()))?;
    let temporary = TempDir::with_prefix_in("reprise-", &place).at(&place)?;
    Ok((make_in(temporary.path()).at(&place)?, Some(temporary)))
}

/// A file's name that stands for a path.
pub fn name_for(path: &Path) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_encoded_bytes()))
}

/// A dependency on `../library` must find it at the same distance from the copy. `copy_of` gives the
/// counterpart of an absolute path.
pub fn link_neighbours(repository: &Path, copy_of: impl Fn(&Path) -> PathBuf) -> io::Result<()> {
    let outer_folders = repository.ancestors().skip(1).filter_map(|outer| fs::read_dir(outer).ok());
    for entry in outer_folders.flatten() {
        let neighbour = entry?.path();
        if copy_of(&neighbour).symlink_metadata().is_err() {
            std::os::unix::fs::symlink(&neighbour, copy_of(&neighbour))?;
        }
    }
    Ok(())
}

/// Whether a folder says that it is a cache, as cargo's `target` does.
pub(super) fn is_cache(folder: &Path) -> bool {
    folder.join("CACHEDIR.TAG").exists()
}

/// Removes a file, or a folder but for the caches in it. It follows no link.
pub fn remove_all_but_caches(path: &Path) -> io::Result<()> {
    if !path.symlink_metadata()?.is_dir() {
        return fs::remove_file(path);
    } else if is_cache(path) {
        return Ok(());
    }
    fs::read_dir(path)?.try_for_each(|entry| remove_all_but_caches(&entry?.path()))?;
    match fs::remove_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
        removed => removed,
    }
}
