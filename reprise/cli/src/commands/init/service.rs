//! `reprise init --system`: what an existing service needs for its first hunt.

use super::{Args, Origin, ignore_state, own_file, refuse_to_overwrite, workflow, write};
use crate::show::quoted;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result, bail};
use reprise_driver::runner::{DEFAULT_SYSTEM, git};
use serde_json::json;
use std::path::{Path, PathBuf};

const FILES: [(&str, &str); 3] = [
    (DEFAULT_SYSTEM, include_str!("../../../template/service/reprise.toml.in")),
    ("workload.py", include_str!("../../../template/service/workload.py")),
    ("regressions/power-cut.story", include_str!("../../../template/service/power-cut.story")),
];
const GUIDE: &str = "docs/reprise/start.md";
/// Where the machines see the files that the command names.
const SHARED_FOLDER: &str = "/app";

#[derive(clap::Args)]
#[command(next_help_heading = "Options of --system")]
pub struct Service {
    /// The shell command that makes the programs [default: by Cargo.toml, go.mod or a Makefile]
    #[arg(long, value_name = "COMMAND", requires = "system")]
    build: Option<String>,
    /// How many nodes run the service
    #[arg(long, value_name = "N", default_value_t = 1, requires = "system", value_parser = clap::value_parser!(u8).range(1..=15))]
    nodes: u8,
    /// The port on which each serves HTTP
    #[arg(long, value_name = "PORT", default_value_t = 8080, requires = "system")]
    port: u16,
    /// How a node is started [default: the one program of a Rust or Go project]
    #[arg(value_name = "COMMAND", last = true, requires = "system")]
    command: Vec<String>,
}

/// What a project's files say of how it is built.
#[derive(Default)]
struct Guess {
    build: Option<String>,
    program: Option<String>,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let Args { directory, service, .. } = &args;
    let folder =
        directory.canonicalize().with_context(|| format!("cannot find {}", quoted(directory)))?;
    refuse_to_overwrite(directory, &FILES, "move it away, or edit it yourself")?;
    // A service needs nothing of reprise's source, unless its user has named some.
    let origin = match Origin::find(args.checkout.as_deref()) {
        Err(_) if args.checkout.is_none() => None,
        origin => Some(origin?),
    };
    let name = args.name.clone();
    let name =
        name.unwrap_or_else(|| folder.file_name().unwrap_or_default().to_string_lossy().into());
    let guess = guess(&folder)?;
    let (program, arguments) = match (service.command.split_first(), &guess.program) {
        (Some((program, arguments)), _) => (program, arguments),
        (None, Some(program)) => (program, &[][..]),
        (None, None) => bail!(
            "say how a node is started, as in `{}`",
            cx.command("init --system -- ./server --listen 0.0.0.0:8080")
        ),
    };

    let build = match service.build.as_ref().or(guess.build.as_ref()) {
        Some(build) => format!("build = {}", toml::Value::from(&**build)),
        None => r#"# build = "make""#.into(),
    };
    let mut shared = vec!["workload.py".to_owned()];
    let arguments = Vec::from_iter(arguments.iter().map(|word| {
        let file = word.trim_start_matches("./");
        if Path::new(file).is_absolute() || !folder.join(file).is_file() {
            return word.clone();
        }
        shared.extend((!shared.iter().any(|known| known == file)).then(|| file.into()));
        format!("{SHARED_FOLDER}/{file}")
    }));
    let shared = shared.iter().map(|file| {
        let place = toml::Value::from(format!("{SHARED_FOLDER}/{file}"));
        format!("read_only.{place} = {}", toml::Value::from(&**file))
    });
    let addresses = (0..service.nodes).map(|node| format!("n{node}:{}", service.port));
    let workload =
        Vec::from_iter([format!("{SHARED_FOLDER}/workload.py")].into_iter().chain(addresses));
    let values = [
        ("name", toml::Value::from(&*name).to_string()),
        ("build", build),
        ("read_only", Vec::from_iter(shared).join("\n")),
        ("nodes", service.nodes.to_string()),
        ("program", toml::Value::from(&**program).to_string()),
        ("arguments", toml::Value::from(arguments).to_string()),
        ("workload", toml::Value::from(workload).to_string()),
        ("port", service.port.to_string()),
    ];
    for (file, text) in FILES {
        write(&folder.join(file), fill(text, &values))?;
    }

