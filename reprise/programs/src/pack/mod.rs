//! Making a build from a TOML file, a compose file or manifests of Kubernetes.

mod compose;
mod deployment;
mod describe;
mod file;
mod folders;
mod gather;
mod hooks;
mod installed;
mod kubernetes;
mod layers;
mod local;
mod machine;
mod mounts;
mod network;
mod oci;
mod placeholders;
mod rewritings;
mod roles;
mod roots;
mod s3;
mod sparse;
pub mod suggestions;
mod survey;
mod test_commands;
pub mod trial;

pub use placeholders::fill as fill_placeholders;

use crate::bundle::Bundle;
use crate::description::{Code, Description};
use machine::Contents;
use reprise_host::NodeId;
use reprise_linux::{LoadError, Table, TreeError};
use reprise_plan::Violation;
use reprise_plan::protocol::{REPLY_MARK, Reply};
use rewritings::Rewritings;
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, io};
use trial::{Findings, Request};
use xxhash_rust::xxh3::xxh3_128;

/// The CPU seconds after which the trial run is given up.
const TRIAL_CPU_SECONDS: u32 = 300;

/// Why no build could be made.
#[derive(Debug, thiserror::Error)]
pub enum PackError {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
    #[error("{0}: {1}")]
    Machine(NodeId, Box<PackError>),
    #[error("no program `{0}` is in PATH; install it, or write ./{0} for one beside this file")]
    NotInPath(String),
    #[error("{0} is no usable image: {1}. Make the archive with `docker save -o FILE IMAGE`")]
    BadImage(PathBuf, String),
    #[error(transparent)]
    Misplaced(#[from] TreeError),
    #[error("cannot run {0} in the simulator: {1}")]
    Unloadable(PathBuf, LoadError),
    #[error(
        "{needed_by} needs the library {name}, which was not found; install it, or add its \
         directory to `library_path`"
    )]
    MissingLibrary { name: String, needed_by: PathBuf },
    #[error("the system does not work even without faults. {}{}", .0.summary, indented(&.0.evidence))]
    TrialFailed(Box<Violation>),
}

impl PackError {
    pub fn invalid(problem: impl ToString) -> PackError {
        PackError::Invalid(problem.to_string())
    }
}

fn indented(lines: &[String]) -> String {
    lines.iter().map(|line| format!("\n    {line}")).collect()
}

/// Writes the build to `output`. The results of rewriting and of the trial run are kept in `cache`.
pub fn pack(file: &Path, output: &Path, cache: &Path) -> Result<(), PackError> {
    let unreadable = |path: &Path, error| PackError::Unreadable(path.into(), error);
    let text = fs::read_to_string(file).map_err(|error| unreadable(file, error))?;
    let base = file.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let base = &base.canonicalize().map_err(|error| unreadable(base, error))?;
    let run_build = |system: &file::SystemFile| {
        system.build.iter().try_for_each(|it| run_build_command(it, base))
    };
    let system = if deployment::is_yaml(file) {
        deployment::read(&text, base, run_build)?
    } else {
        let system = toml::from_str(&text).map_err(PackError::invalid)?;
        run_build(&system)?;
        system
    };

    let (mut description, mut contents) = describe::describe(system, base)?;
    let own_path = std::env::current_exe().map_err(PackError::invalid)?;
    let runtime = fs::read(&own_path).map_err(|error| unreadable(&own_path, error))?;
    let rewritings = &mut Rewritings::new(cache, &runtime);
    let (untried, installed) = (
        bundle(&description, &mut contents, &[], rewritings)?,
        contents.roots.common.installed.clone(),
    );
    let identity = (xxh3_128(&runtime), &untried.description, &contents.blobs.by_hash, &installed);
    let remembered =
        cache.join(format!("{:032x}.json", xxh3_128(format!("{identity:?}").as_bytes())));
    let recall = || {
        let (findings, fingerprint): (Findings, u64) =
            serde_json::from_slice(&fs::read(&remembered).ok()?).ok()?;
        (findings.sought.fingerprint(&installed) == fingerprint).then_some(findings)
    };
    let findings = match recall() {
        Some(findings) => findings,
        None => {
            write_build(output, &untried, &runtime)?;
            let mut findings =
                run_trial(output, Request { installed: installed.clone(), rehearsed: None })?;
            let commands = trial::untried_commands(&description).into_iter();
            let has_hooks = !findings.seen.hooks.is_empty();
            for command in commands.filter(|it| {
                has_hooks
                    || it.root == roots::COMMON
                        && contents.roots.common.uses_installed_files(&it.programs[0])
            }) {
                let more = run_trial(
                    output,
                    Request { installed: installed.clone(), rehearsed: Some(command) },
                )?;
                findings.sought.extend(more.sought);
                findings.loaded.extend(more.loaded);
                findings.seen.hooks.extend(more.seen.hooks);
            }
            let kept = serde_json::to_vec(&(&findings, findings.sought.fingerprint(&installed)));
            // Without the cache, the next command only takes longer.
            let _ = fs::create_dir_all(cache).and_then(|()| fs::write(&remembered, kept?));
            findings
        }
    };
    description.trial = findings.seen;
    for message in description.must_reach.iter().flatten() {
        description.trial.probes.entry(message.clone()).or_default();
    }
    describe::wait_for_a_slow_start(&mut description);
    describe::steer_choices(&mut description);
    contents.roots.common.add_used(&findings.sought.places);
    contents.roots.common.add_named_libraries();
    contents.roots.common.add_listed(&findings.sought.listed);
    contents.roots.common.note_what_is_left_out();
    findings.suggestions.iter().for_each(|suggestion| eprintln!("tip: {suggestion}"));
    let mut bundle = bundle(&description, &mut contents, &findings.loaded, rewritings)?;
    let mut unused = BTreeSet::from_iter(hooks::unused_hooks(&description, &bundle.blobs));
    unused.extend(description.unused.into_iter().chain(description.trial.unused));
    unused.retain(|input| !input.is_among(&description.may_not_reach));
    unused.iter().for_each(|input| eprintln!("note: {input}"));
    bundle.description.unused = unused.into_iter().collect();
    write_build(output, &bundle, &runtime)
}

