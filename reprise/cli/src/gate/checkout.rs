//! The copy in which a revision is built. Of earlier bases it has only cargo's `target` folder.

use super::base::output;
use anyhow::{Context as _, Result};
use reprise_driver::runner::{forget_repository, git};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::{Component, Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;
use tempfile::TempDir;

/// These say where cargo writes.
const OUTPUT_VARIABLES: [&str; 3] =
    ["CARGO_BUILD_BUILD_DIR", "CARGO_BUILD_TARGET_DIR", "CARGO_TARGET_DIR"];
/// The file that names the last commit, if its build was accepted.
const ACCEPTED: &str = "accepted";

pub struct Checkout<'a> {
    pub folder: PathBuf,
    pub began: SystemTime,
    repository: &'a Path,
    commit: &'a str,
    _lock: File,
    _temporary: Option<TempDir>,
}

impl<'a> Checkout<'a> {
    pub fn make(repository: &'a Path, commit: &'a str) -> Result<Checkout<'a>> {
        let (folder, _temporary) = folder_for(repository)?;
        let lock = File::create(folder.with_extension("lock"))?;
        lock.lock()?;
        match fs::read_to_string(folder.join(ACCEPTED)) {
            Ok(last) if last == commit => {}
            // All files get new dates, so cargo repeats every step that may read one without saying so.
            Ok(_) => remove_folder(&folder.join("source"))?,
            // A step that is not repeated cannot be traced, so only an accepted build leaves its outputs.
            Err(_) => remove_folder(&folder)?,
        }
        let _ = fs::remove_file(folder.join(ACCEPTED));
        fs::create_dir_all(&folder)?;
        let began = tempfile::tempfile_in(&folder)?.metadata()?.modified()?;
        let it = Checkout { folder, began, repository, commit, _lock: lock, _temporary };
        fs::create_dir_all(it.copy_of(repository))?;
        // A dependency on `../library` must find it at the same distance from the copy.
        for outer in repository.ancestors().skip(1) {
            for neighbour in fs::read_dir(outer).into_iter().flatten() {
                let neighbour = neighbour?.path();
                if it.copy_of(&neighbour).symlink_metadata().is_err() {
                    symlink(&neighbour, it.copy_of(&neighbour))?;
                }
            }
        }
        it.check_out(repository, commit, &it.copy_of(repository))?;
        Ok(it)
    }

    pub fn copy_of(&self, path: &Path) -> PathBuf {
        self.folder.join("source/files").join(path.strip_prefix("/").unwrap_or(path))
    }

    /// Keeps a compilation of the copy away from the repository, and from the change's outputs.
    pub fn separate(&self, make: &mut Command, is_package: bool) {
        forget_repository(make);
        let own = self.folder.join("target");
        for name in OUTPUT_VARIABLES {
            let Some(given) = std::env::var_os(name).map(PathBuf::from) else { continue };
            let climbs = given.components().any(|it| it == Component::ParentDir);
            // A description may name its programs by their place in the repository.
            if given.starts_with(self.repository) && !climbs {
                make.env(name, self.copy_of(&given));
            } else if given.is_absolute() || climbs {
                make.env(name, &own);
            }
        }
        if is_package {
            make.env("CARGO_TARGET_DIR", own);
        }
    }

    /// Lets the next base use what was compiled for this one.
    pub fn accept(self) -> Result<()> {
        Ok(fs::write(self.folder.join(ACCEPTED), self.commit)?)
    }

    /// Makes `copy` hold a commit's files, those of its submodules, and no others. The repository is only
    /// read: each copy has an index of its own.
    fn check_out(&self, repository: &Path, commit: &str, copy: &Path) -> Result<()> {
        fs::create_dir_all(copy)?;
        let in_copy = |words: &[&str]| {
            let mut git = git(repository);
            git.env("GIT_INDEX_FILE", self.folder.join(format!("source/{}.index", name_for(copy))));
            for setting in ["fsmonitor", "sparseCheckout", "splitIndex"] {
                git.arg("-c").arg(format!("core.{setting}=false"));
            }
            output(git.arg("--work-tree").arg(copy).args(words))
        };
        in_copy(&["read-tree", "--reset", "-u", "--no-recurse-submodules", commit])?;
        in_copy(&["clean", "-ffdxq"])?;
        let entries = output(git(repository).args(["ls-tree", "-r", "-z", commit]))?;
        let links = entries.split('\0').filter_map(|it| it.strip_prefix("160000 commit "));
        for (commit, path) in links.filter_map(|it| it.split_once('\t')) {
            if let Some(submodule) = submodule(repository, path, commit)? {
                self.check_out(&submodule, commit, &copy.join(path))
                    .with_context(|| format!("submodule {path}"))?;
            }
        }
        Ok(())
    }
}

/// The submodule that was at `path`, if it is checked out. The change may have moved it.
fn submodule(repository: &Path, path: &str, commit: &str) -> Result<Option<PathBuf>> {
    let entries = output(git(repository).args(["ls-files", "--stage", "-z"]))?;
    let paths = entries.split('\0').filter_map(|it| it.strip_prefix("160000 ")?.split_once('\t'));
    let is_present = |it: &PathBuf| it.join(".git").exists();
    let mut present = paths.map(|(_, path)| repository.join(path)).filter(is_present);
    let moved = || present.find(|it| output(git(it).args(["cat-file", "-e", commit])).is_ok());
    Ok(Some(repository.join(path)).filter(is_present).or_else(moved))
}

/// Where a repository's bases are built. In a cache it lasts, so that the next needs less compiling.
///
/// It is never in the working tree, where it would get the change's `.cargo/config.toml` and the like.
/// Nor is it in the state directory, since whatever uploads that would follow its links to the rest of
/// the machine.
fn folder_for(repository: &Path) -> Result<(PathBuf, Option<TempDir>)> {
    let is_outside = |path: &PathBuf| {
        let existing = path.ancestors().find_map(|it| it.canonicalize().ok());
        path.is_absolute() && existing.is_some_and(|it| !it.starts_with(repository))
    };
    let make_in = |cache: &Path| {
        let folder = cache.join("reprise/base").join(name_for(repository));
        fs::create_dir_all(&folder).and_then(|()| folder.canonicalize())
    };
    let named = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let caches = named.into_iter().chain(std::env::home_dir().map(|it| it.join(".cache")));
    if let Some(folder) = caches.filter(is_outside).find_map(|it| make_in(&it).ok()) {
        return Ok((folder, None));
    }
    let place = [std::env::temp_dir(), "/tmp".into()].into_iter().find(is_outside);
    let place = place.context("set XDG_CACHE_HOME to a folder outside the repository")?;
    let temporary = TempDir::with_prefix_in("reprise-", place)?;
    Ok((make_in(temporary.path())?, Some(temporary)))
}

fn name_for(path: &Path) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_encoded_bytes()))
}

/// It follows no link.
fn remove_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
