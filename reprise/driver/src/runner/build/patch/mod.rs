//! Applies a patch whole and where it was meant, or not at all.
//!
//! `git apply` does the work, but it skips what it does not understand, and puts a hunk wherever its
//! lines fit. So what each file should become is worked out first, and git's result must be that.

mod parse;
mod place;

use super::BuildError;
use super::error::At;
use super::git::{forget_repository, git};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// The lines of each file that a patch edits or adds.
type Files = BTreeMap<PathBuf, Vec<String>>;

pub fn apply(patch: &Path, tree: &Path) -> Result<(), BuildError> {
    let meant = run(patch, tree, &[])?;
    let Some((file, _)) = meant.iter().find(|(file, lines)| lines_of(&tree.join(file)) != **lines)
    else {
        return Ok(());
    };
    let problem = format!("{}: git leaves out a hunk, or puts it elsewhere", file.display());
    Err(BuildError::Patch { patch: patch.into(), problem })
}

/// Changes nothing.
pub fn check(patch: &Path, tree: &Path) -> Result<(), BuildError> {
    run(patch, tree, &["--check"]).map(drop)
}

fn run(patch: &Path, tree: &Path, options: &[&str]) -> Result<Files, BuildError> {
    let file = fs::canonicalize(patch).at(patch)?;
    let refusal = |problem| BuildError::Patch { patch: patch.into(), problem };
    let text = String::from_utf8_lossy(&fs::read(&file).at(patch)?).into_owned();
    let meant = meant_by(&text, tree).map_err(refusal)?;
    let mut git = git(tree);
    // One line of context on each side is enough, so that a patch outlasts nearby edits.
    git.args(["apply", "-C1", "--whitespace=nowarn"]).args(options).arg(file);
    // If git found the repository around the copy, it would skip every file without a word.
    forget_repository(git.env("GIT_CEILING_DIRECTORIES", tree.with_file_name("")));
    let output = git.output().at("git")?;
    match output.status.success() {
        true => Ok(meant),
        false => Err(refusal(String::from_utf8_lossy(&output.stderr).trim_end().into())),
    }
}

fn meant_by(patch: &str, tree: &Path) -> Result<Files, String> {
    let mut files = Files::new();
    for parse::Edit { old, new, hunks } in parse::edits(patch)? {
        let mut lines = Vec::new();
        if let Some(old) = &old {
            // A series may edit a file again, but a copy is made of the original.
            let edited = files.get(old).filter(|_| new.as_ref().is_none_or(|new| new == old));
            lines = edited.cloned().unwrap_or_else(|| lines_of(&tree.join(old)));
        }
        let name = old.as_ref().or(new.as_ref()).cloned().unwrap_or_default();
        place::apply(&hunks, &mut lines).map_err(|it| format!("{}: {it}", name.display()))?;
        files.extend(new.map(|new| (new, lines)));
    }
    Ok(files)
}

/// To git, a link is a file that holds its target.
fn lines_of(file: &Path) -> Vec<String> {
    String::from_utf8_lossy(&super::patched::contents(file)).lines().map(String::from).collect()
}
