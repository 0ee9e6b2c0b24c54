//! `reprise init`

mod service;
mod workflow;

use crate::show::{note, quoted};
use crate::{Answer, Context, Exit, installation};
use anyhow::{Context as _, Result, ensure};
use reprise_driver::runner::{DEFAULT_STATE, released_runtime};
use serde_json::json;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Each file of the new package, with its text.
const PACKAGE: [(&str, &str); 9] = [
    // Under its own name, cargo would take the template for a package, and leave it out of ours.
    ("Cargo.toml", include_str!("../../../template/Cargo.toml.in")),
    ("clippy.toml", include_str!("../../../template/clippy.toml")),
    ("reference.toml", include_str!("../../../template/reference.toml")),
    ("regressions/README.md", include_str!("../../../template/regressions.md")),
    ("src/disk.rs", include_str!("../../../template/src/disk.rs")),
    ("src/main.rs", include_str!("../../../template/src/main.rs")),
    ("src/node.rs", include_str!("../../../template/src/node.rs")),
    ("src/system.rs", include_str!("../../../template/src/system.rs")),
    ("tests/simulation.rs", include_str!("../../../template/tests/simulation.rs")),
];
const TUTORIAL: &str = "docs/reprise/tutorial.md";

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the package. Inside a cargo workspace, it becomes a member. With --system, the
    /// service's folder
    #[arg(value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// The package's name, or the service's [default: the directory's]
    #[arg(long)]
    name: Option<String>,
    /// The checkout of reprise to depend on. A relative path stays relative [default: the commit
    /// that this program was installed from, or else the checkout that it was compiled in]
    #[arg(long, value_name = "DIR", env = "REPRISE_CHECKOUT")]
    checkout: Option<PathBuf>,
    /// Write a description, a workload and a workflow for an existing service, in any language
    #[arg(long)]
    system: bool,
    #[command(flatten)]
    service: service::Service,
}

/// Where a project gets reprise's crates, which are in no registry.
enum Origin {
    Commit(installation::Commit),
    Checkout(PathBuf),
}

impl Origin {
    fn find(given: Option<&Path>) -> Result<Origin> {
        match installation::commit().filter(|_| given.is_none()) {
            Some(commit) => Ok(Origin::Commit(commit)),
            None => Ok(Origin::Checkout(installation::checkout(given)?)),
        }
    }

    /// A checkout of this very version, if one is at hand.
    fn checkout(&self) -> Option<PathBuf> {
        match self {
            // The folder in which a release was compiled may hold any commit by now.
            Origin::Commit(_) if released_runtime().is_some() => None,
            Origin::Commit(_) => installation::checkout(None).ok(),
            Origin::Checkout(checkout) => Some(checkout.clone()),
        }
    }
}

