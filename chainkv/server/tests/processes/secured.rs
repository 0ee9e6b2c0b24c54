//! A cluster as `chainkv init` sets it up: with TLS and a password.

use crate::harness::{Process, chainkv, eventually, feed, free_ports, redis_cli, signal, text};
use rustix::process::Signal;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use tempfile::TempDir;

pub struct Secured {
    pub nodes: Vec<Process>,
    pub ports: [u16; 5],
    dir: TempDir,
}

impl Secured {
    pub fn written(ports: [u16; 5]) -> Secured {
        let dir = TempDir::new().unwrap();
        let cluster = Secured { nodes: Vec::new(), ports, dir };
        let init = feed(&mut cluster.init(), "");
        assert!(init.status.success(), "{}", text(&init));
        cluster
    }

    fn init(&self) -> Command {
        let mut init = chainkv();
        init.args(["init", "--cluster", "orders", "--dir"]).arg(self.dir.path());
        init.args(self.ports.map(|port| format!("127.0.0.1:{port}")));
        init
    }

    pub fn serving() -> Secured {
        let first = free_ports(10);
        let mut cluster = Secured::written([0, 2, 4, 6, 8].map(|offset| first + offset));
        cluster.nodes = (0..5).map(|node| cluster.start(node)).collect();
        cluster.found();
        cluster
    }

