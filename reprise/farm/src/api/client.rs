//! The HTTP client through which users and workers call a farm.

use crate::api::release::{PlantedBugs, Release};
use crate::api::transport::{Load, Transport};
use crate::api::{
    Address, Audit, CommitBuild, Compared, CorpusPart, Dossier, Error, Exchange, ExchangeReply,
    FarmId, Filter, FindingChange, GateStep, Key, LOAN_BEAT, Lines, Listing, LoanReply,
    LoanRequest, LoanTerms, Network, NewToken, Overview, Results, Status, Submission, TokenInfo,
    TrackedFinding,
};
use reprise_campaign::Import;
use reprise_driver::triage::FindingId;
use reprise_plan::{Plan, Seed};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};
use ureq::http::Method;

/// Behind one address, each attempt may reach any coordinator. A helper leaves if all miss, and it
/// makes hundreds of requests, so that must be rare even among eight coordinators.
const ATTEMPTS_AT_A_LOAN: usize = 96;

/// A connection to a farm. Each call blocks, and moves on to another coordinator if one fails.
/// Clones share their connections.
#[derive(Clone)]
pub struct Client(pub(super) Transport);

impl Client {
    /// A client of the coordinators at these comma-separated URLs. Over TLS it trusts the
    /// certificates in the PEM file `authority`, or else the public authorities.
    pub fn new(urls: &str, token: &str, authority: Option<&Path>) -> Result<Client, Error> {
        Client::over(Network::Untrusted, urls, token, authority)
    }

    /// The same, over a network that may allow `http://` beyond this machine.
    pub fn over(
        network: Network,
        urls: &str,
        token: &str,
        authority: Option<&Path>,
    ) -> Result<Client, Error> {
        Transport::new(network, urls, token, authority).map(Client)
    }

    /// Sets how long a call keeps trying, which is a minute by default. With zero, it tries each
    /// coordinator once.
    pub fn with_timeout(mut self, timeout: Duration) -> Client {
        self.0.timeout = timeout;
        self
    }

    /// Makes every request this user's. It needs a token of the role `ci`.
    pub fn acting_for(mut self, author: &str) -> Client {
        self.0.author = Some(form_urlencoded::byte_serialize(author.as_bytes()).collect());
        self
    }

    /// Whether a coordinator has ever answered, if only to say that its database is away.
    pub fn has_been_answered(&self) -> bool {
        self.0.has_been_answered()
    }

    /// Starts a campaign.
    pub fn submit(&self, submission: &Submission) -> Result<Status, Error> {
        self.post("/campaigns", submission)
    }

    /// Stops a campaign, and keeps its results. It is finished moments later.
    pub fn cancel(&self, campaign: FarmId) -> Result<Status, Error> {
        self.post(&format!("/campaigns/{campaign}/cancel"), &())
    }

    /// Every unfinished campaign and the latest finished ones, the latest first.
    pub fn campaigns(&self) -> Result<Vec<Status>, Error> {
        self.get("/campaigns", Load::Light)
    }

    /// How a campaign stands.
    pub fn status(&self, campaign: FarmId) -> Result<Status, Error> {
        self.get(&format!("/campaigns/{campaign}"), Load::Light)
    }

    /// How a campaign stands now, unless its name has been given to another.
    pub fn status_again(&self, known: &Status) -> Result<Status, Error> {
        let status = self.status(known.id)?;
        if status.is_of_same_campaign(known) {
            return Ok(status);
        }
        let message = format!(
            "{} is now another campaign, so the farm's database has been replaced, or restored from \
             a backup; start the hunt again",
            known.id
        );
        Err(Error::Refused { status: 410, message })
    }

    /// What a campaign has found so far.
    pub fn results(&self, campaign: FarmId) -> Result<Results, Error> {
        self.get(&format!("/campaigns/{campaign}/results"), Load::Bulk)
    }

