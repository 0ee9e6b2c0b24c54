//! A coordinator in a process of its own, which is this program run again.

use reprise_farm_api::{Client, NewToken, Role};
use reprise_farm_coordinator::{Config, Coordinator, Record, Tls};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

pub struct Server {
    process: Child,
    pub url: String,
    folder: TempDir,
    record: Record,
}

/// Serves until its input closes, if that is what this process was started for.
pub fn serve_if_asked() {
    let args: Vec<_> = std::env::args().collect();
    if let [_, role, database, folder] = &args[..]
        && role == "serve"
    {
        let [certificate, key] = ["certificate", "key"].map(|name| Path::new(folder).join(name));
        let (listen, tls) = (([127, 0, 0, 1], 0).into(), Some(Tls { certificate, key }));
        reprise_farm_coordinator::init_logging();
        let coordinator =
            Coordinator::start(Config { listen, tls, ..Config::new(database) }).unwrap();
        println!("{}", coordinator.url());
        let _ = std::io::stdin().read_to_end(&mut Vec::new());
        std::process::exit(0);
    }
}

impl Server {
    pub fn start(database: &str) -> Server {
        let folder = TempDir::new().unwrap();
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        std::fs::write(folder.path().join("certificate"), identity.cert.pem()).unwrap();
        std::fs::write(folder.path().join("key"), identity.signing_key.serialize_pem()).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["serve", database]).arg(folder.path());
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Server { process, url, folder, record: Record::open(database).unwrap() }
    }

    pub fn token(&self, name: &str, role: Role) -> String {
        let token = NewToken::new(name, role);
        self.record.create_token(&token).unwrap();
        token.secret.0
    }

    /// A client with a connection of its own.
    pub fn client(&self, token: &str) -> Client {
        Client::new(&self.url, token, Some(&self.folder.path().join("certificate"))).unwrap()
    }

    pub fn cpu(&self) -> Duration {
        let stat = self.read("stat");
        let ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
        Duration::from_millis(10 * ticks.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
    }

    pub fn peak_memory(&self) -> u64 {
        let status = self.read("status");
        let kibibytes = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        kibibytes.parse::<u64>().unwrap() << 10
    }

    fn read(&self, file: &str) -> String {
        std::fs::read_to_string(format!("/proc/{}/{file}", self.process.id())).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}
