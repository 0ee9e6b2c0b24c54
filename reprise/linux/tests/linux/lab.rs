//! Compiles a program of `programs/`, and runs it on one simulated node or on this machine.

use reprise::{ClientEvent, Clients, Inspector, Machines, Observation, Setup, Spec, System};
use reprise_host::{Host, NodeId};
use reprise_linux::{Branch, Command, Image, Process, Report, Tree, User, dependencies};
use reprise_plan::{Outcome, Plan, PlanError, Violation};
use serde_json::{Value, json};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use tempfile::TempDir;

pub struct Program {
    directory: TempDir,
    image: Image,
    files: BTreeMap<String, &'static [u8]>,
    has_installed_files: bool,
    user: User,
}

/// Each holds its own name. Beside them, `link` leads to `etc`.
const INSTALLED: [&str; 5] = ["etc/a", "etc/b", "etc/c", "var/lib/d", "var/log/e"];
/// The names of one more file.
const LINKED: [&str; 3] = ["srv/one", "srv/two", "srv/deep/three"];
const INSTALLED_AT_SECONDS: u64 = 1_600_000_000;

pub struct Run {
    pub outcome: Outcome,
    pub lines: Vec<String>,
    /// Every report that is not a line.
    pub reports: Vec<Report>,
}

thread_local! {
    static STARTS: RefCell<Option<(Image, Command)>> = const { RefCell::new(None) };
    static REPORTS: RefCell<Vec<Report>> = const { RefCell::new(Vec::new()) };
}

impl Program {
    pub fn compile(source: &str, options: &[&str]) -> Program {
        let directory = TempDir::new().unwrap();
        let (sources, output) = (
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/linux/programs"),
            directory.path().join("program"),
        );
        let (compiler, usual) = if source.ends_with(".rs") {
            ("rustc", ["-Copt-level=3", "--edition=2024"])
        } else {
            ("cc", ["-O1", "-w"])
        };
        let mut command = std::process::Command::new(compiler);
        command.arg(sources.join(source)).args(usual).args(options).arg("-o").arg(&output);
        assert!(command.status().unwrap().success(), "{source} does not compile");

        let read = |path: &Path| &*std::fs::read(path).unwrap().leak();
        let mut files = BTreeMap::from([("/bin/program".to_string(), read(&output))]);
        let needs = dependencies(files["/bin/program"]).unwrap();
        let libraries = needs.needed.iter().map(|name| format!("/lib/x86_64-linux-gnu/{name}"));
        files.extend(
            libraries.chain(needs.interpreter).map(|path| (path.clone(), read(path.as_ref()))),
        );
        let image = Image::new(Tree::default(), &files).unwrap();
        Program { directory, image, files, has_installed_files: false, user: User::default() }
    }

    /// Gives its working directory some files, which in the simulation are those of its root.
    pub fn with_installed_files(self) -> Program {
        let mut tree = Tree::default();
        for name in INSTALLED {
            let mut file = Branch::new(libc::S_IFREG | 0o640, name.as_bytes());
            file.entry.modified = INSTALLED_AT_SECONDS * 1_000_000_000;
            tree.put(&format!("/data/{name}"), file).unwrap();
        }
        for name in LINKED {
            let file = Branch::new(libc::S_IFREG | 0o640, b"linked");
            tree.put(&format!("/data/{name}"), Branch { identity: Some([1, 1]), ..file }).unwrap();
        }
        tree.put("/data/link", Branch::link(b"etc")).unwrap();
        Program { image: Image::new(tree, &self.files).unwrap(), has_installed_files: true, ..self }
    }

    pub fn with_the_real_user(self) -> Program {
        let own = self.directory.path().metadata().unwrap();
        Program { user: User { id: own.uid(), group: own.gid() }, ..self }
    }

    /// What it prints on this machine, in an empty directory.
    pub fn run_for_real(&self, argument: &str) -> Vec<String> {
        let empty = TempDir::new().unwrap();
        if self.has_installed_files {
            install_for_real(empty.path()).unwrap();
        }
        let mut command = std::process::Command::new(self.directory.path().join("program"));
        let output = command.arg(argument).current_dir(empty.path()).output().unwrap();
        assert!(output.status.success(), "{argument} fails on real Linux: {output:?}");
        String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
    }

    /// Runs it for ten simulated seconds, or until it ends other than by a fault.
    pub fn simulate(&self, argument: &str, luck: u64, faults: Value) -> Run {
        self.simulate_with(argument, luck, faults, false)
    }

    pub fn simulate_with(&self, argument: &str, luck: u64, faults: Value, is_traced: bool) -> Run {
        self.simulate_on::<1>(argument, luck, faults, is_traced)
    }

