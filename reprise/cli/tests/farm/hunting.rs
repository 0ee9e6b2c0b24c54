//! Hunts on a healthy farm.

use crate::cluster::{Cluster, ENDLESS, descendants, process_id};
use crate::workdir::{list, number, text, wait_until};
use nix::sys::signal::Signal::SIGINT;
use reprise_farm::api::Client;
use reprise_farm::coordinator::Tokens;
use serde_json::Value;
use std::io::Write;
use std::net::TcpStream;

on_both_databases! {
    a_hunt_on_a_farm_ends_like_a_local_one,
    a_campaign_can_be_left_looked_at_followed_and_cancelled,
    ctrl_c_stops_a_hunt_as_it_does_a_local_one,
    a_recheck_raises_no_alarm_over_what_the_profile_no_longer_allows,
    crashes_and_nondeterminism_are_findings_on_a_farm_too,
    a_guided_failure_on_a_farm_is_a_plan_that_replays_here,
    a_farm_shares_its_corpus_between_users_unless_a_hunt_is_isolated,
}

fn a_hunt_on_a_farm_ends_like_a_local_one(cluster: Cluster) {
    let _workers = [cluster.work("east"), cluster.work("west")];
    let hunt = "--build BUGGY --seeds 0..300";
    let summary = cluster.json(1, &format!("hunt {hunt}"));
    cluster.assert_matches_local(&summary, hunt);
    let fields =
        |summary: &serde_json::Value| Vec::from_iter(summary.as_object().unwrap().keys().cloned());
    assert_eq!(fields(&summary), fields(&cluster.workdir.json(0, "report --state local")));

    let (name, finding) = (text(&summary["campaign"]), &summary["findings"][0]);
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding}");
    assert!(std::path::Path::new(text(&finding["plan"])).is_file());
    assert_eq!(
        list(&cluster.workdir.json(0, &format!("seeds {name}"))["failing"]).len() as u64,
        number(&summary["seeds_failed"])
    );

    // A colleague has only the campaign's name.
    let id = text(&finding["id"]);
    cluster.json(0, &format!("report {name} --state colleague"));
    let [mine, theirs] = ["", "--state colleague"].map(|state| {
        cluster.workdir.json(1, &format!("explain {id} {state}"));
        cluster.workdir.json(1, &format!("replay {id} {state}"))
    });
    assert_eq!(mine["trace_hash"], theirs["trace_hash"]);
    assert_eq!(mine["violation"]["property"], finding["property"]);
    assert_eq!(cluster.workdir.json(0, &format!("verify {id} --build CLEAN -j2"))["fixed"], true);
    assert!(list(&cluster.json(0, "findings")["findings"]).iter().any(|seen| seen["id"] == id));

    // The farm has it confirmed on the other machine, and draws it.
    let client = Client::new(&cluster.url, &cluster.token, None).unwrap();
    let seen = || client.results(name.parse().unwrap()).unwrap().findings.remove(0);
    wait_until(|| seen().has_diagram && seen().confirmation.is_some());
    assert!(seen().confirmation.is_some_and(|it| it.same && it.first != it.second));

    let fixed = cluster.json(0, "hunt --build CLEAN --seeds 0..20");
    assert!(
        list(&fixed["rechecks"]).iter().any(|it| it["id"] == id && it["label"] == "gone"),
        "{fixed}"
    );
}

fn a_recheck_raises_no_alarm_over_what_the_profile_no_longer_allows(cluster: Cluster) {
    const BUG: &str = "0..10000/1/fresh_reads/stale/An old answer.";
    const NARROWER: &str = "# needs a spare setting of 10";
    let (_worker, workdir) = (cluster.work("east"), &cluster.workdir);
    let old = workdir.plant("old", &["# draws a spare setting", BUG]);
    let id = cluster.json(1, &format!("hunt {old} --seeds 0..1"))["findings"][0]["id"].clone();
    let narrower = workdir.plant("narrower", &[NARROWER]);
    workdir.json(1, &format!("replay {} {narrower}", text(&id)));
    let hunt = cluster.json(0, &format!("hunt {narrower} --seeds 1..2"));
    assert!(list(&hunt["earlier_findings"]).iter().all(|it| it["label"] != "gone"), "{hunt}");

    let buggy = workdir.plant("buggy", &[NARROWER, BUG]);
    let hunt = cluster.json(1, &format!("hunt {buggy} --seeds 1..2"));
    assert_eq!(Vec::from_iter(list(&hunt["findings"]).iter().map(|it| &it["id"])), [&id]);
}

