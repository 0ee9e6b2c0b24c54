//! Builds a description's executables in a patched copy of its repository.
//!
//! Nothing is known of the description's `build` command, and it may miss an edit. So the copy holds
//! no output of other patches, except for caches such as cargo's `target`, and all its files are new.
//! The command is traced, to see that it reads the patched files and not their originals.

use super::copies::{folder_for, is_cache, link_neighbours, remove_all_but_caches};
use super::described::{ON_TRIAL, folder_of};
use super::error::At;
use super::git::{forget_repository, git};
use super::patched::{self, PatchedCopy};
use super::slot::Slot;
use super::{Access, BuildError, Use, repository, use_own_sccache};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

/// The file in the slot that says which sources the copy has, if their build was accepted.
const ACCEPTED: &str = "accepted";

pub struct DescribedCopy {
    copy: PatchedCopy,
    slot: Slot,
    /// The description, in the copy.
    file: PathBuf,
    /// Stands for all the patched sources.
    digest: String,
    /// Whether the same sources were built here last time, so that nothing need read them now.
    is_built: bool,
    /// Where cargo would put its outputs, if that is outside the copy.
    shared_target: Option<PathBuf>,
    /// The state directory, which may be in the real tree.
    state: PathBuf,
    _temporary: Option<tempfile::TempDir>,
}

/// Where the paths in a description's patches start: the top of its repository, or else its folder.
pub(super) fn root_of(file: &Path) -> Result<PathBuf, BuildError> {
    let folder = folder_of(file)?;
    let ask = |words: [&str; 2]| git(&folder).args(words).output().ok();
    let is_ignored = ask(["check-ignore", "."]).is_some_and(|answer| answer.status.success());
    let top = ask(["rev-parse", "--show-toplevel"]).filter(|answer| answer.status.success());
    let top = top.map(|answer| PathBuf::from(OsStr::from_bytes(answer.stdout.trim_ascii_end())));
    Ok(top.filter(|top| !is_ignored && folder.starts_with(top)).unwrap_or(folder))
}

impl DescribedCopy {
    pub fn make(file: &Path, patches: &[PathBuf], state: &Path) -> Result<Self, BuildError> {
        let root = root_of(file)?;
        let (folder, _temporary) = folder_for("patched", &root)?;
        let slot = Slot::wait_for(&folder, &["slot".into()], true)?;
        let state = fs::create_dir_all(state).and_then(|()| state.canonicalize()).at(state)?;
        let mut sources = patched::unignored(&root, &state);
        // A project need not be a repository, and then nothing says that cargo's outputs are no source.
        sources.retain(|file| !is_in_a_cache(&root, file));
        patched::keep_real_files(&root, &mut sources);
        let (copy, staged) = PatchedCopy::stage(&root, &sources, &state, patches, &slot.directory)?;
        let digest = format!("{:032x}", staged.digest());

        let accepted = slot.directory.join(ACCEPTED);
        let is_built = fs::read_to_string(&accepted).is_ok_and(|last| last == digest);
        fs::write(&accepted, "").at(&accepted)?;
        if !is_built {
            remove_all_but_caches(&copy.root).at(&copy.root)?;
            staged.add_to(&copy.root)?;
        }
        if root.join(".git").exists() {
            repository::imitate(&root, &slot.directory).at(&slot.directory)?;
        }
        link_neighbours(&root, |path| patched::mirror(&slot.directory, path)).at(&slot.directory)?;

        let folder = patched::mirror(&slot.directory, &folder_of(file)?);
        let cargo = cargo_config2::Config::load_with_cwd(&folder).ok();
        let target = cargo.and_then(|config| config.build.target_dir);
        let shared_target = target.map(|target| folder.join(target)).filter(|target| {
            !target.starts_with(&copy.root) || target.iter().any(|part| part == "..")
        });
        let file = folder.join(file.file_name().unwrap_or_default());
        Ok(DescribedCopy { copy, slot, file, digest, is_built, shared_target, state, _temporary })
    }