    pub fn simulate_on<const NODES: u8>(
        &self,
        argument: &str,
        luck: u64,
        faults: Value,
        is_traced: bool,
    ) -> Run {
        self.watch::<NODES>(argument, luck, faults, &mut Tracer(is_traced))
    }

    /// What a guided search is told that a run has cost.
    pub fn steps(&self, argument: &str) -> u64 {
        let mut steps = Steps(0);
        self.watch::<1>(argument, 1, json!([]), &mut steps);
        steps.0
    }

    pub fn watch<const NODES: u8>(
        &self,
        argument: &str,
        luck: u64,
        faults: Value,
        watcher: &mut (impl reprise::Watcher + Send),
    ) -> Run {
        let plan = json!({
            "luck": luck.to_string(), "calm_at": "8s", "calm_for": "2s", "faults": faults,
            "workload": {
                "clients": 1, "mix": { "none": 1 }, "keys": 1, "key_skew": 1,
                "value_bytes_min": 1, "value_bytes_max": 1, "rate": 0,
            },
        });
        // The seccomp backstop stays with its thread, and with any compiler that the thread starts.
        let simulate = || {
            let command = Command {
                program: "/bin/program".into(),
                arguments: vec![argument.into()],
                directory: "/data".into(),
                user: self.user,
                ..Command::default()
            };
            STARTS.set(Some((self.image.clone(), command)));
            let outcome =
                reprise::run::<Lab<NODES>>(&Plan::from_json(&plan.to_string()).unwrap(), watcher);
            let (mut lines, mut reports) = (Vec::new(), Vec::new());
            for report in REPORTS.take() {
                match report {
                    // It wrote this to a file, and did not print it.
                    Report::Line { stream: reprise_linux::Stream::File, .. } => {}
                    Report::Line { text, .. } => lines.push(text),
                    other => reports.push(other),
                }
            }
            Run { outcome: outcome.unwrap(), lines, reports }
        };
        std::thread::scope(|scope| scope.spawn(simulate).join().unwrap())
    }
}

fn install_for_real(directory: &Path) -> std::io::Result<()> {
    for name in INSTALLED {
        let path = directory.join(name);
        std::fs::create_dir_all(path.parent().unwrap())?;
        std::fs::write(&path, name)?;
        let file = std::fs::File::open(path)?;
        file.set_permissions(PermissionsExt::from_mode(0o640))?;
        file.set_modified(
            std::time::UNIX_EPOCH + std::time::Duration::from_secs(INSTALLED_AT_SECONDS),
        )?;
    }
    let [first, others @ ..] = LINKED.map(|name| directory.join(name));
    std::fs::create_dir_all(directory.join("srv/deep"))?;
    std::fs::write(&first, "linked")?;
    std::fs::set_permissions(&first, PermissionsExt::from_mode(0o640))?;
    others.iter().try_for_each(|it| std::fs::hard_link(&first, it))?;
    std::os::unix::fs::symlink("etc", directory.join("link"))
}

struct Steps(u64);

impl reprise::Watcher for Steps {
    fn wants_samples(&self) -> bool {
        true
    }

    fn computed(&mut self, steps: u64) {
        self.0 += steps;
    }
}

struct Tracer(bool);

impl reprise::Watcher for Tracer {
    fn trace_options(&self) -> Option<reprise_plan::TraceOptions> {
        self.0.then(Default::default)
    }
}

struct Lab<const NODES: u8>;

impl<const NODES: u8> System for Lab<NODES> {
    type Node = Process;

    fn spec() -> Spec {
        Spec {
            name: "lab",
            nodes: NODES,
            operations: &["none"],
            properties: &[("ended", "")],
            ..Spec::default()
        }
    }

    fn machines() -> Machines {
        let data =
            reprise::InitialEntry { path: "/data".into(), contents: None, has_settings: false };
        Machines {
            initial_files: vec![vec![data]].leak(),
            has_machine_clock: true,
            ..Machines::default()
        }
    }

    fn new(_: &Setup<'_>) -> Result<Self, PlanError> {
        Ok(Lab)
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Process> + 'static {
        let (image, command) = STARTS.take().unwrap();
        move |node, host| Some(Process::boot(&image, node, &command, host))
    }

    fn drive(&mut self, _: &mut dyn Clients, _: ClientEvent<'_>) -> Result<(), Violation> {
        Ok(())
    }

    fn observe(&mut self, _: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let Observation::Emitted { event, .. } = seen else { return Ok(()) };
        let Some(report) = event.downcast_ref::<Report>() else { return Ok(()) };
        REPORTS.with_borrow_mut(|reports| reports.push(report.clone()));
        match report {
            Report::Line { .. } | Report::Received(_) | Report::ChildCrashed { .. } => Ok(()),
            _ => Err(Violation::new("ended", "ended", "The program ended.")),
        }
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        Ok(())
    }
}
