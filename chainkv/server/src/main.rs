//! chainkv on real machines: runs nodes on the real host, and gives operators their commands.

mod allocator;
mod commands;
mod config;
mod credentials;
mod seat;
mod supervisor;
mod terminal;

use clap::Parser;
use commands::{backup, cluster, convert, init, moving, recover, relocate, rotate, serve, status};
use std::process::ExitCode;

/// The exit status when the job cannot be done, and trying again will not help.
const EXIT_UNABLE: u8 = 2;

/// A small chain-replicated store that speaks the Redis protocol.
#[derive(Parser)]
#[command(version = version())]
enum Command {
    Cluster(cluster::Arguments),
    Init(init::Arguments),
    Serve(serve::Arguments),
    Status(status::Arguments),
    Recover(recover::Arguments),
    Relocate(relocate::Arguments),
    Move(moving::Arguments),
    Rotate(rotate::Arguments),
    Backup(backup::BackupArguments),
    Verify(backup::VerifyArguments),
    Restore(backup::RestoreArguments),
    Inspect(convert::InspectArguments),
    Convert(convert::ConvertArguments),
}

fn version() -> &'static str {
    use chainkv_core::{DISK_VERSION, WIRE_VERSION};
    format!("{}, disk format {DISK_VERSION}, protocol {WIRE_VERSION}", env!("CARGO_PKG_VERSION"))
        .leak()
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Backup(arguments) => backup::back_up(&arguments),
        Command::Verify(arguments) => backup::verify(&arguments),
        Command::Restore(arguments) => backup::restore(&arguments),
        Command::Inspect(arguments) => convert::inspect(&arguments),
        Command::Convert(arguments) => convert::convert(&arguments),
        Command::Cluster(arguments) => cluster::run(&arguments),
        Command::Init(arguments) => init::run(&arguments),
        Command::Relocate(arguments) => relocate::run(&arguments),
        Command::Move(arguments) => moving::run(&arguments),
        Command::Rotate(arguments) => rotate::run(&arguments),
        Command::Serve(arguments) => serve::run(&arguments),
        Command::Status(arguments) => status::run(&arguments),
        Command::Recover(arguments) => recover::run(&arguments),
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(EXIT_UNABLE)
    })
}