    /// Runs what `command` makes of the runtime and of the description's copy.
    pub fn pack(
        &mut self,
        runtime: &Path,
        command: impl Fn(Command, &Path) -> Result<Command, BuildError>,
    ) -> Result<ExitStatus, BuildError> {
        let mut added = BTreeSet::new();
        loop {
            let mut pack = command(Slot::command(runtime.into(), true), &self.file)?;
            self.separate(&mut pack).at(&self.slot.directory)?;
            let originals = Vec::from_iter(self.copy.changed().map(|file| self.real(file)));
            // What a trial run needs is read again when it is packed.
            let traced = self.slot.trace(
                &mut pack,
                |process| !process.program.ends_with(ON_TRIAL),
                &originals,
            )?;
            let (status, uses) = (traced.output.status, &traced.uses);
            if let Err(refusal) = self.check_originals_are_unused(runtime, uses) {
                // Its caches may hold what was made from them.
                fs::remove_dir_all(&self.copy.root).at(&self.copy.root)?;
                return Err(refusal);
            }
            if status.success() {
                if !self.is_built {
                    self.check_patches_were_read(uses)?;
                }
                // What was added may have changed by the next time.
                let accepted = if added.is_empty() { &*self.digest } else { "" };
                fs::write(self.slot.directory.join(ACCEPTED), accepted).at(&self.slot.directory)?;
                return Ok(status);
            }
            let mut missing = self.ignored_files_sought(uses);
            missing.retain(|real| added.insert(real.clone()));
            if missing.is_empty() || status.code().is_none() {
                return Ok(status);
            }
            for real in missing {
                eprintln!("note: trying again with {}, which git ignores", real.display());
                self.copy.add(&real).at(&real)?;
            }
        }
    }

    fn real(&self, file: &Path) -> PathBuf {
        self.copy.original.join(file)
    }

    /// Keeps the build away from the user's repository, and from the outputs of the real tree.
    fn separate(&self, pack: &mut Command) -> io::Result<()> {
        forget_repository(pack);
        pack.env("CARGO_BUILD_BUILD_DIR", "{workspace-root}/target");
        if let Some(shared) = &self.shared_target {
            let own = match shared.strip_prefix(&self.copy.original) {
                Ok(rest) if !rest.iter().any(|part| part == "..") => self.copy.root.join(rest),
                _ => self.copy.root.join("target"),
            };
            pack.env("CARGO_TARGET_DIR", own);
        }
        use_own_sccache(pack, &self.slot.directory)
    }

    fn check_originals_are_unused(
        &self,
        runtime: &Path,
        uses: &BTreeSet<Use>,
    ) -> Result<(), BuildError> {
        let runtime = runtime.canonicalize().at(runtime)?;
        let shared_target = self.shared_target.as_ref().and_then(|path| path.canonicalize().ok());
        // Tools keep their packages in such folders as `.venv`.
        let is_hidden = |rest: &Path| rest.as_os_str().as_bytes().starts_with(b".");
        let may_be_an_output = |path: &Path| {
            path.strip_prefix(&self.copy.original).is_ok_and(|rest| !is_hidden(rest))
                || shared_target.as_ref().is_some_and(|target| path.starts_with(target))
        };
        for Use { path, access, process } in uses {
            let Ok(path) = path.canonicalize() else { continue };
            if path.starts_with(&self.state) || path == runtime || !path.is_file() {
                continue;
            }
            let is_packed = process.program == runtime && *access == Access::Read;
            let mut changed = self.copy.changed();
            let file = changed
                .find(|file| self.real(file) == path || is_packed && may_be_an_output(&path));
            if let Some(file) = file {
                let reason = format!(
                    "{} uses {}, which is outside the patched copy; name it by a relative path",
                    process.program.display(),
                    path.display()
                );
                return Err(BuildError::Unpatched { file: file.into(), reason });
            }
        }
        Ok(())
    }

    fn check_patches_were_read(&self, uses: &BTreeSet<Use>) -> Result<(), BuildError> {
        let reads =
            uses.iter().filter(|used| used.access == Access::Read && !used.process.is_git());
        let read = BTreeSet::from_iter(reads.filter_map(|used| used.path.canonicalize().ok()));
        let present = self
            .copy
            .changed()
            .filter_map(|file| Some((file, self.copy.root.join(file).canonicalize().ok()?)));
        let (used, unused): (Vec<_>, Vec<_>) = present.partition(|(_, path)| read.contains(path));
        if let ([], [(file, _), ..]) = (&used[..], &unused[..]) {
            let reason = "nothing reads it; give the description a `build` command that makes the \
                          programs from their source";
            return Err(BuildError::Unpatched { file: file.into(), reason: reason.into() });
        }
        for (file, _) in unused {
            eprintln!("note: a patch changes {}, which the build does not read", file.display());
        }
        Ok(())
    }

    /// What a build has looked for in vain, and would have found in the real tree.
    fn ignored_files_sought(&self, uses: &BTreeSet<Use>) -> BTreeSet<PathBuf> {
        let lacks = |used: &Use| self.copy.lacks(&used.path, used.access == Access::Listing);
        let sought = uses.iter().filter(|used| !used.process.is_git()).flat_map(lacks);
        // Cargo's outputs are large, and were made from the unpatched source.
        sought.filter(|real| !real.ends_with("target")).collect()
    }
}

fn is_in_a_cache(root: &Path, file: &Path) -> bool {
    let mut folders = file.ancestors().skip(1).filter(|folder| *folder != Path::new(""));
    folders.any(|folder| is_cache(&root.join(folder)))
}
