//! Where builds come from, and the messages about branches.

use crate::api::FarmId;
use reprise_campaign::RecheckTask;
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// A commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// In milliseconds since 1970. A clock may be wrong, so only ancestry orders commits.
    pub time: i64,
    /// Its hash.
    pub id: String,
}

impl fmt::Display for Commit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.id.get(..10).unwrap_or(&self.id))
    }
}

/// What a campaign's build was made from, by its submitter's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The branch, or nothing.
    pub branch: String,
    /// The commit that was checked out.
    pub commit: Commit,
    /// Whether it has changes that the branch has not. It then says nothing about the branch.
    pub is_modified: bool,
    /// Whether this is the branch's standing hunt, which moves on to each later build of it.
    pub is_standing: bool,
    /// Whether the branch has been reset to this commit. Otherwise an old one is just a late hunt.
    #[serde(default)]
    pub is_reset: bool,
    /// The commit that the remote has said the branch is at, if it could be asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tip: Option<String>,
    /// When it was asked, or the reset was made, in milliseconds since 1970. Failing that, when the clone
    /// saw this commit become the tip, or 0. That tells a rewritten branch from a slow hunt of what it had.
    #[serde(default)]
    pub tip_at: i64,
    /// All the parents of the commit, the tip and their latest ancestors. A campaign's status has none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parents: BTreeMap<String, Vec<String>>,
    /// That of the remote which was asked. A standing hunt adds those that its user has called the same,
    /// and only these then speak for its branch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repositories: Vec<Repository>,
    /// For a build of executables, the path of their description in the repository. A commit may have several
    /// of one system.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub description: String,
}

/// A build that stands for a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitBuild {
    /// The system under test.
    pub system: String,
    /// Its cargo package, or else as [`Source::description`].
    pub package: String,
    /// The build.
    pub build: BuildId,
}

/// A repository's host and path, such as `example.org:team/ledger`. The protocol does not count, but a
/// server that has another host or path for each needs `--mirror`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repository(String);

impl Repository {
    /// The one at a URL or a path. No credentials in that are kept.
    pub fn at(url: &str) -> Option<Repository> {
        let (host, path) = match url.split_once("://") {
            Some(("file", path)) => ("", path),
            Some((_, rest)) => {
                let (server, path) = rest.rsplit('@').next()?.split_once('/')?;
                let has_port = |(_, port): &(_, &str)| port.parse::<u16>().is_ok();
                (server.rsplit_once(':').filter(has_port).map_or(server, |(host, _)| host), path)
            }
            None => match url.split_once(':').filter(|(server, _)| !server.contains('/')) {
                Some((server, path)) => (server.rsplit('@').next()?, path),
                None => ("", url),
            },
        };
        let path = path.split(['?', '#']).next()?.trim_matches('/');
        let path = path.trim_end_matches(".git").trim_end_matches('/');
        (!path.is_empty()).then(|| Repository(format!("{host}:{path}").to_lowercase()))
    }
}

impl fmt::Display for Repository {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.0.trim_start_matches(':'))
    }
}

impl Source {
    /// The most commits whose [`Source::parents`] are given, from the commit on.
    pub const COMMITS_MAX: usize = 1000;
    /// The same from the tip on.
    pub const TIP_COMMITS_MAX: usize = 250;
    /// The most [`Source::repositories`].
    pub const REPOSITORIES_MAX: usize = 8;
    /// The most parents of each.
    pub const PARENTS_MAX: usize = 16;

    /// Whether the remote has named no other tip than this.
    pub fn allows_tip(&self, commit: &Commit) -> bool {
        self.tip.as_ref().is_none_or(|tip| *tip == commit.id)
    }

    /// Whether its remote is known to be none of a standing hunt's.
    pub(crate) fn is_foreign_to(&self, standing: &Source) -> bool {
        let Source { repositories: known, .. } = standing;
        !known.is_empty() && self.repositories.first().is_some_and(|own| !known.contains(own))
    }

    /// The branch that this is a build of, or nothing.
    pub fn branch_of(source: &Option<Source>) -> &str {
        source.as_ref().filter(|it| !it.is_modified).map_or("", |it| &it.branch)
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let at = if self.branch.is_empty() { "" } else { " at " };
        let modified = if self.is_modified { ", modified" } else { "" };
        write!(f, "{}{at}{}{modified}", self.branch, self.commit)
    }
}

/// A branch that has a standing hunt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowedBranch {
    /// The system under test.
    pub system: String,
    /// Its name.
    pub branch: String,
    /// Who asked for it to be followed, and pays for that.
    pub owner: String,
    /// Its latest commit that has been hunted.
    pub head: Option<Commit>,
    /// The standing hunt of that build, once it has begun.
    pub campaign: Option<FarmId>,
    /// The seeds and short runs that its hunts have checked on that build.
    pub runs: u64,
    /// How many of its findings are open. Until there are `runs`, 0 says nothing of its head.
    pub findings_open: u64,
}

impl FollowedBranch {
    /// How many of its findings are open, unless nothing is known either way.
    pub fn findings_if_tested(&self) -> Option<u64> {
        (self.runs > 0 || self.findings_open > 0).then_some(self.findings_open)
    }
}

/// A question about a finding and another build than the one that showed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    /// The finding, with its recorded failures.
    pub finding: RecheckTask,
    /// The other build.
    pub other_build: BuildId,
    /// A later build is judged as by `verify`, and an earlier one as the base of a change is.
    pub is_later: bool,
    /// Whether it has been found to be a fix already, so that these failures need only pass.
    #[serde(default)]
    pub is_accepted: bool,
    /// The occurrences that are of other branches. A build may have no way to run their failures.
    #[serde(default)]
    pub elsewhere: BTreeSet<String>,
}

/// Whether a build has a finding's bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// It has.
    Present,
    /// It has not.
    Absent,
    /// It has not, by all that could be run. Some failures of other branches could not.
    AbsentFromBranch,
    /// The runs do not tell.
    Undecided,
}

#[test]
fn a_repository_is_the_same_over_any_protocol_and_its_fork_is_another() {
    let team = Repository("example.org:team/ledger".into());
    for (url, is_it) in [
        ("https://ann:se/cret@example.org/Team/ledger.git/?token=a/b", true),
        ("git@example.org:team/ledger.git", true),
        ("ssh://git@example.org:2222/team/ledger", true),
        ("https://example.com/team/ledger", false),
        ("https://example.org/ann/team/ledger", false),
        ("ssh://git@example.org:2222/ledger", false),
        ("/srv/team/ledger/.git", false),
        ("git@example.org:ann/ledger.git", false),
        ("https://example.org/team/ledger-fork", false),
    ] {
        assert_eq!(Repository::at(url).unwrap() == team, is_it, "{url}");
    }
    assert_eq!(Repository::at("file:///srv/ledger"), Repository::at("/srv/ledger/.git"));
}
