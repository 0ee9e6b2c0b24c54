//! Running cargo so that the same source gives the same executable in any directory.
//!
//! Compilation happens in slots under `target/reprise/`, each with its own lock and its own
//! compiled dependencies: some for the working tree, and a few for patched copies.

use super::error::At;
use super::freshness::Watch;
use super::workspace::{TARGET, Workspace};
use super::{BuildError, Mode, Source, generators, patched, sources};
use cargo_config2::Config;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

/// A cargo profile: its name, and how it differs from the workspace's release profile. Cargo's
/// environment variables can override these.
struct Profile(&'static str, &'static [&'static str]);

/// rustc inlines far less in a crate that it compiles incrementally, and from such a crate. The
/// simulator is not what the user edits, so it is compiled whole even if it is a path dependency.
const INCREMENTAL: Profile = Profile(
    "reprise-incremental",
    &[
        "debug='line-tables-only'",
        "lto=false",
        "incremental=true",
        "package.reprise.incremental=false",
        "package.reprise-host.incremental=false",
        "package.reprise-plan.incremental=false",
    ],
);
const OPTIMISED: Profile =
    Profile("reprise", &["debug='line-tables-only'", "lto='fat'", "codegen-units=1"]);
const DEBUGGABLE: Profile = Profile("reprise-debug", &["debug=true", "lto='off'", "opt-level=0"]);
/// Backtraces need the symbols, and `always!` unwinds.
const EVERY_PROFILE: [&str; 5] = [
    "inherits='release'",
    "strip=false",
    "split-debuginfo='off'",
    "panic='unwind'",
    "overflow-checks=true",
];

/// Returns the executable's contents.
pub fn compile(source: &Source) -> Result<Vec<u8>, BuildError> {
    let workspace = Workspace::of(source)?;
    let slot = Slot::take(&workspace, source)?;
    let tree = match source.patches[..] {
        [] => workspace.root.clone(),
        _ => patched::copy(&workspace, &source.patches, &slot.directory)?,
    };
    let config = Config::load_with_cwd(&workspace.root).map_err(unreadable)?;
    let names = folder_names(&config, &workspace, &tree, &slot.directory)?;
    let flags = flags(&config, &names)?;
    let Profile(profile, settings) = match source.mode {
        Mode::Incremental => INCREMENTAL,
        Mode::Optimised => OPTIMISED,
        Mode::Debuggable => DEBUGGABLE,
    };
    let output_directory = slot.directory.join("target");

    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.current_dir(&tree);
    // This variable overrides the profile, for every package.
    match source.mode {
        Mode::Incremental => cargo.env_remove("CARGO_INCREMENTAL"),
        Mode::Optimised | Mode::Debuggable => cargo.env("CARGO_INCREMENTAL", "0"),
    };
    cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    cargo.args(["rustc", "--package", &workspace.package, "--bin", &workspace.binary]);
    cargo.args(["--profile", profile, "--target", TARGET, "--target-dir"]).arg(&output_directory);
    let is_left_to_us = |setting: &&&str| {
        let key = setting.split('=').next().unwrap_or_default();
        let variable = format!("CARGO_PROFILE_{profile}_{key}").to_uppercase().replace('-', "_");
        std::env::var_os(variable).is_none()
    };
    for setting in EVERY_PROFILE.iter().chain(settings.iter().filter(is_left_to_us)) {
        cargo.arg("--config").arg(format!("profile.{profile}.{setting}"));
    }
    // The standard library refers to some functions weakly, which alone would not link them in.
    let wrap = |name| format!(",--undefined={name},--wrap={name}");
    let wraps: String = workspace.wrapped.iter().map(wrap).collect();
    cargo.arg("--").arg(format!("-Clink-arg=-Wl,--undefined=reprise_stop{wraps}"));
    if source.show_progress {
        cargo.stderr(Stdio::inherit());
    }

    let watch = Watch::begin(&workspace, &tree, &output_directory)?;
    let output = cargo.output().at("cargo")?;
    watch.end()?;
    if !output.status.success() {
        let messages = String::from_utf8_lossy(&output.stderr);
        let is_progress = |line: &&str| line.trim_start().starts_with("Compiling ");
        let messages: Vec<&str> = messages.lines().filter(|line| !is_progress(line)).collect();
        let (package, messages) = (workspace.package, messages.join("\n"));
        return Err(BuildError::Compile { package, messages });
    }
    // Read while the slot is still ours, since the next build overwrites it.
    let executable = output_directory.join(TARGET).join(profile).join(&workspace.binary);
    let dep_info = executable.with_extension("d");
    let mut executable = fs::read(&executable).at(&executable)?;
    sources::append(&mut executable, &dep_info, &names);
    generators::record(&mut executable, &workspace.generators)?;
    Ok(executable)
}

fn unreadable(error: cargo_config2::Error) -> BuildError {
    BuildError::Workspace(format!("cargo's configuration: {error}"))
}

/// The user's own flags, static linking, and fixed names for every directory that varies.
fn flags(config: &Config, names: &[(PathBuf, String)]) -> Result<Vec<String>, BuildError> {
    let mut flags = config.rustflags(TARGET).map_err(unreadable)?.unwrap_or_default().flags;
    flags.push("-Ctarget-feature=+crt-static".into());
    flags.extend(names.iter().map(|(directory, name)| {
        format!("--remap-path-prefix={}={name}", directory.components().as_path().display())
    }));
    Ok(flags)
}

/// Each directory that varies from machine to machine, and its name in a build.
fn folder_names(
    config: &Config,
    workspace: &Workspace,
    tree: &Path,
    slot: &Path,
) -> Result<Vec<(PathBuf, String)>, BuildError> {
    let mut names = vec![(tree.to_owned(), ".".to_owned())];
    names.push((slot.join("target"), "/target".into()));
    names.extend(workspace.downloads.iter().map(|folder| (folder.clone(), "/deps".into())));
    for folder in &workspace.neighbours {
        let name = format!("/deps/{}", folder.file_name().unwrap_or_default().display());
        names.push((patched::mirror(slot, folder), name.clone()));
        names.push((folder.clone(), name));
    }
    names.push(standard_library(config, workspace)?);
    // The last match wins, and one directory may lie inside another.
    names.sort_by_key(|(directory, _)| directory.components().count());
    Ok(names)
}

/// Where the library's source is if it is installed, and what rustc calls it if not.
fn standard_library(
    config: &Config,
    workspace: &Workspace,
) -> Result<(PathBuf, String), BuildError> {
    let ask = |question| ask_rustc(config, workspace, question);
    let (sysroot, version) = (ask("--print=sysroot")?, ask("-vV")?);
    let commit = version.lines().find_map(|line| line.strip_prefix("commit-hash: "));
    let source = Path::new(sysroot.trim()).join("lib/rustlib/src/rust");
    Ok((source, format!("/rustc/{}", commit.unwrap_or("unknown"))))
}

fn ask_rustc(config: &Config, workspace: &Workspace, question: &str) -> Result<String, BuildError> {
    let mut rustc = Command::from(config.rustc());
    let answer = rustc.arg(question).current_dir(&workspace.root).output().at("rustc")?;
    Ok(String::from_utf8_lossy(&answer.stdout).into_owned())
}

/// A directory in which nobody else compiles until this is dropped.
struct Slot {
    directory: PathBuf,
    _lock: File,
}

impl Slot {
    /// Takes the first free slot, since that is the likeliest to have compiled dependencies.
    fn take(workspace: &Workspace, source: &Source) -> Result<Slot, BuildError> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let names: Vec<String> = match source.patches[..] {
            // It takes a minute on one core, for which an incremental build should not wait.
            [] if source.mode == Mode::Optimised => {
                vec![format!("optimised-{}", workspace.package)]
            }
            [] => vec!["tree".into()],
            _ => (0..(cores / 4).clamp(1, 8)).map(|number| format!("patched-{number}")).collect(),
        };
        loop {
            for name in &names {
                let directory = workspace.target_directory.join("reprise").join(name);
                fs::create_dir_all(&directory).at(&directory)?;
                let lock = File::create(directory.join("lock")).at(&directory)?;
                match lock.try_lock() {
                    Ok(()) => return Ok(Slot { directory, _lock: lock }),
                    Err(fs::TryLockError::WouldBlock) => {}
                    Err(fs::TryLockError::Error(error)) => return Err(error).at(&directory),
                }
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}
