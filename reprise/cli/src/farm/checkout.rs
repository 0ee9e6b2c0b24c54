//! What git and CI say of a checkout. An error of git's is never taken for an answer.

use anyhow::{Context, Result, bail};
use reprise_farm::api::{Commit, Source};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

/// Where CI names its job's branch, since it may check out none, and that branch's commit.
const CI_VARIABLES: [(&str, &str); 2] =
    [("GITHUB_REF_NAME", "GITHUB_SHA"), ("CI_COMMIT_BRANCH", "CI_COMMIT_SHA")];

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

    /// As in [`Source::parents`].
    pub fn parents(self, commit: &str) -> Result<BTreeMap<String, Vec<String>>> {
        let count = format!("--max-count={}", Source::COMMITS_MAX);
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

    /// As in [`Source::tip_at`]. It goes by when git wrote a log, since `GIT_COMMITTER_DATE` sets the
    /// times within. Cloning writes none for the remote's branch.
    pub fn tip_at(self, branch: &str, commit: &Commit) -> Result<i64> {
        let name = match self.shared(branch)? {
            Shared::At(name, tip) if tip == *commit => name,
            Shared::At(..) => return Ok(0),
            Shared::NotYet | Shared::Here => "HEAD".into(),
        };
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
        let job = CI_VARIABLES.into_iter().find_map(|(branch, commit)| {
            Some((variable(branch)?, variable(commit).map(|it| it == head)))
        });
        let local = self.ask(&["symbolic-ref", "--quiet", "HEAD"])?;
        let Some(name) = local.as_ref().and_then(|it| it.strip_prefix("refs/heads/")) else {
            let job = job.filter(|(_, is_its_commit)| *is_its_commit != Some(false));
            return Ok(job.map(|(branch, _)| (branch, true)));
        };
        let is_pushed = match job.filter(|(branch, _)| branch == name) {
            Some((_, Some(true))) => true,
            // A pull request may come from a fork's branch of the same name.
            Some((_, Some(false))) if variable("GITHUB_HEAD_REF").is_some() => false,
            _ => match self.shared(name)? {
                Shared::At(_, tip) => {
                    self.ask(&["merge-base", "--is-ancestor", head, &tip.id])?.is_some()
                }
                Shared::NotYet => false,
                Shared::Here => true,
            },
        };
        Ok(Some((name.into(), is_pushed)))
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

    /// Gives nothing if git's answer is no, or if there is no repository.
    fn ask(self, words: &[&str]) -> Result<Option<String>> {
        let mut git = Command::new("git");
        git.current_dir(self.0).env("LC_ALL", "C").arg("--no-optional-locks").args(words);
        let output = match git.output() {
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
