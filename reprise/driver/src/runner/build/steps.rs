//! The steps of earlier compilations, as the files that each read and the files that it made.
//!
//! The compiler lists its inputs in a `.d` file beside its outputs. A build script lists its own in
//! what it prints, which cargo keeps in a file named `output`.

use super::BuildError;
use super::error::At;
use super::patched::CHANGES;
use super::workspace::Workspace;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// One run of the compiler or of a build script. Cargo repeats it if an output is missing.
pub struct Step {
    pub kind: Kind,
    /// Files, and folders that count as a whole.
    pub inputs: Vec<PathBuf>,
    pub outputs: Vec<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Compilation,
    /// A build script that names its inputs.
    Script,
    /// One that names no file, and so depends on its whole package.
    PackageScript,
}

impl Step {
    /// Makes cargo repeat it.
    pub fn delete_outputs(&self) -> Result<(), BuildError> {
        self.outputs.iter().try_for_each(|output| match fs::remove_file(output) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.at(output),
        })
    }
}

/// Every step that has left its outputs in `output_directory`.
/// Sources in cargo's home never change, and generated ones follow from the rest, so both are left
/// out. Vendored ones do change, though cargo never looks at them again.
pub fn steps(workspace: &Workspace, output_directory: &Path) -> Vec<Step> {
    let mut walk = ignore::WalkBuilder::new(output_directory);
    // A build script's `out` folder may hold `.d` files that are not the compiler's.
    walk.standard_filters(false).filter_entry(|entry| entry.file_name() != "out");
    let changes = output_directory.with_file_name(CHANGES);
    let step = |file: &Path| match file.extension() {
        Some(extension) if extension == "d" => compilation(file, &workspace.root),
        None if file.ends_with("output") => script_run(file, workspace, &changes),
        _ => None,
    };
    let mut steps: Vec<Step> = walk.build().flatten().filter_map(|it| step(it.path())).collect();
    for step in &mut steps {
        step.inputs.retain(|input| {
            !input.starts_with(output_directory)
                && !workspace.cached.iter().any(|folder| input.starts_with(folder))
        });
    }
    steps
}

/// Its rules have the form `output: input input`, and all have the same inputs.
fn compilation(list: &Path, tree: &Path) -> Option<Step> {
    let text = fs::read_to_string(list).ok()?;
    let rules = text.lines().filter(|line| !line.starts_with('#'));
    let (outputs, inputs): (Vec<_>, Vec<_>) = rules.filter_map(|it| it.split_once(": ")).unzip();
    // The rules name the folder where it was at the time, which may now be another tree's.
    let beside = |output: &&str| Some(list.with_file_name(Path::new(output).file_name()?));
    let inputs = inputs.first()?.replace("\\ ", "\0");
    Some(Step {
        kind: Kind::Compilation,
        inputs: inputs.split(' ').map(|input| tree.join(input.replace('\0', " "))).collect(),
        outputs: outputs.iter().filter_map(beside).collect(),
    })
}

/// Any script may read a patched file that it does not name, and so depends on the patches'
/// `changes`.
fn script_run(printed: &Path, workspace: &Workspace, changes: &Path) -> Option<Step> {
    let folder = workspace.scripted.get(package_of_script(printed.parent()?)?)?;
    let text = String::from_utf8_lossy(&fs::read(printed).ok()?).into_owned();
    let directives = text.lines().filter_map(|line| line.strip_prefix("cargo:"));
    let named =
        directives.filter_map(|it| it.trim_start_matches(':').strip_prefix("rerun-if-changed="));
    let (kind, mut inputs) = match Vec::from_iter(named.map(|it| folder.join(it))) {
        named if named.is_empty() => (Kind::PackageScript, vec![folder.clone()]),
        named => (Kind::Script, named),
    };
    inputs.push(changes.into());
    Some(Step { kind, inputs, outputs: vec![printed.into()] })
}

/// From the folder that has what a script printed and made.
pub fn package_of_script(folder: &Path) -> Option<&str> {
    Some(folder.file_name()?.to_str()?.rsplit_once('-')?.0)
}
