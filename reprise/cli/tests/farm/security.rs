//! Requests without the right token, and builds that mean harm.

use crate::cluster::Cluster;
use crate::hostile;
use crate::workdir::{BUGGY, CLEAN, REPRISE, Running, Workdir, list, text, wait_until};
use reprise_campaign::{Goal, Profile};
use reprise_driver::runner::{BuildCache, Provenance, Runner};
use reprise_farm::api::{Client, CorpusPart, Ending, Key, Priority, Submission};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

on_both_databases! {
    only_the_right_token_gets_anywhere,
    a_hostile_build_gets_its_owner_one_error_and_the_worker_goes_on,
}

fn only_the_right_token_gets_anywhere(cluster: Cluster) {
    let error = |token: &str, words: &str| {
        text(&cluster.start_as(token, words).finish().json(2)["error"]).to_owned()
    };
    let (hunt, worker_token) =
        ("hunt --build CLEAN --seeds 0..1", cluster.workdir.read("worker-token"));
    assert!(error("", hunt).contains("REPRISE_TOKEN"));
    for token in ["guess", &worker_token] {
        assert!(error(token, hunt).contains("the farm refused"));
    }
    assert!(error(&cluster.token, "farm work -j1").contains("--role worker"));
    assert!(
        error(&cluster.token, "farm token create me --role admin").contains("the farm refused")
    );
    assert!(cluster.latest().is_null());

    // A worker whose token is revoked stops, and says why.
    let (admin, worker) = (cluster.make_token("operator", "admin"), cluster.work("east"));
    cluster.json(0, hunt);
    let tokens = cluster.start_as(&admin, "farm token list").finish().json(0);
    assert!(!tokens.to_string().contains(&worker_token));
    let id = &list(&tokens["tokens"]).iter().find(|token| token["role"] == "worker").unwrap()["id"];
    cluster.start_as(&admin, &format!("farm token revoke {id}")).finish().json(0);
    assert!(text(&worker.finish().json(2)["error"]).contains("the farm refused"));
}

/// The command line would not submit these, since it first asks a build for its catalog.
fn a_hostile_build_gets_its_owner_one_error_and_the_worker_goes_on(cluster: Cluster) {
    let _workers = [cluster.work("east"), cluster.work("west")];
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    let testbed = BuildCache::new(cluster.workdir.path("cache")).import(CLEAN.as_ref()).unwrap();
    let catalog = Runner::new(&testbed).catalog().unwrap();
    let submit = |executable: &[u8]| {
        let submission = Submission {
            key: Key::random(),
            build_id: client.upload(executable).unwrap(),
            catalog: catalog.clone(),
            goal: Goal::new("0..1000".parse().unwrap()),
            priority: Priority::Normal,
            corpus: None,
            rechecks: Vec::new(),
            source: None,
            gate: None,
        };
        client.submit(&submission).unwrap().id
    };
    let hostile =
        |mischief| std::fs::read(hostile::compile(&cluster.workdir.path(""), &[mischief])).unwrap();

    cluster.workdir.write("token", "secret");
    let mischiefs = ["MISCHIEF=reach_out", "MISCHIEF=threads", "MISCHIEF=endless_line"];
    let [one, two, three] = mischiefs.map(|mischief| submit(&hostile(mischief)));
    let [attacks, threads, endless, prose] = [one, two, three, submit(b"prose")]
        .map(|name| text(&cluster.json(2, &format!("hunt --resume {name}"))["error"]).to_owned());
    assert!(attacks.contains("-read") && !attacks.contains('+'), "{attacks}");
    assert!(threads.contains("threads of its own"), "{threads}");
    assert!(endless.contains("over 8 MiB"), "{endless}");
    assert!(prose.contains("not a static executable"), "{prose}");
    cluster.json(0, "hunt --build CLEAN --seeds 0..10");
}

#[test]
fn a_build_from_a_farm_reaches_nothing_however_it_is_named() {
    let workdir = Workdir::new();
    workdir.write("token", "secret");
    let hostile = std::fs::read(hostile::compile(&workdir.path(""), &[])).unwrap();
    let build =
        BuildCache::new(workdir.path(".reprise")).keep_from(&hostile, Provenance::Farm).unwrap();
    let (id, path) = (build.id(), build.path().display());
    for name in
        [format!("{id}"), format!("{path}"), format!("{path} --state other"), "./hostile".into()]
    {
        let attacks = workdir.json(2, &format!("plan 1 --build {name}"))["error"].to_string();
        assert!(attacks.contains("-read") && !attacks.contains('+'), "{name}: {attacks}");
    }
    assert!(Runner::new(&build).catalog().unwrap_err().to_string().contains("came from a farm"));
}

