//! Making cargo notice every edit.
//!
//! Cargo goes by dates, and so misses a file that is put back with an older one. A slot therefore
//! keeps a digest of each input, and whatever was made from other contents is deleted.

use super::error::At;
use super::steps::{Kind, Step, steps};
use super::workspace::Workspace;
use super::{BuildError, DEFAULT_STATE};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// For each input, the digest of the contents from which the slot's outputs were made. An input
/// that is missing here may have had any.
type Digests = BTreeMap<String, String>;
/// When a file was last written, renamed or given a date. Unlike that date, it cannot be set back.
pub type ChangeTime = (i64, i64);

const NEVER: ChangeTime = (i64::MAX, 0);

/// A compilation in a slot, from before cargo starts until it has ended.
pub struct Watch<'a> {
    workspace: &'a Workspace,
    output_directory: &'a Path,
    pub began: ChangeTime,
    /// The inputs that were known at the start, as they were then.
    at_start: Digests,
}

/// What became of an input while cargo ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    /// It was written, and holds what it did before.
    Rewritten,
    /// It holds something else now, or may do.
    Changed,
}

impl<'a> Watch<'a> {
    /// Deletes the outputs of every step whose inputs have changed.
    pub fn begin(
        workspace: &'a Workspace,
        output_directory: &'a Path,
    ) -> Result<Watch<'a>, BuildError> {
        let mut watch =
            Watch { workspace, output_directory, began: NEVER, at_start: Digests::new() };
        let (record, marker) = (watch.record(), watch.marker());
        let former = fs::read(&record).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let former: Digests = former.unwrap_or_default();
        // Nobody saw a compilation end whose driver was killed, so any later edit may be in it.
        let unwatched = fs::metadata(&marker).map_or(NEVER, |marker| change_time(&marker));
        let steps = steps(workspace, output_directory);
        let mut changed = BTreeSet::new();
        for (input, digest, touched) in watch.inputs(&steps) {
            if former.get(&name(input)) != Some(&digest) || touched > unwatched {
                changed.insert(input);
            }
            watch.at_start.insert(name(input), digest);
        }
        let mut stale =
            steps.iter().filter(|step| step.inputs.iter().any(|it| changed.contains(it)));
        stale.try_for_each(Step::delete_outputs)?;
        // Now, since a compilation that is killed leaves some of its outputs behind.
        watch.save(&watch.at_start)?;
        fs::write(&marker, "cargo may be running").at(&marker)?;
        Ok(Watch { began: change_time(&fs::metadata(&marker).at(&marker)?), ..watch })
    }

    /// Learns the inputs that are new. Forgets, and returns, those that were touched while cargo ran.
    pub fn end(self) -> Result<BTreeMap<PathBuf, Edit>, BuildError> {
        let (mut digests, mut edits) = (Digests::new(), BTreeMap::new());
        for (input, digest, touched) in self.inputs(&steps(self.workspace, self.output_directory)) {
            // Renaming a folder changes the contents of a path, but touches no file.
            let is_same = self.at_start.get(&name(input)).map(|former| *former == digest);
            match (is_same, touched > self.began) {
                (Some(true) | None, false) => drop(digests.insert(name(input), digest)),
                (Some(true), true) => drop(edits.insert(input.clone(), Edit::Rewritten)),
                _ => drop(edits.insert(input.clone(), Edit::Changed)),
            }
        }
        self.save(&digests)?;
        fs::remove_file(self.marker()).at(self.marker())?;
        Ok(edits)
    }

    fn record(&self) -> PathBuf {
        self.output_directory.with_file_name("inputs.json")
    }

    fn marker(&self) -> PathBuf {
        self.output_directory.with_file_name("compiling")
    }

    fn save(&self, digests: &Digests) -> Result<(), BuildError> {
        let json = serde_json::to_vec(digests).expect("it holds only strings");
        fs::write(self.record(), json).at(self.record())
    }

    /// Each input, with a digest of its contents and the last time that it was touched.
    fn inputs<'s>(&self, steps: &'s [Step]) -> Vec<(&'s PathBuf, String, ChangeTime)> {
        let scripts = steps.iter().filter(|step| step.kind == Kind::Script);
        let named = BTreeSet::from_iter(scripts.flat_map(|step| &step.inputs));
        let read = |input: &'s PathBuf| {
            let (mut hasher, mut touched) = (blake3::Hasher::new(), (i64::MIN, 0));
            for file in self.files(input, named.contains(input)) {
                let Ok(contents) = fs::read(&file) else { continue };
                touched = touched.max(fs::metadata(&file).map_or(NEVER, |it| change_time(&it)));
                hasher.update(blake3::hash(&contents).as_bytes()).update(name(&file).as_bytes());
            }
            (input, hasher.finalize().to_string(), touched)
        };
        BTreeSet::from_iter(steps.iter().flat_map(|it| &it.inputs)).into_iter().map(read).collect()
    }

    /// A folder stands for its files, but for those that cargo and the driver make. As for cargo,
    /// what is hidden or ignored counts only if a build script has named the folder.
    fn files(&self, input: &Path, is_named: bool) -> BTreeSet<PathBuf> {
        if !input.is_dir() {
            return [input.into()].into();
        }
        let compiled = self.workspace.target_directory.canonicalize().ok();
        let is_made = move |folder: &Path| {
            folder.ends_with(DEFAULT_STATE) || folder.canonicalize().ok() == compiled
        };
        let mut walk = ignore::WalkBuilder::new(input);
        walk.standard_filters(!is_named);
        walk.parents(false).require_git(false).git_global(false).follow_links(true);
        walk.filter_entry(move |entry| !(entry.path().is_dir() && is_made(entry.path())));
        // Reading a pipe would wait for ever.
        walk.build().flatten().map(ignore::DirEntry::into_path).filter(|it| it.is_file()).collect()
    }
}

fn name(path: &Path) -> String {
    path.display().to_string()
}

pub fn change_time(file: &fs::Metadata) -> ChangeTime {
    (file.ctime(), file.ctime_nsec())
}
