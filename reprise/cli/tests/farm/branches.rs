//! A team's branch on a farm, from the commit that brings a bug to the one that fixes it.

use crate::cluster::{Cluster, start_service};
use crate::workdir::{Workdir, list, text};
use reprise_browser::Browser;
use reprise_farm::fixtures::own_address;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

on_both_databases! {
    a_bug_is_announced_bisected_and_closed_though_its_coordinator_dies,
}

const MARKUP: &str = r#""><img/id="planted"><!channel>"#;
const PICTURES: &str = env!("CARGO_TARGET_TMPDIR");

/// A webhook that never answers its first request and refuses its second. Gives its URL and its messages.
fn webhook() -> (String, Receiver<Value>) {
    let (listener, (sender, messages)) = (TcpListener::bind(own_address()).unwrap(), channel());
    let url = format!("http://{}/secret", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut unanswered = None;
        for (number, mut stream) in listener.incoming().flatten().enumerate() {
            let mut reader = BufReader::new(&stream);
            let head =
                reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let length =
                head.filter_map(|it| it.strip_prefix("content-length: ")?.parse().ok()).last();
            let message = serde_json::from_reader(reader.take(length.unwrap())).unwrap();
            let status = if number == 1 { 500 } else { 204 };
            match number {
                0 => drop(unanswered.insert(stream)),
                _ => write!(
                    stream,
                    "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                )
                .unwrap(),
            }
            if number != 1 && sender.send(message).is_err() {
                return;
            }
        }
    });
    (url, messages)
}

fn a_bug_is_announced_bisected_and_closed_though_its_coordinator_dies(mut cluster: Cluster) {
    let (hook, messages) = webhook();
    let next = || messages.recv_timeout(Duration::from_secs(600)).unwrap();
    cluster.coordinator = None;
    let address = cluster.url.trim_start_matches("http://").to_owned();
    let serve =
        format!("farm serve --listen {address} --database {} --webhook {hook}", cluster.database);
    let (coordinator, _worker) = (start_service(&cluster.workdir, &serve).0, cluster.work("east"));
    let bug = format!("0..5000/1/fresh_reads/{}/A reply is old.", MARKUP.replace('/', " "));
    // These seeds pass on every build, so only the standing hunt can find the bug.
    let passing = (0..).find(|&seed| cluster.workdir.lot(seed) >= 5_000).unwrap();
    let build = |commit: &str, bugs: &[&str]| {
        let line = ["0000000", "ccccccc", "bbbbbbb", "aaaaaaa", "ddddddd"];
        let parent = line[line.iter().position(|&other| other == commit).unwrap() - 1];
        let build = cluster.workdir.plant(commit, bugs);
        format!("hunt {build} --branch main --commit {commit} --parent {parent}")
    };
    let push = |commit, bugs: &[&str]| {
        cluster.detach(&format!("{} --seeds {passing}..{}", &build(commit, bugs)[5..], passing + 1))
    };
    push("ccccccc", &[]);
    push("bbbbbbb", &[&bug]);
    cluster.json(0, &format!("{} --follow --budget 2", build("aaaaaaa", &[&bug])));

    let first = next();
    drop(coordinator);
    let _coordinator = start_service(&cluster.workdir, &serve).0;
    let mut news = [next(), next()];
    news.sort_by_key(|it| it["id"].as_u64());
    assert_eq!(
        (&first["event"], &news[0], &news[1]["event"]),
        (&json!("found"), &first, &json!("bisected"))
    );
    assert!(text(&news[1]["text"]).contains("brought by ccccccc..bbbbbbb"), "{}", news[1]["text"]);
    assert!(!text(&first["text"]).contains('<'));

    let id = text(&first["finding"]["summary"]["id"]);
    cluster.json(1, &format!("explain {id} --state colleague"));
    cluster.json(0, &format!("farm assign {id} {MARKUP}"));
    assert_eq!(next()["event"], "assigned");
    cluster.run(&format!("farm mute {id} --until 2020-01-01")).text(2);
    let until = reprise_farm::api::date(first["at"].as_i64().unwrap() + 5 * reprise_farm::api::DAY);
    cluster.json(0, &format!("farm mute {id} --until {until}"));
    assert_eq!(list(&cluster.json(0, "findings --only muted")["findings"])[0]["owner"], MARKUP);
    look_at_the_dashboard(&cluster, id);
    cluster.json(0, &format!("farm unmute {id}"));
    assert_eq!(next()["event"], "unmuted");

    push("ddddddd", &[]);
    assert!(text(&next()["text"]).contains("fixed on main by ddddddd"));
    assert_eq!(cluster.json(0, "findings --branch main")["findings"][0]["label"], "gone");
    assert!(!cluster.workdir.read("services.log").contains("/secret"));
    cluster.json(0, "farm unfollow main");
    assert_eq!(cluster.json(0, "farm status")["branches"], json!([]));
}

