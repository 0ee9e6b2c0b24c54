//! Inputs of a base that lie outside its copy. A revision is built with these as they are today, so it
//! would share a bug that an edit to one of them brought.

use super::base::names;
use anyhow::{Result, ensure};
use reprise_driver::runner::{Access, Use, git};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

/// Where tools and packages are installed. On a fresh machine these are newer than any commit.
const INSTALLED: [&str; 10] = [
    "/etc",
    "/nix",
    "/proc",
    "/run",
    "/snap",
    "/sys",
    "/usr",
    "/usr/local",
    "/var/cache",
    "/var/lib/dpkg",
];
/// Packing also takes what a program needs from these.
const PACKED: [&str; 4] = ["/opt", "/var/lib", "/var/log", "/var/spool"];
const INSTALLED_VARIABLES: [&str; 5] =
    ["CARGO_HOME", "GOCACHE", "GOPATH", "RUSTUP_HOME", "XDG_CACHE_HOME"];
/// The names that the main line of a repository may have, the likeliest first.
const TRUNKS: [&str; 5] = ["origin/HEAD", "origin/main", "origin/master", "main", "master"];

pub struct Inputs<'a> {
    pub working_tree: &'a Path,
    /// The base's copy, the state directory and the tester's programs.
    pub own: &'a [PathBuf],
    /// What is tested, wherever that is installed.
    pub programs: Vec<PathBuf>,
    /// The working tree's tracked files and submodules that differ from the base's.
    pub edited: Vec<PathBuf>,
    /// Its files that are neither tracked nor ignored.
    pub added: Vec<PathBuf>,
    /// From the base's commit until its compilation began.
    pub since: Range<SystemTime>,
}

impl Inputs<'_> {
    /// Refuses a compilation that used the change's files, or one that was edited. That is one with
    /// edits that its own repository has not taken in, or if none tracks it, one that is newer than the commit.
    pub fn check(&self, uses: &BTreeSet<Use>) -> Result<()> {
        let tools = BTreeSet::from_iter(uses.iter().map(|it| it.process.program.as_path()));
        let (installed, mut repositories) = (self.installed(&tools), BTreeMap::new());
        // Packing asks about much that it does not take.
        let counts = |it: &&Use| {
            !self.own.contains(&it.process.program)
                || (it.access == Access::Read && !PACKED.iter().any(|top| it.path.starts_with(top)))
        };
        let paths = BTreeSet::from_iter(
            uses.iter().filter(counts).filter_map(|it| it.path.canonicalize().ok()),
        );
        for file in
            paths.iter().chain(&self.programs).filter(|it| it.is_file() && !is_under(it, self.own))
        {
            let is_installed = self.is_installed(file, &installed);
            ensure!(
                is_installed || !file.starts_with(self.working_tree),
                "it uses {}, which is the change's program or source; use a relative path, or name \
                 the base by its build",
                file.display()
            );
            let root = file.ancestors().find(|it| it.join(".git").exists());
            let tracked = root.map(|it| {
                repositories.entry(it).or_insert_with(|| tracked_by(it, self.since.start))
            });
            let is_edited = tracked.and_then(|it| it.get(file).copied()).unwrap_or_else(|| {
                let written = file.metadata().and_then(|it| it.modified());
                !is_installed && written.is_ok_and(|it| self.since.contains(&it))
            });
            ensure!(
                !is_edited || file.iter().any(|it| it == ".git"),
                "{} is outside the repository and was edited; commit that edit to the main branch \
                 of a repository of its own, or name the base by its build",
                file.display()
            );
        }
        Ok(())
    }

    fn is_installed(&self, file: &Path, installed: &[PathBuf]) -> bool {
        // A project in `/usr/src` is not installed, and nor are its neighbours.
        let around = self.working_tree.parent().unwrap_or(self.working_tree);
        let mut folders =
            file.ancestors().take_while(|it| match file.starts_with(self.working_tree) {
                true => *it != self.working_tree,
                false => it.starts_with(around) || !file.starts_with(around),
            });
        let is_hidden = |it: &Path| it.as_os_str().as_encoded_bytes().starts_with(b".");
        // Tools keep their packages in such folders as `.venv`.
        let is_kept_by_a_tool = || {
            file.strip_prefix(self.working_tree).is_ok_and(is_hidden)
                && !is_under(file, &self.added)
        };
        !is_under(file, &self.programs)
            && !is_under(file, &self.edited)
            && (folders.any(|folder| {
                installed.iter().any(|it| it == folder) || folder.join("CACHEDIR.TAG").exists()
            }) || is_kept_by_a_tool())
    }

    /// Also has the tools, the folder around the `bin` of each, and the hidden folders in which they
    /// keep their packages.
    fn installed(&self, tools: &BTreeSet<&Path>) -> Vec<PathBuf> {
        let mut folders = Vec::from(INSTALLED.map(PathBuf::from));
        folders.extend(INSTALLED_VARIABLES.iter().filter_map(std::env::var_os).map(PathBuf::from));
        for tool in tools {
            let prefix = tool.parent().filter(|it| it.ends_with("bin")).and_then(Path::parent);
            let prefix = prefix.filter(|it| !self.working_tree.starts_with(it));
            folders.extend(prefix.into_iter().chain([*tool]).map(PathBuf::from));
        }
        let entries =
            std::env::home_dir().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
        let hidden = entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"."));
        folders.extend(hidden.map(|it| it.path()));
        folders.iter().filter_map(|it| it.canonicalize().ok()).collect()
    }
}

/// The program of each of a description's machines.
pub fn programs(description: &Path) -> Vec<PathBuf> {
    let text = std::fs::read_to_string(description).unwrap_or_default();
    // Packing reports a file that is no description.
    let table = text.parse::<toml::Table>().unwrap_or_default();
    let machines = table.values().flat_map(|it| match it {
        toml::Value::Array(machines) => &machines[..],
        machine => std::slice::from_ref(machine),
    });
    let names = machines.filter_map(|it| it.get("program")?.as_str());
    names.filter_map(|it| description.with_file_name("").join(it).canonicalize().ok()).collect()
}

/// Each file of a repository, and whether it has edits that are not committed, or that were committed
/// `since` a time and are not on its main line. Those may be the other half of the change.
fn tracked_by(root: &Path, since: SystemTime) -> BTreeMap<PathBuf, bool> {
    let list = |words: &[&str]| names(git(root).args(words).arg("-z"));
    let status = list(&["status", "--porcelain", "-uno", "--no-renames"]);
    let (Ok(all), Ok(status)) = (list(&["ls-files"]), status) else { return BTreeMap::new() };
    let seconds = since.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let unmerged = TRUNKS.iter().find_map(|trunk| {
        let (since, range) = (format!("--max-age={seconds}"), format!("{trunk}..HEAD"));
        list(&["log", "--no-show-signature", "--format=", "--name-only", &since, &range]).ok()
    });
    let edited = status.iter().filter_map(|it| it.get(3..));
    let edited = edited.chain(unmerged.iter().flatten().map(String::as_str));
    all.iter()
        .map(|it| (root.join(it), false))
        .chain(edited.map(|it| (root.join(it), true)))
        .collect()
}

fn is_under(file: &Path, folders: &[PathBuf]) -> bool {
    folders.iter().any(|it| file.starts_with(it))
}
