//! The build that `--base` names: an earlier build, or that of a git revision.

use super::checkout::Checkout;
use super::outside::{self, Inputs};
use crate::Context;
use crate::build_choice::BuildChoice;
use crate::commits::{Shelf, StoredBuild, description_of, unedited_commit};
use crate::farm::Farm;
use crate::show::note;
use anyhow::{Context as _, Result, bail, ensure};
use reprise_driver::runner::{
    Build, BuildId, ON_TRIAL, Process, RUNTIME_VARIABLE, git, trace, use_own_sccache,
};
use reprise_farm::api::CommitBuild;
use reprise_plan::Catalog;
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

/// Of the languages that are compiled with line tables.
const SOURCE_EXTENSIONS: [&str; 9] =
    [".c", ".cc", ".cpp", ".cxx", ".go", ".h", ".hpp", ".rs", ".zig"];

pub enum Base {
    Build(Build),
    Commit(String),
    /// A branch of which a shallow clone cannot say where the change left it.
    Unrelated(String),
}

impl Base {
    /// It compiles nothing, so that a typing error is reported at once.
    pub fn find(cx: &Context, name: &str, head: &BuildChoice, farm: Option<&Farm>) -> Result<Base> {
        let (here, revision) = (directory_of(head)?, format!("{name}^{{commit}}"));
        let words = ["rev-parse", "--verify", "--quiet", "--end-of-options", &revision];
        match (output(git(&here).args(words)), cx.builds().find(name)) {
            // An earlier build need not be of what is checked out.
            (Ok(commit), Err(_)) if head.build.is_some() => Ok(Base::Commit(commit)),
            (Ok(commit), Err(_)) => Ok(Base::start_of_change(&here, name, commit)),
            (Err(_), _) if Path::new(name).is_file() => {
                Ok(Base::Build(cx.confined(cx.builds().import(name.as_ref())?)?))
            }
            (Err(_), Ok(build)) => Ok(Base::Build(cx.confined(build)?)),
            (Ok(_), Ok(_)) => bail!("`{name}` is both a revision and a build; give more digits"),
            (Err(_), Err(_)) if farm.map_or(Ok(false), |farm| farm.has_commit(name))? => {
                Ok(Base::Commit(name.into()))
            }
            (Err(_), Err(error)) => bail!(
                "`{name}` is neither a git revision here (a shallow clone may lack it) nor a \
                 build: {error}"
            ),
        }
    }

    /// The last commit of a branch that the change has, or had before it was rewritten. What the branch
    /// has fixed or broken since is no part of the change. Any other revision means just its commit.
    fn start_of_change(here: &Path, name: &str, commit: String) -> Base {
        let ask = |words: &[&str]| output(git(here).args(words));
        let is_branch =
            ask(&["rev-parse", "--symbolic-full-name", "--verify", "--end-of-options", name])
                .is_ok_and(|it| it.starts_with("refs/heads/") || it.starts_with("refs/remotes/"));
        if !is_branch {
            return Base::Commit(commit);
        }
        let earlier = ask(&["symbolic-ref", "HEAD"])
            .and_then(|own| ask(&["rev-list", "--walk-reflogs", "--max-count=1000", &own, "--"]))
            .unwrap_or_default();
        let merging = ask(&["rev-parse", "--verify", "MERGE_HEAD"]).unwrap_or_default();
        let mut words = vec!["merge-base", &commit, "HEAD"];
        words.extend(merging.lines().chain(earlier.lines()));
        if let Ok(start) = ask(&words) {
            if start != commit {
                note(format_args!(
                    "note: the base is {start:.12}, where this branch left `{name}`"
                ));
            }
            return Base::Commit(start);
        }
        let is_shallow =
            ask(&["rev-parse", "--is-shallow-repository"]).is_ok_and(|it| it == "true");
        // Git hides the parents at the end of a shallow clone, but the commit itself names them.
        let is_parent = ask(&["cat-file", "commit", "HEAD"]).is_ok_and(|head| {
            let mut fields = head.lines().take_while(|it| !it.is_empty());
            fields.any(|it| it.strip_prefix("parent ") == Some(&commit))
        });
        if is_shallow && !is_parent { Base::Unrelated(name.into()) } else { Base::Commit(commit) }
    }

