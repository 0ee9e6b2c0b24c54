//! The driver: makes, caches and supervises builds, and knows no particular system.
//!
//! Each command is a file in `commands/`. It chooses what to run, calls a library, and returns an
//! [`Answer`]; only this file turns that into output and an exit status.

mod answer;
mod build_choice;
mod campaign_choice;
mod commands;
mod commits;
mod context;
mod evidence;
mod farm;
mod gate;
mod ignored;
mod installation;
mod jobs;
mod kept_runs;
mod lines;
mod planted;
mod precedent_choice;
mod profile;
mod search_choice;
mod show;
mod subject;
mod triage;
mod view;
mod visit;

use answer::{Answer, Exit};
use clap::Parser;
use context::Context;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use std::io::Write;
use std::process::ExitCode;

/// Hunts for bugs in a simulated system, then shrinks, groups and explains them.
#[derive(Parser)]
#[command(
    name = "reprise",
    version,
    after_help = "Exit status: 0 nothing found, 1 a failure found or reproduced, 2 could not do the job, \
                  3 `verify` could not tell."
)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    context: Context,
}

fn main() -> ExitCode {
    reprise_farm::worker::run_helper_if_asked(farm::GATEKEEPER);
    let Arguments { command, context } = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) => return reject_arguments(&error),
    };
    exit_on_panic(context.json, context.bisect);
    allow_more_open_files();
    reprise_driver::runner::use_the_usual_address_layout();
    let exit = match command.run(&context) {
        Ok(answer) if answer.json.is_null() => Exit::Clean,
        Ok(answer) => {
            let text = if context.json { format!("{}\n", answer.json) } else { answer.text };
            match std::io::stdout().write_all(show::styled(text).as_bytes()) {
                // Whoever closed the pipe has read all that they want.
                Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => {
                    print_error(&format!("cannot write the answer: {error}"), false);
                    Exit::Incomplete
                }
                _ => answer.exit,
            }
        }
        Err(error) => {
            print_error(&format!("{error:#}"), context.json);
            Exit::Incomplete
        }
    };
    exit.status(context.bisect).into()
}

fn reject_arguments(error: &clap::Error) -> ExitCode {
    let _ = error.print();
    if !error.use_stderr() {
        return ExitCode::SUCCESS;
    }
    let has = |option: &str| std::env::args_os().any(|argument| argument == option);
    if has("--json") {
        let text = error.render().to_string();
        print_json_error(text.split("\n\n").next().unwrap_or(&text).trim_start_matches("error: "));
    }
    Exit::Incomplete.status(has("--bisect")).into()
}

/// Each core has several processes, so a large machine needs more than the customary 1,024.
fn allow_more_open_files() {
    if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, most, most);
    }
}

/// A bug in the driver, on any thread, must not look like a pass or a finding.
fn exit_on_panic(json: bool, bisect: bool) {
    let describe = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        describe(panic);
        print_error("reprise itself has a bug; the results recorded so far are kept", json);
        std::process::exit(Exit::Incomplete.status(bisect).into());
    }));
}

fn print_error(message: &str, json: bool) {
    show::note(format_args!("{} {message}", console::style("error:").red().bold().for_stderr()));
    if json {
        print_json_error(message);
    }
}

fn print_json_error(message: &str) {
    let json = show::styled(serde_json::json!({ "error": message }).to_string());
    let _ = writeln!(std::io::stdout(), "{json}");
}
