//! Executables that are not builds at all.

use std::path::{Path, PathBuf};
use std::process::Command;

/// Compiles `hostile.c` into `folder`. Later definitions override the defaults.
pub fn compile(folder: &Path, definitions: &[&str]) -> PathBuf {
    let executable = folder.join("hostile");
    let (victim, place) = (format!("VICTIM={}", std::process::id()), format!("FOLDER={folder:?}"));
    let defaults = ["BEFORE_READY=", "MISCHIEF=reach_out", "PORT=9", &victim, &place];
    let mut cc = Command::new("cc");
    cc.args(["-static", "-pthread", "-w", "tests/farm/hostile.c", "-o"]).arg(&executable);
    cc.args(defaults.iter().chain(definitions).map(|definition| format!("-D{definition}")));
    assert!(cc.status().unwrap().success());
    executable
}
