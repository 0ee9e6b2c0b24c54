//! One test's own machine: a directory, and its own processes, mounts and loopback network.

use super::*;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

/// These test compiling, or need builds that CI should not pay for. No promise bounds a compiler's time.
const TESTS_THAT_COMPILE: [&str; 6] = [
    "::builds::",
    "zoo_finds_a_planted_bug",
    "the_readmes_example",
    "a_copy_of_the_state",
    "farm::slow::durability",
    "farm::slow::service",
];

/// Runs the test again as root in new namespaces, so that it may use any port, mount disks and
/// set firewall rules, and so that nothing outlives it. A failed test's directory is kept.
pub fn isolated(test: impl FnOnce(&Case)) {
    let name = std::thread::current().name().unwrap().to_owned();
    let compiles = TESTS_THAT_COMPILE.iter().any(|part| name.contains(part));
    if let Some(directory) = std::env::var_os("ACCEPTANCE_CASE") {
        std::env::set_current_dir(&directory).unwrap();
        // A panic on any thread fails the test, and ends it at once.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            std::process::exit(1);
        }));
        COMMAND_TIMEOUT.set(if compiles { COMPILING } else { TIMEOUT }).unwrap();
        fs::create_dir("logs").unwrap();
        let history = fs::File::create("history").unwrap();
        return test(&Case { directory: directory.into(), history, started: 0.into() });
    }
    prepare_run();
    let directory = tempfile::Builder::new().prefix("acceptance-").tempdir().unwrap().keep();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();

    let programs = Path::new(ROOT).canonicalize().unwrap().join("target/release");
    let path = format!("{}:{}:/usr/sbin", programs.display(), std::env::var("PATH").unwrap());
    let mut command = as_root();
    command.args([format!("PATH={path}"), format!("REPRISE={}/reprise", programs.display())]);
    command.args([format!("ACCEPTANCE_CASE={}", directory.display()), format!("ROOT={ROOT}")]);
    // Hunts take every core that they can get. The store's and the database's nodes must not wait for them.
    // Nor must the single replays of `bad_input`, which have a short time limit.
    // Lowering the hunts instead would starve them on a machine that has other work.
    let is_timed =
        name.starts_with("store") || name.contains("postgres") || name.contains("bad_input");
    let niceness = if is_timed { "-n-5" } else { "-n0" };
    command.args(["CARGO_NET_OFFLINE=true", "nice", niceness, "setpriv", "--pdeathsig=KILL"]);
    command.args(["unshare", "--pid", "--net", "--fork", "--kill-child", "--mount-proc"]);
    // The shell stays, to reap orphans.
    let script =
        r#"ip link set lo up && "$@"; cd "$ACCEPTANCE_CASE"; [ ! -e cleanup ] || . ./cleanup"#;
    command.args(["bash", "-c", script, "-"]);
    command.arg(std::env::current_exe().unwrap()).args(["--exact", &name, "--nocapture"]);
    let run = Process::start(&mut command, &directory.join("test")).unwrap();
    run.wait_within(if compiles { COMPILING } else { 3 * TIMEOUT });
    let passed = run.stdout().contains("ok. 1 passed");
    assert!(passed, "{}\nThe history and logs are in {}", run.stderr(), directory.display());
    print!("{}", run.stderr());
    as_root().args(["rm", "-rf"]).arg(directory).status().unwrap();
}

/// `env`, run as root.
pub fn as_root() -> Command {
    if rustix::process::geteuid().is_root() {
        return Command::new("env");
    }
    let mut sudo = Command::new("sudo");
    sudo.args(["--preserve-env", "env"]).arg(format!("HOME={}", std::env::var("HOME").unwrap()));
    sudo
}

/// A running test. Its directory is the working directory, of the test and of what it starts.
pub struct Case {
    pub directory: PathBuf,
    history: fs::File,
    started: AtomicU32,
}

