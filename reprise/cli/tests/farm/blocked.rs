//! A hunt does not pass while a proxy keeps a living worker's failure from the farm.
//!
//! The real worker's seed fails. It passes on a fake one, as it would if the failure did not repeat.

use crate::cluster::Cluster;
use crate::spool::{NO_ANSWER, failures, proxy};
use crate::workdir::{Running, list, wait_until};
use reprise_farm::api::{Client, Ending, FarmId, Status};
use reprise_farm::{coordinator::Database, fixtures::FakeWorker};
use serde_json::Value;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

fn has(body: &[u8], text: &str) -> bool {
    String::from_utf8_lossy(body).contains(text)
}

fn has_failure(body: &[u8]) -> bool {
    !failures(body).is_empty()
}

/// A campaign of one failing seed.
struct Story {
    cluster: Cluster,
    database: Database,
    /// How many requests with the failure have been refused.
    refused: Arc<AtomicUsize>,
    /// How many requests about a lease have been let through since the first of those.
    heard: Arc<AtomicUsize>,
}

impl Story {
    fn new() -> Story {
        let cluster = Cluster::on_sqlite();
        cluster.workdir.profile("panic.toml", &["die_by_panic"]);
        cluster.detach("--build CLEAN --profile panic.toml --seeds 0..1 --no-shrink");
        let database = Database::open(cluster.workdir.path("record.sqlite").to_str().unwrap());
        let (refused, heard) = Default::default();
        Story { cluster, database: database.unwrap(), refused, heard }
    }

    /// Starts a worker behind a proxy that answers some requests with `status`, and waits until it
    /// has done so to the failure. The worker gets no more work from then on.
    fn work(&mut self, status: u16, refuses: fn(&[u8]) -> bool) -> Running {
        (self.refused, self.heard) = Default::default();
        let (refused, heard) = (Arc::clone(&self.refused), Arc::clone(&self.heard));
        let through_proxy = proxy(&self.cluster.url, move |body| {
            if refuses(body) {
                refused.fetch_add(has_failure(body).into(), SeqCst);
                return Some(status);
            }
            if refused.load(SeqCst) > 0 {
                let request: Value = serde_json::from_slice(body).ok()?;
                if list(&request["holding"]).is_empty() {
                    return Some(503);
                }
                heard.fetch_add(1, SeqCst);
            }
            None
        });
        // As if there were several coordinators, for each of which a request waits in turn.
        let through_proxy = vec![through_proxy; if status == NO_ANSWER { 8 } else { 1 }].join(",");
        let direct = std::mem::replace(&mut self.cluster.url, through_proxy);
        let worker = self.cluster.work("east");
        self.cluster.url = direct;
        wait_until(|| self.refused.load(SeqCst) > 0);
        worker
    }

    fn status(&self) -> Status {
        self.database.status(FarmId(1)).unwrap()
    }

    /// Lets the farm hear from the worker, unless that has closed the lease already.
    fn await_requests(&self, count: usize) {
        let until = self.heard.load(SeqCst) + count;
        wait_until(|| self.heard.load(SeqCst) >= until || self.status().leases == 0);
    }

    /// Passes the seed once the lease has closed, and lets time go by until the campaign is over.
    fn assert_no_pass(&self) {
        let token = self.cluster.workdir.read("worker-token");
        let client = Client::new(&self.cluster.url, &token, None).unwrap();
        let mut other = FakeWorker::new("west", |_| None);
        wait_until(|| self.status().leases == 0);
        wait_until(|| {
            other.work(1);
            other.apply(client.exchange(&other.exchange()).unwrap());
            let status = self.status();
            if (status.seeds_checked, status.leases) == (1, 0) {
                self.database.advance_clock(Duration::from_secs(10)).unwrap();
            }
            status.finished
        });
        let ending = self.status().ending.unwrap();
        assert!(matches!(&ending, Ending::Broken(why) if why.contains("refused")), "{ending}");
    }
}

#[test]
fn a_failure_that_is_refused_with_any_status_keeps_its_campaign_from_passing() {
    for status in [403, 502] {
        let mut story = Story::new();
        let _worker = story.work(status, has_failure);
        story.assert_no_pass();
    }
}

#[test]
fn so_does_one_whose_lease_cannot_be_given_up() {
    let mut story = Story::new();
    let _worker = story.work(413, |body| has_failure(body) || has(body, "owes_failure"));
    story.assert_no_pass();
}

#[test]
fn so_does_one_in_the_spool_of_a_dead_worker() {
    let mut story = Story::new();
    drop(story.work(503, |body| has_failure(body) || has(body, r#""owing""#)));
    let _heir = story.work(413, has_failure);
    story.await_requests(2);
    story.assert_no_pass();
}

#[test]
fn a_lease_stays_open_while_only_plain_heartbeats_get_through() {
    let mut story = Story::new();
    let is_no_heartbeat =
        |body: &[u8]| has_failure(body) || has(body, "owes_failure") || has(body, r#""owing""#);
    let _worker = story.work(413, is_no_heartbeat);
    for _ in 0..4 {
        story.await_requests(2);
        story.database.advance_clock(Duration::from_secs(6)).unwrap();
    }
    story.database.sweep().unwrap();
    assert_eq!(story.status().leases, 1);
}

#[test]
fn heartbeats_do_not_wait_for_a_request_that_gets_no_answer() {
    let mut story = Story::new();
    let _worker = story.work(NO_ANSWER, has_failure);
    story.await_requests(2);
    assert_eq!(story.status().leases, 1);
    assert!(story.refused.load(SeqCst) < 8, "the request had been given up first");
}

/// The known issue review-486.
#[test]
#[should_panic(expected = "had been given up first")]
fn nor_do_those_for_the_spool_of_a_dead_worker() {
    let mut story = Story::new();
    drop(story.work(503, |body| has_failure(body) || has(body, r#""owing""#)));
    // It gets no lease of its own, however late it starts.
    let _heir = story.work(NO_ANSWER, |body| has_failure(body) || has(body, r#""holding":[]"#));
    wait_until(|| story.heard.load(SeqCst) > 0 || story.refused.load(SeqCst) >= 2);
    assert!(story.heard.load(SeqCst) > 0, "a try had been given up first");
}

#[test]
fn a_heartbeat_that_comes_after_its_lease_has_expired_keeps_the_campaign_from_passing() {
    static IS_CUT_OFF: AtomicBool = AtomicBool::new(false);
    static IS_BACK: AtomicBool = AtomicBool::new(false);
    let mut story = Story::new();
    let worker = story.work(503, |body| {
        IS_CUT_OFF.fetch_or(has_failure(body), SeqCst);
        let is_cut_off = IS_CUT_OFF.load(SeqCst) && !IS_BACK.load(SeqCst);
        is_cut_off || has_failure(body) || has(body, r#""owing""#)
    });
    story.database.advance_clock(Duration::from_secs(600)).unwrap();
    wait_until(|| story.status().leases == 0);
    IS_BACK.store(true, SeqCst);
    wait_until(|| story.heard.load(SeqCst) >= 2);
    drop(worker);
    story.assert_no_pass();
}