    /// The build, which is of the same package or description as `head`. A commit is compiled only if
    /// neither the farm nor the state directory has a build of it that can be trusted.
    pub fn build(
        &self,
        cx: &Context,
        choice: &BuildChoice,
        (head, catalog): (&Build, &Catalog),
        farm: Option<&Farm>,
    ) -> Result<Build> {
        let commit = match self {
            Base::Build(build) => return Ok(build.clone()),
            Base::Commit(commit) => commit,
            Base::Unrelated(name) => bail!(
                "this shallow clone does not show where the change left `{name}`; run `git fetch \
                 --unshallow`"
            ),
        };
        // If the repository has no change, the change is outside it, and is in a build that equals the head.
        let has_no_change = unedited_commit(choice).is_some_and(|(own, _)| own == *commit);
        let may_be_of_change = |build: &BuildId| has_no_change && build == head.id();
        let Some(farm) = farm else { return stored_or_compiled(cx, commit, choice, head) };
        let package = description_of(choice).or(catalog.package.clone()).unwrap_or_default();
        let standing_for =
            |build| CommitBuild { system: catalog.system.clone(), package: package.clone(), build };
        let is_usable = |stored: &CommitBuild| {
            *stored == standing_for(stored.build.clone()) && !may_be_of_change(&stored.build)
        };
        let stored = farm.ask(|client| client.builds_of_commit(commit))?;
        if let Some(CommitBuild { build, .. }) = stored.into_iter().find(is_usable) {
            note(format_args!(
                "note: the base is the farm's build {} of {commit:.12}",
                build.short()
            ));
            farm.fetch(cx, &build)?;
            return cx.find_build(build.as_str());
        }
        let build = stored_or_compiled(cx, commit, choice, head)?;
        let offer = |base| Ok(farm.ask(|client| client.add_base(commit, &base))?);
        if let Err(error) = farm.upload(&build).map(standing_for).and_then(offer) {
            note(format_args!("note: the farm does not keep the base, because {error:#}"));
        }
        Ok(build)
    }

    /// If it is a commit, the files that the working tree has changed or added since. Each comes with
    /// its name in the repository, its path, and its text in that commit.
    pub fn changed_files(&self, choice: &BuildChoice) -> Result<Vec<(String, PathBuf, String)>> {
        let Base::Commit(commit) = self else { return Ok(Vec::new()) };
        let here = directory_of(choice)?;
        let top = top_of(&here)?;
        let names = changes_since(commit, &top)?.concat();
        let file = |name: &str| {
            let old = output(git(&top).args(["cat-file", "blob", &format!("{commit}:{name}")]));
            (name.into(), top.join(name), old.map_or_else(|_| String::new(), |text| text + "\n"))
        };
        let is_source = |name: &&str| SOURCE_EXTENSIONS.iter().any(|it| name.ends_with(it));
        Ok(names.iter().map(String::as_str).filter(is_source).map(file).collect())
    }
}

fn stored_or_compiled(
    cx: &Context,
    commit: &str,
    choice: &BuildChoice,
    head: &Build,
) -> Result<Build> {
    let shelf = Shelf::of(cx, commit, choice, head)?;
    let first = match shelf.get(cx) {
        Some(StoredBuild { build, is_checked: true }) => return Ok(build),
        // One that equals the head may owe that to a file that git ignores.
        unchecked => unchecked.map(|stored| stored.build).filter(|build| build.id() != head.id()),
    };
    let compiled = compile(cx, commit, choice, head)?;
    let stored = StoredBuild { build: first.unwrap_or(compiled), is_checked: true };
    shelf.put(&stored)?;
    Ok(stored.build)
}

