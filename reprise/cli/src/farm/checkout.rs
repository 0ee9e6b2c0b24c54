//! What git and CI say of a checkout. An error of git's is never taken for an answer.

use anyhow::{Context, Result, bail};
use reprise_farm::api::{Commit, Source};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

/// Where CI names its job's branch, since it may check out none, that branch's commit, its repository,
/// and what has started the job.
const CI_VARIABLES: [[&str; 4]; 2] = [
    ["GITHUB_REF_NAME", "GITHUB_SHA", "GITHUB_REPOSITORY", "GITHUB_EVENT_NAME"],
    ["CI_COMMIT_BRANCH", "CI_COMMIT_SHA", "CI_PROJECT_PATH", "CI_PIPELINE_SOURCE"],
];

pub(super) type Parents = BTreeMap<String, Vec<String>>;

/// A directory that may be in a repository.
#[derive(Clone, Copy)]
pub(super) struct Checkout<'a>(pub &'a Path);

/// Where a branch is as colleagues know it.
enum Shared {
    /// This reference has it, at this commit.
    At(String, Commit),
    NotYet,
    /// There is nowhere to push to, so this repository is the one that counts.
    Here,
}

impl Checkout<'_> {
    /// The commit of this name, if there is a repository that has one.
    pub fn commit(self, name: &str) -> Result<Option<Commit>> {
        let name = format!("{name}^{{commit}}");
        let words = ["rev-parse", "--quiet", "--verify", "--end-of-options", &name];
        let Some(id) = self.ask(&words)? else { return Ok(None) };
        let line = self.git(&["rev-list", "--timestamp", "--max-count=1", &id, "--"])?;
        let seconds = line.split(' ').next().and_then(|it| it.parse::<u32>().ok());
        let seconds = seconds.with_context(|| format!("git gives no time for {id}"))?;
        Ok(Some(Commit { time: i64::from(seconds) * 1000, id }))
    }

    /// Those of a commit and its latest ancestors, so many in all.
    pub fn parents(self, commit: &str, count: usize) -> Result<Parents> {
        let count = format!("--max-count={count}");
        let mut all = BTreeMap::new();
        for line in self.git(&["rev-list", "--parents", &count, commit, "--"])?.lines() {
            let (id, parents): (_, Vec<String>) = match line.split_once(' ') {
                Some((id, parents)) => (id, parents.split(' ').map(Into::into).collect()),
                // Git lists no parents where a shallow clone ends, but the commit names them.
                None => {
                    let object = self.git(&["cat-file", "commit", line])?;
                    let header = object.lines().take_while(|it| !it.is_empty());
                    (
                        line,
                        header.filter_map(|it| Some(it.strip_prefix("parent ")?.into())).collect(),
                    )
                }
            };
            all.extend((parents.len() <= Source::PARENTS_MAX).then(|| (id.into(), parents)));
        }
        Ok(all)
    }

    /// The remote that speaks for this branch. There is none if that tracks one of another name.
    pub fn remote(self, branch: &str) -> Result<Option<String>> {
        let shared = self.shared(branch)?;
        let own = match &shared {
            Shared::At(name, _) => remote_of(name, branch),
            Shared::NotYet | Shared::Here => Some("origin"),
        };
        Ok(self.git(&["remote"])?.lines().find(|&name| Some(name) == own).map(String::from))
    }

    /// Whether git can read it, and finds this commit.
    pub fn has(self, commit: &Commit) -> bool {
        matches!(self.commit(&commit.id), Ok(Some(_)))
    }

    pub fn is_shallow(self) -> Result<bool> {
        Ok(self.git(&["rev-parse", "--is-shallow-repository"])? == "true")
    }

    /// As in [`Source::tip_at`]. It goes by when git wrote a log, since `GIT_COMMITTER_DATE` sets the
    /// times within. Cloning writes none for the remote's branch.
    pub fn tip_at(self, branch: &str, commit: &Commit) -> Result<i64> {
        let name = match self.shared(branch)? {
            Shared::At(name, tip) if tip == *commit => name,
            Shared::At(..) => return Ok(0),
            Shared::NotYet | Shared::Here => "HEAD".into(),
        };
        // CI may fetch its commit by its hash, and store that as the remote's branch.
        let entry =
            self.git(&["log", "--walk-reflogs", "--max-count=1", "--format=%gs", &name, "--"]);
        if entry.is_ok_and(|it| it.starts_with("fetch") && it.contains(&commit.id)) {
            return Ok(0);
        }
        let mut written = None;
        for name in [&name, "refs/remotes/origin/HEAD", "HEAD"] {
            let log =
                self.0.join(self.git(&["rev-parse", "--git-path", &format!("logs/{name}")])?);
            written = written.or(log.metadata().and_then(|it| it.modified()).ok());
        }
        let time = written.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(time.unwrap_or_default().as_millis().try_into()?)
    }

    pub fn has_edits(self) -> Result<bool> {
        Ok(!self.git(&["status", "--porcelain", "--untracked-files=no"])?.is_empty())
    }

    /// The branch of `head`, which is checked out, and whether it has been pushed there.
    pub fn branch(
        self,
        head: &str,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Option<(String, bool)>> {
        let variable = |name| variable(name).filter(|it| !it.is_empty());
        let [job_branch, job_commit, repository, event] = CI_VARIABLES
            .into_iter()
            .map(|names| names.map(variable))
            .find(|[branch, ..]| branch.is_some())
            .unwrap_or_default();
        let is_jobs_commit = job_commit.map(|it| it == head);
        let local = self.ask(&["symbolic-ref", "--quiet", "HEAD"])?;
        let Some(name) = local.as_ref().and_then(|it| it.strip_prefix("refs/heads/")) else {
            return Ok(job_branch.filter(|_| is_jobs_commit != Some(false)).map(|it| (it, true)));
        };
        let (is_jobs_branch, shared) = (job_branch.as_deref() == Some(name), self.shared(name)?);
        // A job that has checked out another commit may have a pull request's, from a fork's branch.
        let may_be_of_fork = is_jobs_commit == Some(false)
            && !matches!(event.as_deref(), Some("push" | "schedule"))
            && match (&shared, repository) {
                (Shared::At(at, _), Some(path)) => !self.is_from(remote_of(at, name), &path)?,
                _ => is_jobs_branch,
            };
        let is_pushed = match shared {
            _ if is_jobs_branch && is_jobs_commit == Some(true) => true,
            _ if may_be_of_fork => false,
            Shared::At(_, tip) => {
                self.ask(&["merge-base", "--is-ancestor", head, &tip.id])?.is_some()
            }
            Shared::NotYet => false,
            Shared::Here => true,
        };
        Ok(Some((name.into(), is_pushed)))
    }

    /// Whether a remote is the repository at this path, such as `team/ledger`.
    fn is_from(self, remote: Option<&str>, path: &str) -> Result<bool> {
        let Some(remote) = remote else { return Ok(false) };
        let url = self
            .ask(&["config", &format!("remote.{remote}.url")])?
            .unwrap_or_default()
            .to_lowercase();
        let server =
            url.trim_end_matches('/').trim_end_matches(".git").strip_suffix(&path.to_lowercase());
        Ok(server.is_some_and(|it| it.ends_with(['/', ':'])))
    }

    /// Goes by a remote's branch of this name, or else by the upstream.
    fn shared(self, branch: &str) -> Result<Shared> {
        let local = format!("refs/heads/{branch}");
        let upstream = self.git(&["for-each-ref", "--format=%(upstream)", &local])?;
        let remotes = self.git(&["remote"])?;
        let mut shared =
            Vec::from_iter(remotes.lines().map(|it| format!("refs/remotes/{it}/{branch}")));
        shared.sort_by_key(|it| (*it != upstream, !it.starts_with("refs/remotes/origin/")));
        shared.extend(Some(upstream).filter(|it| !it.is_empty()));
        for name in &shared {
            if let Some(tip) = self.commit(name)? {
                return Ok(Shared::At(name.clone(), tip));
            }
        }
        Ok(if shared.is_empty() { Shared::Here } else { Shared::NotYet })
    }

    pub fn git(self, words: &[&str]) -> Result<String> {
        self.ask(words)?.with_context(|| format!("`git {}` failed", words.join(" ")))
    }

    pub fn command(self, words: &[&str]) -> Command {
        let mut git = Command::new("git");
        git.current_dir(self.0).env("LC_ALL", "C").arg("--no-optional-locks").args(words);
        git
    }

    /// Gives nothing if git's answer is no, or if there is no repository.
    fn ask(self, words: &[&str]) -> Result<Option<String>> {
        let output = match self.command(words).output() {
            Err(_) if !self.0.ancestors().any(|it| it.join(".git").exists()) => return Ok(None),
            output => output.context("cannot run git")?,
        };
        let text = |bytes| String::from_utf8_lossy(bytes).trim_end().to_owned();
        match (output.status.code(), text(&output.stderr)) {
            (Some(0), _) => Ok(Some(text(&output.stdout))),
            (Some(1), _) => Ok(None),
            (_, why) if why.contains("not a git repository (or any") => Ok(None),
            (_, why) => bail!("`git {}` failed: {why}", words[0]),
        }
    }
}

/// The remote, if a reference is its branch of this name.
fn remote_of<'a>(reference: &'a str, branch: &str) -> Option<&'a str> {
    reference.strip_prefix("refs/remotes/")?.strip_suffix(branch)?.strip_suffix('/')
}
