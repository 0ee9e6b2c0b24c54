//! What clients see when syncs take a large part of a second, on one node or on all.

use reprise_host::Span;
use reprise_test::{Action, Outcome, Simulation, Story, Target};

/// The store as it is shipped, on machines that are otherwise quick.
const AS_SHIPPED: &str = "
    workload.mix = { get = 1, set = 1 }
    workload.rate = 20
    settings.network_tail_us = 2000
    settings.sync_tail_us = 5000
    settings.job_latency_us = 1000
    settings.request_timeout_ms = 4250
    settings.silence_ms = 1250
    settings.stall_ms = 2000
    settings.window_entries = 256
    settings.lanes = 4
    settings.request_keys = 512
";

fn slow_by(millis: u64) -> Action {
    Action::DiskSlow { by: Span::millis(millis) }
}

fn play(story: &Story) -> Vec<Outcome> {
    Simulation::new().profile(AS_SHIPPED).check_story(story, 0..8)
}

#[test]
fn a_chain_that_moves_slowly_is_not_taken_for_stalled() {
    for millis in [400, 450, 700] {
        let story = Story::new().wait("3s").inject(Target::All, slow_by(millis)).wait("30s");
        for outcome in play(&story) {
            assert_eq!(outcome.stats["chain_changes"], 0, "with syncs of {millis} ms");
        }
    }
}

#[test]
fn on_slow_disks_one_change_drops_a_dead_member_and_one_takes_it_back() {
    let slow = Story::new().wait("3s").inject(Target::All, slow_by(300)).wait("5s");
    let story = slow.crash("tail").wait("15s").restart("tail").wait("25s");
    for outcome in play(&story.reaches("proposal.waits_for_slow_disk")) {
        assert_eq!(outcome.stats["chain_changes"], 2);
    }
}

#[test]
fn a_node_with_a_slowish_disk_rejoins_at_the_first_try() {
    let away = Story::new().wait("3s").inject(3, slow_by(300)).crash(3).wait("5s");
    for outcome in play(&away.restart(3).wait("30s")) {
        assert_eq!(outcome.stats["chain_changes"], 2);
    }
}

#[test]
fn a_member_with_a_far_slower_disk_is_dropped_and_stays_out_until_that_recovers() {
    let story = Story::new().wait("3s").inject("middle", slow_by(3_000)).wait("30s");
    for outcome in play(&story) {
        assert_eq!(outcome.stats["chain_changes"], 2);
    }
}

#[test]
fn a_member_whose_disk_gets_slower_step_by_step_is_dropped_all_the_same() {
    let slowish = Story::new().wait("3s").inject(2, slow_by(600)).wait("5s");
    for outcome in play(&slowish.inject(2, slow_by(2_300)).wait("30s")) {
        assert_eq!(outcome.stats["chain_changes"], 2);
    }
}
