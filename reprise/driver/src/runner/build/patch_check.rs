//! Makes sure that a patch reaches build scripts and procedural macros, which need not tell cargo
//! what they read.
//!
//! Each patched file and its original are watched while cargo runs. If no original is opened, the
//! build has the patch. A watch does not say who opened a file, so otherwise cargo runs again:
//!
//! - If only the original was read, with no other compilation beside it. If that keeps happening,
//!   the build is refused.
//! - If both were read, with build scripts unable to read the original.
//!
//! An added file has no original. It counts as missed if its folder is listed in the real tree, and
//! the file is never opened in the copy.

use super::error::At;
use super::opened::opened_during;
use super::patched::PatchedCopy;
use super::slot::Slot;
use super::steps::{Kind, Step, steps};
use super::unreadable::{may_start_a_daemon, without_reading};
use super::workspace::Workspace;
use super::{BuildError, is_of_tester};
use cargo_config2::Config;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

/// How often an original must be read in place of its copy. An editor may have done so once.
const STRAY_READS_MAX: usize = 3;

/// The check of one patched build, over however many runs of cargo that takes.
pub struct PatchCheck<'a> {
    copy: &'a PatchedCopy,
    workspace: &'a Workspace,
    output_directory: &'a Path,
    /// Exists while the slot's outputs may come from a file that no step lists.
    marker: PathBuf,
    /// Whether the workspace has been compiled from scratch, so that all its reads were seen.
    is_from_scratch: bool,
    may_restrict: bool,
    is_restricted: bool,
    opened: BTreeSet<PathBuf>,
    stray_reads: usize,
}

impl<'a> PatchCheck<'a> {
    pub fn begin(
        copy: &'a PatchedCopy,
        workspace: &'a Workspace,
        config: &Config,
        output_directory: &'a Path,
    ) -> Result<PatchCheck<'a>, BuildError> {
        let mut check = PatchCheck {
            copy,
            workspace,
            output_directory,
            marker: output_directory.with_file_name("unchecked"),
            is_from_scratch: false,
            may_restrict: !workspace.scripted.is_empty() && !may_start_a_daemon(config),
            is_restricted: false,
            opened: BTreeSet::new(),
            stray_reads: 0,
        };
        if check.marker.exists() {
            check.start_from_scratch()?;
        }
        // Now, since a compilation that fails or is killed leaves some of its outputs behind.
        fs::write(&check.marker, "").at(&check.marker)?;
        Ok(check)
    }

    pub fn run(&mut self, slot: &mut Slot, cargo: &mut Command) -> Result<Output, BuildError> {
        let originals = self.copy.originals();
        if self.is_restricted {
            // The usual folder may hold the tree, and new files in it could then not be read.
            let temporary = slot.directory.join("tmp");
            fs::create_dir_all(&temporary).at(&temporary)?;
            return without_reading(&originals, || slot.run(cargo.env("TMPDIR", temporary)));
        }
        let copies = self.copy.changed().map(|file| self.copy.root.join(file));
        let folders = self.copy.changed().map(|file| self.copy.counterpart(file));
        let folders = folders.filter(|it| it.is_dir() && !is_listed_by_cargo(it));
        let files =
            Vec::from_iter(copies.filter(|it| it.is_file()).chain(originals).chain(folders));
        let (output, opened) = opened_during(&files, || slot.run(cargo));
        self.opened.extend(opened);
        output
    }

    pub fn is_restricted(&self) -> bool {
        self.is_restricted
    }

    /// Whether this executable, with cargo's list of its `inputs`, has the patches. If that is not
    /// known yet, cargo must run again.
    pub fn accepts(
        &mut self,
        slot: &Slot,
        executable: &Path,
        inputs: &[PathBuf],
    ) -> Result<bool, BuildError> {
        let unlisted = self.unlisted(executable, inputs);
        if !unlisted.is_empty() && !self.is_from_scratch {
            self.start_from_scratch()?;
            return Ok(false);
        }
        let is_opened = |root: &Path, file: &Path| self.opened.contains(&root.join(file));
        let is_stray = |file: &&&Path| {
            self.opened.contains(&self.copy.counterpart(file)) && !is_opened(&self.copy.root, file)
        };
        if let Some(file) = unlisted.iter().find(is_stray) {
            self.stray_reads += 1;
            if self.stray_reads == STRAY_READS_MAX {
                let reason = "that file or its folder is read in the real tree, and the file \
                              never in the copy; have the \
                              build script or macro name it by a path relative to its \
                              package, or leave it out of the patch if the build does not use it";
                return Err(BuildError::Unpatched { file: file.into(), reason });
            }
            slot.exclude_others()?;
            self.start_from_scratch()?;
            return Ok(false);
        }
        let has_read_both = self.copy.changed().any(|file| is_opened(&self.copy.original, file));
        if has_read_both && self.may_restrict && !self.is_restricted {
            self.is_restricted = true;
            self.repeat(|step| step.kind != Kind::Compilation)?;
            return Ok(false);
        }
        if unlisted.is_empty() {
            fs::remove_file(&self.marker).at(&self.marker)?;
        }
        Ok(true)
    }

    /// The patched files that the compiler does not list among this executable's sources.
    fn unlisted(&self, executable: &Path, inputs: &[PathBuf]) -> Vec<&'a Path> {
        let mut steps = steps(self.workspace, self.output_directory);
        // Cargo's own list also has what scripts name, whether or not they read it.
        steps.retain(|it| it.kind == Kind::Compilation && it.outputs != [executable]);
        let is_vendored =
            |file: &&PathBuf| self.workspace.downloads.iter().any(|it| file.starts_with(it));
        let sources = || steps.iter().flat_map(|step| &step.inputs);
        let (compiled, vendored) = (real(sources()), real(sources().filter(is_vendored)));
        // The slot also holds other packages' steps, and cargo's list leaves out vendored ones.
        let listed = &(&compiled & &real(inputs.iter())) | &vendored;
        let is_listed = |file: &Path| {
            self.copy.root.join(file).canonicalize().is_ok_and(|it| listed.contains(&it))
        };
        self.copy.changed().filter(|file| !is_listed(file)).collect()
    }

    /// Downloaded packages and the tester's own read nothing of the user's.
    fn start_from_scratch(&mut self) -> Result<(), BuildError> {
        self.is_from_scratch = true;
        self.opened.clear();
        self.repeat(|step| {
            step.inputs.first().is_some_and(|it| !is_of_tester(&it.to_string_lossy()))
        })
    }

    fn repeat(&self, is_chosen: impl Fn(&&Step) -> bool) -> Result<(), BuildError> {
        let steps = steps(self.workspace, self.output_directory);
        steps.iter().filter(is_chosen).try_for_each(Step::delete_outputs)
    }
}

/// Cargo looks for targets in such a folder of the real tree too, when it seeks the copy's workspace.
fn is_listed_by_cargo(folder: &Path) -> bool {
    let mut packages = folder.ancestors().filter(|it| it.join("Cargo.toml").is_file());
    packages.any(|it| {
        ["tests", "examples", "benches", "src/bin"].iter().any(|name| it.join(name) == folder)
    })
}

fn real<'a>(files: impl Iterator<Item = &'a PathBuf>) -> BTreeSet<PathBuf> {
    files.filter_map(|file| file.canonicalize().ok()).collect()
}
