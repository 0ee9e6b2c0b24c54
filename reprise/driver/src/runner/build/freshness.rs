//! Making cargo notice every edit.
//!
//! Cargo goes by dates, and so misses a file that is put back with an older one. A slot therefore
//! keeps a digest of each input, and whatever was made from other contents is deleted.

use super::BuildError;
use super::error::At;
use super::steps::{Step, steps};
use super::workspace::Workspace;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// For each input, the digest of the contents from which the slot's outputs were made. An input
/// that is missing here may have had any.
type Digests = BTreeMap<String, String>;
/// When a file was last written, renamed or given a date. Unlike that date, it cannot be set back.
type ChangeTime = (i64, i64);

/// A compilation in a slot, from before cargo starts until it has ended.
pub struct Watch<'a> {
    workspace: &'a Workspace,
    tree: &'a Path,
    output_directory: &'a Path,
    began: ChangeTime,
}

impl<'a> Watch<'a> {
    /// Deletes the outputs of every step whose inputs have changed.
    pub fn begin(
        workspace: &'a Workspace,
        tree: &'a Path,
        output_directory: &'a Path,
    ) -> Result<Watch<'a>, BuildError> {
        let watch = Watch { workspace, tree, output_directory, began: (i64::MAX, 0) };
        let record = watch.record();
        let former = fs::read(&record).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let former: Digests = former.unwrap_or_default();
        let steps = steps(workspace, tree, output_directory);
        let present = watch.digests(&steps);
        let has_changed = |input: &PathBuf| former.get(&name(input)) != present.get(&name(input));
        let stale = steps.iter().filter(|step| step.inputs.iter().any(has_changed));
        for output in stale.flat_map(|step| &step.outputs) {
            match fs::remove_file(output) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result.at(output)?,
            }
        }
        // Now, since a compilation that is killed leaves some of its outputs behind.
        watch.save(&present)?;
        Ok(Watch { began: change_time(&fs::metadata(&record).at(&record)?), ..watch })
    }

    /// Learns the inputs that are new, and forgets those that were touched while cargo ran.
    pub fn end(self) -> Result<(), BuildError> {
        self.save(&self.digests(&steps(self.workspace, self.tree, self.output_directory)))
    }

    fn record(&self) -> PathBuf {
        self.output_directory.with_file_name("inputs.json")
    }

    fn save(&self, digests: &Digests) -> Result<(), BuildError> {
        let json = serde_json::to_vec(digests).expect("it holds only strings");
        fs::write(self.record(), json).at(self.record())
    }

    fn digests(&self, steps: &[Step]) -> Digests {
        let inputs: BTreeSet<_> = steps.iter().flat_map(|it| &it.inputs).collect();
        inputs.into_iter().filter_map(|input| Some((name(input), self.digest(input)?))).collect()
    }

    /// `None` if it has been touched since the watch began.
    fn digest(&self, input: &Path) -> Option<String> {
        let mut hasher = blake3::Hasher::new();
        for file in self.files(input) {
            let Ok(contents) = fs::read(&file) else { continue };
            (change_time(&fs::metadata(&file).ok()?) <= self.began).then_some(())?;
            hasher.update(blake3::hash(&contents).as_bytes()).update(name(&file).as_bytes());
        }
        Some(hasher.finalize().to_string())
    }

    /// A folder stands for its files, but for those that are hidden, ignored or compiled.
    fn files(&self, input: &Path) -> BTreeSet<PathBuf> {
        if !input.is_dir() {
            return [input.into()].into();
        }
        let compiled = self.workspace.target_directory.clone();
        let mut walk = ignore::WalkBuilder::new(input);
        walk.parents(false).require_git(false).git_global(false).follow_links(true);
        walk.filter_entry(move |entry| entry.path() != compiled);
        walk.build().flatten().map(ignore::DirEntry::into_path).collect()
    }
}

fn name(path: &Path) -> String {
    path.display().to_string()
}

fn change_time(file: &fs::Metadata) -> ChangeTime {
    (file.ctime(), file.ctime_nsec())
}
