//! Triage on a farm's cores gives what it gives on one, whatever becomes of the farm.

use crate::cluster::{Cluster, ENDLESS, process_id};
use crate::workdir::{Running, number, text, wait_until};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reprise_driver::runner::BuildId;
use reprise_farm::api::Client;
use reprise_farm::fixtures::own_address;
use serde_json::Value;

on_both_databases! {
    a_colleague_verifies_a_finding_by_its_id_on_the_farms_cores,
    verify_outlives_its_helpers_and_its_coordinator,
}

fn assert_alike(one: &Value, other: &Value) {
    for field in ["verdict", "before", "after", "runs", "stretched_variations", "seeds"] {
        assert_eq!(one[field], other[field], "{field}");
    }
}

fn client(cluster: &Cluster) -> Client {
    Client::new(&cluster.url, &cluster.token, None).unwrap()
}

fn leases(client: &Client) -> u32 {
    client.overview().unwrap().workers.iter().map(|it| it.leases).sum()
}

/// Starts two workers, and waits until both have the clean build and no lease. Otherwise a command could
/// finish on its own core while they were still fetching that.
fn ready_helpers(cluster: &Cluster) -> [Running; 2] {
    let (workers, client) = (["east", "west"].map(|name| cluster.work(name)), client(cluster));
    let name = cluster.detach(&format!("--build CLEAN --seeds {ENDLESS} --state warming"));
    let have_run =
        || client.overview().unwrap().workers.iter().filter(|it| it.seeds_checked > 0).count();
    wait_until(|| have_run() == 2);
    cluster.json(0, &format!("farm cancel {name}"));
    wait_until(|| leases(&client) == 0);
    workers
}

fn a_colleague_verifies_a_finding_by_its_id_on_the_farms_cores(mut cluster: Cluster) {
    // The loan is at one coordinator, and its helpers must find that.
    let second = cluster.server.is_some().then(|| cluster.serve(own_address()));
    second.iter().for_each(|(_, url)| cluster.url += &format!(",{url}"));
    let _workers = ready_helpers(&cluster);
    let hunt = cluster.json(1, "hunt --build BUGGY --seeds 0..100");
    let verify =
        format!("verify {} -j1 --state colleague --build", text(&hunt["findings"][0]["id"]));
    let colleague = cluster.make_token("colleague", "user");
    let on_farm = cluster.start_as(&colleague, &format!("{verify} CLEAN")).finish().json(0);
    assert!(number(&on_farm["runs_on_farm"]) > 0);
    assert_alike(&on_farm, &cluster.workdir.json(0, &format!("{verify} CLEAN")));
    cluster.start_as(&colleague, &format!("{verify} BUGGY")).finish().json(1);

    // The cores come back, and a loan is in no list.
    let client = client(&cluster);
    wait_until(|| leases(&client) == 0 && client.overview().unwrap().jobs_waiting == 0);
    assert_eq!(client.campaigns().unwrap().len(), 2);
}

fn verify_outlives_its_helpers_and_its_coordinator(mut cluster: Cluster) {
    let hunt = cluster.workdir.json(1, "hunt --build BUGGY --seeds 0..100 -j2");
    let verify = format!("verify {} -j1 --build CLEAN", text(&hunt["findings"][0]["id"]));
    let [paused, killed] = ready_helpers(&cluster);
    let (running, client) = (cluster.start(&verify), client(&cluster));
    wait_until(|| leases(&client) >= 2);
    let executors = crate::cluster::descendants(process_id(&paused));
    executors.iter().for_each(|&it| _ = kill(Pid::from_raw(it as i32), Signal::SIGSTOP));
    drop(killed);
    cluster.coordinator = None;
    cluster.serve_again();
    assert_alike(&running.finish().json(0), &cluster.workdir.json(0, &verify));
}

#[test]
fn a_gate_compares_on_the_farm() {
    const OLD: &str = "0..5000/1/fresh_reads/stale/A reply is old.";
    let cluster = Cluster::on_sqlite();
    let _workers = ["east", "west"].map(|name| cluster.work(name));
    cluster.workdir.plant("base", &[OLD]);
    for (status, origin, other) in [
        (0, "inherited", "# draws a spare setting"),
        (1, "introduced", "9000..10000/1/liveness/stuck/Nothing moves."),
    ] {
        let head = cluster.workdir.plant("head", &[OLD, other]);
        let hunt = cluster.json(status, &format!("hunt {head} --base ./base --seeds 0..60 -j1"));
        assert_eq!(hunt["findings"][0]["origin"], origin);
    }
    // Only the comparison needs the base there.
    let base = BuildId::of(&std::fs::read(cluster.workdir.path("base")).unwrap());
    assert!(client(&cluster).download(&base, std::io::sink()).is_ok());
}

#[test]
fn a_farm_that_is_down_costs_a_command_only_its_cores() {
    let mut cluster = Cluster::on_sqlite();
    let hunt = cluster.workdir.json(1, "hunt --build BUGGY --seeds 0..100 -j2");
    cluster.coordinator = None;
    let reply = cluster.run(&format!("shrink {} -j2", text(&hunt["findings"][0]["id"])));
    assert!(reply.errors().contains("none of the farm's cores are used"), "{}", reply.errors());
    assert_eq!(reply.json(1)["runs_on_farm"], 0);
}
