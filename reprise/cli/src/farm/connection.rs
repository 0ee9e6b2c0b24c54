//! Requests to a farm, which are retried while it is unreachable.

use crate::Context;
use crate::context::note_missing_build;
use crate::jobs::{Jobs, interrupted, interrupted_from_now};
use crate::show::{note, spinner};
use anyhow::{Context as _, Result, ensure};
use indicatif::HumanDuration;
use reprise_campaign::{
    Campaign, CampaignId, CampaignStatus, Goal, Origin, RecheckTask, Report, State, Verdict,
};
use reprise_driver::runner::{Build, BuildId, Provenance};
use reprise_driver::triage::FindingId;
use reprise_farm::api::{
    Client, Compared, Ending, Error, GateStage, Key, Lines, LoanTerms, Status, Submission,
};
use reprise_farm::{Cores, Loan};
use reprise_plan::Seed;
use std::cell::{Cell, OnceCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Seek;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A farm that has never answered is most likely not there.
const TIMEOUT_AT_FIRST: Duration = Duration::from_secs(30);
/// Campaigns go on through an outage, so the client waits a long time before it gives up.
const TIMEOUT: Duration = Duration::from_secs(1800);
const TIMEOUT_AFTER_CTRL_C: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// How many cores to borrow. Shrinking has use for few, since each step depends on the last.
pub const ALL_CORES: u32 = LoanTerms::CORES_MAX;
pub const SHRINKING_CORES: u32 = 16;

/// Whose campaigns are meant.
#[derive(Clone, Copy, PartialEq)]
pub enum Whose {
    Own,
    Everyones,
}

/// A farm that the user has named.
pub struct Farm {
    /// As the user gave it.
    pub url: String,
    /// It tries each coordinator once.
    pub client: Client,
    interrupted: OnceCell<Arc<AtomicBool>>,
    /// Whether Ctrl-C asks for something that only the farm can do.
    is_needed_to_stop: Cell<bool>,
    /// A file that exists if it has answered a command of this state directory.
    answered: Option<PathBuf>,
}

impl Farm {
    pub fn new(url: &str, client: Client) -> Farm {
        let client = client.with_timeout(Duration::ZERO);
        Farm {
            url: url.into(),
            client,
            interrupted: OnceCell::new(),
            is_needed_to_stop: Cell::new(false),
            answered: None,
        }
    }

    /// Waits out an outage from the first request on, if the farm has answered this state directory
    /// before.
    pub fn remembered_by(self, cx: &Context) -> Farm {
        Farm { answered: Some(self.file_in(cx)), ..self }
    }

    fn file_in(&self, cx: &Context) -> PathBuf {
        let name = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(self.url.as_bytes()));
        cx.directory().join("farms").join(name)
    }

    fn has_answered(&self) -> bool {
        self.client.has_been_answered() || self.answered.as_deref().is_some_and(Path::exists)
    }

    fn remember_answer(&self) {
        if let Some(file) = self.answered.as_deref().filter(|file| !file.exists()) {
            // Without the file, a later command only gives up sooner.
            let _ = std::fs::create_dir_all(file.with_file_name(""))
                .and_then(|()| std::fs::write(file, ""));
        }
    }

    /// From now on, Ctrl-C does not end the process. It only shortens the time for which requests
    /// are retried.
    pub fn catch_ctrl_c(&self) -> Result<()> {
        let _ = self.interrupted.set(interrupted()?);
        Ok(())
    }

    /// While this is set, requests wait out an outage in spite of Ctrl-C, until it is pressed again.
    pub fn set_needed_to_stop(&self, is_needed: bool) {
        self.is_needed_to_stop.set(is_needed);
    }

    /// Whether Ctrl-C has been caught.
    pub fn is_interrupted(&self) -> bool {
        self.interrupted.get().is_some_and(|flag| flag.load(Relaxed))
    }

    /// Makes a request. If no coordinator answers, it says so and keeps trying for a while.
    pub fn ask<T>(&self, request: impl Fn(&Client) -> Result<T, Error>) -> Result<T, Error> {
        self.ask_or_tell(request, note)
    }

    /// The same, for a caller that has its own way of saying so.
    pub fn ask_or_tell<T>(
        &self,
        request: impl Fn(&Client) -> Result<T, Error>,
        tell: impl Fn(String),
    ) -> Result<T, Error> {
        let began = Instant::now();
        let mut has_told = false;
        let mut interrupted_again: Option<Arc<AtomicBool>> = None;
        loop {
            let answer = request(&self.client);
            let Err(error @ Error::Unreachable(_)) = &answer else {
                return answer.inspect(|_| self.remember_answer());
            };
            let is_stopping = self.is_interrupted() && self.is_needed_to_stop.get();
            let timeout = match (self.is_interrupted() && !is_stopping, self.has_answered()) {
                (true, _) => TIMEOUT_AFTER_CTRL_C,
                (false, true) => TIMEOUT,
                (false, false) => TIMEOUT_AT_FIRST,
            };
            let is_given_up = interrupted_again.as_ref().is_some_and(|flag| flag.load(Relaxed));
            if began.elapsed() > timeout || is_given_up {
                return answer;
            }
            if !std::mem::replace(&mut has_told, true) {
                tell(format!("note: {error}; trying again for up to {}", HumanDuration(timeout)));
            }
            std::thread::sleep(RETRY_EVERY);
            // Only after the pause, since `timeout` and `cargo` send the first signal twice.
            if is_stopping && interrupted_again.is_none() {
                let flag = interrupted_from_now().map_err(|why| Error::Setup(why.to_string()))?;
                interrupted_again = Some(flag);
                tell(
                    "note: the campaign is stopped once the farm answers; press Ctrl-C again to \
                      leave it as it is"
                        .into(),
                );
            }
        }
    }

    /// Gives the farm a build, unless it has it.
    pub fn upload(&self, build: &Build) -> Result<BuildId> {
        let executable = std::fs::File::open(build.path()).context("cannot read the build")?;
        let _spinner = spinner("Uploading", format!("build {}", build.id().short()));
        Ok(self.ask(|client| client.upload_from(&executable))?.0)
    }

    /// Whether it has a build of the commit with this hash.
    pub fn has_commit(&self, name: &str) -> Result<bool> {
        let is_hash = name.bytes().all(|digit| digit.is_ascii_hexdigit()) && !name.is_empty();
        Ok(is_hash && !self.ask(|client| client.builds_of_commit(name))?.is_empty())
    }

    /// Gives the farm the builds that failed the seeds in a submission's rechecks, since only those know
    /// the seeds' plans. A full quota does not stop the hunt.
    pub fn upload_earlier_builds(&self, cx: &Context, submission: &Submission) {
        let ids = submission.rechecks.iter().flat_map(RecheckTask::builds_needed);
        let ids = BTreeSet::from_iter(ids.filter(|&id| *id != submission.build_id));
        let lacking = ids.into_iter().filter(|id| self.client.chunks_of(id).is_err());
        for build in lacking.filter_map(|id| cx.earlier_build(id)) {
            if let Err(error) = self.upload(&build) {
                note_missing_build(build.id(), &error);
            }
        }
    }

    /// Tells of each campaign whether the farm has all its failures. A copy's address proves nothing, since
    /// a farm has many, and a restore takes campaigns back.
    pub fn has_failures_of_copies_in(
        &self,
        state: &State,
    ) -> impl FnMut(CampaignId) -> Result<bool> {
        let mut known = BTreeMap::new();
        move |copy| match known.entry(copy) {
            Entry::Occupied(it) => Ok(*it.get()),
            Entry::Vacant(it) => {
                let Some(origin) = state.origin(copy) else { return Ok(false) };
                let Some(status) = self.status_of(&origin.name)?.filter(|it| it.findings > 0)
                else {
                    return Ok(*it.insert(false));
                };
                // A restored campaign runs on, and may come to as many failures, but other ones.
                let has = BTreeSet::from_iter(self.ask(|client| client.failing_seeds(status.id))?);
                Ok(*it.insert(state.failing_seeds(copy)?.iter().all(|seed| has.contains(seed))))
            }
        }
    }

    /// Waits until the failures of a system that the farm has now are in its findings, which is all that
    /// rechecks and `verify` read.
    pub fn await_grouping(&self, system: &str, whose: Whose) -> Result<()> {
        let mut lagging = self.ask(Client::campaigns)?;
        lagging.retain(|it| it.system == system && it.seeds_ungrouped > 0);
        if whose == Whose::Own && !lagging.is_empty() {
            let own = self.ask(Client::own_latest_campaign)?;
            lagging.retain(|it| own.as_ref().is_some_and(|own| own.owner == it.owner));
        }
        for then in lagging {
            let _spinner = spinner("Waiting", format!("for the findings of {}", then.id));
            let lags = |now: Status| {
                now.seeds_ungrouped > now.seeds_failed.saturating_sub(then.seeds_failed)
            };
            while self.status_of(&then.name())?.is_some_and(lags) {
                ensure!(!self.is_interrupted(), "stopped while waiting for {}", then.id);
                std::thread::sleep(RETRY_EVERY / 4);
            }
        }
        Ok(())
    }

    /// The status of a copy's campaign, if a late failure has changed that since.
    pub fn news_of(&self, state: &State, copy: CampaignId) -> Result<Option<Status>> {
        let Some(origin) = state.origin(copy) else { return Ok(None) };
        let failures = state.totals(copy)?.seeds_failed;
        Ok(self.status_of(&origin.name)?.filter(|it| !it.finished || it.seeds_failed > failures))
    }

    /// That of the campaign with this whole name, if the farm has it.
    pub(super) fn status_of(&self, name: &str) -> Result<Option<Status>> {
        let id = name.parse()?;
        match self.ask(|client| client.status(id)) {
            Err(Error::Refused { status: 404, .. }) => Ok(None),
            status => Ok(Some(status?).filter(|it| it.name() == name)),
        }
    }

    /// Borrows cores for the runs of one build or two. A command can do without, so it does not wait out
    /// an outage.
    pub fn borrow(
        &self,
        build: &Build,
        other: Option<&Build>,
        jobs: Jobs,
        wanted: u32,
    ) -> Option<Arc<Loan>> {
        if let Err(error) = other.into_iter().chain([build]).try_for_each(|it| self.upload_now(it))
        {
            note(format_args!("note: none of the farm's cores are used, because {error:#}"));
            return None;
        }
        let (build, other_build) = (build.id().clone(), other.map(|it| it.id().clone()));
        let terms = LoanTerms { key: Key::random(), build, other_build, campaign: None };
        Some(Loan::open(
            &self.client,
            terms,
            Cores { own: jobs.count(), wanted, after: Duration::ZERO },
        ))
    }

    fn upload_now(&self, build: &Build) -> Result<()> {
        Ok(self.client.upload_from(std::fs::File::open(build.path())?).map(drop)?)
    }

    /// Tells the farm what a comparison has made of a campaign, so that later hunts and colleagues have that
    /// too. The farm passes any other hunt by itself.
    pub fn send_comparison(&self, state: &State, copy: CampaignId) -> Result<()> {
        let report = Report::read(state, copy)?;
        if !report.is_compared() {
            return Ok(());
        }
        let name = &report.origin.as_ref().context("the campaign is not the farm's")?.name;
        let findings = report.findings.iter().map(|stored| stored.finding.clone());
        let compared =
            findings.filter(|finding| finding.attribution.is_some()).map(Compared::finding);
        let passed = Compared::Passed { failures: report.totals.seeds_failed };
        if self.status_of(name)?.is_some_and(|status| status.gate == Some(GateStage::Compared)) {
            return Ok(());
        }
        for conclusion in compared.chain((report.verdict() == Verdict::Passed).then_some(passed)) {
            self.ask(|client| client.add_comparison(name, &conclusion)).with_context(|| {
                format!("the comparison is on record here, but cannot be added to {name}")
            })?;
        }
        Ok(())
    }

    /// A campaign's line coverage, once workers have found that.
    pub fn await_lines(&self, name: &str) -> Result<Option<Lines>> {
        let _spinner = spinner("Covering", "the changed lines".into());
        while self.status_of(name)?.is_some_and(|status| status.is_covering) {
            ensure!(!self.is_interrupted(), "it was interrupted");
            std::thread::sleep(RETRY_EVERY / 4);
        }
        Ok(self.ask(|client| client.lines(name))?)
    }

    /// The campaign with this name, or else the latest that this user has submitted.
    pub fn campaign(&self, cx: &Context, name: Option<&str>) -> Result<Status> {
        let Some(name) = name else {
            let latest = self.ask(Client::own_latest_campaign)?;
            return latest
                .context("the farm has no campaign of yours; name one that `campaigns` lists");
        };
        let id = name.parse()?;
        let status = self.ask(|client| client.status(id))?;
        status.check_name(name).map_err(anyhow::Error::msg)?;
        let submitted = std::fs::read_to_string(self.name_file(cx, &status)).unwrap_or_default();
        ensure!(
            submitted.is_empty() || [name, &submitted].contains(&&*status.name()),
            "{name} was {submitted} when this state directory submitted it, but is now {}, as after \
             a restore of the farm; give the whole name",
            status.name()
        );
        Ok(status)
    }

    /// Notes which campaign a short name means here, since a restored farm gives numbers out again.
    pub fn remember_name(&self, cx: &Context, status: &Status, submission: &Submission) {
        let (file, name) = (self.name_file(cx, status), status.name());
        if let Err(error) = super::submitted::remember(&file, &name, submission) {
            note(format_args!("note: use the whole name {name}, which cannot be saved: {error}"));
        }
    }

    fn name_file(&self, cx: &Context, status: &Status) -> PathBuf {
        self.file_in(cx).with_extension("names").join(status.id.to_string())
    }

    /// Copies a campaign into the state directory, with the build that its findings need. The copy
    /// does not count as finished if it lacks one of the seeds that were `seen_failing`.
    pub fn copy(
        &self,
        cx: &Context,
        state: &State,
        status: &Status,
        seen_failing: &[Seed],
    ) -> Result<Campaign> {
        let import = self.ask(|client| client.export(status.id))?;
        let later = self.ask(|client| client.status_again(status))?;
        let build = &import.build_id;
        check_build(&status.build_id, build)?;
        if import.tally.totals.seeds_failed > 0 || !import.findings.is_empty() {
            // A receipt is a plan of the base's.
            import.goal.base.iter().chain([build]).try_for_each(|build| self.fetch(cx, build))?;
        }
        let mut origin = Origin {
            name: status.name(),
            submitted: status.submitted,
            url: self.url.clone(),
            status: campaign_status(status),
            why_stopped: status.ending.as_ref().and_then(why_stopped),
            silent_leases: import.silent_leases,
            displaced: false,
        };
        // Its workers' last failures came meanwhile, and may be in no finding of this copy.
        if origin.status == CampaignStatus::Stopped && later.seeds_failed != status.seeds_failed {
            origin.status = CampaignStatus::Running;
        }
        let is_lost = |seed: &&Seed| import.findings.iter().all(|(_, seeds)| !seeds.contains(seed));
        if origin.status == CampaignStatus::Finished
            && let Some(seed) = seen_failing.iter().find(is_lost)
        {
            origin.status = CampaignStatus::Stopped;
            origin.why_stopped = Some(format!(
                "has lost the failure of seed {seed}, as when its farm is restored from a backup"
            ));
        }
        Ok(state.import(import, &origin)?)
    }

    /// Copies the latest campaign that saw a finding, and the latest that has a shrunk plan for it.
    pub fn copy_finding(&self, cx: &Context, state: &State, id: &FindingId) -> Result<()> {
        for campaign in self.ask(|client| client.campaigns_of(id))? {
            self.copy(cx, state, &self.ask(|client| client.status(campaign))?, &[])?;
        }
        Ok(())
    }

    /// Copies the findings that a goal ignores, unless a hunt here has reported them or the farm lacks them.
    pub fn copy_ignored_findings(&self, cx: &Context, state: &State, goal: &Goal) -> Result<()> {
        for id in goal.ignore.iter().map(|it| &it.id).filter(|id| goal.declaration(id).is_none()) {
            if state.history(id)?.iter().all(|it| it.finding.ignored)
                && let Err(error) = self.copy_finding(cx, state, id)
                && !matches!(error.downcast_ref(), Some(Error::Refused { status: 404, .. }))
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Puts a build in the state directory, unless it is there already or the farm no longer has it.
    pub fn fetch(&self, cx: &Context, build: &BuildId) -> Result<()> {
        if cx.builds().find(build.as_str()).is_err() {
            let _spinner = spinner("Fetching", format!("build {}", build.short()));
            std::fs::create_dir_all(cx.directory())?;
            let file = tempfile::tempfile_in(cx.directory())?;
            let download = |client: &Client| {
                (&file).rewind().map_err(|error| Error::Setup(error.to_string()))?;
                client.download(build, &file)
            };
            match self.ask(download) {
                Err(Error::Refused { status: 404, .. }) => {
                    note(format_args!("note: the farm no longer has build {}", build.short()));
                }
                Ok(()) => drop(cx.builds().keep_stream(build.clone(), &file, Provenance::Farm)?),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Refuses an answer that is about another build than its campaign's.
pub fn check_build(expected: &BuildId, answered: &BuildId) -> Result<()> {
    ensure!(
        answered == expected,
        "the farm answered about build {answered}, but the campaign is of build {expected}; tell \
         its operator"
    );
    Ok(())
}

/// The status of a farm's campaign, as it would be for a local one.
pub fn campaign_status(status: &Status) -> CampaignStatus {
    match status.ending.as_ref().and_then(why_stopped) {
        _ if !status.finished => CampaignStatus::Running,
        Some(_) => CampaignStatus::Stopped,
        None => CampaignStatus::Finished,
    }
}

/// Why a campaign ended short of its goal, if it did.
fn why_stopped(ending: &Ending) -> Option<String> {
    match ending {
        Ending::Complete | Ending::Limit => None,
        Ending::Cancelled | Ending::TooManyFailures => Some(format!("was {ending}")),
        Ending::Broken(_) => Some(ending.to_string()),
    }
}

#[test]
fn a_campaign_that_stops_for_too_many_failures_has_not_finished() {
    assert_eq!(why_stopped(&Ending::TooManyFailures).unwrap(), "was stopped by too many failures");
    assert_eq!(why_stopped(&Ending::Limit), None);
}
