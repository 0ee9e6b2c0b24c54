//! `reprise build`

use crate::build_choice::BuildChoice;
use crate::{Answer, Context, Exit};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    build: BuildChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let build = args.build.get(cx)?;
    let (id, path) = (build.id(), build.path().to_string_lossy());
    Ok(Answer {
        exit: Exit::Clean,
        text: format!("build {id}\n{path}\n"),
        json: json!({ "build_id": id, "path": path }),
    })
}
