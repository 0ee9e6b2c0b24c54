//! A farm of real processes, and a user at a work directory beside it.

use crate::workdir::{Reply, Running, Workdir, number, text, wait_until};
use reprise_farm::fixtures::{Postgres, own_address};
use serde_json::Value;
use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader};

/// A range that no test waits for the end of.
pub const ENDLESS: &str = "0..1000000000";

pub struct Cluster {
    pub coordinator: Option<Running>,
    pub url: String,
    /// The user's.
    pub token: String,
    pub workdir: Workdir,
    pub database: String,
    pub server: Option<Postgres>,
}

impl Cluster {
    pub fn on_sqlite() -> Cluster {
        Cluster::new(Workdir::new(), "record.sqlite".into(), None)
    }

    /// On a SQLite database that has these bytes.
    pub fn on_sqlite_file(contents: &[u8]) -> Cluster {
        let workdir = Workdir::new();
        std::fs::write(workdir.path("record.sqlite"), contents).unwrap();
        Cluster::new(workdir, "record.sqlite".into(), None)
    }

    pub fn on_postgres() -> Cluster {
        let server = Postgres::start();
        Cluster::new(Workdir::new(), server.url(), Some(server))
    }

    fn new(workdir: Workdir, database: String, server: Option<Postgres>) -> Cluster {
        let (url, token) = Default::default();
        let mut cluster = Cluster { coordinator: None, url, token, workdir, database, server };
        cluster.token = cluster.make_token("user", "user");
        cluster.workdir.write("worker-token", &cluster.make_token("workers", "worker"));
        let (coordinator, url) = cluster.serve(own_address());
        (cluster.coordinator, cluster.url) = (Some(coordinator), url);
        cluster
    }

    pub fn make_token(&self, name: &str, role: &str) -> String {
        let words = format!("farm token create {name} --role {role} --database {}", self.database);
        text(&self.workdir.json(0, &words)["token"]).into()
    }

    /// Starts a coordinator, and gives its URL.
    pub fn serve(&self, address: impl Display) -> (Running, String) {
        let words = format!("farm serve --listen {address} --database {}", self.database);
        let (coordinator, ready) = start_service(&self.workdir, &words);
        (coordinator, text(&ready["url"]).into())
    }

    /// Starts the first coordinator again, where it was.
    pub fn serve_again(&mut self) {
        self.coordinator = Some(self.serve(self.url.trim_start_matches("http://")).0);
    }

    /// Starts a worker whose state directory, machine and log all have this name.
    pub fn work(&self, name: &str) -> Running {
        self.work_with(name, "")
    }

    pub fn work_with(&self, name: &str, options: &str) -> Running {
        let farm = format!("--farm {} --token-file worker-token {options}", self.url);
        let words = format!("farm work {farm} --jobs 1 --state {name} --machine {name} --json");
        let log = File::create(self.workdir.path(&format!("{name}.log"))).unwrap();
        Running::start(self.workdir.command(&words).stderr(log))
    }

    /// Starts a command against the farm, with this token.
    pub fn start_as(&self, token: &str, words: &str) -> Running {
        let mut command = self.workdir.command(&format!("{words} --farm {} --json", self.url));
        Running::start(command.env("REPRISE_TOKEN", token))
    }

    pub fn start(&self, words: &str) -> Running {
        self.start_as(&self.token, words)
    }

    pub fn run(&self, words: &str) -> Reply {
        self.start(words).finish()
    }

    #[track_caller]
    pub fn json(&self, status: i32, words: &str) -> Value {
        self.run(words).json(status)
    }

    /// Submits a hunt, and gives its name.
    pub fn detach(&self, words: &str) -> String {
        text(&self.json(0, &format!("hunt --detach {words}"))["campaign"]).into()
    }

    /// The latest campaign, as the farm lists it. Null if there is none.
    pub fn latest(&self) -> Value {
        self.json(0, "campaigns")["campaigns"]
            .as_array()
            .unwrap()
            .last()
            .cloned()
            .unwrap_or_default()
    }

    /// Waits until the latest campaign has more results than it has now.
    pub fn await_progress(&self) {
        let checked = || self.latest()["seeds_checked"].as_u64().unwrap_or(0);
        let before = checked();
        wait_until(|| checked() > before);
    }

    /// Asserts that a campaign found what an undisturbed local hunt of its seeds does.
    pub fn assert_matches_local(&self, summary: &Value, hunt: &str) {
        let (name, seeds) = (text(&summary["campaign"]), number(&summary["seeds_checked"]));
        let local =
            self.workdir.json(1, &format!("hunt {hunt} --no-shrink --jobs 2 --state local"));
        assert_eq!(number(&local["seeds_checked"]), seeds);
        for field in ["status", "build_id", "seeds_failed", "stats", "coverage"] {
            assert_eq!(summary[field], local[field], "{field}");
        }
        let failing = &self.json(0, &format!("seeds {name}"))["failing"];
        assert_eq!(failing, &self.workdir.json(0, "seeds --state local")["failing"]);
        let audit = &self.json(0, &format!("farm audit {name}"))["campaigns"][0];
        assert_eq!(number(&audit["passed"]) + number(&audit["failed"]), seeds);
    }
}

/// Starts a command that goes on after its answer, and gives that answer.
pub fn start_service(workdir: &Workdir, words: &str) -> (Running, Value) {
    let log = File::options().create(true).append(true).open(workdir.path("services.log")).unwrap();
    let mut service = Running::start(workdir.command(&format!("{words} --json")).stderr(log));
    let mut line = String::new();
    let output = service.0.as_mut().unwrap().stdout.as_mut().unwrap();
    BufReader::new(output).read_line(&mut line).unwrap();
    let ready: Value =
        serde_json::from_str(&line).unwrap_or_else(|_| panic!("{}", workdir.read("services.log")));
    assert!(ready["error"].is_null(), "{ready}");
    (service, ready)
}

/// The living processes that descend from this one.
pub fn descendants(ancestor: u32) -> Vec<u32> {
    let all = std::fs::read_dir("/proc").unwrap().flatten();
    let all = all.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok());
    let children: Vec<_> = all.filter(|&process| parent(process) == Some(ancestor)).collect();
    children.into_iter().flat_map(|child| [vec![child], descendants(child)].concat()).collect()
}

pub fn is_alive(process: u32) -> bool {
    parent(process).is_some()
}

fn parent(process: u32) -> Option<u32> {
    let line = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = line.rsplit(')').next()?.split_whitespace();
    fields.next().filter(|&state| state != "Z").and(fields.next()?.parse().ok())
}

pub fn process_id(running: &Running) -> u32 {
    running.0.as_ref().unwrap().id()
}
