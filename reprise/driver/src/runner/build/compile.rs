//! Running cargo so that the same source gives the same executable in any directory.

use super::error::At;
use super::freshness::{Edit, Watch};
use super::patch_check::PatchCheck;
use super::patched::PatchedCopy;
use super::script_reads::ScriptReads;
use super::slot::Slot;
use super::tracer::{self, Traced};
use super::training::{COUNTS, Counts};
use super::workspace::{TARGET, Workspace};
use super::{BuildError, Mode, Source, cpuid, functions, generators, patched, sources};
use super::{module_hashes, stable_names, unportable};
use cargo_config2::Config;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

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
        "package.reprise-history.incremental=false",
        "package.reprise-host.incremental=false",
        "package.reprise-plan.incremental=false",
    ],
);
/// Fat link-time optimisation would gain 3% more, for minutes on one core.
const OPTIMISED: Profile = Profile("reprise", &["debug='line-tables-only'", "lto='thin'"]);
const DEBUGGABLE: Profile = Profile("reprise-debug", &["debug=true", "lto='off'", "opt-level=0"]);
/// Backtraces need the symbols, and `always!` unwinds.
const EVERY_PROFILE: [&str; 5] = [
    "inherits='release'",
    "strip=false",
    "split-debuginfo='off'",
    "panic='unwind'",
    "overflow-checks=true",
];

/// How often a source that is edited meanwhile is compiled.
const ATTEMPTS_MAX: usize = 4;

/// Returns the executable's contents.
pub fn compile(source: &Source) -> Result<Vec<u8>, BuildError> {
    compile_with(source, false)
}

/// The same for an executable that counts what it does, for [`super::training`].
pub fn compile_counting(source: &Source) -> Result<Vec<u8>, BuildError> {
    compile_with(source, true)
}

fn compile_with(source: &Source, is_counting: bool) -> Result<Vec<u8>, BuildError> {
    let mut workspace = Workspace::of(source)?;
    let mut slot = Slot::take(&workspace, source)?;
    let config = Config::load_with_cwd(&workspace.root).map_err(unreadable)?;
    let mut copy = None;
    if !source.patches.is_empty() {
        let copy = copy.insert(PatchedCopy::make(&workspace, &source.patches, &slot.directory)?);
        workspace = workspace.copied_to(&copy.root, source)?;
    }
    let names = folder_names(&config, &workspace, &slot.directory)?;
    let output_directory = slot.directory.join("target");
    let wants_counts = !is_counting && source.mode != Mode::Debuggable;
    let counts = if wants_counts { Counts::of(&workspace, &output_directory)? } else { None };
    let mut flags = flags(&config, &names)?;
    flags.extend(counts.iter().flat_map(Counts::flags));
    flags.extend(is_counting.then(|| "-Cprofile-generate".into()));
    let needs_stable_names = is_counting || counts.is_some();
    flags.extend(needs_stable_names.then(|| stable_names::FLAG.into()));
    let scripts = ScriptReads { workspace: &workspace, output_directory: &output_directory };
    let is_traced = copy.is_some() || (scripts.has_scripts() && tracer::is_possible());
    let mut cargo = cargo(source, &config, &workspace, &flags, &output_directory, is_traced);
    // A workspace that has a wrapper of its own keeps it.
    if needs_stable_names && config.build.rustc_workspace_wrapper.is_none() {
        stable_names::wrap(&mut cargo, &slot.directory)?;
    }
    let Profile(profile, _) = Profile::of(source.mode);
    let path = output_directory.join(TARGET).join(profile).join(&workspace.binary);
    let begin_check = |copy| PatchCheck::begin(copy, &workspace, &output_directory);
    let mut check = copy.as_ref().map(begin_check).transpose()?;

    let mut attempt = 0;
    let mut executable = loop {
        attempt += 1;
        let watch = Watch::begin(&workspace, &output_directory)?;
        let output = if is_traced {
            scripts.delete_stale()?;
            let Traced { output, uses, .. } = match &mut check {
                Some(check) => check.run(&mut slot, &mut cargo)?,
                None => slot.trace(&mut cargo, |it| scripts.follows(it), &[])?,
            };
            scripts.record(&uses, watch.began)?;
            if let Some(check) = check.as_mut().filter(|_| output.status.code().is_some())
                && check.adds_missing(&uses, &scripts)?
            {
                watch.end()?;
                attempt = 0;
                continue;
            }
            output
        } else {
            slot.run(&mut cargo)?
        };
        if !output.status.success() {
            // If cargo was killed, its compilers may still be at work.
            if output.status.code().is_some() {
                watch.end()?;
            }
            return Err(does_not_compile(workspace.package.clone(), &output));
        }
        // Read while the slot is still ours, since the next build overwrites it.
        let (mut executable, inputs) = (fs::read(&path).at(&path)?, sources::inputs(&path)?);
        if source.mode == Mode::Optimised {
            executable = module_hashes::remove(&executable).unwrap_or(executable);
        }
        sources::append(&mut executable, &workspace.package, &inputs, &names);
        // A build script may write the same source each time, which a second attempt shows.
        let is_unsettled = |(input, edit): &(PathBuf, Edit)| {
            inputs.contains(input) && !input.is_dir() && (attempt == 1 || *edit == Edit::Changed)
        };
        let unsettled = watch.end()?.into_iter().find(is_unsettled);
        if let Some(copy) = &copy {
            // Cargo's list of inputs leaves out vendored packages.
            let folders = workspace.local.iter().chain(&workspace.downloads);
            copy.check_inputs(folders.chain(&inputs))?;
        }
        match unsettled {
            None => {
                if check.as_mut().map_or(Ok(true), |it| it.accepts(&path, &inputs))? {
                    break executable;
                }
                attempt = 0;
            }
            Some((input, _)) if attempt == ATTEMPTS_MAX => {
                return Err(BuildError::Unsettled(input));
            }
            Some(_) => {}
        }
    };
    drop(slot);
    if source.show_progress && counts.is_some_and(|counts| !counts.fit(&executable)) {
        eprintln!(
            "note: {COUNTS} is out of date, so runs cost more; `reprise build --train` renews it"
        );
    }
    let functions = functions::to_rewrite(&executable);
    cpuid::replace(&mut executable, &functions)?;
    super::diverted::wrap(&mut executable, &functions);
    // Those may have moved one of these into a stub, which is among the functions too.
    unportable::trap(&mut executable, &functions);
    generators::record(&mut executable, &workspace.generators)?;
    Ok(executable)
}

