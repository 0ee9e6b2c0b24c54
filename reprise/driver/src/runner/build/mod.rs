//! Compiles a source tree into a build, and keeps builds by the hash of their contents.

mod cache;
mod compile;
pub mod copies;
mod cpuid;
mod daemons;
mod described;
mod described_copy;
mod diverted;
mod enclosing;
mod error;
mod freshness;
mod functions;
mod generators;
mod git;
mod id;
mod module_hashes;
mod patch;
mod patch_check;
mod patched;
mod repository;
mod runtime;
mod script_reads;
mod site;
mod slot;
mod sources;
mod stable_names;
mod steps;
mod symbols;
mod tracer;
mod training;
pub(super) mod unportable;
mod workspace;

pub use cache::{BuildCache, DEFAULT_STATE, Provenance};
pub use daemons::use_own_sccache;
pub use described::{DEFAULT_SYSTEM, ON_TRIAL, implies_system};
pub use enclosing::enclosing_function;
pub use error::BuildError;
pub use git::{forget_repository, git};
pub use id::BuildId;
pub use runtime::{RUNTIME_VARIABLE, released_runtime};
pub(crate) use sources::is_of_tester;
pub use symbols::Frame;
pub(crate) use symbols::{Static, Symbols, with_debug_information};
pub use tracer::{Access, Process, Traced, Use, trace};

/// The folder, beside a system's manifest or description, that holds the plans of its fixed bugs.
pub const REGRESSIONS: &str = "regressions";

use crate::runner::Supervisor;
use reprise_plan::protocol::EXECUTABLES_MARK;
use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

/// What to make a build from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Source {
    /// Any directory of a cargo workspace.
    pub directory: PathBuf,
    /// A description of executables, to be built in place of a package.
    pub system: Option<PathBuf>,
    /// The package. By default `$REPRISE_PACKAGE`, or else the simulation that holds `directory`,
    /// or else the one whose manifest has a `[package.metadata.reprise]` table.
    pub package: Option<String>,
    /// Exactly the package's features to turn on, in place of its default ones.
    pub features: Option<Vec<String>>,
    /// Patches to apply, in order, to a copy of the workspace, or of the description's repository.
    pub patches: Vec<PathBuf>,
    /// Show cargo's progress on standard error.
    pub show_progress: bool,
    /// How to compile it.
    pub mode: Mode,
}

/// How a build is compiled. The mode changes a build's ID and speed, and never its traces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// Recompiles only what an edit has touched, which takes a few seconds.
    #[default]
    Incremental,
    /// Takes longer to compile and runs faster. The same source always gives the same ID.
    Optimised,
    /// Is slow, and has full debug information.
    Debuggable,
}

impl Source {
    /// The working tree of the workspace that holds `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Source {
        Source { directory: directory.into(), ..Source::default() }
    }

    /// Saves counts of what is hot beside the package's manifest, and gives that file's path. Later
    /// builds are optimised by them.
    pub fn train(&self) -> Result<PathBuf, BuildError> {
        training::train(self)
    }

    /// The root of its workspace, or the folder of its description.
    pub fn workspace_root(&self) -> Result<PathBuf, BuildError> {
        match &self.system {
            Some(file) => described::folder_of(file),
            None => Ok(workspace::Workspace::of(self)?.root),
        }
    }

    /// The folders that hold the plans of the package's earlier bugs. They need not exist.
    pub fn precedents(&self) -> Result<Vec<PathBuf>, BuildError> {
        Ok(workspace::Workspace::of(self)?.precedents)
    }

    /// The simulation that holds `directory`, if one does, and whether it declares any feature.
    pub(crate) fn enclosing_simulation(&self) -> Result<Option<(String, bool)>, BuildError> {
        workspace::enclosing_simulation(&self.directory)
    }

    /// The options that ask cargo for those features, of the package `name`.
    fn feature_options(&self, name: &str) -> Vec<String> {
        let Some(features) = &self.features else { return Vec::new() };
        let options = features.iter().map(|feature| format!("--features={name}/{feature}"));
        options.chain(["--no-default-features".into()]).collect()
    }

    /// Whether each patch on its own applies to the workspace. Nothing is copied or changed.
    pub fn check_patches(&self) -> Result<Vec<Result<(), BuildError>>, BuildError> {
        let root = self
            .system
            .as_deref()
            .map_or_else(|| self.workspace_root(), described_copy::root_of)?;
        Ok(self.patches.iter().map(|patch| patch::check(patch, &root)).collect())
    }
}

/// A verified executable in the cache.
#[derive(Clone, Debug)]
pub struct Build {
    id: BuildId,
    path: PathBuf,
    provenance: Option<Provenance>,
    pub(crate) symbols: Arc<Symbols>,
    pub(crate) supervisor: Option<Arc<dyn Supervisor>>,
}