    /// A campaign as it stands, for [`State::import`](reprise_campaign::State::import).
    pub fn export(&self, campaign: FarmId) -> Result<Import, Error> {
        let mut import: Import = self.get(&format!("/campaigns/{campaign}/export"), Load::Bulk)?;
        // Runs that have failed since are left for the next copy.
        let rechecked = import.rechecks.iter().flat_map(|recheck| &recheck.remaining);
        let mut listed = BTreeSet::from_iter(rechecked.flat_map(|runs| &runs.stored));
        let mut from = (import.tally.totals.guided.failed > 0 || !listed.is_empty()).then_some(0);
        listed.extend(import.findings.iter().flat_map(|(_, seeds)| seeds));
        while let Some(first) = from {
            let page: BTreeMap<Seed, Plan> =
                self.get(&format!("/campaigns/{campaign}/plans/{first}"), Load::Bulk)?;
            let last = page.last_key_value().map(|(id, _)| id.0).filter(|&last| last >= first);
            from = last.and_then(|last| last.checked_add(1));
            import.plans.extend(page.into_iter().filter(|(id, _)| listed.contains(id)));
        }
        Ok(import)
    }

    /// Every seed that has failed so far, in order.
    pub fn failing_seeds(&self, campaign: FarmId) -> Result<Vec<Seed>, Error> {
        self.get(&format!("/campaigns/{campaign}/failing"), Load::Bulk)
    }

    /// Whether every seed of a campaign is accounted for, exactly once.
    pub fn audit(&self, campaign: FarmId) -> Result<Audit, Error> {
        self.get(&format!("/campaigns/{campaign}/audit"), Load::Bulk)
    }

    /// What a worker needs for a step of a gate.
    pub fn dossier(&self, campaign: FarmId, step: &GateStep) -> Result<Dossier, Error> {
        let dossier = self.get(&format!("/campaigns/{campaign}/dossier"), Load::Bulk)?;
        let results = matches!(step, GateStep::Compare).then(|| self.export(campaign));
        Ok(Dossier { results: results.transpose()?, ..dossier })
    }

    /// The lines that a campaign's runs have been seen to reach.
    pub fn lines(&self, campaign: &str) -> Result<Option<Lines>, Error> {
        self.get(&format!("/campaigns/{campaign}/lines"), Load::Bulk)
    }

    /// Gives the dashboard a campaign's line coverage.
    pub fn upload_lines(&self, campaign: &str, lines: &Lines) -> Result<(), Error> {
        self.post(&format!("/campaigns/{campaign}/lines"), lines)
    }

    /// Adds a conclusion of `hunt --base` to one of its campaigns.
    pub fn add_comparison(&self, campaign: &str, compared: &Compared) -> Result<(), Error> {
        self.post(&format!("/campaigns/{campaign}/compared"), compared)
    }

    /// What is known of the commit whose hash begins so.
    pub fn release(&self, commit: &str) -> Result<Release, Error> {
        self.get(&format!("/commits/{commit}"), Load::Bulk)
    }

    /// Tells the farm what it costs to find a system's planted bugs.
    pub fn set_planted(&self, system: &str, bugs: &PlantedBugs) -> Result<(), Error> {
        let filter = Filter { system: system.into(), ..Filter::default() };
        self.post(&format!("/planted?{}", filter.to_query()), bugs)
    }

    /// The builds that stand for the commit with this hash, the best first.
    pub fn builds_of_commit(&self, commit: &str) -> Result<Vec<CommitBuild>, Error> {
        self.get(&format!("/commits/{commit}/builds"), Load::Light)
    }

    /// Has an uploaded build stand for a commit that has none, so that nobody compiles that again.
    pub fn add_base(&self, commit: &str, base: &CommitBuild) -> Result<(), Error> {
        self.post(&format!("/commits/{commit}/builds"), base)
    }

    /// The latest campaign that the caller has submitted.
    pub fn own_latest_campaign(&self) -> Result<Option<Status>, Error> {
        self.get("/own-latest-campaign", Load::Light)
    }

    /// Adds plans to one of the farm's corpora.
    pub fn upload_corpus(&self, part: &CorpusPart) -> Result<(), Error> {
        self.post("/corpora", part)
    }

    /// The whole of the corpus with this name.
    pub fn download_corpus(&self, name: &str) -> Result<CorpusPart, Error> {
        self.get(&format!("/corpora/{name}"), Load::Bulk)
    }

