//! A record, sorted by campaign.

use crate::farm::local::Hunt;
use crate::farm::record::{Call, Grant, Line, Piece, Status};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

#[derive(Clone, Default)]
pub struct History {
    /// Only those that were submitted through the proxy, which leaves out canaries.
    pub campaigns: BTreeMap<String, Campaign>,
    /// Every announcement of a lease, and the key of the worker that got it.
    pub leases: Vec<(Grant, u64)>,
    pub local: Vec<Hunt>,
}

#[derive(Clone, Default)]
pub struct Campaign {
    /// The key of each acknowledged submission.
    pub keys: Vec<u64>,
    /// When each status was asked for and given. The first answers the submission.
    pub statuses: Vec<(Range<f64>, Status)>,
    pub cancelled: Option<f64>,
    /// When each lease was first asked for and given.
    pub grants: Vec<(Range<f64>, Grant)>,
    /// Every announcement of a lease, first or not, with when it was asked for.
    pub announcements: Vec<(f64, Grant)>,
    /// Each sending of each piece.
    pub reports: Vec<Report>,
    /// Each failing short run that was sent, and when its worker first had an answer that covers
    /// it. A worker that died first had none.
    pub short_runs: BTreeMap<u64, Option<f64>>,
    /// When its list of failures was last asked for. A failure that arrives later need not be on it.
    pub listed_at: f64,
    /// What the farm said once the campaign was finished.
    pub failing: Option<Vec<u64>>,
    pub checked: Option<Vec<Range<u64>>>,
    pub problems: Vec<String>,
}

#[derive(Clone)]
pub struct Report {
    pub worker: String,
    pub during: Range<f64>,
    pub piece: Piece,
    /// Whether its sender did not hold its lease.
    pub is_from_spool: bool,
    /// Whether this was the first answer to promise that the piece is recorded.
    pub acknowledged: bool,
}

impl Campaign {
    pub fn last(&self) -> &Status {
        &self.statuses.last().expect("it was submitted").1
    }

    pub fn acknowledged(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().filter(|report| report.acknowledged)
    }

    pub fn checked(&self) -> BTreeSet<u64> {
        self.checked.iter().flatten().cloned().flatten().collect()
    }

    /// The listed failures, apart from the short runs that some worker sent.
    pub fn failing(&self) -> BTreeSet<u64> {
        let listed = self.failing.iter().flatten().copied();
        listed.filter(|id| !self.short_runs.contains_key(id)).collect()
    }

    /// The failing short runs that must be on the list.
    pub fn short_runs_owed(&self) -> impl Iterator<Item = u64> {
        let is_owed = |answered: Option<f64>| answered.is_some_and(|at| at < self.listed_at);
        self.short_runs.iter().filter(move |it| is_owed(*it.1)).map(|it| *it.0)
    }

    fn was_finished(&self, at: f64) -> bool {
        self.statuses.iter().rev().any(|(during, status)| status.finished && during.end <= at)
    }
}

impl History {
    pub fn of(lines: Vec<Line>, lease_life: f64, local: Vec<Hunt>) -> History {
        let mut reader = Reader { lease_life, ..Reader::default() };
        lines.iter().for_each(|line| reader.look_ahead(line));
        lines.into_iter().for_each(|line| reader.take(line));
        reader.history.campaigns.retain(|_, campaign| !campaign.keys.is_empty());
        History { local, ..reader.history }
    }
}

#[derive(Default)]
struct Reader {
    history: History,
    lease_life: f64,
    grants: HashMap<u64, Grant>,
    /// When each lease was last known to be renewed.
    renewed: HashMap<u64, f64>,
    /// Each failure that was ever sent, as its campaign, seed and lease.
    failures: BTreeSet<(String, u64, u64)>,
    acknowledged: HashSet<(u64, u64)>,
    /// For each worker's key, the short runs that no answer covers yet, with their leases.
    unanswered: HashMap<u64, Vec<(u64, u64)>>,
    /// When a campaign's cancellation was first asked for.
    cancelling: HashMap<String, f64>,
}

