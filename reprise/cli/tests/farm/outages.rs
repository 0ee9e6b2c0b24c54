//! Workers and coordinators that stop, and disks that fail.

use crate::cluster::{Cluster, ENDLESS, descendants, is_alive, process_id};
use crate::workdir::{Running, number, text, wait_until};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use reprise_farm::fixtures::own_address;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;

on_both_databases! {
    failures_outlast_an_outage_and_a_kill_and_an_old_spool_does_no_harm,
    a_hunt_moves_to_another_coordinator,
    a_worker_that_wakes_after_its_lease_changes_nothing,
    a_worker_that_is_told_to_stop_gives_its_leases_back,
    a_worker_with_no_disk_or_a_corrupt_one_still_works,
    killing_a_workers_children_is_not_held_against_the_build,
}

const HUNT: &str = "--build BUGGY --seeds 0..2500";

fn submit(cluster: &Cluster) -> String {
    cluster.detach(&format!("{HUNT} --no-shrink"))
}

fn finish(cluster: &Cluster, name: &str) {
    cluster.assert_matches_local(&cluster.json(1, &format!("hunt --resume {name}")), HUNT);
}

/// Submits a hunt, and freezes its only worker when some seeds are checked, some are leased and
/// some are yet to be issued. A hunt that slips by between two looks is followed by another.
fn freeze_midway<T>(cluster: &Cluster, worker: &Running, submit: impl Fn() -> T) -> T {
    let name = || cluster.latest()["campaign"].as_str().map(String::from);
    loop {
        let (earlier, hunt, mut is_midway) = (name(), submit(), false);
        wait_until(|| name() != earlier);
        let audit = format!("farm audit {}", name().unwrap());
        wait_until(|| {
            worker.signal(SIGSTOP);
            let audit = cluster.json(0, &audit)["campaigns"][0].take();
            is_midway = ["passed", "leased", "unissued"].iter().all(|seeds| audit[seeds] != 0)
                && !descendants(process_id(worker)).is_empty();
            if !is_midway {
                worker.signal(SIGCONT);
            }
            is_midway || audit["finished"] == true
        });
        if is_midway {
            return hunt;
        }
    }
}

fn files(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.workdir.path(folder)).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

/// The failing seeds in a worker's spool, and the text that holds them.
fn spooled(cluster: &Cluster) -> Option<(Vec<Value>, String)> {
    let is_whole = |path: &PathBuf| path.extension().is_some_and(|it| it == "json");
    let text =
        fs::read_to_string(files(cluster, "east/workers/0/spool").into_iter().find(is_whole)?)
            .ok()?;
    let spool: Value = serde_json::from_str(&text).ok()?;
    let updates = spool["pieces"].as_array()?.iter();
    let failures = updates.flat_map(|update| update["batch"]["failures"].as_array().unwrap());
    let seeds: Vec<_> = failures.map(|failure| failure[0].clone()).collect();
    (!seeds.is_empty()).then_some((seeds, text))
}

fn failures_outlast_an_outage_and_a_kill_and_an_old_spool_does_no_harm(mut cluster: Cluster) {
    // Every seed fails, so that whatever the worker holds when the farm goes has failures in it.
    cluster.workdir.profile("panic.toml", &["die_by_panic"]);
    let name = cluster
        .detach(&format!("--build CLEAN --profile panic.toml --seeds {ENDLESS} --no-shrink"));
    let worker = cluster.work("east");
    cluster.await_progress();
    cluster.coordinator = None;
    wait_until(|| {
        cluster.workdir.read("east.log").contains("trying again") && spooled(&cluster).is_some()
    });
    let family = descendants(process_id(&worker));
    worker.signal(SIGKILL);
    worker.finish();
    wait_until(|| !family.iter().copied().any(is_alive));
    let (seeds, spool) = spooled(&cluster).unwrap();

    // The campaign is cancelled as soon as the spool is delivered, before a lease could expire.
    cluster.serve_again();
    let deliver = || {
        let _successor = cluster.work("east");
        wait_until(|| {
            cluster
                .workdir
                .read("east.log")
                .contains("delivered the spool of an earlier worker process")
        });
    };
    deliver();
    cluster.json(0, &format!("farm cancel {name}"));
    wait_until(|| cluster.latest()["status"] == "stopped");
    let failing = cluster.json(0, &format!("seeds {name}"))["failing"].clone();
    assert!(seeds.iter().all(|seed| failing.as_array().unwrap().contains(seed)));

    cluster.workdir.write("east/workers/0/spool/old.json", &spool);
    cluster.workdir.write("east/workers/0/spool/torn.json", &spool[..spool.len() / 2]);
    deliver();
    assert_eq!(cluster.json(0, &format!("seeds {name}"))["failing"], failing);
    cluster.json(0, "farm audit");
}

