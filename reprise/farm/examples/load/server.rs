//! Coordinators, each in a process of its own, which is this program run again.

use reprise_farm::api::{Client, NewToken, Role};
use reprise_farm::coordinator::{Config, Coordinator, Database, Tls};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

pub struct Servers {
    processes: Vec<Child>,
    urls: Vec<String>,
    folder: TempDir,
    db: Database,
}

/// Serves until its input closes, if that is what this process was started for.
pub fn serve_if_asked() {
    let args: Vec<_> = std::env::args().collect();
    if let [_, role, database, folder] = &args[..]
        && role == "serve"
    {
        let [certificate, key] = ["certificate", "key"].map(|name| Path::new(folder).join(name));
        let (listen, tls) = (([127, 0, 0, 1], 0).into(), Some(Tls { certificate, key }));
        reprise_farm::coordinator::init_logging(std::io::stderr);
        let coordinator =
            Coordinator::start(Config { listen, tls, ..Config::new(database) }).unwrap();
        println!("{}", coordinator.url());
        let _ = std::io::stdin().read_to_end(&mut Vec::new());
        std::process::exit(0);
    }
}

impl Servers {
    pub fn start(database: &str, count: usize) -> Servers {
        let folder = TempDir::new().unwrap();
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        std::fs::write(folder.path().join("certificate"), identity.cert.pem()).unwrap();
        std::fs::write(folder.path().join("key"), identity.signing_key.serialize_pem()).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["serve", database]).arg(folder.path());
        let start = |_| {
            let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            let url = BufReader::new(process.stdout.take().unwrap()).lines().next();
            (process, url.unwrap().unwrap())
        };
        let (processes, urls) = (0..count).map(start).unzip();
        Servers { processes, urls, folder, db: Database::open(database).unwrap() }
    }

    pub fn token(&self, name: &str, role: Role) -> String {
        let token = NewToken::new(name, role);
        self.db.create_token(&token).unwrap();
        token.secret.0
    }

    /// A client with a connection of its own.
    pub fn client(&self, token: &str) -> Client {
        Client::new(&self.urls.join(","), token, Some(&self.folder.path().join("certificate")))
            .unwrap()
    }

    /// Of all together.
    pub fn cpu(&self) -> Duration {
        let cpu = |stat: String| {
            let ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
            Duration::from_millis(10 * ticks.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
        };
        self.read("stat").map(cpu).sum()
    }

    /// Of the largest.
    pub fn peak_memory(&self) -> u64 {
        let peak = |status: String| number_after("VmHWM:", &status) as u64;
        self.read("status").map(peak).max().unwrap() << 10
    }

    /// How many write transactions they have made, and for how many seconds those held the lock.
    pub fn transactions(&self) -> (f64, f64) {
        let token = format!("authorization: Bearer {}", self.token("metrics", Role::User));
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--insecure", "--header", &token]);
        curl.args(self.urls.iter().map(|url| format!("{url}/metrics")));
        let metrics = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let sum = |name| {
            let lines = metrics.lines().filter(|line| line.starts_with(name));
            lines.map(|line| number_after(name, line)).sum()
        };
        (
            sum("reprise_coordinator_transactions_total"),
            sum("reprise_coordinator_lock_seconds_total"),
        )
    }

    fn read(&self, file: &str) -> impl Iterator<Item = String> {
        let path = move |process: &Child| format!("/proc/{}/{file}", process.id());
        self.processes.iter().map(move |it| std::fs::read_to_string(path(it)).unwrap())
    }
}

fn number_after(name: &str, text: &str) -> f64 {
    text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

impl Drop for Servers {
    fn drop(&mut self) {
        for process in &mut self.processes {
            process.wait().unwrap();
        }
    }
}
