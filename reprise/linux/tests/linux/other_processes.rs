//! What one process or thread sees of another, compared with real Linux.

use crate::lab::Program;
use reprise_linux::Report;
use serde_json::json;
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> =
    LazyLock::new(|| Program::compile("other_processes.c", &[]).with_the_real_user());

fn agrees(case: &str) {
    let real = PROGRAM.run_for_real(case);
    assert!(!real.is_empty());
    assert_eq!(PROGRAM.simulate(case, 1, json!([])).lines, real, "it differs from Linux");
}

#[test]
fn a_unix_socket_names_its_peer() {
    agrees("credentials");
}

#[test]
fn a_signal_names_its_sender() {
    agrees("senders");
}

#[test]
fn proc_shows_every_process_and_the_usual_files() {
    agrees("proc");
}

#[test]
fn the_usual_devices_are_there() {
    agrees("devices");
}

#[test]
fn a_removed_working_directory_is_not_its_successor() {
    agrees("removed_directory");
}

#[test]
fn a_child_hears_of_the_end_of_the_thread_that_forked_it() {
    agrees("parent_thread");
}

#[test]
fn a_child_keeps_the_signal_stack_and_a_thread_does_not() {
    agrees("signal_stack");
}

#[test]
fn each_thread_has_its_own_cpu_clock() {
    agrees("cpu_clocks");
}

#[test]
fn a_child_of_vfork_shares_all_memory() {
    agrees("shared_by_vfork");
}

#[test]
fn a_child_of_vfork_shares_all_memory_with_several_threads() {
    agrees("shared_by_vfork_among_threads");
}

#[test]
fn a_child_of_vfork_never_changes_only_the_start_of_its_parents_heap() {
    let program = Program::compile("shallow_vfork.c", &[]);
    assert_eq!(program.simulate("", 1, json!([])).lines, program.run_for_real(""));
}

#[test]
fn a_reset_ends_time_wait() {
    agrees("reset_in_time_wait");
}

#[test]
fn a_shutdown_ends_a_handshake() {
    agrees("shutdown_during_connect");
}

#[test]
fn calls_that_would_differ_from_linuxs_are_unsupported() {
    for case in [
        "both_families",
        "connected_to_itself",
        "same_two_addresses",
        "listen_after_connect",
        "connect_after_shutdown",
    ] {
        let reports = PROGRAM.simulate(case, 1, json!([])).reports;
        assert!(matches!(reports[..], [Report::Unsupported { .. }]), "{case}: {reports:?}");
    }
}
