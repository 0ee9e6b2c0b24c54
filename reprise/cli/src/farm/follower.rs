//! Following a farm's campaign as if it were a local hunt.

use super::Farm;
use crate::jobs::interrupted;
use crate::show::{self, Detail, ProgressView, note};
use crate::{Answer, Context};
use anyhow::{Context as _, Result, bail};
use reprise_campaign::{News, Progress, Report, State};
use reprise_farm_api::{Ending, Error, Status};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(400);
/// The campaign goes on through an outage, so only one that looks final is worth giving up for.
const OUTAGE_MAX: Duration = Duration::from_secs(1800);
/// The same, once the user has asked to stop.
const OUTAGE_WHEN_STOPPING: Duration = Duration::from_secs(10);
/// A campaign that has got no work by then is worth a word.
const UNSERVED: Duration = Duration::from_secs(15);

/// What the user is to a campaign, which decides what Ctrl-C means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stake {
    /// This command started it, so Ctrl-C stops it, as it would a local hunt.
    Submitter,
    /// It was running already, and Ctrl-C leaves it so.
    Watcher,
}

pub struct Follower<'a> {
    cx: &'a Context,
    farm: &'a Farm,
    stake: Stake,
    interrupted: Arc<AtomicBool>,
    /// How many ways of failing have been announced.
    announced: usize,
}

impl<'a> Follower<'a> {
    /// From now on, Ctrl-C does not end the process.
    pub fn new(cx: &'a Context, farm: &'a Farm, stake: Stake) -> Result<Follower<'a>> {
        Ok(Follower { cx, farm, stake, interrupted: interrupted()?, announced: 0 })
    }

    /// Shows progress until the campaign is over, and then its report.
    pub fn follow(mut self, state: &State, status: Status, detail: Detail) -> Result<Answer> {
        let (id, cx, farm) = (status.id, self.cx, self.farm);
        let copied = self.watch(status).and_then(|it| Ok((farm.copy(cx, state, &it)?, it)));
        let (campaign, status) = copied.with_context(|| {
            let follow = cx.command(format_args!("hunt --resume {id} --farm {}", farm.url));
            let cancel = cx.command(format_args!("farm cancel {id} --farm {}", farm.url));
            format!(
                "{id} is still on the farm, for `{follow}` or `{cancel}`, but it was lost sight of"
            )
        })?;
        let answer = show::summary(cx, state, &Report::read(state, campaign.id)?, detail)?;
        // Finding nothing is only good news if the search was made, or was stopped by this user.
        match &status.ending {
            Some(ending @ Ending::Broken(_)) if !answer.found => bail!("{id} {ending}"),
            Some(Ending::Cancelled) if !answer.found && !self.is_interrupted() => {
                bail!("{id} was cancelled, after {}", show::counted(status.seeds_checked, "seed"))
            }
            Some(ending @ (Ending::Broken(_) | Ending::Flooded)) => {
                note(format_args!("note: {id} {ending}"))
            }
            _ => {}
        }
        Ok(answer)
    }

    fn watch(&mut self, mut status: Status) -> Result<Status> {
        let (name, farm) = (status.id.to_string(), &self.farm.url);
        let mut view =
            ProgressView::new(&name, &status.system, &status.build_id, &status.goal, farm);
        let (mut unserved, mut outage) = (Some(Instant::now()), None::<Instant>);
        loop {
            let news = self.news(&status);
            view.show(&progress(&status, &news, self.is_interrupted()));
            if status.finished || (self.is_interrupted() && self.stake == Stake::Watcher) {
                return Ok(status);
            }
            if unserved.take_if(|since| since.elapsed() > UNSERVED).is_some()
                && (status.leases, status.seeds_checked) == (0, 0)
            {
                let look = self.cx.command(format_args!("farm status --farm {farm}"));
                view.aside(|| {
                    note(format_args!("note: no worker has begun on it; `{look}` lists them"))
                });
            }
            std::thread::sleep(POLL);
            match self.poll(&status) {
                Ok(latest) => (status, outage) = (latest, None),
                Err(error @ Error::Unreachable(_)) => {
                    let since = outage.get_or_insert_with(|| {
                        view.aside(|| note(format_args!("note: {error}; waiting for it")));
                        Instant::now()
                    });
                    let most =
                        if self.is_interrupted() { OUTAGE_WHEN_STOPPING } else { OUTAGE_MAX };
                    if since.elapsed() > most {
                        return Err(error.into());
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn poll(&self, status: &Status) -> Result<Status, Error> {
        if self.is_interrupted() && self.stake == Stake::Submitter {
            self.farm.client.cancel(status.id)
        } else {
            self.farm.client.status(status.id)
        }
    }

    /// Whatever cannot be fetched now is announced later.
    fn news(&mut self, status: &Status) -> Vec<News> {
        let results =
            (status.classes > self.announced).then(|| self.farm.client.results(status.id));
        let examples = results.and_then(Result::ok).map_or(Vec::new(), |results| results.examples);
        let fresh = examples.into_iter().skip(self.announced);
        let news: Vec<_> = fresh.map(|example| News::Failing(Box::new(example))).collect();
        self.announced += news.len();
        news
    }

    fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }
}

fn progress<'a>(status: &Status, news: &'a [News], stopping: bool) -> Progress<'a> {
    Progress {
        seeds_checked: status.seeds_checked,
        seeds_failed: status.seeds_failed,
        findings: status.findings,
        elapsed: status.elapsed,
        done: status.done,
        searching: status.ending.is_none(),
        shrinking: status.shrinking,
        stopping,
        news,
    }
}
