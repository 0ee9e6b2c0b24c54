//! `reprise farm work`

use super::service::ParentLink;
use crate::farm::FarmChoice;
use crate::jobs::{Jobs, interrupted};
use crate::{Answer, Context, Exit};
use reprise_farm::worker::Config;
use serde_json::json;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
    #[command(flatten)]
    jobs: Jobs,
    /// Ask these addresses for builds first, such as the nearest of its coordinators
    #[arg(long, value_name = "URL")]
    builds_from: Option<String>,
    /// What to call this worker [default: its machine and process ID]
    #[arg(long)]
    name: Option<String>,
    /// What to call its machine; failures are confirmed on another [default: the host's name]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// Give up on a build that takes longer than this over one run
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=900))]
    run_limit: u64,
    #[command(flatten)]
    parent_link: ParentLink,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let stop = interrupted()?;
    args.parent_link.exit_with_parent()?;
    let machine = args.machine.map_or_else(host_name, Ok)?;
    let name = args.name.unwrap_or_else(|| format!("{machine}/{}", std::process::id()));
    let client = args.farm.require()?.client;
    let mirror = args.builds_from.map(|url| args.farm.connect_to(&url)).transpose()?;
    let config = Config {
        client,
        mirror: mirror.map(|it| it.client),
        name: name.clone(),
        machine,
        cores: args.jobs.count() as u32,
        state: cx.directory().into(),
        // This very program, even if its file is replaced meanwhile.
        program: "/proc/self/exe".into(),
        run_limit: Duration::from_secs(args.run_limit),
    };
    reprise_farm::coordinator::init_logging(|| crate::show::Log);
    reprise_farm::worker::work(config, &stop)?;
    Ok(Answer { exit: Exit::Clean, text: String::new(), json: json!({ "stopped": name }) })
}

fn host_name() -> anyhow::Result<String> {
    Ok(nix::unistd::gethostname()?.to_string_lossy().into())
}