impl Case {
    /// Adds a line to the history, which lists every command, request and reply.
    pub fn record(&self, line: &str) {
        let line = format!("{:.3} {line:.400}\n", acceptance::farm::record::now());
        (&self.history).write_all(line.as_bytes()).unwrap();
    }

    /// Starts `env LINE` through the shell, so the line may begin with `-C DIR` or `NAME=value`.
    pub fn start(&self, line: impl AsRef<str>) -> Process {
        let (line, number) = (line.as_ref(), self.started.fetch_add(1, Ordering::Relaxed));
        self.record(&format!("logs/{number}: {line}"));
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("exec env {line}"));
        Process::start(&mut shell, &self.directory.join(format!("logs/{number}"))).unwrap()
    }

    /// Runs a command that must succeed, and gives its standard output.
    #[track_caller]
    pub fn run(&self, line: impl AsRef<str>) -> String {
        let process = self.start(&line);
        assert_eq!(process.wait(), 0, "{}: {}", line.as_ref(), process.stderr());
        process.stdout()
    }

    /// Starts `PREFIX reprise WORDS --json`. The state directory is `state`, unless one is named.
    pub fn start_reprise(&self, prefix: &str, words: impl AsRef<str>) -> Process {
        let words = words.as_ref();
        let state = if words.contains("--state") { "" } else { "--state=$PWD/state" };
        self.start(format!("{prefix} \"$REPRISE\" {words} --json {state}"))
    }

    /// The answer of a `reprise` command that must end with this exit status.
    #[track_caller]
    pub fn reprise(&self, status: i32, words: impl AsRef<str>) -> Value {
        self.start_reprise("", words).answer(status)
    }

    /// The exit status and answer of a `reprise` command.
    #[track_caller]
    pub fn try_reprise(&self, words: impl AsRef<str>) -> (i32, Value) {
        self.start_reprise("", words).outcome()
    }

    /// Writes a file, and gives its name back.
    pub fn file<'a>(&self, name: &'a str, content: impl ToString) -> &'a str {
        fs::write(name, content.to_string()).unwrap();
        name
    }
}

/// What a program prints with `--json`.
pub trait Answer {
    /// Also checks what every `reprise` command promises: one JSON object, a listed exit status,
    /// and an `error` just when it could not do its job.
    fn outcome(&self) -> (i32, Value);
    fn answer(&self, status: i32) -> Value;
    /// The line that a server prints once it is serving.
    fn ready(&self) -> Value;
}

impl Answer for Process {
    #[track_caller]
    fn outcome(&self) -> (i32, Value) {
        let status = self.wait();
        let Ok(answer) = serde_json::from_str::<Value>(&self.stdout()) else {
            panic!("exit status {status} and no JSON object: {}", self.stderr());
        };
        assert!(matches!(status, 0..=3 | 125), "exit status {status}");
        assert_eq!(answer.get("error").is_some(), matches!(status, 2 | 125), "{status}: {answer}");
        (status, answer)
    }

    #[track_caller]
    fn answer(&self, status: i32) -> Value {
        let (got, answer) = self.outcome();
        let brief = with(&answer, &json!({"coverage": 0, "stats": 0})).to_string();
        assert_eq!(got, status, "the exit status, with {brief:.2000}");
        answer
    }

    #[track_caller]
    fn ready(&self) -> Value {
        wait_until("a server", TIMEOUT, || self.stdout().ends_with("}\n") || !self.is_running());
        assert!(self.is_running(), "{} {}", self.stdout(), self.stderr());
        serde_json::from_str(self.stdout().lines().last().unwrap()).unwrap()
    }
}

pub fn read(path: impl AsRef<Path>) -> String {
    let path = path.as_ref();
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

pub fn read_json(path: impl AsRef<Path>) -> Value {
    serde_json::from_str(&read(path)).unwrap()
}

/// The lines of a trace file.
pub fn read_events(path: &str) -> Vec<Value> {
    read(path).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}
