//! Compilation happens in slots under `target/reprise/`, each with its own lock and its own
//! compiled dependencies: some for the working tree, and a few for patched copies.

use super::error::At;
use super::tracer::{Process, Traced, trace};
use super::training::COUNTS;
use super::workspace::Workspace;
use super::{BuildError, Mode, Source};
use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

/// How long a slot is waited for in silence.
const PATIENCE: Duration = Duration::from_secs(10);

/// A directory in which nobody else compiles until this is dropped.
///
/// Cargo and its children share the lock. If the driver or cargo is killed, the rest go on writing
/// here, and so keep the slot until they have ended.
pub struct Slot {
    pub directory: PathBuf,
    lock: File,
    may_have_orphans: bool,
}

impl Slot {
    /// Takes the first free slot, since that is the likeliest to have compiled dependencies.
    pub fn take(workspace: &Workspace, source: &Source) -> Result<Slot, BuildError> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // Other counts would make cargo compile every dependency again, over the earlier files.
        let has_counts = workspace.folder.join(COUNTS).exists();
        let own = if has_counts { format!("-{}", workspace.package) } else { String::new() };
        let names: Vec<String> = match source.patches[..] {
            // It takes a minute on one core, for which an incremental build should not wait.
            [] if source.mode == Mode::Optimised => {
                vec![format!("optimised-{}", workspace.package)]
            }
            [] => vec![format!("tree{own}")],
            _ => (0..(cores / 4).clamp(1, 8))
                .map(|number| format!("patched-{number}{own}"))
                .collect(),
        };
        Slot::wait_for(&workspace.target_directory.join("reprise"), &names, source.show_progress)
    }

    /// Takes the first of these folders in `slots` that is free.
    pub fn wait_for(slots: &Path, names: &[String], tells: bool) -> Result<Slot, BuildError> {
        let mut tell_at = tells.then(|| Instant::now() + PATIENCE);
        loop {
            for name in names {
                let directory = slots.join(name);
                fs::create_dir_all(&directory).at(&directory)?;
                // Cargo knows a copy by its real path, so that is the one to keep out of a build.
                let directory = directory.canonicalize().at(&directory)?;
                let lock = File::create(directory.join("lock")).at(&directory)?;
                match lock.try_lock() {
                    Ok(()) => return Ok(Slot { directory, lock, may_have_orphans: false }),
                    Err(fs::TryLockError::WouldBlock) => {}
                    Err(fs::TryLockError::Error(error)) => return Err(error).at(&directory),
                }
            }
            if tell_at.take_if(|at| *at < Instant::now()).is_some() {
                let lock = slots.join(&names[0]).join("lock");
                eprintln!("note: waiting for the compilation that has {} open", lock.display());
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// A command for [`Slot::run`]. It moves its standard input to a descriptor that all of its
    /// descendants inherit, and that no other child of the driver does.
    ///
    /// One for [`Slot::trace`] first stops, until its tracer is attached.
    pub fn command(program: OsString, is_traced: bool) -> Command {
        let (mut shell, stop) = (Command::new("sh"), if is_traced { "kill -STOP $$;" } else { "" });
        shell.args(["-c", &format!(r#"{stop} exec "$@" 9<&0 </dev/null"#), "sh"]).arg(program);
        shell
    }

    /// Runs such a command, sharing the lock with it.
    pub fn run(&mut self, command: &mut Command) -> Result<Output, BuildError> {
        let output = command.stdin(self.lock.try_clone().at(&self.directory)?).output().at("sh")?;
        self.may_have_orphans = output.status.code().is_none();
        Ok(output)
    }

    /// The same, under [`trace`].
    pub fn trace(
        &mut self,
        command: &mut Command,
        follows: impl Fn(&Process) -> bool + Send,
        watched: &[PathBuf],
    ) -> Result<Traced, BuildError> {
        command.stdin(self.lock.try_clone().at(&self.directory)?);
        let traced = trace(command, follows, watched).map_err(BuildError::Untraceable)?;
        self.may_have_orphans = traced.output.status.code().is_none();
        Ok(traced)
    }
}

impl Drop for Slot {
    /// Cargo may have started a daemon, such as a compiler's cache, which must not keep the lock.
    fn drop(&mut self) {
        if !self.may_have_orphans {
            let _ = self.lock.unlock();
        }
    }
}
