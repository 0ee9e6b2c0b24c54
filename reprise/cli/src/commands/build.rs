//! `reprise build`

use crate::build_choice::BuildChoice;
use crate::{Answer, Context, Exit};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    build: BuildChoice,
    /// First learn what is hot, and save that as the package's reprise.profdata for all later builds
    // Runs then cost 0.7 as much. Off because it compiles everything three times, and needs
    // `llvm-profdata`. Use it once, and again when a build says that the file is out of date. See
    // journal/compiler-counts.md.
    #[arg(long, conflicts_with_all = ["patches", "build", "system"])]
    train: bool,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    if args.train {
        anyhow::ensure!(args.build.system.is_none(), "--train needs a package of handlers");
        eprintln!("Wrote {}", args.build.source()?.train()?.display());
    }
    let build = args.build.get(cx)?;
    let (id, path) = (build.id(), build.path().to_string_lossy());
    Ok(Answer {
        exit: Exit::Clean,
        text: format!("build {id}\n{path}\n"),
        json: json!({ "build_id": id, "path": path }),
    })
}
