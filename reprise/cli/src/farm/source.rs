//! Which commit and branch a build is of, as a farm is told.

use crate::build_choice::BuildChoice;
use anyhow::{Result, ensure};
use reprise_farm::api::{Commit, Source};
use std::path::Path;
use std::time::SystemTime;

/// Where CI names the branch, since it checks out none.
const BRANCH_VARIABLES: [&str; 2] = ["GITHUB_REF_NAME", "CI_COMMIT_BRANCH"];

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
        let file = std::path::absolute(build.system.as_deref().unwrap_or("Cargo.toml".as_ref()))?;
        let directory = file.with_file_name("");
        let git = |words: &[&str]| git(&directory, words);
        let mut history = match &self.commit {
            Some(name) => history(&directory, name).map_or_else(|| unknown(name), Ok)?,
            None if build.build.is_some() => Vec::new(),
            None => history(&directory, "HEAD").unwrap_or_default(),
        };
        if history.is_empty() {
            ensure!(
                self.branch.is_none(),
                "--branch: say which commit the build is of, with --commit"
            );
            ensure!(!self.reset, "--reset: say which commit the build is of, with --commit");
            return Ok(None);
        }
        let checked_out = || {
            let in_ci = || BRANCH_VARIABLES.into_iter().find_map(|name| std::env::var(name).ok());
            git(&["symbolic-ref", "--short", "HEAD"])
                .or_else(in_ci)
                .filter(|_| self.commit.is_none())
        };
        let has_edits = || {
            git(&["status", "--porcelain", "--untracked-files=no"]).is_none_or(|it| !it.is_empty())
        };
        // Colleagues know only what has been pushed by the branch's name.
        let is_unpushed = || {
            git(&["rev-list", "--max-count=1", "@{upstream}..HEAD"])
                .is_some_and(|it| !it.is_empty())
        };
        let is_modified =
            self.commit.is_none() && (has_edits() || (self.branch.is_none() && is_unpushed()));
        // A rebase gives many commits one time, and a clock may be wrong.
        let time = history.iter().zip(0..).map(|(commit, distance)| commit.time + distance).max();
        let source = Some(Source {
            branch: self.branch.clone().or_else(checked_out).unwrap_or_default(),
            commit: Commit { time: time.expect("there is a commit"), ..history.remove(0) },
            is_modified: is_modified || !build.patches.is_empty(),
            is_standing: false,
            is_reset: self.reset,
            ancestors: history.into_iter().map(|it| it.id).collect(),
        });
        ensure!(
            !self.reset || !Source::branch_of(&source).is_empty(),
            "--reset needs a build of a branch: commit and push all changes, or give --branch and --commit"
        );
        Ok(source)
    }
}

/// A commit, and then its first parents.
fn history(directory: &Path, name: &str) -> Option<Vec<Commit>> {
    let count = format!("--max-count={}", Source::ANCESTORS_MAX);
    let name = format!("{name}^{{commit}}");
    let words =
        ["rev-list", "--first-parent", "--timestamp", &count, "--end-of-options", &name, "--"];
    let commit = |line: &str| {
        let (time, id) = line.split_once(' ')?;
        Some(Commit { time: i64::from(time.parse::<u32>().ok()?) * 1000, id: id.into() })
    };
    git(directory, &words)?.lines().map(commit).collect()
}

/// A commit that git does not know here counts as made when the farm first hears of it.
fn unknown(name: &str) -> Result<Vec<Commit>> {
    let is_hash = (7..=64).contains(&name.len()) && name.bytes().all(|it| it.is_ascii_hexdigit());
    ensure!(is_hash, "--commit: `{name}` is neither a git revision here nor a commit's hash");
    let time = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    Ok(vec![Commit { time, id: name.to_lowercase() }])
}

fn git(directory: &Path, words: &[&str]) -> Option<String> {
    let output = reprise_driver::runner::git(directory).args(words).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim_end().into())
}

#[test]
fn only_a_pushed_commit_with_no_edits_is_a_build_of_its_branch() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("system.toml");
    let git = |words: &str| {
        let words = format!("-c user.name=A -c user.email=a@example.org {words}");
        git(folder.path(), &Vec::from_iter(words.split(' '))).unwrap()
    };
    let build = BuildChoice { system: Some(file.clone()), ..BuildChoice::default() };
    let read =
        |build| SourceChoice { branch: None, commit: None, reset: false }.read(build).unwrap();
    assert_eq!(read(&build), None);
    std::fs::write(&file, "one").unwrap();
    for words in ["init -b main", "add .", "commit -m one", "branch remote", "branch -u remote"] {
        git(words);
    }
    let first = read(&build);
    assert_eq!(Source::branch_of(&first), "main");
    let patched = BuildChoice { patches: vec!["edit.patch".into()], ..build.clone() };
    assert_eq!(Source::branch_of(&read(&patched)), "");
    std::fs::write(&file, "two").unwrap();
    assert_eq!(Source::branch_of(&read(&build)), "");
    git("commit -am two");
    assert_eq!(Source::branch_of(&read(&build)), "");
    git("branch -f remote");
    let (first, second) = (first.unwrap(), read(&build).unwrap());
    assert!(!second.is_modified && first.commit.time < second.commit.time);
    assert_eq!(
        (second.commit.id, second.ancestors),
        (git("rev-parse HEAD"), vec![first.commit.id])
    );
}
