//! Profile-guided optimisation. A simulation's *tuning* is LLVM's count of how often each branch
//! and call was taken in some reference seeds. It is a file in the source tree, so the same source
//! still gives the same executable. It changes a build's speed, and never its runs.

use super::error::At;
use super::workspace::Workspace;
use super::{BuildError, Source, compile};
use object::{Object, ObjectSymbol, SymbolKind};
use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Its name, beside the simulation's manifest.
pub const FILE: &str = "tuning.profdata";

/// Makes the working tree's tuning anew, and says where it is.
pub fn tune(source: &Source) -> Result<PathBuf, BuildError> {
    let workspace = Workspace::of(source)?;
    let merger = merger(&workspace.root)?;
    let counting = compile::compile_to_count(source)?;
    let scratch = tempfile::tempdir().at("a temporary directory")?;
    let counts = scratch.path().join("counts.profraw");
    let build = super::BuildCache::new(scratch.path()).keep(&counting)?;
    run(Command::new(build.path()).arg("train").env("LLVM_PROFILE_FILE", &counts))?;

    let (merged, tuning) = (scratch.path().join(FILE), workspace.root.join(&workspace.tuning));
    run(Command::new(merger)
        .args(["merge", "--sparse"])
        .arg(&counts)
        .arg("--output")
        .arg(&merged))?;
    fs::copy(&merged, &tuning).at(&tuning)?;
    Ok(tuning)
}

/// Whether the tuning has lost track of the package's functions. It outlasts edits, but a change
/// of compiler or of dependencies renames them all.
pub fn is_stale(tuning: &[u8], executable: &[u8], package: &str) -> bool {
    let Ok(file) = object::File::parse(executable) else { return false };
    let krate = package.replace('-', "_");
    let functions = file.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text);
    let own = functions.filter_map(|symbol| symbol.name().ok()).filter(|it| it.contains(&krate));
    let own: HashSet<&[u8]> = own.flat_map(|name| hashes(name.as_bytes())).collect();
    let counted: HashSet<&[u8]> = hashes(tuning).collect();
    // Those that were never called are not in it.
    10 * own.intersection(&counted).count() < own.len()
}

/// The hashes that end mangled names, as in `17h0123456789abcdefE`.
fn hashes(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.windows(20).filter(|text| text.starts_with(b"17h") && text.ends_with(b"E"))
}

/// An `llvm-profdata` of the compiler's own LLVM version.
fn merger(root: &Path) -> Result<PathBuf, BuildError> {
    let ask = |question| run(Command::new("rustc").arg(question).current_dir(root));
    let (libraries, version) = (ask("--print=target-libdir")?, ask("-vV")?);
    let llvm = version.lines().find_map(|line| line.strip_prefix("LLVM version: "));
    let major = llvm.and_then(|llvm| llvm.split('.').next()).unwrap_or_default();
    let of_rustup = Path::new(libraries.trim()).with_file_name("bin/llvm-profdata");
    [of_rustup, format!("llvm-profdata-{major}").into()]
        .into_iter()
        .find(|program| run(Command::new(program).arg("--version")).is_ok())
        .ok_or_else(|| {
            BuildError::Tuning(format!(
                "tuning needs llvm-profdata; run `rustup component add llvm-tools`, or install \
                 the package llvm-{major}"
            ))
        })
}

fn run(command: &mut Command) -> Result<String, BuildError> {
    let output = command.output().at(command.get_program())?;
    if !output.status.success() {
        let (program, status) = (command.get_program().display(), output.status);
        let errors = String::from_utf8_lossy(&output.stderr);
        return Err(BuildError::Tuning(format!("{program} ended with {status}\n{errors}")));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests {
    use super::is_stale;

    #[test]
    fn a_tuning_is_stale_once_it_names_none_of_the_package_s_functions() {
        let executable = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        // Like a tuning, an executable holds its functions' mangled names in plain text.
        assert!(!is_stale(&executable, &executable, "reprise-runner"));
        let renamed = b"_ZN14reprise_runner5build7compile17h0123456789abcdefE";
        assert!(is_stale(renamed, &executable, "reprise-runner"));
    }
}