fn a_hunt_moves_to_another_coordinator(mut cluster: Cluster) {
    let (first, (second, other)) = (cluster.url.clone(), cluster.serve(own_address()));
    cluster.url = format!("{first},{other}");
    let worker = cluster.work("east");
    let hunt =
        freeze_midway(&cluster, &worker, || cluster.start(&format!("hunt {HUNT} --no-shrink")));

    // Whichever each was using, it has to move, and for a moment there is neither.
    cluster.coordinator = None;
    worker.signal(SIGCONT);
    cluster.json(0, "farm status");
    drop(second);
    cluster.coordinator = Some(cluster.serve(first.trim_start_matches("http://")).0);
    cluster.assert_matches_local(&hunt.finish().json(1), HUNT);
}

fn a_worker_that_wakes_after_its_lease_changes_nothing(cluster: Cluster) {
    let sleeper = cluster.work("east");
    let name = freeze_midway(&cluster, &sleeper, || submit(&cluster));
    let other = cluster.work("west");
    wait_until(|| cluster.json(0, "farm status")["leases_expired"] != 0);
    sleeper.signal(SIGCONT);
    finish(&cluster, &name);

    // And it goes back to work.
    other.signal(SIGTERM);
    other.finish();
    cluster.json(0, "hunt --build CLEAN --seeds 0..10");
}

fn a_worker_that_is_told_to_stop_gives_its_leases_back(cluster: Cluster) {
    let worker = cluster.work("east");
    let name = freeze_midway(&cluster, &worker, || submit(&cluster));
    worker.signal(SIGTERM);
    worker.signal(SIGCONT);
    worker.finish().json(0);
    assert_eq!(cluster.json(0, &format!("farm audit {name}"))["campaigns"][0]["leased"], 0);
    assert_eq!(files(&cluster, "east/workers/0/spool"), Vec::<PathBuf>::new());
    let _worker = cluster.work("east");
    finish(&cluster, &name);
}

#[test]
fn a_guided_seed_that_a_stop_cuts_short_is_begun_again() {
    let cluster = Cluster::on_sqlite();
    let worker = cluster.work("east");
    cluster.workdir.write("busy.toml", "[workload]\nclients = 20\nrate = 1000\n");
    let name = cluster.detach("--build CLEAN --profile busy.toml --guided --isolated --seeds 0..1");
    wait_until(|| number(&cluster.json(0, &format!("report {name}"))["guided_runs"]) > 0);
    worker.signal(SIGTERM);
    worker.finish().json(0);
    let _worker = cluster.work("west");
    let summary = cluster.json(0, &format!("hunt --resume {name}"));
    // A few of a seed's 200 steps confirm an earlier run.
    assert!(number(&summary["guided_runs"]) >= 190, "{}", summary["guided_runs"]);
}

fn killing_a_workers_children_is_not_held_against_the_build(cluster: Cluster) {
    let name = cluster.detach(&format!("--build CLEAN --seeds {ENDLESS}"));
    let worker = cluster.work("east");
    for _ in 0..3 {
        cluster.await_progress();
        for child in descendants(process_id(&worker)) {
            let _ = kill(Pid::from_raw(child.cast_signed()), SIGKILL);
        }
    }
    cluster.await_progress();
    assert_eq!(cluster.json(0, &format!("farm cancel {name}"))["ending"], "cancelled");
    assert_eq!(cluster.json(0, "farm audit")["campaigns"][0]["failed"], 0);
    assert!(!cluster.workdir.read("east.log").contains("a lease failed"));
}

fn a_worker_with_no_disk_or_a_corrupt_one_still_works(cluster: Cluster) {
    let build = text(&cluster.workdir.json(0, "build --build BUGGY")["build_id"]).to_owned();
    // Every write to this cache and this spool fails, as it would on a full disk.
    fs::create_dir_all(cluster.workdir.path("full/workers/0/builds")).unwrap();
    cluster.workdir.write("full/workers/0/spool", "");
    fs::create_dir(cluster.workdir.path(&format!("full/workers/0/builds/{build}"))).unwrap();
    cluster.workdir.write("missing", "not a folder");
    fs::create_dir_all(cluster.workdir.path("rotten/workers/0/builds")).unwrap();
    cluster.workdir.write(&format!("rotten/workers/0/builds/{build}"), "rot");

    let hunt = "--build BUGGY --seeds 0..100";
    for (disk, logged) in
        [("full", "cannot cache"), ("missing", "without a spool"), ("rotten", "fetched")]
    {
        let worker = cluster.work(disk);
        cluster.assert_matches_local(&cluster.json(1, &format!("hunt {hunt} --no-shrink")), hunt);
        assert!(cluster.workdir.read(&format!("{disk}.log")).contains(logged));
        worker.signal(SIGTERM);
        worker.finish().json(0);
    }
}
