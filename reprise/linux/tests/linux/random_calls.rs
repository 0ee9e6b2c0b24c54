//! `programs/random_calls.c` makes the calls that a seed chooses, and prints their results. The simulated
//! run must print what real Linux does. `RANDOM_CALLS_SEEDS` asks for another number of seeds.

use crate::lab::Program;
use serde_json::json;

fn agree(area: &str) {
    let program =
        Program::compile("random_calls.c", &[]).with_installed_files().with_the_real_user();
    let seeds = std::env::var("RANDOM_CALLS_SEEDS").map_or(200, |it| it.parse().unwrap());
    let difference = |seed| {
        let real = program.run_for_real(&format!("{area} {seed} real"));
        let run = program.simulate(&format!("{area} {seed}"), seed, json!([]));
        assert!(real.len() > 20, "seed {seed} does too little");
        let at = (0..real.len()).find(|&it| run.lines.get(it) != Some(&real[it]))?;
        let (before, simulated) = (real[..at].join("\n"), run.lines.get(at).ok_or(&run.reports));
        Some(format!("{before}\nseed {seed}: {} on Linux, but {simulated:?}\n\n", real[at]))
    };
    let differences = Vec::from_iter((0..seeds).filter_map(difference));
    assert!(differences.is_empty(), "{}{} seeds differ", differences.concat(), differences.len());
}

#[test]
fn random_calls_on_files_do_what_they_do_on_linux() {
    agree("files");
}

#[test]
fn random_calls_on_tcp_sockets_do_what_they_do_on_linux() {
    agree("tcp");
}

#[test]
fn random_calls_on_udp_sockets_do_what_they_do_on_linux() {
    agree("udp");
}

#[test]
fn random_calls_on_pipes_and_unix_sockets_do_what_they_do_on_linux() {
    agree("unix");
}