fn a_campaign_can_be_left_looked_at_followed_and_cancelled(cluster: Cluster) {
    let worker = cluster.work("east");
    let soak = cluster.json(0, "hunt --build BUGGY --background");
    let name = text(&soak["campaign"]);
    wait_until(|| cluster.latest()["findings"] != 0);

    let early = cluster.json(0, &format!("report {name}"));
    assert_eq!(early["status"], "running");
    cluster.workdir.json(1, &format!("replay {}", text(&early["findings"][0]["id"])));

    // Only looking, so Ctrl-C leaves it running.
    let mut watcher = cluster.start(&format!("hunt --resume {name}"));
    let errors = watcher.0.as_mut().unwrap().stderr.as_mut().unwrap();
    std::io::Read::read_exact(errors, &mut [0]).unwrap();
    watcher.signal(SIGINT);
    assert_eq!(watcher.finish().json(1)["status"], "running");
    cluster.await_progress();

    let other_user = cluster.make_token("other_user", "user");
    cluster.start_as(&other_user, &format!("farm cancel {name}")).finish().json(2);
    cluster.json(0, &format!("farm cancel {name}"));
    let last = cluster.json(1, &format!("hunt --resume {name}"));
    assert_eq!(last["status"], "stopped");
    assert!(number(&last["seeds_checked"]) > number(&early["seeds_checked"]));
    assert_eq!(list(&cluster.workdir.json(0, "campaigns")["campaigns"]).len(), 1);
    wait_until(|| descendants(process_id(&worker)).is_empty());
    cluster.json(0, "farm audit");
}

fn ctrl_c_stops_a_hunt_as_it_does_a_local_one(cluster: Cluster) {
    let _worker = cluster.work("east");
    let words = format!("hunt --build CLEAN --seeds {ENDLESS}");
    let hunt = cluster.start(&words);
    cluster.await_progress();
    hunt.signal(SIGINT);
    let summary = hunt.finish().json(2);
    assert!(summary["status"] == "stopped" && number(&summary["seeds_checked"]) > 0);
    assert_eq!(cluster.latest()["status"], "stopped");

    // Cancelled from elsewhere, it has not done its job.
    let hunt = cluster.start(&words);
    wait_until(|| cluster.latest()["status"] == "running");
    cluster.json(0, &format!("farm cancel {}", text(&cluster.latest()["campaign"])));
    assert!(text(&hunt.finish().json(2)["error"]).contains("was cancelled"));
}

fn crashes_and_nondeterminism_are_findings_on_a_farm_too(cluster: Cluster) {
    let _worker = cluster.work("east");
    for (switch, kind) in [("die_by_panic", "crash"), ("leak_static_counter", "nondeterminism")] {
        cluster.workdir.profile("defect.toml", &[switch]);
        let summary = cluster.json(1, "hunt --build CLEAN --profile defect.toml --first");
        let finding = &summary["findings"][0];
        assert_eq!(finding["kind"], kind);
        assert!(text(&finding["summary"]).contains("defects"), "{finding}");
    }
}

fn a_guided_failure_on_a_farm_is_a_plan_that_replays_here(cluster: Cluster) {
    let _workers = [cluster.work("east"), cluster.work("west")];
    let summary = cluster.json(1, "hunt --guided --build BUGGY --seeds 0..12");
    let finding = &summary["findings"][0];
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding}");
    cluster.workdir.json(1, &format!("replay {}", text(&finding["id"])));

    let campaign = text(&summary["campaign"]);
    let failing = cluster.json(0, &format!("seeds {campaign}"))["failing"].clone();
    assert_eq!(list(&failing).len() as u64, number(&summary["seeds_failed"]));
    let named = list(&failing).iter().filter(|it| text(it).parse::<u64>().unwrap() < 12).count();
    assert_eq!(summary["seeds_failed"], number(&summary["guided_failed"]) + named as u64);
    assert_eq!(summary["seeds_checked"], 12);
    for id in list(&failing).iter().take(3) {
        cluster.workdir.json(1, &format!("replay {} --build BUGGY", text(id)));
    }
    cluster.json(0, &format!("farm audit {campaign}"));

    let mixed = cluster.json(0, "hunt --build CLEAN --budget 2");
    assert!(number(&mixed["seeds_checked"]) > 0 && number(&mixed["guided_runs"]) > 0, "{mixed}");
}

fn a_farm_shares_its_corpus_between_users_unless_a_hunt_is_isolated(cluster: Cluster) {
    let _workers = [cluster.work("east"), cluster.work("west")];
    let first = cluster.json(0, "hunt --guided --build CLEAN --seeds 0..6 --corpus cached");
    assert!(number(&first["corpus"]["added"]) > 0, "{}", first["corpus"]);

    let words = "hunt --guided --no-shrink --build BUGGY --seeds 10..16";
    assert_eq!(cluster.json(1, &format!("{words} --isolated"))["corpus"]["compared"], 0);
    let other_user = cluster.start_as(&cluster.make_token("other", "user"), words).finish().json(1);
    assert!(number(&other_user["corpus"]["compared"]) > 0, "{}", other_user["corpus"]);

    let local = cluster.workdir.json(1, &format!("{words} --jobs 1 --state local --corpus cached"));
    assert!(number(&local["corpus"]["compared"]) > 0, "{}", local["corpus"]);
}

