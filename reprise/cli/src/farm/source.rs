//! Which commit and branch a build is of, as a farm is told.

use super::checkout::Checkout;
use super::remote::Remote;
use crate::build_choice::BuildChoice;
use crate::show::note;
use anyhow::{Context, Result, ensure};
use reprise_farm::api::{Commit, Source};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The options that say so, where git cannot.
#[derive(Clone, Debug, clap::Args)]
pub struct SourceChoice {
    /// The branch that the farm is to record [default: the one that is checked out]
    #[arg(long, value_name = "NAME", requires = "farm", conflicts_with = "resume")]
    branch: Option<String>,
    /// The commit that the build was made from [default: the one that is checked out]
    #[arg(long, value_name = "REV", requires = "farm", conflicts_with = "resume")]
    commit: Option<String>,
    /// Tell the farm that the branch has been reset to this commit, and no longer has the later ones
    // Moves the branch's head back. Off because a repeated CI job of an old commit looks the same. Use
    // it once after a reset. See journal/following-branches.md.
    #[arg(long, requires = "farm", conflicts_with_all = ["resume", "base"])]
    reset: bool,
}

impl SourceChoice {
    /// There is none outside a repository, or for an earlier build, unless the options give it.
    pub fn read(&self, build: &BuildChoice) -> Result<Option<Source>> {
        let directory = directory_of(build)?;
        let mut source = match &self.commit {
            Some(name) => Some(named(&directory, name).context("--commit")?),
            None if build.build.is_some() => None,
            None => self.checked_out(&directory).context(
                "cannot tell the farm which commit this is; let git read the checkout, \
                 or give --branch and --commit with its hash",
            )?,
        };
        if let Some(source) = &mut source {
            source.branch = self.branch.as_ref().unwrap_or(&source.branch).clone();
            source.is_modified |= !build.patches.is_empty();
            source.is_reset = self.reset;
            if !source.branch.is_empty() && !source.parents.is_empty() {
                source.tip_at = Checkout(&directory).tip_at(&source.branch, &source.commit)?;
            }
        } else {
            ensure!(
                self.branch.is_none(),
                "--branch: say which commit the build is of, with --commit"
            );
            ensure!(!self.reset, "--reset: say which commit the build is of, with --commit");
        }
        ensure!(
            !self.reset || !Source::branch_of(&source).is_empty(),
            "--reset needs a build of a branch: commit and push all changes, or give --branch and --commit"
        );
        Ok(source)
    }

    /// Adds where the branch is by now. Call it once the build has been made, since that takes time.
    pub fn add_tip(source: &mut Source, build: &BuildChoice) -> Result<()> {
        let asked = now()?;
        if !(source.is_modified || source.branch.is_empty() || source.parents.is_empty()) {
            ask_remote(source, Checkout(&directory_of(build)?))?;
        }
        if source.tip.is_some() || source.is_reset {
            source.tip_at = asked;
        }
        Ok(())
    }

    fn checked_out(&self, directory: &Path) -> Result<Option<Source>> {
        let checkout = Checkout(directory);
        let Some(mut source) = from_git(checkout, "HEAD")? else { return Ok(None) };
        source.is_modified = checkout.has_edits()?;
        if self.branch.is_none()
            && let Some((branch, is_pushed)) =
                checkout.branch(&source.commit.id, |name| std::env::var(name).ok())?
        {
            // Colleagues know only what has been pushed by the branch's name.
            source.branch = branch;
            source.is_modified |= !is_pushed;
        }
        Ok(Some(source))
    }
}

fn ask_remote(source: &mut Source, checkout: Checkout<'_>) -> Result<()> {
    let (branch, names) = (&source.branch, checkout.remotes(&source.branch)?);
    let remotes = Vec::from_iter(names.iter().map(|name| Remote { checkout, name }));
    let Some(remote) = remotes.first() else { return Ok(()) };
    let count = if source.is_standing { Source::REPOSITORIES_MAX } else { 1 };
    source.repositories = remotes.iter().take(count).filter_map(|it| it.repository()).collect();
    let Some(tip) = remote.tip(branch) else {
        let remedy = if checkout.is_shallow()? { ", or clone the whole history" } else { "" };
        note(format_args!(
            "note: {} does not say where {branch} is, so the farm may leave a fixed finding open; \
             let `git ls-remote` work without a prompt{remedy}",
            remote.name
        ));
        return Ok(());
    };
    if let Some(tip) = tip.as_ref().filter(|it| **it != source.commit.id) {
        source
            .parents
            .extend(remote.parents(branch, tip, Source::TIP_COMMITS_MAX).unwrap_or_default());
    }
    source.tip = tip;
    Ok(())
}

fn directory_of(build: &BuildChoice) -> Result<PathBuf> {
    let file = std::path::absolute(build.system.as_deref().unwrap_or("Cargo.toml".as_ref()))?;
    Ok(file.with_file_name(""))
}

fn now() -> Result<i64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

fn of_no_branch(commit: Commit) -> Source {
    let (branch, is_modified, is_standing, is_reset, tip, tip_at) = Default::default();
    Source {
        branch,
        commit,
        is_modified,
        is_standing,
        is_reset,
        tip,
        tip_at,
        parents: BTreeMap::new(),
        repositories: Vec::new(),
    }
}

fn from_git(checkout: Checkout<'_>, name: &str) -> Result<Option<Source>> {
    let Some(commit) = checkout.commit(name)? else { return Ok(None) };
    Ok(Some(Source {
        parents: checkout.parents(&commit.id, Source::COMMITS_MAX)?,
        ..of_no_branch(commit)
    }))
}

/// A hash that git cannot look up here counts as made when the farm first hears of it.
fn named(directory: &Path, name: &str) -> Result<Source> {
    let is_hash = (7..=64).contains(&name.len()) && name.bytes().all(|it| it.is_ascii_hexdigit());
    match from_git(Checkout(directory), name) {
        Ok(None) | Err(_) if is_hash => {
            Ok(of_no_branch(Commit { time: now()?, id: name.to_lowercase() }))
        }
        source => source?.with_context(|| {
            format!("`{name}` is neither a git revision here nor a commit's hash")
        }),
    }
}

#[cfg(test)]
mod tests;