/// Builds a commit in a copy, and refuses it if that reads the change's files or edited ones.
fn compile(cx: &Context, commit: &str, choice: &BuildChoice, head: &Build) -> Result<Build> {
    let here = directory_of(choice)?;
    let top = top_of(&here)?;
    let checkout = Checkout::make(&top, commit)?;
    let copy = checkout.copy_of(&here);
    ensure!(copy.is_dir(), "commit {commit} has no {}", here.display());
    let (mut make, driver) = (Command::new("/bin/sh"), std::env::current_exe()?);
    let state = std::path::absolute(cx.directory())?;
    make.args(["-c", r#"kill -STOP $$; exec "$0" build --json "$@""#]).arg(&driver);
    make.arg("--state").arg(&state).current_dir(&copy);
    checkout.separate(&mut make, choice.system.is_none());
    use_own_sccache(&mut make, &checkout.folder)?;
    let mut own = vec![checkout.folder.clone(), state.canonicalize()?, driver.clone()];
    let mut programs = Vec::new();
    match (&choice.system, head.package()) {
        (Some(file), _) => {
            let file = copy.join(file.file_name().unwrap_or_default());
            programs = outside::programs(&file);
            let runtime = cx.builds().runtime()?.canonicalize()?;
            own.push(runtime.clone());
            make.arg("--system").arg(file).env(RUNTIME_VARIABLE, runtime)
        }
        (None, Some(package)) => make.arg("--package").arg(package),
        (None, None) => bail!("add --system FILE, or name the base by its build"),
    };
    let answer = tempfile::NamedTempFile::new()?;
    make.stdin(Stdio::null()).stdout(answer.reopen()?);
    let [edited, added] =
        changes_since(commit, &top)?.map(|it| Vec::from_iter(it.iter().map(|it| top.join(it))));
    // What a trial run needs is read again when it is packed.
    let follows = |it: &Process| it.program != driver && !it.program.ends_with(ON_TRIAL);
    let traced = trace(&mut make, follows, &edited)
        .context("cannot trace its compilation; allow ptrace, or name the base by its build")?;

    let words = ["log", "-1", "--no-show-signature", "--format=%ct", commit];
    let committed = UNIX_EPOCH + Duration::from_secs(output(git(&top).args(words))?.parse()?);
    let inputs = Inputs {
        working_tree: &top,
        own: &own,
        programs,
        edited,
        added,
        since: committed..checkout.began,
    };
    inputs
        .check(&traced.uses)
        .with_context(|| format!("commit {commit} cannot be built as it was"))?;
    checkout.accept()?;

    let answer: Value = serde_json::from_reader(answer).unwrap_or_default();
    let Some(id) = answer["build_id"].as_str() else {
        bail!("cannot build commit {commit}: {}", answer["error"].as_str().unwrap_or("killed"));
    };
    Ok(cx.builds().find(id)?)
}

/// The tracked files that differ from a commit, and those that are neither tracked nor ignored.
pub fn changes_since(commit: &str, top: &Path) -> Result<[Vec<String>; 2]> {
    let edited = names(git(top).args(["diff", "--name-only", "--no-renames", "-z", commit, "--"]))?;
    Ok([edited, names(git(top).args(["ls-files", "--others", "--exclude-standard", "-z"]))?])
}

/// The directory from which the changed build is made.
pub fn directory_of(choice: &BuildChoice) -> Result<PathBuf> {
    let file = std::path::absolute(choice.system.as_deref().unwrap_or("Cargo.toml".as_ref()))?;
    let directory = file.with_file_name("");
    directory.canonicalize().with_context(|| format!("cannot find {}", directory.display()))
}

/// The root of the working tree that holds a directory.
pub fn top_of(directory: &Path) -> Result<PathBuf> {
    output(git(directory).args(["rev-parse", "--show-toplevel"])).map(PathBuf::from)
}

/// What a command lists with `-z`.
pub(super) fn names(git: &mut Command) -> Result<Vec<String>> {
    Ok(output(git)?.split_terminator('\0').map(String::from).collect())
}

pub fn output(git: &mut Command) -> Result<String> {
    let output = git.output().context("cannot run git")?;
    ensure!(output.status.success(), "git: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(String::from_utf8_lossy(&output.stdout).trim_end_matches('\n').into())
}
