//! The messages about what outlasts a campaign: findings on branches, and the farm's history.
//!
//! Times are in seconds since 1970.

use crate::api::{Commit, FarmId, FindingSummary};
use reprise_campaign::Label;
use reprise_campaign::numbers::counted;
use reprise_driver::triage::FindingId;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The seconds in a day.
pub const DAY: i64 = 24 * 3600;

/// The day of a time, as 2030-01-31, in UTC.
pub fn date(time: i64) -> String {
    let time = std::time::Duration::from_secs(time.clamp(0, 2_900_000 * DAY).cast_unsigned());
    humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + time).to_string()[..10].into()
}

/// The start of a day that is written so.
pub fn parse_date(text: &str) -> Result<i64, &'static str> {
    let time = humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok();
    let time = time.and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    time.map(|it| it.as_secs().cast_signed()).ok_or("it must be a date, such as 2030-01-31")
}

/// How a finding stands on one branch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrackedFinding {
    /// As the latest campaign saw it.
    pub summary: FindingSummary,
    /// The system under test.
    pub system: String,
    /// Nothing stands for all builds that are of no branch, such as those with uncommitted edits.
    pub branch: String,
    /// When it was first seen, or came back.
    pub opened: i64,
    /// The earliest and the latest commit that have shown it since.
    pub seen_on: Option<(Commit, Commit)>,
    /// Where it came from, once that has been looked for.
    pub cause: Option<Cause>,
    /// An open finding that may be the same bug. While there is one, this is not announced.
    pub twin: Option<FindingId>,
    /// The latest commit on which it did not show, but could not be proved fixed either.
    pub unproven_on: Option<Commit>,
    /// What closed it.
    pub fix: Option<Fix>,
    /// Who is to fix it, or nothing.
    pub owner: String,
    /// Until then it is not announced. That has no bearing on any verdict.
    pub muted_until: Option<i64>,
}

impl TrackedFinding {
    /// Its summary, labelled as gone if it is closed.
    pub fn labelled(&self) -> FindingSummary {
        let label = if self.fix.is_some() { Label::Gone } else { self.summary.label };
        FindingSummary { label, ..self.summary.clone() }
    }

    /// What is known of its origin and its fix, in clauses.
    pub fn story(&self) -> Vec<String> {
        let first = self.seen_on.as_ref().map(|(first, _)| format!("first seen on {first}"));
        let unproven = self.unproven_on.as_ref().map(|it| format!("not proved fixed on {it}"));
        let beginning = self.cause.as_ref().map(Cause::to_string).or(first);
        let end = self.fix.as_ref().map(Fix::to_string).or(unproven);
        let muted = self.muted_until.map(|until| format!("muted until {}", date(until)));
        let twin = self.twin.as_ref().map(|it| format!("may be {it} again"));
        [beginning, twin, end, muted].into_iter().flatten().collect()
    }
}

/// Where a bug came from, among the commits of which the farm has builds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// The latest that is shown not to have it, if any is.
    pub last_good: Option<Commit>,
    /// The earliest after that which is shown to have it.
    pub first_bad: Commit,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.last_good {
            Some(good) => write!(f, "brought by {good}..{}", self.first_bad),
            None => write!(f, "there since {} or earlier", self.first_bad),
        }
    }
}

/// What closed a finding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fix {
    /// When.
    pub at: i64,
    /// The branch and the commit on which the farm verified it. Otherwise each user who had it did.
    pub verified_on: Option<(String, Commit)>,
    /// The farm's latest campaign at that time.
    pub after: FarmId,
    /// How many failures have been recorded that the fix has yet to run.
    #[serde(default)]
    pub failures_not_rerun: u64,
}

impl fmt::Display for Fix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.verified_on {
            Some((branch, commit)) if self.failures_not_rerun > 0 => {
                let failures = counted(self.failures_not_rerun, "recorded failure");
                write!(f, "fixed on {branch} by {commit}, with {failures} not yet run there")
            }
            Some((branch, commit)) => write!(f, "fixed on {branch} by {commit}"),
            None => f.write_str("closed by those who had it"),
        }
    }
}

/// A change to a finding, on every branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingChange {
    /// Gives it this owner, or none for nothing.
    Assign(String),
    /// Mutes it until then, or unmutes it.
    Mute(Option<i64>),
}

/// Which findings or campaigns to list. An empty field lets all through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Of this system.
    pub system: String,
    /// On this branch.
    pub branch: String,
    /// A finding's owner, or a campaign's.
    pub owner: String,
    /// One of [`Filter::FINDING_STATES`] or [`Filter::CAMPAIGN_STATES`].
    pub state: String,
    /// Words in a finding's ID, property or symptom.
    pub text: String,
    /// [`Listing::next`] of the page before.
    pub from: String,
}

impl Filter {
    /// A muted finding is open too.
    pub const FINDING_STATES: [&str; 3] = ["open", "muted", "closed"];
    /// One has failed if any of its runs has, even for an ignored or an inherited bug. One that has
    /// no failure, and yet has not [passed](crate::api::Status::passed), has only finished.
    pub const CAMPAIGN_STATES: [&str; 5] = ["running", "passed", "failed", "finished", "stopped"];

    fn fields(&mut self) -> [(&'static str, &mut String); 6] {
        let Filter { system, branch, owner, state, text, from } = self;
        [
            ("system", system),
            ("branch", branch),
            ("owner", owner),
            ("state", state),
            ("text", text),
            ("from", from),
        ]
    }

    /// Reads the query of a URL.
    pub fn from_query(query: &str) -> Filter {
        let mut filter = Filter::default();
        for (name, field) in filter.fields() {
            let value = form_urlencoded::parse(query.as_bytes()).find(|(it, _)| it == name);
            *field = value.unwrap_or_default().1.trim().into();
        }
        filter
    }

    /// Writes one.
    pub fn to_query(&self) -> String {
        let mut copy = self.clone();
        let given = copy.fields().into_iter().filter(|(_, value)| !value.is_empty());
        form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish()
    }
}

/// One page of a list, the latest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing<T> {
    /// What is on it.
    pub items: Vec<T>,
    /// The [`Filter::from`] of the next page, if there is one.
    pub next: Option<String>,
}

/// What happened on one day, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Day {
    /// When it began.
    pub start: i64,
    /// The campaigns that were submitted.
    pub campaigns: u64,
    /// Those that failed.
    pub failed: u64,
    /// Their CPU time.
    pub cpu_seconds: u64,
    /// The findings that were opened, once for each branch.
    pub opened: u64,
    /// Those that were closed.
    pub closed: u64,
}
