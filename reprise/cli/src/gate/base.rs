//! The build that `--base` names: an earlier build, or that of a git revision.

use super::outside::{self, Inputs};
use crate::Context;
use crate::build_choice::BuildChoice;
use crate::system_file::{self, ON_TRIAL, RUNTIME_VARIABLE};
use anyhow::{Context as _, Result, bail, ensure};
use reprise_driver::runner::{Build, trace};
use serde_json::Value;
use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

/// Of the languages that are compiled with line tables.
const SOURCE_EXTENSIONS: [&str; 9] =
    [".c", ".cc", ".cpp", ".cxx", ".go", ".h", ".hpp", ".rs", ".zig"];

pub enum Base {
    Build(Build),
    Commit(String),
}

impl Base {
    /// It compiles nothing, so that a typing error is reported at once.
    pub fn find(cx: &Context, name: &str, head: &BuildChoice) -> Result<Base> {
        if Path::new(name).is_file() {
            return Ok(Base::Build(cx.confined(cx.builds().import(name.as_ref())?)?));
        }
        let revision = format!("{name}^{{commit}}");
        let words = ["rev-parse", "--verify", "--quiet", "--end-of-options", &revision];
        match (output(git(&directory_of(head)?).args(words)), cx.builds().find(name)) {
            (Ok(commit), Err(_)) => Ok(Base::Commit(commit)),
            (Err(_), Ok(build)) => Ok(Base::Build(cx.confined(build)?)),
            (Ok(_), Ok(_)) => bail!("`{name}` is both a revision and a build; give more digits"),
            (Err(_), Err(error)) => bail!(
                "`{name}` is neither a git revision here (a shallow clone may lack it) nor a \
                 build: {error}"
            ),
        }
    }

