//! Requests without the right token, and builds that mean harm.

use crate::cluster::Cluster;
use crate::hostile;
use crate::workdir::{CLEAN, Running, Workdir, list, text};
use reprise_campaign::Goal;
use reprise_driver::runner::{BuildCache, Provenance, Runner};
use reprise_farm::api::{Client, Key, Priority, Submission};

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
            profile_digest: None,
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
