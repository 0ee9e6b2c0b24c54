//! Hunts on a healthy farm.

use crate::desk::{list, number, text, wait_until};
use crate::rig::{ENDLESS, Rig, descendants, process_id};
use nix::sys::signal::Signal::SIGINT;
use reprise_farm::api::Client;

on_both_databases! {
    a_hunt_on_a_farm_ends_like_a_local_one,
    a_campaign_can_be_left_looked_at_followed_and_cancelled,
    ctrl_c_stops_a_hunt_as_it_does_a_local_one,
    crashes_and_leaks_are_findings_on_a_farm_too,
    a_guided_failure_on_a_farm_is_a_plan_that_replays_here,
    a_farm_shares_its_corpus_between_users_unless_a_hunt_is_isolated,
}

fn a_hunt_on_a_farm_ends_like_a_local_one(rig: Rig) {
    let _workers = [rig.work("east"), rig.work("west")];
    let hunt = "--build BUGGY --seeds 0..300";
    let summary = rig.json(1, &format!("hunt {hunt}"));
    rig.assert_matches_local(&summary, hunt);
    let fields =
        |summary: &serde_json::Value| Vec::from_iter(summary.as_object().unwrap().keys().cloned());
    assert_eq!(fields(&summary), fields(&rig.desk.json(0, "report --state local")));

    let (name, finding) = (text(&summary["campaign"]), &summary["findings"][0]);
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding}");
    assert!(std::path::Path::new(text(&finding["plan"])).is_file());
    assert_eq!(
        list(&rig.desk.json(0, &format!("seeds {name}"))["failing"]).len() as u64,
        number(&summary["seeds_failed"])
    );

    // A colleague has only the campaign's name.
    let id = text(&finding["id"]);
    rig.json(0, &format!("report {name} --state colleague"));
    let [mine, theirs] = ["", "--state colleague"].map(|state| {
        rig.desk.json(1, &format!("explain {id} {state}"));
        rig.desk.json(1, &format!("replay {id} {state}"))
    });
    assert_eq!(mine["trace_hash"], theirs["trace_hash"]);
    assert_eq!(mine["violation"]["property"], finding["property"]);
    assert_eq!(rig.desk.json(0, &format!("verify {id} --build CLEAN -j2"))["fixed"], true);
    assert!(list(&rig.json(0, "findings")["findings"]).iter().any(|seen| seen["id"] == id));

    // The farm has it confirmed on the other machine, and draws it.
    let client = Client::new(&rig.url, &rig.token, None).unwrap();
    let seen = || client.results(name.parse().unwrap()).unwrap().findings.remove(0);
    wait_until(|| seen().has_diagram && seen().confirmation.is_some());
    assert!(seen().confirmation.is_some_and(|it| it.same && it.first != it.second));

    let fixed = rig.json(0, "hunt --build CLEAN --seeds 0..20");
    assert!(
        list(&fixed["earlier_findings"]).iter().any(|it| it["id"] == id && it["label"] == "gone"),
        "{fixed}"
    );
}

fn a_campaign_can_be_left_looked_at_followed_and_cancelled(rig: Rig) {
    let worker = rig.work("east");
    let soak = rig.json(0, "hunt --build BUGGY --background");
    let name = text(&soak["campaign"]);
    wait_until(|| rig.latest()["findings"] != 0);

    let early = rig.json(0, &format!("report {name}"));
    assert_eq!(early["status"], "running");
    rig.desk.json(1, &format!("replay {}", text(&early["findings"][0]["id"])));

    // Only looking, so Ctrl-C leaves it running.
    let mut watcher = rig.start(&format!("hunt --resume {name}"));
    let errors = watcher.0.as_mut().unwrap().stderr.as_mut().unwrap();
    std::io::Read::read_exact(errors, &mut [0]).unwrap();
    watcher.signal(SIGINT);
    assert_eq!(watcher.finish().json(1)["status"], "running");
    rig.await_progress();

    let stranger = rig.make_token("stranger", "user");
    rig.start_as(&stranger, &format!("farm cancel {name}")).finish().json(2);
    rig.json(0, &format!("farm cancel {name}"));
    let last = rig.json(1, &format!("hunt --resume {name}"));
    assert_eq!(last["status"], "stopped");
    assert!(number(&last["seeds_checked"]) > number(&early["seeds_checked"]));
    assert_eq!(list(&rig.desk.json(0, "campaigns")["campaigns"]).len(), 1);
    wait_until(|| descendants(process_id(&worker)).is_empty());
    rig.json(0, "farm audit");
}

