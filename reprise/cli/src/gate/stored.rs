//! The build that a state directory has stored for each commit.
//!
//! A commit that is compiled again gets today's tools and libraries, and so shares any bug that came with
//! them. So its first build stands for it. See journal/the-build-of-a-commit.md.

use super::base::{changes_since, directory_of, output, top_of};
use crate::Context;
use crate::build_choice::BuildChoice;
use anyhow::{Context as _, Result};
use reprise_driver::file::replace;
use reprise_driver::runner::{Build, BuildId, git};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::SystemTime;

/// The place of one commit's build of one package or description.
pub(super) struct Shelf(PathBuf);

#[derive(Serialize, Deserialize)]
struct Record {
    build: BuildId,
    is_checked: bool,
}

pub(super) struct StoredBuild {
    pub build: Build,
    /// Whether a traced compilation has shown that the commit reads no edited file outside its repository.
    /// A build of the working tree may have such an edit in it.
    pub is_checked: bool,
}

impl Shelf {
    /// That of the package or description from which `head` was made.
    pub fn of(cx: &Context, commit: &str, choice: &BuildChoice, head: &Build) -> Result<Shelf> {
        let subject = match description_of(choice) {
            // Such a build holds the simulator of the version that packed it.
            Some(path) => format!("{path} {}", env!("CARGO_PKG_VERSION")),
            None => head.package().context("add --system FILE, or name the base by its build")?,
        };
        let name = format!("{commit}-{:016x}", xxhash_rust::xxh3::xxh3_64(subject.as_bytes()));
        Ok(Shelf(cx.directory().join("builds/.commits").join(name)))
    }

    /// There is none if it has been deleted or damaged.
    pub fn get(&self, cx: &Context) -> Option<StoredBuild> {
        let Record { build, is_checked } =
            serde_json::from_slice(&std::fs::read(&self.0).ok()?).ok()?;
        Some(StoredBuild { build: cx.find_build(build.as_str()).ok()?, is_checked })
    }

    pub fn put(&self, StoredBuild { build, is_checked }: &StoredBuild) -> Result<()> {
        let record = Record { build: build.id().clone(), is_checked: *is_checked };
        replace(&self.0, &serde_json::to_vec(&record)?)
            .with_context(|| format!("cannot write {}", self.0.display()))
    }
}

/// A working tree whose tracked files were those of a commit when its compilation began.
pub struct UneditedTree {
    commit: String,
    began: SystemTime,
}

impl UneditedTree {
    /// Call it before compiling. There is none outside a repository.
    pub fn find(choice: &BuildChoice) -> Option<UneditedTree> {
        let is_compiled = choice.build.is_none() && choice.patches.is_empty();
        let (commit, _) = is_compiled.then(|| unedited_commit(choice))??;
        // Files are dated by a coarser clock than the program's.
        let began = tempfile::tempfile().ok()?.metadata().ok()?.modified().ok()?;
        Some(UneditedTree { commit, began })
    }

    /// Stores its build as the commit's, unless that has one, or the tree had more than the commit.
    pub fn store(self, cx: &Context, choice: &BuildChoice, build: &Build) -> Result<()> {
        let is_output = |file: &PathBuf| {
            let written = file.symlink_metadata().and_then(|metadata| metadata.modified());
            written.is_ok_and(|written| written >= self.began)
        };
        let state = cx.directory().canonicalize()?;
        let is_same = unedited_commit(choice).is_some_and(|(commit, untracked)| {
            commit == self.commit
                && untracked.iter().all(|file| is_output(file) || file.starts_with(&state))
        });
        let shelf = Shelf::of(cx, &self.commit, choice, build)?;
        if is_same && shelf.get(cx).is_none() {
            shelf.put(&StoredBuild { build: build.clone(), is_checked: false })?;
        }
        Ok(())
    }
}

/// The commit that is checked out, unless a tracked file has been edited, and the untracked files.
pub(super) fn unedited_commit(choice: &BuildChoice) -> Option<(String, Vec<PathBuf>)> {
    let top = top_of(&directory_of(choice).ok()?).ok()?;
    let commit = output(git(&top).args(["rev-parse", "--verify", "HEAD"])).ok()?;
    let [edited, added] = changes_since(&commit, &top).ok()?;
    edited.is_empty().then(|| (commit, added.iter().map(|name| top.join(name)).collect()))
}

/// The path within its repository of the description that is chosen, if one is.
pub fn description_of(choice: &BuildChoice) -> Option<String> {
    let (name, here) = (choice.system.as_ref()?.file_name()?, directory_of(choice).ok()?);
    Some(here.join(name).strip_prefix(top_of(&here).ok()?).ok()?.display().to_string())
}
