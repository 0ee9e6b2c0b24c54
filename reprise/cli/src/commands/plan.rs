//! `reprise plan`

use crate::subject::SubjectChoice;
use crate::{Answer, Context, Exit};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: SubjectChoice,
}

/// Either way the answer is the plan alone, so that it can be saved, edited and replayed.
pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let plan = args.subject.resolve(cx)?.plan;
    Ok(Answer { exit: Exit::Clean, text: plan.to_json(), json: serde_json::to_value(plan)? })
}
