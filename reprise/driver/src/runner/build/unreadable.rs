//! Keeps a patched copy's build scripts from reading the originals of the patched files.
//!
//! Landlock binds only cargo and its children, and needs no privileges.

use cargo_config2::Config;
use landlock::{
    AccessFs, CompatLevel, Compatible, PathBeneath, PathFd, Ruleset, RulesetAttr,
    RulesetCreatedAttr,
};
use std::collections::BTreeSet;
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

/// Runs `work` on a thread that cannot read these files, nor can the processes that it starts.
/// Their paths must have no links. On a kernel before 5.19, or without Landlock, they stay readable.
pub fn without_reading<T: Send>(files: &[PathBuf], work: impl FnOnce() -> T + Send) -> T {
    let restricted = || {
        if !files.is_empty() {
            let _ = forbid(files);
        }
        work()
    };
    std::thread::scope(|scope| scope.spawn(restricted).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Whether a compiler has a wrapper whose daemon would stay restricted in later builds. Those of C
/// compilers are named in variables, as in `CC="sccache cc"`.
pub fn may_start_a_daemon(config: &Config) -> bool {
    let configured = config.env.values().map(|it| it.value.clone());
    let mut values = std::env::vars_os().map(|(_, value)| value).chain(configured);
    let runs_sccache = |command: &str| {
        let program = Path::new(command.split_whitespace().next().unwrap_or_default());
        // `SCCACHE_DIR` is often named so too.
        program.ends_with("sccache") && !program.is_dir()
    };
    config.build.rustc_wrapper.is_some()
        || config.build.rustc_workspace_wrapper.is_some()
        || values.any(|value| runs_sccache(&value.to_string_lossy()))
}

/// Landlock's rules can only allow, so there is one for everything else in the folders around the
/// files. What is later made directly in those folders cannot be read either.
fn forbid(files: &[PathBuf]) -> Result<(), Box<dyn Error>> {
    // Without the second, no file could be moved or linked to another folder.
    let access = AccessFs::ReadFile | AccessFs::Refer;
    let rules = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    let mut rules = rules.handle_access(access)?.create()?;
    let ways: BTreeSet<&Path> = files.iter().flat_map(|file| file.ancestors()).collect();
    for folder in ways.iter().filter(|it| it.is_dir()) {
        for entry in fs::read_dir(folder)? {
            // A rule for a link would apply to where it leads.
            let path = entry?.path();
            if !ways.contains(&*path) && !path.is_symlink() {
                let Ok(opened) = PathFd::new(&path) else { continue };
                let access = if path.is_dir() { access } else { AccessFs::ReadFile.into() };
                rules = rules.add_rule(PathBeneath::new(opened, access))?;
            }
        }
    }
    rules.restrict_self()?;
    Ok(())
}
