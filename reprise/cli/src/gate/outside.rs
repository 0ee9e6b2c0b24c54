//! Inputs of a build that lie outside its repository. A revision is built with these as they are today,
//! so it would share a bug that an edit to one of them brought.

use super::base::{git, output};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

/// The paths in a description's `build` command, and its programs.
pub fn named_by(description: &Path) -> Vec<PathBuf> {
    let text = fs::read_to_string(description).unwrap_or_default();
    // Packing reports a file that is no description.
    let table = text.parse::<toml::Table>().unwrap_or_default();
    let command = table.get("build").and_then(|it| it.as_str()).unwrap_or_default();
    let words = command.split(|it: char| it.is_whitespace() || "\"'=;&|()<,:".contains(it));
    // An option may be joined to its path, as in `-I../library`.
    let words = words.map(|it| match it.strip_prefix('-') {
        Some(option) => option.trim_start_matches(char::is_alphabetic),
        None => it,
    });
    words.chain(programs(&table)).map(|it| description.with_file_name("").join(it)).collect()
}

/// The program of each of a description's machines.
pub fn programs(description: &toml::Table) -> impl Iterator<Item = &str> {
    let machines = description.values().flat_map(|it| match it {
        toml::Value::Array(machines) => &machines[..],
        machine => std::slice::from_ref(machine),
    });
    machines.filter_map(|it| it.get("program")?.as_str())
}

/// The folders of a Cargo workspace's path dependencies, and of theirs.
pub fn path_dependencies(workspace: &Path) -> Vec<PathBuf> {
    let (mut found, mut unread) = (Vec::new(), vec![workspace.to_path_buf()]);
    while let Some(folder) = unread.pop() {
        let mut cargo = Command::new("cargo");
        cargo.args(["metadata", "--format-version=1", "--no-deps", "--offline"]);
        // It may be no workspace. The build reports one that is broken.
        let text = output(cargo.current_dir(folder)).unwrap_or_default();
        let metadata: serde_json::Value = serde_json::from_str(&text).unwrap_or_default();
        let root = metadata["workspace_root"].as_str().unwrap_or_default();
        let packages = metadata["packages"].as_array().into_iter().flatten();
        let dependencies = packages.filter_map(|it| it["dependencies"].as_array()).flatten();
        for path in dependencies.filter_map(|it| it["path"].as_str()).map(PathBuf::from) {
            if !found.contains(&path) {
                unread.extend((!path.starts_with(root)).then(|| path.clone()));
                found.push(path);
            }
        }
    }
    found
}

/// Whether an input has edits that its own repository lacks. If none tracks it, whether it is a file
/// or a package that was written after `since`.
pub fn is_edited(input: &Path, since: SystemTime) -> bool {
    let folder = if input.is_dir() { input } else { input.parent().unwrap_or(input) };
    let lists = |words: &[&str]| {
        output(git(folder).args(words).arg("--").arg(input)).is_ok_and(|it| !it.is_empty())
    };
    if lists(&["ls-files"]) {
        lists(&["--no-optional-locks", "status", "--porcelain", "-uno"])
    } else if input.join("Cargo.toml").exists() {
        ["Cargo.toml", "build.rs", "src"].iter().any(|it| is_newer(&input.join(it), since))
    } else {
        input.is_file() && is_newer(input, since)
    }
}

fn is_newer(path: &Path, since: SystemTime) -> bool {
    path.symlink_metadata().is_ok_and(|it| match it.is_dir() {
        true => {
            fs::read_dir(path).into_iter().flatten().flatten().any(|it| is_newer(&it.path(), since))
        }
        false => it.modified().is_ok_and(|at| at > since),
    })
}
