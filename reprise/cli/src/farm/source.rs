//! Which commit and branch a build is of, as a farm is told.

use super::checkout::Checkout;
use super::remote::Remote;
use crate::build_choice::BuildChoice;
use crate::commits::description_of;
use crate::show::note;
use anyhow::{Context, Result, ensure};
use reprise_farm::api::{Commit, Repository, Source};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// The options that say so, where git cannot.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SourceChoice {
    /// The branch that the farm is to record [default: the one that is checked out]
    #[arg(long, value_name = "NAME", requires = "farm", conflicts_with = "resume")]
    branch: Option<String>,
    /// The commit that the build was made from [default: the one that is checked out]
    #[arg(long, value_name = "REV", requires = "farm", conflicts_with = "resume")]
    commit: Option<String>,
    /// A parent of --commit, if git does not have that here. Give each one. Without any, the commit
    /// moves no branch and closes no finding
    #[arg(long, value_name = "REV", requires = "commit")]
    parent: Vec<String>,
    /// Another address of the repository that --follow follows, such as a mirror that CI clones
    #[arg(long, value_name = "URL", requires = "follow")]
    mirror: Vec<String>,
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
            Some(name) => Some(self.with_parents(&directory, name)?),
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
            source.description = description_of(build).unwrap_or_default();
            if !source.branch.is_empty() && Checkout(&directory).has(&source.commit) {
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
    pub fn add_tip(&self, source: &mut Source, build: &BuildChoice) -> Result<()> {
        let (asked, directory) = (now()?, directory_of(build)?);
        let is_of_branch = !(source.is_modified || source.branch.is_empty());
        if is_of_branch && Checkout(&directory).has(&source.commit) {
            ask_remote(source, Checkout(&directory))?;
        } else if is_of_branch && source.parents.is_empty() && !source.is_reset {
            note(format_args!(
                "note: git does not have {} here, so it counts as later than no other commit of {}; \
                 name its parent with --parent",
                source.commit, source.branch
            ));
        }
        if source.is_standing {
            self.add_mirrors(source)?;
        }
        if source.tip.is_some() || source.is_reset {
            source.tip_at = asked;
        }
        Ok(())
    }

    fn add_mirrors(&self, source: &mut Source) -> Result<()> {
        for url in &self.mirror {
            source.repositories.push(Repository::at(url).context("--mirror: it has no path")?);
        }
        let most = Source::REPOSITORIES_MAX;
        ensure!(source.repositories.len() <= most, "--mirror: a branch may have {most} addresses");
        if !source.repositories.is_empty() {
            let names = Vec::from_iter(source.repositories.iter().map(ToString::to_string));
            note(format_args!(
                "note: only {} will speak for {}",
                names.join(" and "),
                source.branch
            ));
        }
        Ok(())
    }

    /// The commit of this name. Its parents are git's, or else the user's.
    fn with_parents(&self, directory: &Path, name: &str) -> Result<Source> {
        let mut source = named(directory, name).context("--commit")?;
        if source.parents.is_empty() && !self.parent.is_empty() {
            let id = |name: &String| Ok(named(directory, name).context("--parent")?.commit.id);
            let parents: Vec<_> = self.parent.iter().map(id).collect::<Result<_>>()?;
            ensure!(!parents.contains(&source.commit.id), "--parent: it is the commit itself");
            source.parents.insert(source.commit.id.clone(), parents);
        }
        Ok(source)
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
    let branch = &source.branch;
    let Some(name) = &checkout.remote(branch)? else { return Ok(()) };
    let remote = Remote { checkout, name };
    source.repositories.extend(remote.repository());
    let Some(tip) = remote.tip(branch) else {
        let remedy = if checkout.is_shallow()? { ", or clone the whole history" } else { "" };
        note(format_args!(
            "note: {} does not say where {branch} is, so the farm may leave a fixed finding open; \
             let `git ls-remote` work without a prompt{remedy}",
            remote.name
        ));
        return Ok(());
    };
    // A shallow clone would leave a gap after the commit that was last hunted.
    let is_shallow = checkout.is_shallow()?;
    if let Some(tip) = tip.as_ref().filter(|tip| is_shallow || **tip != source.commit.id) {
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
        description: String::new(),
    }
}

fn from_git(checkout: Checkout<'_>, name: &str) -> Result<Option<Source>> {
    let Some(commit) = checkout.commit(name)? else { return Ok(None) };
    Ok(Some(Source {
        parents: checkout.parents(&commit.id, Source::COMMITS_MAX)?,
        ..of_no_branch(commit)
    }))
}

/// A hash that git cannot look up here has no parents, and counts as made when the farm first hears of it.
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