impl Build {
    /// The executable at this absolute path, which the caller has verified against `id`.
    pub fn new(id: BuildId, path: PathBuf) -> Build {
        Build {
            id,
            symbols: Arc::new(Symbols::new(&path)),
            path,
            provenance: None,
            supervisor: None,
        }
    }

    /// The same build, all of whose processes are started and watched by `supervisor`.
    pub fn supervised_by(&self, supervisor: Arc<dyn Supervisor>) -> Build {
        Build { supervisor: Some(supervisor), ..self.clone() }
    }

    /// The same build, taken to have this provenance. A farm's runs only under a supervisor.
    pub fn with_provenance(self, provenance: Provenance) -> Build {
        Build { provenance: Some(provenance), ..self }
    }

    /// How it came into its cache, unless an earlier version put it there.
    pub fn provenance(&self) -> Option<Provenance> {
        self.provenance
    }

    /// Whether it came from a farm, and so must not reach the user's files.
    pub fn is_untrusted(&self) -> bool {
        self.provenance == Some(Provenance::Farm)
    }

    /// Whether it runs unmodified executables, and not handlers.
    pub fn holds_executables(&self) -> bool {
        let mut end = [0; EXECUTABLES_MARK.len()];
        let read = std::fs::File::open(&self.path).and_then(|mut file| {
            file.seek(SeekFrom::End(-(end.len() as i64)))?;
            file.read_exact(&mut end)
        });
        read.is_ok() && end == *EXECUTABLES_MARK
    }

    /// Its ID.
    pub fn id(&self) -> &BuildId {
        &self.id
    }

    /// The executable's absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The source files of the system under test, by the names that frames and sites give them.
    pub fn sources(&self) -> BTreeMap<String, String> {
        self.appended().into_iter().filter(|(name, _)| name != sources::PACKAGE).collect()
    }

    /// The cargo package that it was made from, unless it holds executables or is too old to say.
    pub fn package(&self) -> Option<String> {
        self.appended().remove(sources::PACKAGE)
    }

    fn appended(&self) -> BTreeMap<String, String> {
        sources::read_file(&self.path).unwrap_or_default()
    }

    /// The calls at these addresses, without those of the standard library and of the tester.
    pub fn callers(&self, addresses: &[u64]) -> Vec<Frame> {
        let frames = crate::runner::run::backtrace(self.symbols.frames(addresses));
        let is_tester = |frame: &Frame| sources::is_of_tester(&frame.file);
        frames.into_iter().skip_while(is_tester).take_while(|frame| !is_tester(frame)).collect()
    }

    /// For a build of unmodified executables, the commands that take gdb from the start of an event
    /// into the program. gdb copies the program's files into `directory`.
    pub fn commands_to_enter_program(&self, directory: &Path) -> Option<Vec<String>> {
        const STOP: &str = "reprise_linux_stop";
        let file = std::fs::read(&self.path).ok()?;
        let directory = directory.display();
        file.windows(STOP.len()).any(|window| window == STOP.as_bytes()).then(|| {
            vec![
                "set confirm off".into(),
                "set language c".into(),
                "set *(char *)&REPRISE_LINUX_STOP_WANTED = 1".into(),
                format!("set $directory = \"{directory}\""),
                format!("tbreak *{STOP}"),
                "continue".into(),
                format!("dump binary memory {directory}/commands $rdi $rdi+$rsi"),
                format!("source {directory}/commands"),
                "set language auto".into(),
                "continue".into(),
            ]
        })
    }

    /// A gdb session that stops just before an event. Run it from inside the workspace, so that
    /// the sources are found. It then carries out the gdb commands in `then`.
    pub fn debugger(&self, plan_file: &Path, event: u64, then: &[&str]) -> Command {
        let mut gdb = Command::new("gdb");
        // The simulator uses that signal to answer some of a system's OS calls.
        gdb.args(["--quiet", "-ex", "handle SIGSYS nostop noprint pass"]);
        // These two are how some instructions of an unmodified executable are answered.
        gdb.args(["-ex", "handle SIGILL SIGSEGV nostop noprint pass"]);
        // The thread's name makes a stop's line long enough to be wrapped.
        gdb.args(["-ex", "set width unlimited", "-ex", "break reprise_stop", "-ex", "run"]);
        let here = std::env::current_dir().unwrap_or_default();
        if let Some(root) = here.ancestors().find(|folder| folder.join("Cargo.lock").exists()) {
            gdb.arg("--directory").arg(root);
        }
        gdb.args(["-ex", "handle SIGSEGV stop print"]);
        gdb.args(then.iter().flat_map(|command| ["-ex", command]));
        gdb.arg("--args").arg(&self.path).arg("run").arg(plan_file).arg(event.to_string());
        gdb
    }
}