    /// The build, which is of the same package or description as `head`.
    pub fn build(&self, cx: &Context, choice: &BuildChoice, head: &Build) -> Result<Build> {
        let commit = match self {
            Base::Build(build) => return Ok(build.clone()),
            Base::Commit(commit) => commit,
        };
        let here = directory_of(choice)?;
        let top = PathBuf::from(output(git(&here).args(["rev-parse", "--show-toplevel"]))?);
        let folder = folder_for(&top)?;
        let copy_of = |path: &Path| folder.join(path.strip_prefix("/").unwrap_or(path));
        fs::create_dir_all(&folder)?;
        let lock = File::create(folder.with_extension("lock"))?;
        lock.lock()?;
        // A step that is not repeated cannot be traced, so only an accepted build leaves its outputs.
        let unchecked = folder.with_extension("unchecked");
        if unchecked.exists() {
            fs::remove_dir_all(&folder)?;
        }
        File::create(&unchecked)?;
        fs::create_dir_all(copy_of(&top))?;
        // A dependency on `../library` must find it at the same distance from the copy.
        for outer in top.ancestors().skip(1) {
            for neighbour in fs::read_dir(outer).into_iter().flatten() {
                let neighbour = neighbour?.path();
                if copy_of(&neighbour).symlink_metadata().is_err() {
                    symlink(&neighbour, copy_of(&neighbour))?;
                }
            }
        }
        check_out(&top, commit, &copy_of(&top), &folder)?;

        ensure!(copy_of(&here).is_dir(), "commit {commit} has no {}", here.display());
        let (mut make, driver) = (Command::new("/bin/sh"), std::env::current_exe()?);
        let state = std::path::absolute(cx.directory())?;
        make.args(["-c", r#"kill -STOP $$; exec "$0" build --json "$@""#]).arg(&driver);
        make.arg("--state").arg(&state).current_dir(copy_of(&here));
        let mut own = vec![folder.canonicalize()?, state.canonicalize()?, driver.clone()];
        let mut programs = Vec::new();
        match (&choice.system, head.package()) {
            (Some(file), _) => {
                let file = copy_of(&here).join(file.file_name().unwrap_or_default());
                programs = outside::programs(&file);
                let runtime = system_file::runtime(cx)?.canonicalize()?;
                own.push(runtime.clone());
                make.arg("--system").arg(file).env(RUNTIME_VARIABLE, runtime)
            }
            (None, Some(package)) => make.arg("--package").arg(package),
            (None, None) => bail!("add --system FILE, or name the base by its build"),
        };
        let (answer, began) = (tempfile::NamedTempFile::new()?, unchecked.metadata()?.modified()?);
        make.stdin(Stdio::null()).stdout(answer.reopen()?);
        // Packing looks at much that is installed, and uses little of it.
        let trusted = Vec::from_iter(own.iter().map(PathBuf::as_path).chain([ON_TRIAL.as_ref()]));
        let (_, uses) = trace(&mut make, &trusted)
            .context("cannot trace its compilation; allow ptrace, or name the base by its build")?;

        let words = ["log", "-1", "--no-show-signature", "--format=%ct", commit];
        let committed = UNIX_EPOCH + Duration::from_secs(output(git(&top).args(words))?.parse()?);
        let inputs = Inputs { working_tree: &top, own: &own, programs, since: committed..began };
        inputs
            .check(&uses)
            .with_context(|| format!("commit {commit} cannot be built as it was"))?;
        fs::remove_file(unchecked)?;

        let answer: Value = serde_json::from_reader(answer).unwrap_or_default();
        let Some(id) = answer["build_id"].as_str() else {
            bail!("cannot build commit {commit}: {}", answer["error"].as_str().unwrap_or("killed"));
        };
        Ok(cx.builds().find(id)?)
    }

    /// If it is a commit, the files that the working tree has changed or added since. Each comes with
    /// its name in the repository, its path, and its text in that commit.
    pub fn changed_files(&self, choice: &BuildChoice) -> Result<Vec<(String, PathBuf, String)>> {
        let Base::Commit(commit) = self else { return Ok(Vec::new()) };
        let here = directory_of(choice)?;
        let top = PathBuf::from(output(git(&here).args(["rev-parse", "--show-toplevel"]))?);
        let names =
            output(git(&top).args(["diff", "--name-only", "--no-renames", "-z", commit, "--"]))?
                + &output(git(&top).args(["ls-files", "--others", "--exclude-standard", "-z"]))?;
        let file = |name: &str| {
            let old = output(git(&top).args(["cat-file", "blob", &format!("{commit}:{name}")]));
            (name.into(), top.join(name), old.map_or_else(|_| String::new(), |text| text + "\n"))
        };
        let is_source = |name: &&str| SOURCE_EXTENSIONS.iter().any(|it| name.ends_with(it));
        Ok(names.split_terminator('\0').filter(is_source).map(file).collect())
    }
}

/// Where a repository's bases are built. It lasts, so that the next compiles incrementally.
///
/// It is not in the state directory. There it would get the working tree's `.cargo/config.toml` and the
/// like, and whatever uploads that directory would follow its links to the rest of the machine.
fn folder_for(repository: &Path) -> Result<PathBuf> {
    let named = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let cache = named.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.context("there is no home directory; set XDG_CACHE_HOME")?;
    let name = xxhash_rust::xxh3::xxh3_64(repository.as_os_str().as_encoded_bytes());
    Ok(cache.join(format!("reprise/base/{name:016x}")))
}

/// The directory from which the changed build is made.
fn directory_of(choice: &BuildChoice) -> Result<PathBuf> {
    let file = std::path::absolute(choice.system.as_deref().unwrap_or("Cargo.toml".as_ref()))?;
    let directory = file.with_file_name("");
    directory.canonicalize().with_context(|| format!("cannot find {}", directory.display()))
}

/// Makes `copy` hold a commit's files, and those of its submodules. The repository is only read: each
/// copy has an index of its own, beside `folder`.
fn check_out(repository: &Path, commit: &str, copy: &Path, folder: &Path) -> Result<()> {
    fs::create_dir_all(copy)?;
    let name = xxhash_rust::xxh3::xxh3_64(copy.as_os_str().as_encoded_bytes());
    let mut read = git(repository);
    read.env("GIT_INDEX_FILE", folder.with_extension(format!("{name:016x}.index")));
    read.arg("--work-tree").arg(copy);
    output(read.args(["read-tree", "--reset", "-u", "--no-recurse-submodules", commit]))?;
    for entry in output(git(repository).args(["ls-tree", "-r", "-z", commit]))?.split('\0') {
        if let Some((commit, path)) =
            entry.strip_prefix("160000 commit ").and_then(|it| it.split_once('\t'))
            && repository.join(path).join(".git").exists()
        {
            check_out(&repository.join(path), commit, &copy.join(path), folder)
                .with_context(|| format!("submodule {path}"))?;
        }
    }
    Ok(())
}

pub(super) fn git(directory: &Path) -> Command {
    let mut git = Command::new("git");
    git.current_dir(directory);
    git
}

pub(super) fn output(git: &mut Command) -> Result<String> {
    let output = git.output().context("cannot run git")?;
    ensure!(output.status.success(), "git: {}", String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(String::from_utf8_lossy(&output.stdout).trim_end_matches('\n').into())
}