fn ctrl_c_stops_a_hunt_as_it_does_a_local_one(rig: Rig) {
    let _worker = rig.work("east");
    let words = format!("hunt --build CLEAN --seeds {ENDLESS}");
    let hunt = rig.start(&words);
    rig.await_progress();
    hunt.signal(SIGINT);
    let summary = hunt.finish().json(0);
    assert!(summary["status"] == "stopped" && number(&summary["seeds_checked"]) > 0);
    assert_eq!(rig.latest()["status"], "stopped");

    // Cancelled from elsewhere, it has not done its job.
    let hunt = rig.start(&words);
    wait_until(|| rig.latest()["status"] == "running");
    rig.json(0, &format!("farm cancel {}", text(&rig.latest()["campaign"])));
    assert!(text(&hunt.finish().json(2)["error"]).contains("was cancelled"));
}

fn crashes_and_leaks_are_findings_on_a_farm_too(rig: Rig) {
    let _worker = rig.work("east");
    for (switch, kind) in [("die_by_panic", "crash"), ("leak_static_counter", "nondeterminism")] {
        rig.desk.profile("mishap.toml", &[switch]);
        let summary = rig.json(1, "hunt --build CLEAN --profile mishap.toml --first");
        let finding = &summary["findings"][0];
        assert_eq!(finding["kind"], kind);
        assert!(text(&finding["summary"]).contains("mishaps"), "{finding}");
    }
}

fn a_guided_failure_on_a_farm_is_a_plan_that_replays_here(rig: Rig) {
    let _workers = [rig.work("east"), rig.work("west")];
    let summary = rig.json(1, "hunt --guided --build BUGGY --seeds 0..12");
    let finding = &summary["findings"][0];
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding}");
    rig.desk.json(1, &format!("replay {}", text(&finding["id"])));

    let campaign = text(&summary["campaign"]);
    let failing = rig.json(0, &format!("seeds {campaign}"))["failing"].clone();
    assert_eq!(list(&failing).len() as u64, number(&summary["seeds_failed"]));
    assert_eq!(summary["seeds_failed"], summary["guided_failed"]);
    for id in list(&failing).iter().take(3) {
        rig.desk.json(1, &format!("replay {} --build BUGGY", text(id)));
    }
    rig.json(0, &format!("farm audit {campaign}"));

    let mixed = rig.json(0, "hunt --build CLEAN --budget 2");
    assert!(number(&mixed["seeds_checked"]) > 0 && number(&mixed["guided_runs"]) > 0, "{mixed}");
}

fn a_farm_shares_its_corpus_between_users_unless_a_hunt_is_isolated(rig: Rig) {
    let _workers = [rig.work("east"), rig.work("west")];
    let first = rig.json(0, "hunt --guided --build CLEAN --seeds 0..6 --corpus cached");
    assert!(number(&first["corpus"]["added"]) > 0, "{}", first["corpus"]);

    let words = "hunt --guided --no-shrink --build BUGGY --seeds 10..16";
    assert_eq!(rig.json(1, &format!("{words} --isolated"))["corpus"]["compared"], 0);
    let other_user = rig.start_as(&rig.make_token("other", "user"), words).finish().json(1);
    assert!(number(&other_user["corpus"]["compared"]) > 0, "{}", other_user["corpus"]);

    let local = rig.desk.json(1, &format!("{words} --jobs 1 --state local --corpus cached"));
    assert!(number(&local["corpus"]["compared"]) > 0, "{}", local["corpus"]);
}

#[test]
fn two_farms_campaigns_of_one_name_can_both_be_named_here() {
    let (first, second) = (Rig::on_sqlite(), Rig::on_sqlite());
    let _workers = [first.work("east"), second.work("west")];
    let state = format!("--state {}", first.desk.path("shared").display());
    for (rig, seeds) in [(&first, "0..3"), (&second, "0..5")] {
        let summary = rig.json(0, &format!("hunt --build CLEAN --seeds {seeds} {state}"));
        assert_eq!(summary["campaign"], "farm-1");
    }
    let seeds_by_name = || {
        let listed = first.desk.json(0, &format!("campaigns {state}"));
        let report = |campaign: &serde_json::Value| {
            let name = text(&campaign["campaign"]);
            let report = first.desk.json(0, &format!("report {name} {state}"));
            format!("{name}: {}", report["seeds_checked"])
        };
        Vec::from_iter(list(&listed["campaigns"]).iter().map(report))
    };
    assert_eq!(seeds_by_name(), ["hunt-1: 3", "farm-1: 5"]);
    assert_eq!(first.json(0, &format!("seeds farm-1 {state}"))["campaign"], "farm-1");
    assert_eq!(seeds_by_name(), ["farm-1: 3", "hunt-2: 5"]);
}
