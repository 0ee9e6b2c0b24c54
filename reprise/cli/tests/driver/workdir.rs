//! An empty directory in which to run `reprise`, with no cargo on the path and no source near.

use reprise_driver::runner::Build;
use reprise_fixtures as fixtures;
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub const REPRISE: &str = env!("CARGO_BIN_EXE_reprise");

// The paths of the fixtures, as they stand on a command line.
pub static CLEAN: LazyLock<String> = LazyLock::new(|| path_of(&fixtures::TESTBED));
pub static BUGGY: LazyLock<String> = LazyLock::new(|| path_of(&fixtures::LATE_COPY));
pub static STUCK: LazyLock<String> = LazyLock::new(|| path_of(&fixtures::NO_TICKETS));
/// [`Workdir::plant`] chooses its bugs.
static LOTTERY: LazyLock<String> = LazyLock::new(|| path_of(&fixtures::LOTTERY));
pub static RAFT_REPLIES_EARLY: LazyLock<String> =
    LazyLock::new(|| path_of(&fixtures::RAFT_REPLIES_EARLY));

pub fn path_of(build: &Build) -> String {
    build.path().to_str().unwrap().into()
}

/// Runs a command that compiles the testbed, and so needs cargo and the source.
pub fn in_workspace(state: &Path, name: &str, arguments: &[&str]) -> Reply {
    let mut command = Command::new(REPRISE);
    command.args([name, "--package", "reprise-testbed", "--json"]).args(arguments);
    Reply(command.arg("--state").arg(state).output().unwrap())
}

pub struct Workdir(tempfile::TempDir);

impl Workdir {
    pub fn new() -> Workdir {
        Workdir(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        std::fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap()
    }

    /// Writes a profile that turns these switches of the testbed on.
    pub fn profile(&self, name: &str, switches: &[&str]) {
        let settings: String = switches.iter().map(|switch| format!("{switch} = 1\n")).collect();
        self.write(name, &format!("[settings]\n{settings}"));
    }

    /// Writes the build `name`, with these bugs of `lottery.patch`, and the profile `lots.toml`, under
    /// which each seed draws a lot from 0 to 9,999. Returns the options that choose both.
    pub fn plant(&self, name: &str, bugs: &[&str]) -> String {
        const MARK: &[u8] = b"PLANTED BUGS:    ";
        let mut executable = std::fs::read(&*LOTTERY).unwrap();
        let start = executable.windows(MARK.len()).position(|it| it == MARK).unwrap() + MARK.len();
        let text = format!("# {name}\n{}", bugs.join("\n"));
        executable[start..][..text.len()].copy_from_slice(text.as_bytes());
        std::fs::write(self.path(name), executable).unwrap();
        let lots = "settings.lot = { range = [1000000, 1999999], percent = 100 }";
        self.write("lots.toml", &format!("duration = \"1s\"\n{lots}"));
        format!("--build ./{name} --profile lots.toml")
    }

    /// The same, but the bugs need a restart, which every run has. `--ignore` has only words to go by for a
    /// bug that needs no fault.
    pub fn plant_after_restart(&self, name: &str, bugs: &[&str]) -> String {
        let options = self.plant(name, &[&["# after a restart"], bugs].concat());
        let crashes = "faults.crash = { percent = 100, every = '300ms', lasts = '50ms' }";
        self.write("restarts.toml", &format!("{}\n{crashes}", self.read("lots.toml")));
        options.replace("lots.toml", "restarts.toml")
    }

    /// The lot that a seed draws.
    pub fn lot(&self, seed: u64) -> u64 {
        let plan = self.json(0, &format!("plan {seed} {}", self.plant("lots", &[])));
        number(&plan["settings"]["lot"]) % 10_000
    }

    /// Overwrites the start of some text in the source that a build carries. Its code stays as it is.
    pub fn edit_source(&self, build: &str, old: &str, new: &str) {
        let mut executable = std::fs::read(self.path(build)).unwrap();
        let start = executable.windows(old.len()).rposition(|bytes| bytes == old.as_bytes());
        executable[start.unwrap()..][..new.len()].copy_from_slice(new.as_bytes());
        std::fs::write(self.path(build), executable).unwrap();
    }

    /// `reprise` with these words, among which `CLEAN`, `BUGGY` and `STUCK` stand for those builds.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(REPRISE);
        command.args(words.split_whitespace().map(|word| match word {
            "CLEAN" => &*CLEAN,
            "BUGGY" => &*BUGGY,
            "STUCK" => &*STUCK,
            word => word,
        }));
        command.current_dir(self.0.path()).env_clear().env("PATH", self.0.path());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn start(&self, words: &str) -> Running {
        Running::start(&mut self.command(words))
    }

    pub fn run(&self, words: &str) -> Reply {
        self.start(words).finish()
    }

    /// Runs a command that must exit with `status`, and gives its JSON.
    #[track_caller]
    pub fn json(&self, status: i32, words: &str) -> Value {
        self.run(&format!("{words} --json")).json(status)
    }

    /// How many processes are running builds from this work directory's state directory.
    pub fn build_processes(&self) -> usize {
        let workdir = self.0.path().canonicalize().unwrap();
        let processes = std::fs::read_dir("/proc").unwrap().flatten();
        let programs = processes.filter_map(|process| process.path().join("exe").read_link().ok());
        programs.filter(|program| program.starts_with(&workdir)).count()
    }
}

/// A driver that is killed if its test ends first.
pub struct Running(pub Option<Child>);

impl Running {
    pub fn start(command: &mut Command) -> Running {
        Running(Some(command.spawn().unwrap()))
    }

    pub fn signal(&self, signal: nix::sys::signal::Signal) {
        let pid = self.0.as_ref().unwrap().id().cast_signed();
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid), signal).unwrap();
    }

    pub fn finish(mut self) -> Reply {
        Reply(self.0.take().unwrap().wait_with_output().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

pub struct Reply(Output);

impl Reply {
    /// Standard output, given the exit status that there must have been.
    #[track_caller]
    pub fn text(&self, status: i32) -> String {
        let text = String::from_utf8_lossy(&self.0.stdout);
        assert_eq!(self.0.status.code(), Some(status), "{text}\n{}", self.errors());
        text.into()
    }

    #[track_caller]
    pub fn json(&self, status: i32) -> Value {
        let json: Value = serde_json::from_str(self.text(status).lines().last().unwrap()).unwrap();
        assert!(json.is_object());
        json
    }

    pub fn status(&self) -> i32 {
        self.0.status.code().unwrap_or(-1)
    }

    pub fn succeeded(&self) -> bool {
        self.status() == 0
    }

    pub fn errors(&self) -> String {
        String::from_utf8_lossy(&self.0.stderr).into()
    }
}

#[track_caller]
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

#[track_caller]
pub fn number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

#[track_caller]
pub fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

/// The limit is only there so that a broken driver fails the test instead of hanging it.
#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120), "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}