fn refuse_to_overwrite(directory: &Path, files: &[(&str, &str)], advice: &str) -> Result<()> {
    for path in files.iter().map(|(file, _)| directory.join(file)) {
        let is_free = path.symlink_metadata().is_err();
        ensure!(is_free, "{} exists, and nothing is overwritten; {advice}", quoted(&path));
    }
    Ok(())
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    if args.system {
        return service::run(cx, args);
    }
    let origin = Origin::find(args.checkout.as_deref())?;
    let advice = format!(
        "name a new directory, as in `{}`, or describe a service that is here with `{}`",
        cx.command("init simulation"),
        cx.command("init --system")
    );
    refuse_to_overwrite(&args.directory, &PACKAGE, &advice)?;

    // Cargo knows which names are legal, and how to join a workspace.
    let mut init = cargo(["init", "--quiet", "--vcs=none"]);
    output(init.args(args.name.iter().map(|name| format!("--name={name}"))).arg(&args.directory))?;
    let package = fs::canonicalize(&args.directory)?;
    let mut locate = cargo(["locate-project", "--workspace", "--message-format=plain"]);
    let root = PathBuf::from(output(locate.current_dir(&package))?.trim_end()).with_file_name("");

    let folder = package.file_name().unwrap_or_default();
    let name = args.name.unwrap_or_else(|| folder.to_string_lossy().into());
    let dependency = match &origin {
        Origin::Commit(commit) => {
            format!(r#"git = "{}", rev = "{}""#, commit.repository, commit.id)
        }
        Origin::Checkout(checkout) if args.checkout.is_some_and(|given| given.is_relative()) => {
            format!(r#"path = "{}/reprise/sim""#, escaped(&relative(checkout, &package)))
        }
        Origin::Checkout(checkout) => {
            note(
                "note: Cargo.toml names reprise by its path on this machine. To share the package, \
                 install reprise with `cargo install --git`, or give --checkout a submodule's path.",
            );
            format!(r#"path = "{}/reprise/sim""#, escaped(checkout))
        }
    };
    for (file, text) in PACKAGE {
        write(
            &package.join(file),
            text.replace("{name}", &name).replace("{dependency}", &dependency),
        )?;
    }
    // The lock file holds the versions that reprise was tested with. Cargo drops the unused ones.
    let checkout = origin.checkout();
    let lock = own_file("Cargo.lock", checkout.as_deref());
    if let Some(text) = lock.and_then(|file| fs::read_to_string(file).ok())
        && !root.join("Cargo.lock").exists()
    {
        write(&root.join("Cargo.lock"), text)?;
    }
    workflow::write_for_package(&package, &root)?;
    // This adds what the package needs and changes no version, so that `--locked` works at once.
    let mut settle = cargo(["update", "--quiet", "--workspace"]);
    if let Err(error) = output(settle.current_dir(&package).env("CARGO_NET_RETRY", "0")) {
        note(format_args!(
            "note: build the package before you commit Cargo.lock, which is not complete: {error}"
        ));
    }
    ignore_state(&root.join(".gitignore"))?;
    if root != package {
        note(format_args!(
            "note: {name} turns on reprise-host's `simulation` feature for all that cargo builds \
             with it. Leave it out of the workspace's default-members, so that `buggify!` stays \
             out of production."
        ));
    }
    Ok(answer(cx, &name, &package, checkout.as_deref()))
}

fn own_file(name: &str, checkout: Option<&Path>) -> Option<PathBuf> {
    checkout.map(|it| it.join(name)).or_else(|| installation::released_file(name))
}

fn answer(cx: &Context, name: &str, package: &Path, checkout: Option<&Path>) -> Answer {
    let mut text = format!("Created {name}, a small service that hands out IDs. Try:\n\n");
    if std::env::current_dir().is_ok_and(|here| here != package) {
        text += &format!("  cd {}\n", quoted(package));
    }
    text += &format!(
        "  {}\n  cargo test\n\nThen put your own in src/, and its stories in tests/, or follow {}\n",
        cx.command("hunt --seconds 5"),
        quoted(&own_file(TUTORIAL, checkout).unwrap_or(TUTORIAL.into()))
    );
    let (path, checkout) = (package.to_string_lossy(), checkout.map(Path::to_string_lossy));
    Answer {
        exit: Exit::Clean,
        text,
        json: json!({ "name": name, "path": path, "checkout": checkout }),
    }
}

/// Keeps the state directory out of commits, and out of the copies that get patched.
fn ignore_state(list: &Path) -> Result<()> {
    let addition = match fs::read(list).map(|bytes| String::from_utf8_lossy(&bytes).into_owned()) {
        Ok(rules) if rules.contains(DEFAULT_STATE) => return Ok(()),
        Ok(rules) if rules.ends_with('\n') => "",
        Ok(_) => "\n",
        Err(_) => "/target\n",
    };
    let file = fs::OpenOptions::new().append(true).create(true).open(list);
    file.and_then(|mut file| writeln!(file, "{addition}{DEFAULT_STATE}/"))
        .with_context(|| format!("cannot write {}", list.display()))
}

fn relative(path: &Path, from: &Path) -> PathBuf {
    let access = pathdiff::diff_paths(path, from).expect("both are absolute");
    if access.as_os_str().is_empty() { ".".into() } else { access }
}

/// A path as it is written between double quotes, in TOML and YAML alike.
fn escaped(path: &Path) -> String {
    path.to_string_lossy().replace('\\', r"\\").replace('"', "\\\"")
}

fn write(path: &Path, text: String) -> Result<()> {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::write(path, text))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn cargo(arguments: [&str; 3]) -> Command {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(arguments);
    cargo
}

fn output(cargo: &mut Command) -> Result<String> {
    let output = cargo.output().context("cannot run cargo; is it on the path?")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", message.trim().trim_start_matches("error: "));
    Ok(String::from_utf8(output.stdout)?)
}