impl Reader {
    fn campaign(&mut self, name: &str) -> &mut Campaign {
        self.history.campaigns.entry(name.into()).or_default()
    }

    /// Notes what may have closed a lease before its time, whenever that was answered.
    fn look_ahead(&mut self, line: &Line) {
        match &line.call {
            Call::Cancel { campaign, .. } => {
                let asked = self.cancelling.entry(campaign.clone()).or_insert(line.sent);
                *asked = asked.min(line.sent);
            }
            Call::Exchange { pieces, orders, .. } => {
                for grant in orders.iter().flat_map(|orders| &orders.granted) {
                    self.grants.entry(grant.lease).or_insert(grant.clone());
                }
                for Piece { lease, failing, .. } in pieces {
                    let Some(Grant { campaign, .. }) = self.grants.get(lease) else { continue };
                    self.failures.extend(failing.iter().map(|&it| (campaign.clone(), it, *lease)));
                }
            }
            _ => {}
        }
    }

    fn take(&mut self, Line { sent, answered, call }: Line) {
        let status = match call {
            Call::Exchange { worker, key, holding, pieces, orders, only_names } => {
                let is_open = |lease: &u64| {
                    let orders = orders.as_ref().filter(|_| holding.contains(lease));
                    orders.is_some_and(|orders| !orders.withdrawn.contains(lease))
                };
                let covers = orders.is_some() && !only_names;
                self.short_runs(key, &holding, &pieces, covers.then_some(answered));
                for piece in pieces {
                    let open = orders.is_some().then(|| is_open(&piece.lease));
                    let is_from_spool = !holding.contains(&piece.lease);
                    self.report(&worker, sent..answered, piece, open, is_from_spool);
                }
                for lease in holding.iter().copied().filter(is_open) {
                    self.renewed.entry(lease).and_modify(|renewed| *renewed = sent);
                }
                for grant in orders.into_iter().flat_map(|orders| orders.granted) {
                    self.grant(key, sent..answered, grant);
                }
                return;
            }
            Call::Failing { campaign, seeds } => {
                let campaign = self.campaign(&campaign);
                campaign.listed_at = sent;
                return campaign.failing = campaign.was_finished(sent).then_some(seeds);
            }
            Call::Audit { campaign, checked, problems } => {
                let campaign = self.campaign(&campaign);
                campaign.problems.extend(problems);
                return campaign.checked = campaign.was_finished(sent).then_some(checked);
            }
            Call::Submit { key, status } => {
                self.campaign(&status.campaign).keys.push(key);
                status
            }
            Call::Cancel { campaign, status } => {
                let Some(status) = status else { return };
                self.campaign(&campaign).cancelled.get_or_insert(answered);
                status
            }
            Call::Status(status) => status,
        };
        self.campaign(&status.campaign).statuses.push((sent..answered, status));
    }

    /// A worker sends a failure until it is answered, so a later answer covers it too. The exception
    /// is the bare heartbeat with which it keeps that lease open between two tries.
    fn short_runs(&mut self, key: u64, holding: &[u64], pieces: &[Piece], answered: Option<f64>) {
        let mut sent = self.unanswered.remove(&key).unwrap_or_default();
        for piece in pieces.iter().filter(|it| self.grants.contains_key(&it.lease)) {
            sent.extend(piece.short_runs.iter().map(|&id| (id, piece.lease)));
        }
        sent.retain(|(id, lease)| {
            let covered = answered.filter(|_| !pieces.is_empty() || !holding.contains(lease));
            let campaign = self.grants[lease].campaign.clone();
            let first = self.campaign(&campaign).short_runs.entry(*id).or_default();
            *first = first.or(covered);
            covered.is_none()
        });
        self.unanswered.insert(key, sent);
    }

    fn grant(&mut self, key: u64, during: Range<f64>, grant: Grant) {
        self.campaign(&grant.campaign).announcements.push((during.start, grant.clone()));
        if let Entry::Vacant(renewed) = self.renewed.entry(grant.lease) {
            renewed.insert(during.start);
            self.campaign(&grant.campaign).grants.push((during, grant.clone()));
        }
        self.history.leases.push((grant, key));
    }

