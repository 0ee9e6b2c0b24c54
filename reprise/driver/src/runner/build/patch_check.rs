//! Makes sure that a patch reaches build scripts and procedural macros, which need not tell cargo
//! what they read.
//!
//! The compilation is traced. If any part of it learns something from the real tree that a patch
//! changes, the build is refused. A step that cargo does not repeat cannot be traced, so after a
//! compilation that used the real tree at all, the next one in that slot starts from scratch.

use super::daemons::use_own_sccache;
use super::error::At;
use super::git::forget_repository;
use super::patched::PatchedCopy;
use super::script_reads::ScriptReads;
use super::slot::Slot;
use super::steps::{Kind, Step, steps};
use super::tracer::{Access, Process, Traced, Use};
use super::workspace::Workspace;
use super::{BuildError, is_of_tester};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The check of one patched build, over however many runs of cargo that takes.
pub struct PatchCheck<'a> {
    copy: &'a PatchedCopy,
    workspace: &'a Workspace,
    output_directory: &'a Path,
    /// Exists while the slot's outputs may come from a file that no step lists.
    marker: PathBuf,
    /// Whether the workspace has been compiled from scratch, so that all its reads were seen.
    is_from_scratch: bool,
    /// What the compilation used of the real tree, by paths from its root.
    real_uses: Vec<Use>,
    has_used_daemon: bool,
    /// What the copy was given because the compilation looked for it.
    added: BTreeSet<PathBuf>,
}

impl<'a> PatchCheck<'a> {
    pub fn begin(
        copy: &'a PatchedCopy,
        workspace: &'a Workspace,
        output_directory: &'a Path,
    ) -> Result<PatchCheck<'a>, BuildError> {
        let mut check = PatchCheck {
            copy,
            workspace,
            output_directory,
            marker: output_directory.with_file_name("unchecked"),
            is_from_scratch: false,
            real_uses: Vec::new(),
            has_used_daemon: false,
            added: BTreeSet::new(),
        };
        if check.marker.exists() {
            check.start_from_scratch()?;
        }
        // Now, since a compilation that fails or is killed leaves some of its outputs behind.
        fs::write(&check.marker, "").at(&check.marker)?;
        Ok(check)
    }

    /// Runs cargo, and refuses the build if it has used the original of anything that is patched.
    pub fn run(&mut self, slot: &mut Slot, cargo: &mut Command) -> Result<Traced, BuildError> {
        keep_work_in_sight(cargo, &slot.directory).at(&slot.directory)?;
        forget_repository(cargo);
        // Cargo looks for workspaces and configuration in all the folders around a package, and lists
        // what it has used.
        let follows =
            |it: &Process| !["cargo", "rustup"].iter().any(|name| it.program.ends_with(name));
        let originals = Vec::from_iter(self.copy.changed().map(|it| self.copy.original.join(it)));
        let traced = slot.trace(cargo, follows, &originals)?;
        self.has_used_daemon |= traced.has_used_daemon;
        let own = &slot.directory;
        for used in &traced.uses {
            let is_listing = used.access == Access::Listing;
            for path in resolutions(&used.path) {
                // Resolving a path in the slot passes through the folders around it.
                let is_own = path.starts_with(own) || (own.starts_with(&path) && !is_listing);
                if let Ok(path) = path.strip_prefix(&self.copy.original)
                    && !is_own
                    && !path.starts_with(".git")
                {
                    self.real_uses.push(Use { path: path.into(), ..used.clone() });
                }
            }
        }
        for real_use in &self.real_uses {
            if let Some(file) = self.copy.changed().find(|file| self.is_misled(real_use, file)) {
                let (program, path) =
                    (&real_use.process.program, self.copy.original.join(&real_use.path));
                let reason = format!(
                    "{} uses {} in the real tree; have the build script or macro name it by a path \
                     relative to its package",
                    program.display(),
                    path.display()
                );
                return Err(BuildError::Unpatched { file: file.into(), reason });
            }
        }
        Ok(traced)
    }

    /// Gives the copy what the compilation has looked for in vain, and would have found in the real
    /// tree. If there is any such thing, cargo must run again.
    pub fn adds_missing(
        &mut self,
        uses: &BTreeSet<Use>,
        scripts: &ScriptReads<'_>,
    ) -> Result<bool, BuildError> {
        // Git looks at ignored files only to ignore them.
        let uses = uses.iter().filter(|it| !it.process.is_git());
        let paths = uses.map(|it| (it.path.clone(), it.access == Access::Listing));
        let mut missing = BTreeSet::new();
        for (path, is_listing) in BTreeSet::from_iter(paths.chain(scripts.paths())) {
            missing
                .extend(resolutions(&path).iter().flat_map(|it| self.copy.lacks(it, is_listing)));
        }
        missing.retain(|it| self.added.insert(it.clone()));
        for real in &missing {
            self.copy.add(real).at(real)?;
        }
        if !missing.is_empty() {
            self.start_from_scratch()?;
        }
        Ok(!missing.is_empty())
    }

    /// Whether this use would have had another result in the copy, because `file` is patched.
    fn is_misled(&self, real_use: &Use, file: &Path) -> bool {
        let exists = |root: &Path, path: &Path| root.join(path).symlink_metadata().is_ok();
        let is_in_one_tree =
            |path: &&Path| exists(&self.copy.original, path) != exists(&self.copy.root, path);
        let is_asked_about = |path: &&Path| match real_use.access == Access::Listing {
            true => path.parent() == Some(&real_use.path),
            false => *path == real_use.path,
        };
        real_use.path == file
            || file.ancestors().filter(is_asked_about).any(|it| is_in_one_tree(&it))
    }

    /// Whether this executable, with cargo's list of its `inputs`, has the patches. If that is not
    /// known yet, cargo must run again.
    pub fn accepts(&mut self, executable: &Path, inputs: &[PathBuf]) -> Result<bool, BuildError> {
        let unlisted = self.unlisted(executable, inputs);
        if !unlisted.is_empty() && !self.is_from_scratch {
            self.start_from_scratch()?;
            return Ok(false);
        }
        let is_self_contained =
            self.real_uses.is_empty() && self.added.is_empty() && !self.has_used_daemon;
        if unlisted.is_empty() && is_self_contained {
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
        let is_the_users = |step: &&Step| {
            step.inputs.first().is_some_and(|it| !is_of_tester(&it.to_string_lossy()))
        };
        let steps = steps(self.workspace, self.output_directory);
        steps.iter().filter(is_the_users).try_for_each(Step::delete_outputs)
    }
}

/// A compiler's cache hands work to a daemon, which is not traced if it is running already.
///
/// Cargo takes a `rustc-wrapper` to change no output, and the slot keeps what it has compiled, so
/// that is left out.
fn keep_work_in_sight(cargo: &mut Command, slot: &Path) -> std::io::Result<()> {
    use_own_sccache(cargo.env("RUSTC_WRAPPER", ""), slot)
}

/// What an absolute path names if its last link is followed, and if it is not.
fn resolutions(path: &Path) -> BTreeSet<PathBuf> {
    let resolve_up_to = |skipped: usize| {
        let mut ancestors = path.ancestors().skip(skipped);
        ancestors.find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)))
    };
    [0, 1].into_iter().filter_map(resolve_up_to).collect()
}

fn real<'a>(files: impl Iterator<Item = &'a PathBuf>) -> BTreeSet<PathBuf> {
    files.filter_map(|file| file.canonicalize().ok()).collect()
}