impl Profile {
    fn of(mode: Mode) -> Profile {
        match mode {
            Mode::Incremental => INCREMENTAL,
            Mode::Optimised => OPTIMISED,
            Mode::Debuggable => DEBUGGABLE,
        }
    }
}

fn cargo(
    source: &Source,
    config: &Config,
    workspace: &Workspace,
    flags: &[String],
    output_directory: &Path,
    is_traced: bool,
) -> Command {
    let Profile(profile, settings) = Profile::of(source.mode);
    let program = std::env::var_os("CARGO").unwrap_or("cargo".into());
    let mut cargo = Slot::command(program, is_traced);
    cargo.current_dir(&workspace.root);
    // The user's configuration may send intermediate files to where no `Watch` would see them.
    // Cargo takes braces in this setting for variables, so such a path must rely on the default.
    if config.build.build_dir.is_some() || !output_directory.to_string_lossy().contains(['{', '}'])
    {
        cargo.env("CARGO_BUILD_BUILD_DIR", output_directory);
    }
    cargo.env("CARGO_BUILD_DEP_INFO_BASEDIR", output_directory.join("no-input-is-here"));
    // This variable overrides the profile, for every package.
    match source.mode {
        Mode::Incremental => cargo.env_remove("CARGO_INCREMENTAL"),
        Mode::Optimised | Mode::Debuggable => cargo.env("CARGO_INCREMENTAL", "0"),
    };
    cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
    cargo.args(["rustc", "--package", &workspace.package, "--bin", &workspace.binary]);
    cargo.args(source.feature_options(&workspace.package));
    cargo.args(["--profile", profile, "--target", TARGET, "--target-dir"]).arg(output_directory);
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
    cargo.args((source.mode == Mode::Optimised).then_some(module_hashes::LINKER_FLAG));
    cargo.stdout(Stdio::null());
    cargo.stderr(if source.show_progress { Stdio::inherit() } else { Stdio::piped() });
    cargo
}

fn does_not_compile(package: String, cargo: &Output) -> BuildError {
    let messages = String::from_utf8_lossy(&cargo.stderr);
    let is_progress = |line: &&str| line.trim_start().starts_with("Compiling ");
    let messages: Vec<&str> = messages.lines().filter(|line| !is_progress(line)).collect();
    BuildError::Compile { package, messages: messages.join("\n") }
}

pub fn unreadable(error: cargo_config2::Error) -> BuildError {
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
    slot: &Path,
) -> Result<Vec<(PathBuf, String)>, BuildError> {
    let mut names = vec![(workspace.root.clone(), ".".to_owned())];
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

pub fn ask_rustc(
    config: &Config,
    workspace: &Workspace,
    question: &str,
) -> Result<String, BuildError> {
    let mut rustc = Command::from(config.rustc());
    let answer = rustc.arg(question).current_dir(&workspace.root).output().at("rustc")?;
    Ok(String::from_utf8_lossy(&answer.stdout).into_owned())
}