    /// The same in zstd, and the time of its last addition.
    pub fn packed_corpus(&self, name: &str) -> Result<(i64, Vec<u8>), Error> {
        let answer =
            self.0.send(Method::GET, &format!("/corpora/{name}/packed"), &[], Load::Bulk)?;
        let (until, packed) =
            answer.split_first_chunk().ok_or(Error::Garbled("it is short".into()))?;
        Ok((i64::from_le_bytes(*until), packed.into()))
    }

    /// A page of findings, with one item for each branch that a finding is on.
    pub fn findings(&self, filter: &Filter) -> Result<Listing<TrackedFinding>, Error> {
        self.get(&format!("/findings?{}", filter.to_query()), Load::Light)
    }

    /// The campaigns that a copy of a finding needs, the earliest first.
    pub fn campaigns_of(&self, id: &FindingId) -> Result<Vec<FarmId>, Error> {
        self.get(&format!("/findings/{id}/campaigns"), Load::Light)
    }

    /// Every campaign that has had a finding, the latest first.
    pub fn occurrences_of(&self, id: &FindingId) -> Result<Vec<FarmId>, Error> {
        self.get(&format!("/findings/{id}/occurrences"), Load::Light)
    }

    /// Changes a finding on every branch.
    pub fn change_finding(
        &self,
        id: &FindingId,
        change: &FindingChange,
    ) -> Result<Vec<TrackedFinding>, Error> {
        self.post(&format!("/findings/{id}"), change)
    }

    /// Ends a branch's standing hunt, of every system if none is named.
    pub fn unfollow(&self, system: &str, branch: &str) -> Result<(), Error> {
        let filter = Filter { system: system.into(), branch: branch.into(), ..Filter::default() };
        self.post(&format!("/unfollow?{}", filter.to_query()), &())
    }

    /// Opens a loan of cores, at whichever coordinator answers.
    pub(crate) fn open_loan(&self, terms: &LoanTerms) -> Result<(), Error> {
        self.post("/loans", terms)
    }

    /// Speaks to the coordinator that has the loan whose key is this client's token.
    pub(crate) fn about_loan(&self, request: &LoanRequest) -> Result<LoanReply, Error> {
        self.about_loan_within(2 * LOAN_BEAT, request)
    }

    /// The same, but it begins no attempt after this `time`.
    pub(crate) fn about_loan_within(
        &self,
        time: Duration,
        request: &LoanRequest,
    ) -> Result<LoanReply, Error> {
        let began = Instant::now();
        let mut reply = self.post("/loan", request);
        for _ in 1..ATTEMPTS_AT_A_LOAN / self.0.addresses() {
            if reply.is_err() && began.elapsed() < time {
                reply = self.post("/loan", request);
            }
        }
        reply
    }

    /// A client that tries each coordinator once, and does not lead this one to another.
    pub(crate) fn apart(&self) -> Client {
        Client(self.0.apart())
    }

    pub(crate) fn with_token(&self, token: &Key) -> Client {
        Client(self.0.with_token(token))
    }

    pub(crate) fn address(&self) -> Address {
        Address::clone(&self.0.address)
    }

    /// The whole farm at a glance.
    pub fn overview(&self) -> Result<Overview, Error> {
        self.get("/overview", Load::Light)
    }

    /// Reports as a worker, and gets more work.
    pub fn exchange(&self, exchange: &Exchange) -> Result<ExchangeReply, Error> {
        self.post("/exchange", exchange)
    }

    /// Makes a token.
    pub fn create_token(&self, token: &NewToken) -> Result<TokenInfo, Error> {
        self.post("/tokens", token)
    }

    /// Every token, the earliest first.
    pub fn tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.get("/tokens", Load::Light)
    }

    /// Revokes a token. Every coordinator refuses it within two seconds.
    pub fn revoke_token(&self, id: u32) -> Result<(), Error> {
        self.post(&format!("/tokens/{id}/revoke"), &())
    }

    pub(super) fn get<T: DeserializeOwned>(&self, path: &str, load: Load) -> Result<T, Error> {
        parse(&self.0.send(Method::GET, path, &[], load)?)
    }

    fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("requests are plain data");
        parse(&self.0.send(Method::POST, path, &body, Load::Light)?)
    }
}

pub(super) fn parse<T: DeserializeOwned>(answer: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(answer).map_err(|error| Error::Garbled(error.to_string()))
}