    let root = top_of_repository(&folder).unwrap_or(folder.clone());
    workflow::write_for_service(&folder, &root, origin.as_ref())?;
    ignore_state(&folder.join(".gitignore"))?;
    Ok(answer(cx, &name, &folder, origin.and_then(|origin| origin.checkout())))
}

/// Replaces each `<<key>>` once, so that the user's own text is never taken for one.
fn fill(template: &str, values: &[(&str, String)]) -> String {
    let mut parts = template.split("<<");
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (key, rest) = part.split_once(">>").expect("the template closes each key");
        let (_, value) = values.iter().find(|(known, _)| *known == key).expect("it has a value");
        text.extend([value, rest]);
    }
    text
}

fn guess(folder: &Path) -> Result<Guess> {
    let has = |file: &str| folder.join(file).is_file();
    Ok(if has("Cargo.toml") {
        guess_by_cargo(folder)?
    } else if has("go.mod") {
        let build = "go build -o target/ ./...".into();
        let module = std::fs::read_to_string(folder.join("go.mod"))?;
        let module = module.lines().find_map(|line| line.strip_prefix("module "));
        let name =
            module.and_then(|path| path.trim().rsplit('/').next()).filter(|_| has("main.go"));
        Guess { build: Some(build), program: name.map(|name| format!("target/{name}")) }
    } else {
        Guess { build: has("Makefile").then(|| "make".into()), program: None }
    })
}

fn guess_by_cargo(folder: &Path) -> Result<Guess> {
    let metadata = cargo_metadata::MetadataCommand::new().current_dir(folder).no_deps().exec()?;
    let packages = metadata.workspace_default_packages();
    let mut dependencies = packages.iter().flat_map(|package| &package.dependencies);
    let has_hooks = dependencies.any(|dependency| dependency.name == "reprise-host");
    let features = if has_hooks { " --features reprise-host/simulation" } else { "" };
    let targets = packages.iter().flat_map(|package| &package.targets);
    let program = match Vec::from_iter(targets.filter(|target| target.is_bin()))[..] {
        [only] => Some(format!("target/release/{}", only.name)),
        _ => None,
    };
    // Wherever cargo is told to put its outputs, the description must find them.
    let build = format!("cargo build --release --target-dir target{features}");
    Ok(Guess { build: Some(build), program })
}

fn top_of_repository(folder: &Path) -> Option<PathBuf> {
    let answer = git(folder).args(["rev-parse", "--show-toplevel"]).output().ok()?;
    let top = String::from_utf8(answer.stdout).ok().filter(|_| answer.status.success())?;
    Some(top.trim_end().into())
}

fn answer(cx: &Context, name: &str, folder: &Path, checkout: Option<PathBuf>) -> Answer {
    let text = format!(
        "Described {name} in {}. Next:\n\n\
         \x20 1. Check its [[node]] table. The service must listen on 0.0.0.0, and keep its data in /data.\n\
         \x20 2. Make `read` and `write` in workload.py call your API.\n\
         \x20 3. In that folder, run `{}`.\n\n\
         {} goes on from there.\n",
        quoted(&folder.join(DEFAULT_SYSTEM)),
        cx.command("hunt"),
        quoted(&own_file(GUIDE, checkout.as_deref()).unwrap_or(GUIDE.into()))
    );
    let files = FILES.map(|(file, _)| file);
    Answer {
        exit: Exit::Clean,
        text,
        json: json!({ "name": name, "path": folder.to_string_lossy(), "files": files }),
    }
}
