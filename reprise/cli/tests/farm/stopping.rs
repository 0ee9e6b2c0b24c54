//! A hunt that is stopped leaves no campaign running, and no copy that passes for the whole.

use crate::cluster::{Cluster, ENDLESS};
use crate::spool::proxy;
use crate::troubles::await_note;
use crate::workdir::{Running, text, wait_until};
use nix::sys::signal::Signal::SIGINT;
use reprise_farm::api::{Client, End, Exchange, Piece};
use reprise_farm::fixtures::FakeWorker;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

/// What stands between a hunt and its farm.
#[derive(Default)]
struct Link {
    is_cut: AtomicBool,
    refused: AtomicU32,
}

/// Starts a hunt whose only worker takes a lease and falls silent.
fn hunt_before_an_outage(cluster: &mut Cluster) -> (Running, Arc<Link>) {
    let link = Arc::new(Link::default());
    let shared = Arc::clone(&link);
    let through_proxy = proxy(&cluster.url, move |_| {
        shared.is_cut.load(SeqCst).then(|| shared.refused.fetch_add(1, SeqCst)).and(Some(503))
    });
    let direct = std::mem::replace(&mut cluster.url, through_proxy);
    let mut hunt = cluster.start(&format!("hunt --build CLEAN --seeds {ENDLESS}"));
    cluster.url = direct;
    await_note(&mut hunt, "farm-1");
    let client = Client::new(&cluster.url, &cluster.workdir.read("worker-token"), None).unwrap();
    let silent = FakeWorker::new("silent", |_| None);
    wait_until(|| !client.exchange(&silent.exchange()).unwrap().assignments.is_empty());
    (hunt, link)
}

#[test]
fn ctrl_c_during_an_outage_stops_the_campaign_once_the_farm_is_back() {
    let mut cluster = Cluster::on_sqlite();
    let (mut hunt, link) = hunt_before_an_outage(&mut cluster);
    link.is_cut.store(true, SeqCst);
    hunt.signal(SIGINT);
    // A request is tried once a second, and any other is given up five seconds after Ctrl-C.
    wait_until(|| {
        assert_eq!(hunt.0.as_mut().unwrap().try_wait().unwrap(), None, "it has given up");
        link.refused.load(SeqCst) > 10
    });
    link.is_cut.store(false, SeqCst);
    assert_eq!(hunt.finish().json(2)["status"], "stopped");
    assert_eq!(cluster.latest()["status"], "stopped");
}

#[test]
fn a_second_ctrl_c_leaves_the_campaign_and_says_how_to_stop_it() {
    let mut cluster = Cluster::on_sqlite();
    let (mut hunt, link) = hunt_before_an_outage(&mut cluster);
    link.is_cut.store(true, SeqCst);
    hunt.signal(SIGINT);
    await_note(&mut hunt, "Ctrl-C again");
    hunt.signal(SIGINT);
    assert!(text(&hunt.finish().json(2)["error"]).contains("farm cancel farm-1"));
    assert_eq!(cluster.latest()["status"], "running");
}

#[test]
fn a_stopped_hunt_gives_its_summary_though_the_farm_fails_while_it_waits_for_last_results() {
    let mut cluster = Cluster::on_sqlite();
    let (hunt, link) = hunt_before_an_outage(&mut cluster);
    hunt.signal(SIGINT);
    wait_until(|| cluster.workdir.run("report farm-1").succeeded());
    link.is_cut.store(true, SeqCst);
    let summary = hunt.finish().json(2);
    assert_eq!(summary["status"], "stopped", "{summary}");
}

#[test]
fn verify_asks_for_the_farm_until_the_workers_of_a_stopped_hunt_have_sent_all() {
    const ALWAYS: &str = "0..10000/1/fresh_reads/stale/Stale.";
    let cluster = Cluster::on_sqlite();
    let (workdir, _worker) = (&cluster.workdir, cluster.work("east"));
    let old = workdir.plant("old", &[ALWAYS]);
    workdir.plant("clean", &[]);
    let found = cluster.json(1, &format!("hunt {old} --seeds 0..2"));
    let id = text(&found["findings"][0]["id"]);
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    let client = Client::new(&cluster.url, &cluster.make_token("slow", "worker"), None).unwrap();
    let rare = workdir.plant("rare", &[&ALWAYS.replace("10000", "1000")]);
    let name = cluster.detach(&format!("{rare} --seeds 0..100000000 --no-shrink"));
    cluster.await_progress();
    let mut slow = FakeWorker::new("slow", |_| None);
    wait_until(|| {
        let reply = client.exchange(&slow.exchange()).unwrap();
        slow.leases.extend(reply.assignments.into_iter().map(|assignment| (assignment, 0)));
        !slow.leases.is_empty()
    });
    cluster.json(0, &format!("farm cancel {name}"));

    // It has called since, but was still at work.
    let heartbeat = Exchange { want: 0, ..slow.exchange() };
    client.exchange(&heartbeat).unwrap();
    cluster.run(&format!("hunt --resume {name}"));
    workdir.json(3, &verify);

    let last = |&lease| Piece { end: Some(End::Done), ..Piece::new(lease) };
    let pieces = heartbeat.holding.iter().map(last).collect();
    client.exchange(&Exchange { pieces, ..heartbeat }).unwrap();
    cluster.run(&format!("hunt --resume {name}"));
    workdir.json(0, &verify);
}