    /// Forms the first chain.
    pub fn found(&self) {
        for node in 0..5 {
            eventually("the node answers", || self.redis(node, "PING") == "PONG");
        }
        let recovery = self.operate(&["recover", "--yes"]);
        assert!(recovery.status.success(), "{}", text(&recovery));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn file(&self, name: &str) -> String {
        std::fs::read_to_string(self.path(name)).unwrap().trim().into()
    }

    fn serve(&self, node: usize) -> Command {
        let mut serve = chainkv();
        serve.arg("serve").arg(self.path(&format!("node{node}/node.toml")));
        serve
    }

    pub fn start(&self, node: usize) -> Process {
        let log = std::fs::File::create(self.path(&format!("{node}.log"))).unwrap();
        Process(self.serve(node).stderr(log).spawn().unwrap())
    }

    pub fn operate(&self, words: &[&str]) -> Output {
        let mut command = chainkv();
        command.args(words).arg("--credentials").arg(self.path("operator"));
        feed(command.args(self.ports.map(|port| format!("127.0.0.1:{port}"))), "")
    }

    fn foreign_node(&self, node: usize) -> Command {
        let mut command = redis_cli(self.ports[node]);
        command.args(["--tls", "--cacert"]).arg(self.path("client/authority.crt"));
        command
    }

    pub fn redis(&self, node: usize, words: &str) -> String {
        let mut command = self.foreign_node(node);
        command.env("REDISCLI_AUTH", self.file("client/password"));
        text(&feed(command.args(words.split(' ')), ""))
    }

    fn is_in_chain(&self, node: usize) -> bool {
        let status = self.redis(node, "CHAINKV STATUS");
        ["head", "middle", "tail"].iter().any(|role| status.contains(&format!("role:{role}")))
    }

    pub fn await_logged(&self, node: usize, words: &str) {
        eventually(words, || self.file(&format!("{node}.log")).contains(words));
    }
}

fn copy(from: &Path, to: &Path, names: &[&str]) {
    names.iter().for_each(|name| _ = std::fs::copy(from.join(name), to.join(name)).unwrap());
}

#[test]
fn all_credentials_are_replaced_while_the_cluster_serves() {
    let mut cluster = Secured::serving();
    let dir = cluster.path("");
    let rotate =
        |step| feed(chainkv().args(["rotate", step, "--dir"]).arg(&dir), "").status.success();
    // A client's own copy of what it was given.
    let keep = |from: &str, names: &[&str]| {
        let kept = TempDir::new().unwrap();
        copy(&dir.join(from), kept.path(), names);
        kept
    };
    let ports = cluster.ports;
    let count = |node: usize, authority: &Path, password: &Path| {
        let mut client = redis_cli(ports[node]);
        client.args(["--tls", "--cacert"]).arg(authority.join("authority.crt"));
        client.env(
            "REDISCLI_AUTH",
            std::fs::read_to_string(password.join("password")).unwrap().trim(),
        );
        text(&feed(client.args(["INCR", "count"]), ""))
    };
    let old =
        keep("node4", &["authority.crt", "password", "operator-password", "node.crt", "node.key"]);
    let (mut client, mut counted) = (keep("client", &["authority.crt", "password"]), 0);
    for (step, premature) in [("prepare", "switch"), ("switch", "finish"), ("finish", "prepare")] {
        assert!(!rotate(premature) && rotate(step));
        for node in 0..5 {
            eventually("all five serve", || cluster.operate(&["status"]).status.success());
            signal(cluster.nodes[node].0.id(), Signal::TERM);
            assert!(cluster.nodes[node].0.wait().unwrap().success());
            cluster.nodes[node] = cluster.start(node);
            eventually("it has rejoined", || cluster.operate(&["status"]).status.success());
            for node in 0..5 {
                counted += 1;
                assert_eq!(count(node, client.path(), client.path()), counted.to_string());
            }
            assert_eq!(rotate(step), step != "finish", "a step may be repeated");
        }
        client = keep("client", &["authority.crt", "password"]);
    }

    assert!(count(0, client.path(), old.path()).contains("WRONGPASS"));
    assert!(count(0, old.path(), client.path()).contains("verify failed"));
    let operator_password = std::fs::read_to_string(old.path().join("operator-password")).unwrap();
    let login = cluster.redis(0, &format!("AUTH operator {}", operator_password.trim()));
    assert!(login.starts_with("WRONGPASS"), "{login}");
    copy(old.path(), &dir.join("node4"), &["node.crt", "node.key"]);
    cluster.nodes.pop();
    let _thief = cluster.start(4);
    cluster.await_logged(0, "certificate");
}

/// The old machines saw nothing of the recovery, so to them it was a plain power cut, and they must serve.
#[test]
fn clients_refuse_the_machines_that_a_recovery_abandoned_once_the_authority_is_replaced() {
    let mut old = Secured::serving();
    assert_eq!(old.redis(0, "SET key early"), "OK");
    old.nodes.clear();
    let mut new = Secured { nodes: Vec::new(), ports: old.ports, dir: TempDir::new().unwrap() };
    assert!(
        feed(Command::new("cp").arg("-aT").args([old.path(""), new.path("")]), "").status.success()
    );
    new.nodes = (0..3).map(|node| new.start(node)).collect();
    eventually("the three wait", || {
        (0..3).all(|node| new.redis(node, "CHAINKV STATUS").contains("wait:absent_nodes"))
    });
    let recovery = new.operate(&["recover", "--yes"]);
    assert!(recovery.status.success(), "{}", text(&recovery));
    for advice in ["served last: node 0, 1, 2.", "ABANDONED", "chainkv rotate"] {
        assert!(text(&recovery).contains(advice), "{}", text(&recovery));
    }
    assert_eq!(new.redis(0, "SET key later"), "OK");

    new.nodes.clear();
    for step in ["prepare", "switch", "finish"] {
        assert!(
            feed(chainkv().args(["rotate", step, "--dir"]).arg(new.path("")), "").status.success()
        );
    }
    old.nodes = (0..5).map(|node| old.start(node)).collect();
    eventually("the old machines serve", || old.redis(0, "GET key") == "early");
    assert!(new.redis(0, "GET key").contains("verify failed"));

    old.nodes.clear();
    new.nodes = (0..5).map(|node| new.start(node)).collect();
    eventually("the new machines serve", || new.redis(0, "GET key") == "later");
}

#[test]
fn only_a_client_with_tls_and_the_password_is_served() {
    let cluster = Secured::serving();
    let password = cluster.file("client/password");
    let long = "x".repeat(60_000);
    assert_eq!(cluster.redis(0, &format!("MSET secret 42 long {long}")), "OK");
    assert_eq!(cluster.redis(3, "-3 MGET long secret"), format!("{long}\n42"));
    assert!(cluster.operate(&["status"]).status.success());

    let say = |lines: &str| text(&feed(&mut cluster.foreign_node(1), lines));
    for command in ["GET secret", "DEL secret", "INFO", "PING", "HELLO 3", "CHAINKV RECOVER 1"] {
        assert!(say(&format!("{command}\n")).starts_with("NOAUTH"), "{command}");
    }
    assert!(cluster.redis(1, "CHAINKV RECOVER 1 2 3").starts_with("NOPERM"));
    assert!(!cluster.path("client/operator-password").exists());
    let token = cluster.file("client/metrics-token");
    for login in [
        format!("AUTH {token}"),
        format!("AUTH operator {password}"),
        format!("AUTH root {password}"),
        format!("HELLO 3 AUTH default {password}x"),
    ] {
        let replies = say(&format!("{login}\nGET secret\n"));
        assert!(replies.starts_with("WRONGPASS") && replies.contains("NOAUTH"), "{replies}");
    }
    assert!(
        say(&format!("HELLO 3 AUTH default {password} SETNAME me\nGET secret\n")).ends_with("42")
    );
    let plain = feed(redis_cli(cluster.ports[0]).args(["-a", &password, "GET", "secret"]), "");
    assert!(!plain.status.success() && plain.stdout.is_empty(), "{}", text(&plain));

    for line in cluster.file("0.log").lines() {
        let record: serde_json::Value = serde_json::from_str(line).unwrap();
        assert!(record["node"] == 0 && record["message"].is_string() && !line.contains(&password));
    }
}

#[test]
fn a_node_from_another_authority_is_kept_out() {
    let mut cluster = Secured::serving();
    cluster.nodes.pop();
    // It has the right name, number and address, and even trusts the right authority.
    let forged = Secured::written(cluster.ports);
    copy(&cluster.path("node4"), &forged.path("node4"), &["authority.crt", "password"]);
    let _forger = forged.start(4);
    cluster.await_logged(0, "TLS failed: invalid peer certificate");
    let mut ask = forged.foreign_node(4);
    let status = feed(ask.args(["-a", &cluster.file("client/password"), "INFO"]), "");
    assert!(text(&status).contains("serving:0"), "{}", text(&status));
}

#[test]
fn a_machine_is_replaced_at_a_new_address_and_no_other_restarts() {
    let mut cluster = Secured::serving();
    assert_eq!(cluster.redis(0, "SET precious data"), "OK");
    cluster.nodes.pop();
    std::fs::remove_dir_all(cluster.path("node4/data")).unwrap();
    replace_node_4(&mut cluster);
}

#[test]
fn a_machine_that_hangs_is_replaced_although_its_connections_stay_open() {
    let mut cluster = Secured::serving();
    assert_eq!(cluster.redis(0, "SET precious data"), "OK");
    signal(cluster.nodes[4].0.id(), Signal::STOP);
    std::fs::rename(cluster.path("node4/data"), cluster.path("hung")).unwrap();
    replace_node_4(&mut cluster);
}

fn replace_node_4(cluster: &mut Secured) {
    cluster.ports[4] = free_ports(2);
    let mut relocate = chainkv();
    relocate.args(["relocate", "4", &format!("127.0.0.1:{}", cluster.ports[4]), "--dir"]);
    assert!(feed(relocate.arg(cluster.path("")), "").status.success());
    let _newcomer = cluster.start(4);
    eventually("the new machine is in the chain", || cluster.is_in_chain(4));
    eventually("it serves", || cluster.redis(4, "GET precious") == "data");
}

#[test]
fn keys_are_never_overwritten_or_mixed_up() {
    let cluster = Secured::written([2, 4, 6, 8, 10]);
    assert!(text(&feed(&mut cluster.init(), "")).contains("is not empty"));
    copy(&cluster.path("node1"), &cluster.path("node0"), &["node.crt", "node.key"]);
    copy(&cluster.path("node1"), &cluster.path("node2"), &["node.key"]);
    for node in [0, 2] {
        let refusal = feed(&mut cluster.serve(node), "");
        assert!(refusal.status.code() == Some(2) && text(&refusal).contains("node.crt for TLS"));
    }
}

#[test]
fn a_password_without_tls_is_refused() {
    let cluster = Secured::written([2, 4, 6, 8, 10]);
    let whole = cluster.file("node0/node.toml");
    let without_tls = whole.split("[tls]").next().unwrap();
    for dropped in ["password_file", "operator_password_file"] {
        let lines: Vec<_> = without_tls.lines().filter(|it| !it.starts_with(dropped)).collect();
        std::fs::write(cluster.path("node0/node.toml"), lines.join("\n")).unwrap();
        let mut node = cluster.start(0);
        cluster.await_logged(0, "a password needs `[tls]`");
        assert_eq!(node.0.wait().unwrap().code(), Some(2));
    }
}

#[test]
fn a_rotation_that_could_not_write_a_file_is_whole_when_repeated() {
    let (folder, hosts) = (TempDir::new().unwrap(), ["a", "b", "c", "d", "e"]);
    let mut init = chainkv();
    init.args(["init", "--cluster", "orders", "--dir"]).arg(folder.path()).args(hosts);
    assert!(feed(&mut init, "").status.success());
    let trusted = || std::fs::read_to_string(folder.path().join("client/authority.crt")).unwrap();
    // There is room for one certificate in a file, and not for two.
    for (limit, succeeds) in [(trusted().len() * 3 / 2, false), (1 << 20, true)] {
        let mut rotate = std::process::Command::new("prlimit");
        rotate.args(["--core=0", &format!("--fsize={limit}")]).arg(chainkv().get_program());
        rotate.args(["rotate", "prepare", "--dir"]).arg(folder.path());
        assert_eq!(feed(&mut rotate, "").status.success(), succeeds);
    }
    assert_eq!(trusted().matches("END CERTIFICATE").count(), 2);
}
