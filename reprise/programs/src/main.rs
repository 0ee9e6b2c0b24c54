//! The simulation of a system of unmodified executables, which a TOML file describes.
//!
//! This one program has two uses. On its own it is the *runtime*, and its `pack` command makes a
//! build: a copy of itself with a *bundle* added, which holds the system's description and every
//! program, library and file. With a bundle it is that build, and behaves like any other.
//!
//! - `pack` reads the TOML file into a `description`, and `bundle` stores and finds that.
//! - `system` runs the description, with a `node` for each process, and no faults until `readiness`.
//! - `checks` check what the programs print and how they end, and `clients` has ready-made clients.
//! - `lifecycle` runs the commands around a program, `folders` shares files, and `s3` serves objects.
//! - `hooks` acts on the `buggify!` and the like in the programs.
//! - `finally` has the commands that give their own verdicts at the end.
//! - `roles` finds the leader, and `composer` schedules the commands of an Antithesis test template.

mod bundle;
mod checks;
mod clients;
mod composer;
mod description;
mod finally;
mod folders;
mod hooks;
mod lifecycle;
mod loaded;
mod node;
mod pack;
mod readiness;
mod roles;
mod runbook;
mod s3;
mod system;
mod tester_files;
mod tmpfs;
mod unused;
mod wire;

use std::path::Path;
use std::process::exit;
use std::sync::Arc;

const USAGE: &str = "\
This is reprise's runtime for unmodified executables. `reprise --system FILE` runs it as:

    reprise-programs pack FILE BUILD CACHE_DIRECTORY";

#[global_allocator]
static ALLOCATOR: reprise::Allocator = reprise::Allocator;

fn main() {
    reprise::plan::fix_salt(option_env!("REPRISE_SALT"));
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    if let Err(problem) = reprise_linux::check_address_layout() {
        eprintln!("{problem}");
        exit(2)
    }
    let result = match (bundle::own(), &arguments[..]) {
        (None, [command, file, build, cache]) if command == "pack" => {
            pack::pack(Path::new(file), Path::new(build), Path::new(cache))
        }
        (None, _) => Err(pack::PackError::Invalid(USAGE.into())),
        (Some(bundle), [command, request]) if command == pack::trial::COMMAND => {
            pack::trial::run_and_print(bundle, &request.to_string_lossy())
        }
        (Some(bundle), _) => {
            let image = loaded::image(&bundle, Arc::new(bundle.roots())).unwrap_or_else(|error| {
                // The driver quotes what a build that cannot start says here.
                eprintln!("{error}");
                exit(2)
            });
            loaded::load(bundle, image);
            reprise::main::<system::Programs>()
        }
    };
    exit(exit_status(result))
}

/// Prints the error, if there is one.
fn exit_status(result: Result<(), pack::PackError>) -> i32 {
    let Err(error) = result else { return 0 };
    // Standard error carries the progress of the file's `build` command.
    println!("{error}");
    2
}
