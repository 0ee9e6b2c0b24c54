//! The work from which the compiler learns what is hot: a small hunt.

use super::serve::{Server, under_watchdog};
use super::{Status, sys};
use crate::System;
use crate::build::recorder::FlightRecorder;
use reprise_plan::protocol::{Limits, Request, Subject, Tracing};
use reprise_plan::{SearchStep, Seed};
use std::fs::File;
use std::os::fd::AsFd;

const SEEDS: u64 = 6;
const SHORT_RUNS: usize = 400;

/// Answers the requests of a hunt, on standard output, and exits with 0 unless a run crashes.
pub fn train<S: System + 'static>() -> Status {
    let output: &File = Box::leak(Box::new(std::io::stdout().as_fd().try_clone_to_owned()?.into()));
    under_watchdog(output, move || {
        sys::vary_heap(1);
        sys::find_generators();
        let (mut server, limits) = (Server::new(FlightRecorder::unread()), Limits::default());
        let run = |seed| Request::Run(Subject::Seed(Seed(seed), None), Tracing::Off, limits);
        let (seed, profile, shares, step) =
            (Seed(0), None, Default::default(), SearchStep::Propose);
        let short_runs = std::iter::repeat_n(
            Request::Search { seed, profile, shares, news: Default::default(), step, limits },
            SHORT_RUNS,
        );
        for request in (0..SEEDS).map(run).chain(short_runs) {
            if let Err(error) = server.answer::<S>(request, output) {
                eprintln!("{error}");
                std::process::exit(2);
            }
        }
        // The counts are written at exit.
        std::process::exit(0)
    })
}
