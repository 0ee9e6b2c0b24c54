//! The copy in which a revision is built. Of earlier bases it has only caches, such as cargo's `target`.

use super::base::output;
use anyhow::{Context as _, Result};
use reprise_driver::runner::copies::{
    folder_for, link_neighbours, name_for, remove_all_but_caches,
};
use reprise_driver::runner::{forget_repository, git};
use std::fs::{self, File};
use std::io::ErrorKind;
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
        let (folder, _temporary) = folder_for("base", repository)?;
        let lock = File::create(folder.with_extension("lock"))?;
        lock.lock()?;
        match fs::read_to_string(folder.join(ACCEPTED)) {
            Ok(last) if last == commit => {}
            // All files get new dates, so cargo repeats every step that may read one without saying so.
            Ok(_) => remove_all_but_caches(&folder.join("source"))?,
            // A step that is not repeated cannot be traced, so only an accepted build leaves its outputs.
            Err(_) => remove_folder(&folder)?,
        }
        let _ = fs::remove_file(folder.join(ACCEPTED));
        fs::create_dir_all(&folder)?;
        let began = tempfile::tempfile_in(&folder)?.metadata()?.modified()?;
        let it = Checkout { folder, began, repository, commit, _lock: lock, _temporary };
        fs::create_dir_all(it.copy_of(repository))?;
        link_neighbours(repository, |path| it.copy_of(path))?;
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
        // A description's `build` command keeps its compiled dependencies among the files.
        let others = in_copy(&["ls-files", "--others", "--directory", "--full-name", "-z"])?;
        for other in others.split_terminator('\0').map(|name| copy.join(name)) {
            let other = other.components().as_path();
            remove_all_but_caches(other)
                .with_context(|| format!("cannot remove {}", other.display()))?;
        }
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

/// It follows no link.
fn remove_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