    /// The answer to a lease's last piece is "withdrawn" whether it was recorded or came too late.
    /// It cannot be too late within a lease's life of a renewal, less the fifth by which the farm
    /// may put off writing one down, unless the campaign was cancelled, or a former holder of its
    /// seeds came back with a failure.
    fn report(
        &mut self,
        worker: &str,
        during: Range<f64>,
        piece: Piece,
        open: Option<bool>,
        is_from_spool: bool,
    ) {
        let Some(renewed) = self.renewed.get(&piece.lease) else { return };
        let Grant { campaign: name, seeds, .. } = self.grants[&piece.lease].clone();
        let cancelling = self.cancelling.get(&name).copied().unwrap_or(f64::MAX);
        let mut failures =
            self.failures.range((name.clone(), seeds.start, 0)..(name.clone(), seeds.end, 0));
        let is_in_time = during.end < cancelling.min(renewed + self.lease_life * 0.8)
            && failures.all(|&(_, _, lease)| lease >= piece.lease);
        let acknowledged = open.is_some_and(|open| open || is_in_time)
            && self.acknowledged.insert((piece.lease, piece.number));
        let report = Report { worker: worker.into(), during, piece, is_from_spool, acknowledged };
        self.campaign(&name).reports.push(report);
    }
}

#[test]
fn every_later_answer_covers_a_short_run_except_a_heartbeat_for_its_lease() {
    let piece = |short_runs| {
        let (seeds, failing) = Default::default();
        Piece { lease: 1, number: 0, seeds, failing, short_runs, cpu: 0.0 }
    };
    let covered_at = |holding: &[u64], pieces: &[Piece]| {
        let mut reader = Reader::default();
        reader.grants.insert(1, Grant { lease: 1, campaign: "farm-1".into(), seeds: 0..1 });
        reader.short_runs(0, &[1], &[piece(vec![7])], None);
        reader.short_runs(0, &[1], &[], Some(1.0));
        reader.short_runs(0, holding, pieces, Some(2.0));
        reader.campaign("farm-1").short_runs[&7]
    };
    assert_eq!(covered_at(&[1], &[]), None);
    assert_eq!(covered_at(&[1], &[piece(vec![7])]), Some(2.0));
    // A worker that has dropped the failure, or its whole lease, does not get away with that.
    assert_eq!(covered_at(&[1], &[piece(Vec::new())]), Some(2.0));
    assert_eq!(covered_at(&[], &[]), Some(2.0));
}

#[test]
fn the_answer_to_a_heartbeat_that_only_names_failures_covers_no_short_run() {
    use serde_json::{Value, json};
    let ask = |want: u64, holding: &[u64], pieces: &[Value], names: usize| {
        json!({"name": "east", "key": "k", "want": want, "holding": holding, "pieces": pieces,
               "failures": vec![json!({}); names]})
    };
    let covered_at = |later: Value| {
        let batch = json!({"failures": [["7", 0]], "plans": {"7": {}}, "checked": [],
                           "tally": {"totals": {"cpu": {"secs": 0, "nanos": 0}}}});
        let mut reader = Reader::default();
        for (at, asked, granted) in [
            (0.0, ask(1, &[], &[], 0), Some(json!([{"lease": 1, "campaign": "farm-1"}]))),
            (1.0, ask(0, &[1], &[json!({"lease": 1, "id": 1, "batch": batch})], 0), None),
            (2.0, later, Some(json!([]))),
        ] {
            let answer = granted.map(|it| json!({"assignments": it, "withdrawn": []}));
            let call = super::record::exchange(&asked, answer);
            let line = Line { sent: at, answered: at, call };
            reader.look_ahead(&line);
            reader.take(line);
        }
        reader.campaign("farm-1").short_runs[&7]
    };
    assert_eq!(covered_at(ask(0, &[], &[], 1)), None);
    // These are from a worker that has dropped the failure.
    for later in [ask(0, &[], &[], 0), ask(1, &[], &[], 1), ask(0, &[2], &[], 1)] {
        assert_eq!(covered_at(later), Some(2.0));
    }
}
