//! A hunt does not pass while a proxy keeps a worker's failure from the farm.
//!
//! The real worker's seed fails. It passes on a fake one, as it would if the failure did not repeat.

use crate::cluster::Cluster;
use crate::spool::{NO_ANSWER, failures, proxy};
use crate::workdir::{Running, wait_until};
use reprise_farm::api::{Client, Exchange, FarmId, Status};
use reprise_farm::{coordinator::Database, fixtures::FakeWorker};
use reprise_plan::FailureKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

fn has_failure(request: &Exchange) -> bool {
    request.pieces.iter().any(|piece| piece.has_failure())
}

fn tells_of_failure(request: &Exchange) -> bool {
    has_failure(request) || !request.failures.is_empty()
}

/// A campaign of one failing seed.
struct Story {
    cluster: Cluster,
    database: Database,
    /// How many requests with the failure have been refused.
    refused: Arc<AtomicUsize>,
    /// How many requests that name it have been let through.
    named: Arc<AtomicUsize>,
}

impl Story {
    fn new() -> Story {
        let cluster = Cluster::on_sqlite();
        cluster.workdir.profile("panic.toml", &["die_by_panic"]);
        cluster.detach("--build CLEAN --profile panic.toml --seeds 0..1 --no-shrink");
        let database = Database::open(cluster.workdir.path("record.sqlite").to_str().unwrap());
        let (refused, named) = Default::default();
        Story { cluster, database: database.unwrap(), refused, named }
    }

    /// Starts a worker behind a proxy that answers some requests with `status`, and waits until it
    /// has done so to the failure. The worker gets no more work from then on.
    fn work(&mut self, status: u16, refuses: fn(&Exchange) -> bool) -> Running {
        let is_heir = self.refused.load(SeqCst) > 0;
        (self.refused, self.named) = Default::default();
        let (refused, named) = (Arc::clone(&self.refused), Arc::clone(&self.named));
        let through_proxy = proxy(&self.cluster.url, move |body| {
            let request: Exchange = serde_json::from_slice(body).ok()?;
            if refuses(&request) {
                refused.fetch_add(failures(body).len(), SeqCst);
                return Some(status);
            }
            if (is_heir || refused.load(SeqCst) > 0)
                && request.holding.is_empty()
                && request.want > 0
            {
                return Some(503);
            }
            named.fetch_add(request.failures.len(), SeqCst);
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

    fn await_name(&self) {
        wait_until(|| self.named.load(SeqCst) > 0);
    }

    /// Passes the seed once the lease has closed, and lets time go by until the campaign is over.
    fn assert_no_pass(&self) {
        let token = self.cluster.workdir.read("worker-token");
        let client = Client::new(&self.cluster.url, &token, None).unwrap();
        let mut other = FakeWorker::new("west", |_| None);
        wait_until(|| {
            other.work(1);
            other.apply(client.exchange(&other.exchange()).unwrap());
            // Until then, the worker has only the real time that its lease lasts.
            if self.named.load(SeqCst) > 0 {
                self.database.advance_clock(Duration::from_secs(2)).unwrap();
            }
            self.status().finished
        });
        let findings = self.database.results(FarmId(1)).unwrap().findings;
        let kinds = Vec::from_iter(findings.iter().map(|it| it.finding.failure.kind));
        assert_eq!(kinds, [FailureKind::Nondeterminism]);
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
    let _worker = story.work(413, |request| !request.pieces.is_empty());
    story.assert_no_pass();
}

#[test]
fn so_does_one_in_the_spool_of_a_dead_worker() {
    let mut story = Story::new();
    drop(story.work(503, tells_of_failure));
    let _heir = story.work(413, has_failure);
    story.assert_no_pass();
}

#[test]
fn heartbeats_do_not_wait_for_a_request_that_gets_no_answer() {
    let mut story = Story::new();
    let _worker = story.work(NO_ANSWER, has_failure);
    story.await_name();
    assert_eq!(story.status().leases, 1);
    assert!(story.refused.load(SeqCst) < 8, "the request had been given up first");
    story.assert_no_pass();
}

#[test]
fn nor_do_those_for_the_spool_of_a_dead_worker() {
    let mut story = Story::new();
    drop(story.work(503, tells_of_failure));
    let _heir = story.work(NO_ANSWER, has_failure);
    wait_until(|| story.named.load(SeqCst) > 0 || story.refused.load(SeqCst) >= 2);
    assert!(story.named.load(SeqCst) > 0, "a try had been given up first");
    story.assert_no_pass();
}

#[test]
fn a_heartbeat_that_comes_after_its_lease_has_expired_keeps_the_campaign_from_passing() {
    static IS_CUT_OFF: AtomicBool = AtomicBool::new(false);
    static IS_BACK: AtomicBool = AtomicBool::new(false);
    let mut story = Story::new();
    let worker = story.work(503, |request| {
        IS_CUT_OFF.fetch_or(tells_of_failure(request), SeqCst);
        (IS_CUT_OFF.load(SeqCst) && !IS_BACK.load(SeqCst)) || has_failure(request)
    });
    story.database.advance_clock(Duration::from_secs(600)).unwrap();
    wait_until(|| story.status().leases == 0);
    IS_BACK.store(true, SeqCst);
    story.await_name();
    drop(worker);
    story.assert_no_pass();
}
