//! Which of a state directory's builds were made from each commit.
//!
//! A commit that is compiled again gets today's tools and libraries, and so shares any bug that came with
//! them. So its first build stands for it. See journal/the-build-of-a-commit.md.

use crate::Context;
use crate::build_choice::BuildChoice;
use crate::gate::{changes_since, directory_of, output, top_of};
use anyhow::{Context as _, Result};
use reprise_driver::file::replace;
use reprise_driver::runner::{Build, BuildId, git};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const FOLDER: &str = "builds/.commits";
/// The file on a shelf that names the build which stands for the commit.
const FIRST: &str = "first";

/// The folder of one commit's builds of one package or description. Each has a file, named by its ID, which
/// holds the name of that subject.
pub struct Shelf {
    folder: PathBuf,
    subject: String,
}

#[derive(Serialize, Deserialize)]
struct Record {
    build: BuildId,
    is_checked: bool,
}

pub struct StoredBuild {
    pub build: Build,
    /// Whether a traced compilation has shown that the commit reads no edited file outside its repository.
    /// A build of the working tree may have such an edit in it.
    pub is_checked: bool,
}

impl Shelf {
    /// That of the package or description from which `head` was made.
    pub fn of(cx: &Context, commit: &str, choice: &BuildChoice, head: &Build) -> Result<Shelf> {
        let subject = description_of(choice).or_else(|| head.package());
        let subject = subject.context("add --system FILE, or name the base by its build")?;
        let name = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(subject.as_bytes()));
        Ok(Shelf { folder: cx.directory().join(FOLDER).join(commit).join(name), subject })
    }

    /// A build of executables holds the simulator of the version that packed it.
    fn first(&self) -> PathBuf {
        self.folder.join(format!("{FIRST}-{}", env!("CARGO_PKG_VERSION")))
    }

    fn add(&self, build: &Build) -> Result<()> {
        let file = self.folder.join(build.id().as_str());
        if !file.exists() {
            write(&file, self.subject.as_bytes())?;
        }
        Ok(())
    }

    /// There is none if it has been deleted or damaged.
    pub fn get(&self, cx: &Context) -> Option<StoredBuild> {
        let Record { build, is_checked } =
            serde_json::from_slice(&std::fs::read(self.first()).ok()?).ok()?;
        Some(StoredBuild { build: cx.find_build(build.as_str()).ok()?, is_checked })
    }

    pub fn put(&self, StoredBuild { build, is_checked }: &StoredBuild) -> Result<()> {
        let record = Record { build: build.id().clone(), is_checked: *is_checked };
        self.add(build)?;
        write(&self.first(), &serde_json::to_vec(&record)?)
    }
}

fn write(file: &Path, contents: &[u8]) -> Result<()> {
    replace(file, contents).with_context(|| format!("cannot write {}", file.display()))
}

/// The hash of a revision of the repository that holds the current directory.
pub fn commit_named(name: &str) -> Option<String> {
    let (here, name) = (std::env::current_dir().ok()?, format!("{name}^{{commit}}"));
    output(git(&here).args(["rev-parse", "--verify", "--quiet", "--end-of-options", &name])).ok()
}

/// The builds of a commit, by their package or description.
pub fn builds_of(cx: &Context, commit: &str) -> BTreeMap<String, BTreeSet<BuildId>> {
    let mut builds = BTreeMap::<_, BTreeSet<_>>::new();
    for file in entries(&cx.directory().join(FOLDER).join(commit)).flat_map(|shelf| entries(&shelf))
    {
        let id = file.file_name().and_then(|name| name.to_str()?.parse::<BuildId>().ok());
        if let Some((id, subject)) = id.zip(std::fs::read_to_string(&file).ok()) {
            builds.entry(subject).or_default().insert(id);
        }
    }
    builds
}

/// The builds of a commit's ancestors.
pub fn builds_before(cx: &Context, commit: &str) -> BTreeSet<BuildId> {
    let here = std::env::current_dir().unwrap_or_default();
    let ancestors =
        output(git(&here).args(["rev-list", "--skip=1", commit, "--"])).unwrap_or_default();
    ancestors.lines().flat_map(|ancestor| builds_of(cx, ancestor).into_values().flatten()).collect()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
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

    /// Stores its build as one of the commit's. It stands for that unless another does, or the tree had files
    /// that the commit lacks.
    pub fn store(self, cx: &Context, choice: &BuildChoice, build: &Build) -> Result<()> {
        let is_output = |file: &PathBuf| {
            let written = file.symlink_metadata().and_then(|metadata| metadata.modified());
            written.is_ok_and(|written| written >= self.began)
        };
        let now = unedited_commit(choice).filter(|(commit, _)| *commit == self.commit);
        let Some((_, untracked)) = now else { return Ok(()) };
        let (shelf, state) =
            (Shelf::of(cx, &self.commit, choice, build)?, cx.directory().canonicalize()?);
        shelf.add(build)?;
        let is_bare = untracked.iter().all(|file| is_output(file) || file.starts_with(&state));
        if is_bare && shelf.get(cx).is_none() {
            shelf.put(&StoredBuild { build: build.clone(), is_checked: false })?;
        }
        Ok(())
    }
}

/// The commit that is checked out, unless a tracked file has been edited, and the untracked files.
pub fn unedited_commit(choice: &BuildChoice) -> Option<(String, Vec<PathBuf>)> {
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
