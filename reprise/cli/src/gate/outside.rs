//! Inputs of a base that lie outside its copy. A revision is built with these as they are today, so it
//! would share a bug that an edit to one of them brought.

use super::base::{git, output};
use anyhow::{Result, ensure};
use reprise_driver::runner::Use;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Where tools and packages are installed. On a fresh machine these are newer than any commit.
const INSTALLED: [&str; 9] =
    ["/etc", "/nix", "/proc", "/run", "/snap", "/sys", "/usr", "/var/cache", "/var/lib/dpkg"];
const INSTALLED_VARIABLES: [&str; 5] =
    ["CARGO_HOME", "GOCACHE", "GOPATH", "RUSTUP_HOME", "XDG_CACHE_HOME"];

pub struct Inputs<'a> {
    pub working_tree: &'a Path,
    /// The base's copy, the state directory and the tester's programs.
    pub own: &'a [PathBuf],
    /// What is tested, wherever that is installed.
    pub programs: Vec<PathBuf>,
    /// From the base's commit until its compilation began.
    pub since: Range<SystemTime>,
}

impl Inputs<'_> {
    /// Refuses a compilation that used the change's files, or one that was edited. That is one with
    /// edits that its own repository lacks, or if none tracks it, one that is newer than the commit.
    pub fn check(&self, uses: &BTreeSet<Use>) -> Result<()> {
        let tools = BTreeSet::from_iter(uses.iter().map(|it| it.program.as_path()));
        let (installed, mut repositories) = (self.installed(&tools), BTreeMap::new());
        let paths = BTreeSet::from_iter(uses.iter().filter_map(|it| it.path.canonicalize().ok()));
        for file in
            paths.iter().chain(&self.programs).filter(|it| it.is_file() && !is_under(it, self.own))
        {
            let is_cached = || file.ancestors().any(|it| it.join("CACHEDIR.TAG").exists());
            let is_installed =
                !self.programs.contains(file) && (is_under(file, &installed) || is_cached());
            ensure!(
                is_installed || !file.starts_with(self.working_tree),
                "it uses {}, which is the change's program or source; use a relative path, or name \
                 the base by its build",
                file.display()
            );
            let root = file.ancestors().find(|it| it.join(".git").exists());
            let tracked = root.map(|it| repositories.entry(it).or_insert_with(|| tracked_by(it)));
            let is_edited = tracked.and_then(|it| it.get(file).copied()).unwrap_or_else(|| {
                let written = file.metadata().and_then(|it| it.modified());
                !is_installed && written.is_ok_and(|it| self.since.contains(&it))
            });
            ensure!(
                !is_edited || file.iter().any(|it| it == ".git"),
                "{} is outside the repository and was edited; commit that edit in a repository of \
                 its own, or name the base by its build",
                file.display()
            );
        }
        Ok(())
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
        let homes = std::env::home_dir().into_iter().chain([self.working_tree.into()]);
        let entries = homes.filter_map(|it| it.read_dir().ok()).flatten().flatten();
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

/// Each file of a repository, and whether it has edits that are not committed.
fn tracked_by(root: &Path) -> BTreeMap<PathBuf, bool> {
    let status = ["--no-optional-locks", "status", "--porcelain", "-z", "-uno", "--no-renames"];
    let [all, edited] = [&["ls-files", "-z"][..], &status].map(|it| output(git(root).args(it)));
    let (Ok(all), Ok(edited)) = (all, edited) else { return BTreeMap::new() };
    let edited = edited.split('\0').filter_map(|it| Some((root.join(it.get(3..)?), true)));
    all.split('\0').map(|it| (root.join(it), false)).chain(edited).collect()
}

fn is_under(file: &Path, folders: &[PathBuf]) -> bool {
    folders.iter().any(|it| file.starts_with(it))
}
