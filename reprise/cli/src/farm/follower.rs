//! Following a farm's campaign as if it were a local hunt.

use super::{Farm, campaign_status};
use crate::Context;
use crate::show::{ProgressView, note};
use anyhow::Result;
use reprise_campaign::{
    Campaign, CampaignId, CampaignStatus, Notice, Progress, Report, State, Verdict,
};
use reprise_farm::api::{Client, Error, GateStage, Status};
use reprise_plan::Seed;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(400);
/// If no worker has begun on a campaign after this long, the user is told.
const UNSERVED: Duration = Duration::from_secs(15);
/// How long the workers of a stopped campaign are given to send what they have.
const LAST_RESULTS_WITHIN: Duration = Duration::from_secs(5);

/// Whether this command started the campaign, which decides what Ctrl-C does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FollowerRole {
    /// This command started it, so Ctrl-C stops it, as it would a local hunt.
    Submitter,
    /// It was running already, and Ctrl-C leaves it so.
    Watcher,
}

pub struct Follower<'a> {
    cx: &'a Context,
    farm: &'a Farm,
    role: FollowerRole,
    /// The seed that was announced for each way of failing.
    announced: Vec<Seed>,
}

impl<'a> Follower<'a> {
    /// From now on, Ctrl-C does not end the process.
    pub fn new(cx: &'a Context, farm: &'a Farm, role: FollowerRole) -> Result<Follower<'a>> {
        farm.catch_ctrl_c()?;
        farm.set_needed_to_stop(role == FollowerRole::Submitter);
        Ok(Follower { cx, farm, role, announced: Vec::new() })
    }

    /// Shows progress until the campaign is over, and then copies it.
    pub fn follow(mut self, state: &State, status: Status) -> Result<CampaignId> {
        let (id, cx, farm) = (status.name(), self.cx, self.farm);
        let build = status.build_id.clone();
        let copied = self.watch(status).and_then(|status| {
            super::check_build(&build, &status.build_id)?;
            self.copy_at_its_end(state, &status)
        });
        let campaign = copied.map_err(|error| {
            // Its name is now another's, which those commands must not be aimed at.
            if matches!(error.downcast_ref(), Some(Error::Refused { status: 410, .. })) {
                return error;
            }
            let follow = cx.command(format_args!("hunt --resume {id} --farm {}", farm.url));
            let cancel = cx.command(format_args!("farm cancel {id} --farm {}", farm.url));
            error.context(format!(
                "lost sight of {id} (`{follow}` follows it again, and `{cancel}` stops it)"
            ))
        })?;
        if let Err(error) = self.revise_earlier_passes(state, campaign.id) {
            note(format_args!("note: cannot look for late failures of earlier hunts: {error:#}"));
        }
        Ok(campaign.id)
    }

    fn copy_at_its_end(&self, state: &State, status: &Status) -> Result<Campaign> {
        let copy = |status: &Status| self.farm.copy(self.cx, state, status, &self.announced);
        let copy_again = || {
            let later = self.farm.ask(|client| client.status_again(status))?;
            super::check_build(&status.build_id, &later.build_id)?;
            later.finished.then(|| copy(&later)).transpose()
        };
        let mut campaign = copy(status)?;
        self.farm.set_needed_to_stop(false);
        let since = Instant::now();
        while campaign_status(status) == CampaignStatus::Stopped
            && state.origin(campaign.id).is_some_and(|it| !it.is_final())
            && since.elapsed() < LAST_RESULTS_WITHIN
        {
            std::thread::sleep(POLL);
            match copy_again() {
                // The copy stands, and is known not to be final.
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unreachable(_))) => break,
                later => campaign = later?.unwrap_or(campaign),
            }
        }
        Ok(campaign)
    }

    /// A failure can reach the farm after its hunt has exited with 0. The copy of such a hunt is made
    /// again, and the user is told. With no copy, they are told for as long as its finding is open.
    fn revise_earlier_passes(&self, state: &State, latest: CampaignId) -> Result<()> {
        let (cx, farm) = (self.cx, self.farm);
        let open = state.rechecks(latest)?.into_iter().filter(|it| it.is_news());
        let mut untold = BTreeSet::from_iter(open.flat_map(|it| it.on_farm.late_in));
        let mut reopened = farm.client.campaigns()?;
        for name in &untold {
            reopened.extend(farm.status_of(name)?);
        }
        reopened.retain(|it| it.reopened && it.finished);
        if reopened.is_empty() && untold.is_empty() {
            return Ok(());
        }
        let warn = |name: &str| {
            let report = cx.command(format_args!("report {name} --farm {}", farm.url));
            note(format_args!(
                "warning: {name} had passed, but a worker that was cut off has since reported a \
                 failure; `{report}` shows it"
            ));
        };
        let has_passed = |id| Report::read(state, id).map(|it| it.verdict() == Verdict::Passed);
        for copy in state.campaigns()? {
            let Some(origin) = state.origin(copy.id) else { continue };
            let name = &origin.name;
            untold.remove(name);
            let is_it = |it: &&Status| {
                it.is_called(name)
                    && (it.submitted, &it.build_id) == (origin.submitted, &copy.build_id)
            };
            if let Some(status) = reopened.iter().find(is_it)
                && has_passed(copy.id)?
                && !has_passed(farm.copy(cx, state, status, &[])?.id)?
            {
                warn(name);
            }
        }
        untold.iter().for_each(|name| warn(name));
        Ok(())
    }

    fn watch(&mut self, mut status: Status) -> Result<Status> {
        let (name, farm) = (status.name(), &self.farm.url);
        let mut view =
            ProgressView::new(&name, &status.system, &status.build_id, &status.goal, farm);
        let (mut unserved, mut stage) = (Some(Instant::now()), None);
        loop {
            let notices = self.notices(&status);
            view.show(&progress(&status, &notices, self.farm.is_interrupted()));
            if status.finished || (self.farm.is_interrupted() && self.role == FollowerRole::Watcher)
            {
                return Ok(status);
            }
            if let Some(GateStage::Comparing) = status.gate.filter(|_| stage != status.gate) {
                view.aside(|| note(format_args!("{:>12} the failures with the base", "Comparing")));
            }
            stage = status.gate;
            if unserved.take_if(|since| since.elapsed() > UNSERVED).is_some()
                && (status.leases, status.seeds_checked, status.guided_runs) == (0, 0, 0)
                && status.cpu.is_zero()
            {
                let look = self.cx.command(format_args!("farm status --farm {farm}"));
                view.aside(|| {
                    note(format_args!("note: no worker has begun on it; `{look}` lists them"))
                });
            }
            std::thread::sleep(POLL);
            let tell = |line| view.aside(|| note(line));
            status = self.farm.ask_or_tell(|client| self.poll(client, &status), tell)?;
        }
    }

    fn poll(&self, client: &Client, known: &Status) -> Result<Status, Error> {
        let status = client.status_again(known)?;
        let is_stopping = self.farm.is_interrupted() && self.role == FollowerRole::Submitter;
        if is_stopping { client.cancel(known.id) } else { Ok(status) }
    }

    /// Whatever cannot be fetched now is announced later.
    fn notices(&mut self, status: &Status) -> Vec<Notice> {
        let results = (status.failure_types > self.announced.len())
            .then(|| self.farm.client.results(status.id));
        let examples = results.and_then(Result::ok).map_or(Vec::new(), |results| results.examples);
        let fresh = Vec::from_iter(examples.into_iter().skip(self.announced.len()));
        self.announced.extend(fresh.iter().map(|example| example.seed));
        fresh.into_iter().map(|example| Notice::Failing(Box::new(example))).collect()
    }
}

fn progress<'a>(status: &Status, notices: &'a [Notice], stopping: bool) -> Progress<'a> {
    Progress {
        seeds_checked: status.seeds_checked,
        guided_runs: status.guided_runs,
        seeds_failed: status.seeds_failed,
        findings: status.findings,
        elapsed: status.elapsed,
        done: status.done,
        searching: status.ending.is_none(),
        shrinking: status.shrinking,
        stopping,
        notices,
    }
}