fn look_at_the_dashboard(cluster: &Cluster, id: &str) {
    let mut browser = Browser::start();
    // Signing in keeps the filter.
    browser.visit(&format!("{}/findings?state=closed", cluster.url));
    crate::dashboard::sign_in(&mut browser, &cluster.token);
    assert_eq!(browser.count("#findings td"), 0);
    browser.visit(&cluster.url);
    browser.screenshot(PICTURES, "dashboard-branches");
    browser.follow("#branches .number a");
    browser.click("[name=owner]");
    browser.type_in(MARKUP);
    browser.follow("#filter button");
    assert_eq!(browser.eval("document.querySelector('[name=owner]').value"), MARKUP);
    let row = browser.text("#findings table");
    assert!([id, MARKUP, "muted", "brought by"].iter().all(|it| row.contains(it)), "{row}");
    assert_eq!(browser.count("#planted"), 0);
    browser.screenshot(PICTURES, "dashboard-findings");
    browser.follow("#findings td a");
    assert!(browser.text(".branch").contains(MARKUP) && browser.count("#planted") == 0);
    browser.screenshot(PICTURES, "dashboard-finding");
    browser.visit(&format!("{}/campaigns?branch=main&state=passed", cluster.url));
    assert!(
        browser.text("#campaigns").contains("main at ccccccc")
            && browser.count("#campaigns .badge.bad") == 0
    );
    browser.screenshot(PICTURES, "dashboard-campaigns");
    browser.follow("nav a[href='/trends']");
    assert_eq!((browser.text(".tile strong"), browser.count("svg.chart")), ("1".into(), 3));
    browser.screenshot(PICTURES, "dashboard-trends");
}

#[test]
fn a_standing_hunt_keeps_a_sample_of_an_open_bugs_short_runs_and_all_its_seeds() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let build = cluster.workdir.plant("buggy", &[crate::evidence::ALWAYS]);
    let follow = format!("hunt {build} --branch main --commit aaaaaaa --follow");
    let name = text(&cluster.json(0, &follow)["campaign"]).to_owned();
    let client = reprise_farm::api::Client::new(&cluster.url, &cluster.token, None).unwrap();
    let totals = || client.export(name.parse().unwrap()).unwrap().tally.totals;
    crate::workdir::wait_until(|| totals().guided.failures_unrecorded > 0);
    cluster.json(0, "farm unfollow main");
    crate::workdir::wait_until(|| client.status(name.parse().unwrap()).unwrap().finished);
    let totals = totals();
    assert!(totals.guided.failed >= 256);
    assert_eq!(totals.seeds_failed - totals.guided.failed, totals.seeds_checked);
    cluster.json(0, "farm audit");
}

#[test]
fn a_commit_that_lacks_the_assert_is_not_the_last_good_one() {
    let cluster = Cluster::on_sqlite();
    let _worker = cluster.work("east");
    let unchecked = cluster.workdir.plant("unchecked", &[]);
    cluster.workdir.edit_source("unchecked", "assert!(!panics", "//");
    cluster.json(0, &format!("hunt {unchecked} --branch main --commit aaaaaaa --seeds 0..1"));
    let buggy = cluster.workdir.plant("buggy", &["# even lots panic at boot"]);
    let commit = "--branch main --commit bbbbbbb --parent aaaaaaa";
    cluster.json(0, &format!("hunt {buggy} {commit} --follow --budget 2"));
    let cause = || cluster.json(0, "findings --branch main")["findings"][0]["cause"].clone();
    crate::workdir::wait_until(|| !cause().is_null());
    assert_eq!(cause()["last_good"], Value::Null);
    assert_eq!(cause()["first_bad"]["id"], "bbbbbbb");
}

#[test]
fn a_bad_webhook_is_refused_without_being_shown() {
    let reply =
        Workdir::new().run("farm serve --listen 127.0.0.1:0 --webhook ftp://127.0.0.1/secret");
    reply.text(2);
    assert!(reply.errors().contains("https://") && !reply.errors().contains("secret"));
}

#[test]
fn a_reset_is_refused_for_a_build_that_is_of_no_branch() {
    let cluster = Cluster::on_sqlite();
    let refusal = cluster.json(2, "hunt --build CLEAN --commit aaaaaaa --reset --detach");
    assert!(text(&refusal["error"]).contains("--reset needs a build of a branch"), "{refusal}");
}
