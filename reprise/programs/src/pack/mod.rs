//! Making a build from a TOML file.

mod describe;
mod file;
mod gather;
mod placeholders;
pub mod trial;

use reprise_host::NodeId;
use reprise_linux::LoadError;
use reprise_plan::Violation;
use reprise_plan::protocol::{REPLY_MARK, Reply};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_128;

/// The CPU seconds after which the trial run is given up.
const TRIAL_CPU_SECONDS: u32 = 300;

/// Why no build could be made.
#[derive(Debug, thiserror::Error)]
pub enum PackError {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
    #[error("{0}: {1}")]
    Machine(NodeId, Box<PackError>),
    #[error("no program `{0}` is in PATH; install it, or write ./{0} for one beside this file")]
    NotInPath(String),
    #[error("{0} is a script; name its interpreter as the program, and copy it in with `files`")]
    Script(PathBuf),
    #[error("cannot run {0} in the simulator: {1}")]
    Unloadable(PathBuf, LoadError),
    #[error(
        "{needed_by} needs the library {name}, which was not found; install it, or add its \
         directory to `library_path`"
    )]
    MissingLibrary { name: String, needed_by: PathBuf },
    #[error("the system does not work even without faults. {}{}", .0.summary, indented(&.0.evidence))]
    TrialFailed(Box<Violation>),
}

impl PackError {
    pub fn invalid(problem: impl ToString) -> PackError {
        PackError::Invalid(problem.to_string())
    }
}

fn indented(lines: &[String]) -> String {
    lines.iter().map(|line| format!("\n    {line}")).collect()
}

/// Writes the build to `output`. The results of the trial run are kept in `cache`.
pub fn pack(file: &Path, output: &Path, cache: &Path) -> Result<(), PackError> {
    let unreadable = |path: &Path, error| PackError::Unreadable(path.into(), error);
    let text = fs::read_to_string(file).map_err(|error| unreadable(file, error))?;
    let system: file::SystemFile = toml::from_str(&text).map_err(PackError::invalid)?;
    let base = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let base = &base.canonicalize().map_err(|error| unreadable(base, error))?;
    if let Some(command) = &system.build {
        run_build_command(command, base)?;
    }

    let mut bundle = describe::describe(system, base)?;
    let own_path = std::env::current_exe().map_err(PackError::invalid)?;
    let runtime = fs::read(&own_path).map_err(|error| unreadable(&own_path, error))?;
    let untried = bundle.added_to(&runtime);
    let remembered = cache.join(format!("{:032x}.json", xxh3_128(&untried)));
    let recall = || serde_json::from_slice(&fs::read(&remembered).ok()?).ok();
    bundle.description.trial = match recall() {
        Some(trial) => trial,
        None => {
            write_executable(output, &untried)?;
            let printed = run_trial(output)?;
            // Without the cache, the next command only takes longer.
            let _ = fs::create_dir_all(cache).and_then(|()| fs::write(&remembered, &printed));
            serde_json::from_slice(&printed).map_err(PackError::invalid)?
        }
    };
    describe::wait_for_a_slow_start(&mut bundle.description);
    write_executable(output, &bundle.added_to(&runtime))
}

fn run_build_command(command: &str, directory: &Path) -> Result<(), PackError> {
    let mut shell = Command::new("/bin/sh");
    // Standard output is kept for the driver's own answer.
    shell.args(["-ec", command]).current_dir(directory).stdout(io::stderr());
    match shell.status().map_err(PackError::invalid)? {
        status if status.success() => Ok(()),
        status => Err(PackError::Invalid(format!("the `build` command failed ({status})"))),
    }
}

fn write_executable(path: &Path, bytes: &[u8]) -> Result<(), PackError> {
    (fs::write(path, bytes)
        .and_then(|()| fs::set_permissions(path, fs::Permissions::from_mode(0o755))))
    .map_err(|error| PackError::Unwritable(path.into(), error))
}

/// Why the trial run was stopped, if it says so.
fn crash_report(stderr: &[u8]) -> Option<String> {
    let reply =
        stderr.split(|&byte| byte == b'\n').find_map(|it| it.strip_prefix(&[REPLY_MARK]))?;
    let Reply::Died(report) = serde_json::from_slice(reply).ok()? else { return None };
    Some(report.detail.into())
}

fn run_trial(build: &Path) -> Result<Vec<u8>, PackError> {
    let script = format!("ulimit -t {TRIAL_CPU_SECONDS}; exec \"$0\" {}", trial::COMMAND);
    let mut shell = Command::new("/bin/sh");
    let output = shell.args(["-c", &script]).arg(build).stdin(Stdio::null()).output();
    let output = output.map_err(PackError::invalid)?;
    let said = String::from_utf8_lossy(&output.stderr);
    if let Some(crash) = crash_report(&output.stderr) {
        return Err(PackError::Invalid(format!("the trial run had to be stopped: {crash}")));
    }
    match output.status.code() {
        Some(0) => Ok(output.stdout),
        Some(_) => {
            Err(PackError::Invalid(format!("{}{said}", String::from_utf8_lossy(&output.stdout))))
        }
        None => Err(PackError::Invalid(format!(
            "the trial run died, or took over {TRIAL_CPU_SECONDS} s ({}). {said}",
            output.status
        ))),
    }
}
