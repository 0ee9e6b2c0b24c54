//! Gives functions names that outlast edits, since the compiler finds their counts by name.
//!
//! A default name hashes the types in the function's signature, so a new field renames the methods
//! of its struct. It also holds a hash that cargo makes of the crate's dependencies, so a new
//! dependency renames everything. See journal/compiler-counts.md.

use super::BuildError;
use super::error::At;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

/// These names spell out the function's path, and nothing of its signature.
pub const FLAG: &str = "-Csymbol-mangling-version=v0";

const WRAPPER: &str = "reprise-stable-names";

/// Replaces cargo's hash. Cargo wraps only the workspace's members in this, and their names differ.
/// Without `--target` the crate is for a build script, which may have it twice.
const SCRIPT: &str = r#"#!/bin/sh
case " $* " in *" --target "*) ;; *) exec "$@" ;; esac
for argument; do
    shift
    case $argument in metadata=*) argument="metadata=$CARGO_PKG_NAME/$CARGO_BIN_NAME" ;; esac
    set -- "$@" "$argument"
done
exec "$@"
"#;

/// Has cargo compile the workspace's crates through a script, which is kept in the slot.
pub fn wrap(cargo: &mut Command, slot: &Path) -> Result<(), BuildError> {
    let folder = slot.join("bin");
    let script = folder.join(WRAPPER);
    if fs::read_to_string(&script).ok().as_deref() != Some(SCRIPT) {
        crate::file::replace(&script, SCRIPT.as_bytes()).at(&script)?;
    }
    fs::set_permissions(&script, Permissions::from_mode(0o755)).at(&script)?;
    // Cargo puts a hash of the wrapper's path in the names of folders, and those can reach the
    // build. So it is named without its folder, which varies.
    let inherited = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&inherited).chain([folder]);
    let path = std::env::join_paths(folders)
        .map_err(|error| BuildError::Workspace(format!("{}: {error}", slot.display())))?;
    cargo.env("PATH", path).env("RUSTC_WORKSPACE_WRAPPER", WRAPPER);
    Ok(())
}

#[test]
fn a_method_keeps_its_name_through_a_new_field_and_a_new_dependency() {
    use object::{Object, ObjectSymbol};
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        crate::file::replace(&folder.path().join(name), text.as_bytes()).unwrap()
    };
    let manifest = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n[dependencies]\n");
    write("extra/Cargo.toml", &manifest("extra"));
    write("extra/src/lib.rs", "");
    let name_with = |fields: &str, dependencies: &str| {
        write("Cargo.toml", &(manifest("bank") + dependencies + "\n[workspace]"));
        let code = "impl Ledger { fn settle(&self) {} } fn main() { Ledger::default().settle() }";
        write("src/main.rs", &format!("#[derive(Default)] struct Ledger {{ {fields} }} {code}"));
        let target = super::workspace::TARGET;
        let mut cargo = Command::new("cargo");
        cargo.args(["build", "--quiet", "--target-dir=out", "--target", target]);
        cargo.env("CARGO_ENCODED_RUSTFLAGS", FLAG).current_dir(&folder);
        wrap(&mut cargo, folder.path()).unwrap();
        assert!(cargo.status().unwrap().success());
        let program = fs::read(folder.path().join(format!("out/{target}/debug/bank"))).unwrap();
        let program = object::File::parse(&*program).unwrap();
        let mut names = program.symbols().filter_map(|symbol| symbol.name().ok());
        names.find(|name| name.contains("settle")).unwrap().to_owned()
    };
    assert_eq!(name_with("", ""), name_with("_total: u64", "extra.path = 'extra'"));
}