/// Adds the roots as they now are. `loaded` has the name and the hash of further code in them.
fn bundle(
    description: &Description,
    contents: &mut Contents,
    loaded: &[(String, u128)],
    rewritings: &mut Rewritings,
) -> Result<Bundle, PackError> {
    let Contents { roots, blobs, .. } = contents;
    let table = Table::encode(&roots.trees(), |bytes| blobs.add(bytes).0);
    let linked = roots.common.code.iter().map(|(name, bytes)| (name, blobs.add(bytes)));
    let mut code = Vec::from_iter(linked);
    code.extend(loaded.iter().filter_map(|(name, hash)| Some((name, *blobs.by_hash.get(hash)?))));
    code.sort_by_key(|(_, blob)| blob.0);
    code.dedup_by_key(|(_, blob)| *blob);
    let rewritten = code.into_iter().map(|(name, blob)| {
        let rewriting = blobs.add(rewritings.of(name, blobs.list[blob.0])?);
        Ok(Code { name: name.clone(), blob, rewriting })
    });
    let code = rewritten.collect::<Result<_, PackError>>()?;
    let description = Description { roots: blobs.add(table.leak()), code, ..description.clone() };
    Ok(Bundle { description, blobs: blobs.list.clone() })
}

fn run_build_command(command: &str, directory: &Path) -> Result<(), PackError> {
    let mut shell = Command::new("/bin/sh");
    // Standard output is kept for the driver's own answer.
    shell.args(["-ec", command]).current_dir(directory).stdout(io::stderr());
    match shell.status().map_err(PackError::invalid)? {
        status if status.success() => Ok(()),
        status => Err(PackError::Invalid(format!("the `build` command failed ({status})"))),
    }
}

fn write_build(path: &Path, bundle: &Bundle, runtime: &[u8]) -> Result<(), PackError> {
    let write = || {
        let file = fs::File::create(path)?;
        file.set_permissions(fs::Permissions::from_mode(0o755))?;
        bundle.write_build(runtime, &mut io::BufWriter::with_capacity(1 << 20, file))
    };
    write().map_err(|error| PackError::Unwritable(path.into(), error))
}

/// Why the trial run was stopped, if it says so.
fn crash_report(stderr: &[u8]) -> Option<String> {
    let reply =
        stderr.split(|&byte| byte == b'\n').find_map(|it| it.strip_prefix(&[REPLY_MARK]))?;
    let Reply::Died(report) = serde_json::from_slice(reply).ok()? else { return None };
    Some(report.full_heap_advice().unwrap_or_else(|| report.detail.into()))
}

fn run_trial(build: &Path, request: Request) -> Result<Findings, PackError> {
    let script = format!("ulimit -t {TRIAL_CPU_SECONDS}; exec \"$0\" {} \"$1\"", trial::COMMAND);
    let mut shell = Command::new("/bin/sh");
    shell
        .args(["-c", &script])
        .arg(build)
        .arg(serde_json::to_string(&request).expect("it is plain data"));
    let output = shell.stdin(Stdio::null()).output();
    let output = output.map_err(PackError::invalid)?;
    let said = String::from_utf8_lossy(&output.stderr);
    if let Some(crash) = crash_report(&output.stderr) {
        return Err(PackError::Invalid(format!("the trial run had to be stopped: {crash}")));
    }
    match output.status.code() {
        Some(0) => serde_json::from_slice(&output.stdout).map_err(PackError::invalid),
        Some(_) => {
            Err(PackError::Invalid(format!("{}{said}", String::from_utf8_lossy(&output.stdout))))
        }
        None => Err(PackError::Invalid(format!(
            "the trial run died, or took over {TRIAL_CPU_SECONDS} s ({}). {said}",
            output.status
        ))),
    }
}