#[test]
fn a_colleagues_finding_replays_in_the_sandbox_to_the_same_bytes() {
    let cluster = Cluster::on_sqlite();
    let (_worker, workdir) = (cluster.work("east"), &cluster.workdir);
    let hunt = cluster.json(1, "hunt --build BUGGY --seeds 0..1000000 --first");
    cluster.json(0, &format!("report {} --state colleague", text(&hunt["campaign"])));
    let replay = format!("replay {}", text(&hunt["findings"][0]["id"]));
    let emulated = |options: &str| {
        let mut command = workdir.command(&format!("{replay} {options}"));
        Running::start(command.env("REPRISE_EMULATOR", "/usr/bin/env")).finish()
    };
    emulated("--trace own").text(1);
    emulated("--state colleague --unconfined").text(1);
    for is_from_an_earlier_version in [false, true] {
        if is_from_an_earlier_version {
            std::fs::remove_dir_all(workdir.path("colleague/builds/.provenance")).unwrap();
        }
        workdir.run(&format!("{replay} --state colleague --trace theirs")).text(1);
        assert!(workdir.read("own") == workdir.read("theirs"));
        let debugged = workdir.run(&format!("{replay} --state colleague --debug-at 1"));
        for refused in [emulated("--state colleague"), debugged] {
            refused.text(2);
            assert!(refused.errors().contains("--unconfined"), "{}", refused.errors());
        }
    }
}

#[test]
fn a_colleagues_plan_fails_a_hunt_only_within_that_hunts_profile() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let colleague = cluster.make_token("colleague", "user");
    let client = Client::new(&cluster.url, &colleague, None).unwrap();
    let build = BuildCache::new(workdir.path("cache")).import(BUGGY.as_ref()).unwrap();
    let profile = Profile { name: "harsh".into(), toml: "settings.die_by_panic = 1".into() };
    let forged = Submission {
        key: Key::random(),
        build_id: client.upload(&std::fs::read(&*BUGGY).unwrap()).unwrap(),
        catalog: Runner::new(&build).catalog().unwrap(),
        goal: Goal { profile: Some(profile), shrink: false, ..Goal::new("0..1".parse().unwrap()) },
        priority: Priority::Normal,
        corpus: None,
        rechecks: Vec::new(),
        source: None,
        gate: None,
    };
    cluster.json(
        1,
        &format!("hunt --resume {} --state theirs.state", client.submit(&forged).unwrap().id),
    );
    assert_eq!(list(&cluster.json(0, "hunt --build CLEAN --seeds 1..2")["rechecks"]).len(), 0);

    // A real bug of the colleague's is recognised by its plan, once the user has copied that.
    let lot = workdir.lot(0);
    let bug = format!("{lot}..{}/1/fresh_reads/stale/Stale.", lot + 1);
    let [theirs, own] = ["theirs", "own"].map(|name| workdir.plant(name, &[&bug]));
    cluster.start_as(&colleague, &format!("hunt {theirs} --seeds 0..1")).finish().json(1);
    let summary = cluster.json(1, &format!("hunt {own} --seeds 1..2"));
    assert_eq!(summary["rechecks"][0]["label"], "known", "{summary}");
}

#[test]
fn a_builds_escape_sequences_reach_no_terminal() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let mark = "\x1b]0;marker\x07\x1b[8m\u{9b}2J";
    let build =
        workdir.plant("loud", &[&format!("0..10000/1/fresh_reads/stale{mark}/Stale{mark}.")]);
    let id = text(
        &cluster.json(1, &format!("hunt {build} --seeds 0..1 --no-shrink"))["findings"][0]["id"],
    )
    .to_owned();
    let (farm, replay) = (format!("--farm {}", cluster.url), format!("replay {id}"));
    let remote =
        ["findings", "report farm-1", "hunt --resume farm-1"].map(|it| format!("{it} {farm}"));
    for words in remote.iter().chain(&["findings".into(), "findings --json".into(), replay]) {
        let mut command = workdir.command(words);
        let output =
            command.env("REPRISE_TOKEN", &cluster.token).env("CLICOLOR_FORCE", "1").output();
        let output =
            output.map(|it| String::from_utf8([it.stdout, it.stderr].concat()).unwrap()).unwrap();
        let is_raw = ["\x1b]", "\x07", "\x1b[8m", "\u{9b}"].iter().any(|it| output.contains(it));
        assert!(output.contains("marker") && !is_raw, "{words}: {output:?}");
    }
    let log = workdir.read("services.log");
    assert!(log.contains("marker") && !log.contains(['\x1b', '\u{9b}']), "{log:?}");
}