#[test]
fn a_recheck_on_a_farm_reports_no_property_that_the_hunt_leaves_out() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let lot = workdir.lot(0);
    let [old, new] = ["old", "new"].map(|name| {
        workdir.plant(name, &[&format!("{lot}..{}/1/fresh_reads/{name}/Stale.", lot + 1)])
    });
    cluster.json(1, &format!("hunt {old} --seeds 0..1 --no-shrink"));
    let summary = cluster.json(0, &format!("hunt {new} --seeds 1..2 --properties liveness"));
    assert_eq!(list(&summary["rechecks"]).len(), 1);
}

#[test]
fn ignoring_a_fixed_local_finding_hides_no_new_bug_on_a_farm() {
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let lot = workdir.lot(0);
    let old = workdir
        .plant_after_restart("old", &[&format!("{lot}..{}/1/fresh_reads/stale/Old.", lot + 1)]);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1"));
    let ignore = format!("--seeds 0..2 --no-shrink --ignore {}", text(&found["findings"][0]["id"]));

    let lot = workdir.lot(1);
    let new = workdir
        .plant_after_restart("new", &[&format!("{lot}..{}/1/fresh_reads/stale/Old.", lot + 1)]);
    assert_eq!(cluster.json(1, &format!("hunt {new} {ignore}"))["seeds_ignored"], 0);
    assert_eq!(cluster.json(0, &format!("hunt {old} {ignore}"))["seeds_ignored"], 1);
}

#[test]
fn two_farms_campaigns_of_one_number_can_both_be_named_here() {
    let (first, second) = (Cluster::on_sqlite(), Cluster::on_sqlite());
    let _workers = [first.work("east"), second.work("west")];
    let state = format!("--state {}", first.workdir.path("shared").display());
    let [one, other] = [(&first, "0..3"), (&second, "0..5")].map(|(cluster, seeds)| {
        let summary = cluster.json(0, &format!("hunt --build CLEAN --seeds {seeds} {state}"));
        text(&summary["campaign"]).to_owned()
    });
    let seeds_by_name = || {
        let listed = first.workdir.json(0, &format!("campaigns {state}"));
        let report = |campaign: &serde_json::Value| {
            let name = text(&campaign["campaign"]);
            let report = first.workdir.json(0, &format!("report {name} {state}"));
            format!("{name}: {}", report["seeds_checked"])
        };
        Vec::from_iter(list(&listed["campaigns"]).iter().map(report))
    };
    let expected = [format!("{one}: 3"), format!("{other}: 5")];
    assert_eq!(seeds_by_name(), expected);
    assert_eq!(first.json(0, &format!("seeds farm-1 {state}"))["campaign"], one);
    assert_eq!(seeds_by_name(), expected);
}

#[test]
fn a_seed_is_listed_under_each_ignored_symptom_that_it_shows() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let bugs = ["0..10000/1/fresh_reads/stale/Old.", "0..5000/1/fresh_reads/made up/Invented."];
    let hunt = format!(
        "hunt {} --seeds 0..20 --no-shrink",
        cluster.workdir.plant_after_restart("both", &bugs)
    );
    let found = |summary: &Value| text(&summary["findings"][0]["id"]).to_owned();
    let hunt = format!("{hunt} --ignore {}", found(&cluster.json(1, &hunt)));
    let one = cluster.json(1, &hunt);
    let both = cluster.json(0, &format!("{hunt} --ignore {}", found(&one)));
    let seeds = |summary: &Value| {
        let words = format!("seeds {} --finding {}", text(&summary["campaign"]), found(&one));
        cluster.json(0, &words)["failing"].take()
    };
    assert_eq!(seeds(&both), seeds(&one));

    let (name, cookie) = (text(&both["campaign"]), Tokens::fingerprint(&cluster.token));
    wait_until(|| {
        let mut stream = TcpStream::connect(&cluster.url["http://".len()..]).unwrap();
        let request = format!("GET /campaigns/{name} HTTP/1.0\r\ncookie: reprise_reader={cookie}");
        write!(stream, "{request}\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap().contains("Also ignored")
    });
}

#[test]
fn a_finding_is_fetched_from_the_farm_by_its_id() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let hunt = cluster.json(1, "hunt --build BUGGY --seeds 0..100");
    let id = text(&hunt["findings"][0]["id"]);
    for (command, options) in
        [("replay", ""), ("shrink", "-j2"), ("explain", ""), ("verify", "--build BUGGY -j2")]
    {
        cluster.json(1, &format!("{command} {id} {options} --state {command}"));
    }
    cluster.json(0, &format!("hunt --build BUGGY --seeds 0..20 --ignore {id} --state hunt"));
    cluster.json(2, "replay F-0");
}