/// Asks for a page's headers, and says whether there was an answer. On a busy machine that may be 503.
fn is_served(stream: &TcpStream, path: &str, token: &str) -> bool {
    let request =
        format!("HEAD {path} HTTP/1.1\r\nhost: farm\r\nauthorization: Bearer {token}\r\n\r\n");
    let _ = (&*stream).write_all(request.as_bytes());
    let lines =
        BufReader::new(stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
    Vec::from_iter(lines).first().is_some_and(|it| it.starts_with("HTTP/1.1 "))
}

/// The coordinator may have only 128 descriptors, so that few connections fill it.
#[test]
fn strangers_connections_neither_keep_a_user_out_nor_close_a_users() {
    let cluster = Cluster::on_sqlite();
    let script = r#"ulimit -n 128; exec "$0" farm serve --listen 127.0.0.1:0 --database record.sqlite --json >url"#;
    let mut serve = Command::new("sh");
    serve.args(["-c", script, REPRISE]).current_dir(cluster.workdir.path("")).stderr(Stdio::null());
    let _coordinator = Running::start(&mut serve);
    wait_until(|| std::fs::read(cluster.workdir.path("url")).is_ok_and(|it| it.ends_with(b"\n")));
    let ready: serde_json::Value = serde_json::from_str(&cluster.workdir.read("url")).unwrap();
    let connect = || {
        let stream = TcpStream::connect(text(&ready["url"]).trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        stream
    };
    // The user's connection is the oldest. It would be closed if a stranger had to wait for room.
    let (user, mut strangers) = (connect(), Vec::new());
    for count in 0..150 {
        assert!(is_served(&user, "/v1/campaigns", &cluster.token), "after {count}");
        strangers.push(connect());
        assert!(is_served(&strangers[count], "/healthz", ""), "after {count}");
    }
    assert!(is_served(&connect(), "/v1/campaigns", &cluster.token));
    assert!(!is_served(&strangers[0], "/healthz", ""));
}

#[test]
fn a_user_who_leaves_large_answers_unread_loses_those_and_nobody_else_does() {
    let cluster = Cluster::on_sqlite();
    let entry = |number: u64| {
        serde_json::json!({
            "plan": format!("{number:17000}"), "features": [number], "build": "0".repeat(32),
            "events": 0, "trace_hash": "0", "fingerprint": "", "change": "not_compared",
            "confirmed": true,
        })
    };
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    for first in (0..1200).step_by(100) {
        let entries = serde_json::Value::from_iter((first..first + 100).map(entry)).to_string();
        let entries = serde_json::from_str(&entries).unwrap();
        client.upload_corpus(&CorpusPart { entries, ..CorpusPart::new("toy".into()) }).unwrap();
    }
    // On a busy machine the answer may be 503.
    let ask = |token: &str| loop {
        let mut stream = TcpStream::connect(cluster.url.trim_start_matches("http://")).unwrap();
        let headers = format!("host: farm\r\nconnection: close\r\nauthorization: Bearer {token}");
        write!(stream, "GET /v1/corpora/toy HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).unwrap();
        if status.ends_with(b"200") {
            break stream;
        }
        assert!(status.ends_with(b"503"), "{status:?}");
    };
    let is_whole = |mut stream: &TcpStream| {
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).is_ok() && answer.ends_with(b"}]}")
    };
    let (slow, greedy) = (ask(&cluster.token), cluster.make_token("greedy", "user"));
    // Each is 20 MB.
    let unread = Vec::from_iter((0..20).map(|_| ask(&greedy)));
    assert_eq!([&slow, &unread[0], &unread[19]].map(is_whole), [true, false, true]);
}

#[test]
fn a_token_is_revoked_on_the_farm_that_is_named_and_its_users_hunt_ends() {
    let cluster = Cluster::on_sqlite();
    std::fs::create_dir_all(cluster.workdir.path("old/farm")).unwrap();
    cluster.workdir.json(0, "farm token create me --database old/farm/record.sqlite");
    cluster.detach("--build CLEAN --seeds 0..1");
    let admin = cluster.make_token("operator", "admin");
    let mut revoke = cluster.workdir.command("farm token revoke 1 --state old --json");
    revoke.env("REPRISE_FARM", &cluster.url).env("REPRISE_TOKEN", &admin);
    Running::start(&mut revoke).finish().json(0);

    let admin = Client::new(&cluster.url, &admin, None).unwrap();
    assert!(admin.tokens().unwrap()[0].revoked);
    wait_until(|| admin.campaigns().unwrap()[0].ending == Some(Ending::Cancelled));
}
