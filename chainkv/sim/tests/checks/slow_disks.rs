//! What clients see when disks or links are slow, on one node or on all.

use reprise::Span;
use reprise::plan::Pick;
use reprise::test::{Action, Outcome, Simulation, Story, Target};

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
        assert_eq!(outcome.stats["chain_changes"], 2, "{:?}", outcome.stats);
    }
}

/// One change drops the node and one takes it back. Until the first, throughput may fall.
fn is_dropped_once(story: &Story, degraded_seconds_max: u64) {
    for Outcome { stats, .. } in play(story) {
        assert_eq!(stats["chain_changes"], 2, "{stats:?}");
        assert!(stats["degraded_seconds"] <= degraded_seconds_max, "{stats:?}");
        assert!(stats["longest_wait_ms"] < 4_000, "{stats:?}");
    }
}

#[test]
fn a_node_that_returns_with_a_slow_disk_stays_out_until_that_recovers() {
    let away = Story::new().wait("3s").inject(3, slow_by(300)).crash(3).wait("5s");
    is_dropped_once(&away.restart(3).wait("30s"), 5);
}

#[test]
fn a_member_with_a_slow_disk_is_dropped_and_stays_out_until_that_recovers() {
    for (role, millis) in
        [("head", 45), ("tail", 180), ("middle", 450), ("head", 900), ("tail", 3_000)]
    {
        is_dropped_once(&Story::new().wait("3s").inject(role, slow_by(millis)).wait("30s"), 5);
    }
}

#[test]
fn a_member_whose_disk_gets_slower_step_by_step_is_dropped_all_the_same() {
    let slowish = Story::new().wait("3s").inject(2, slow_by(900)).wait("1s");
    is_dropped_once(&slowish.inject(2, slow_by(2_650)).wait("30s"), 5);
}

/// Its own clients still wait for the link, so throughput is not checked.
#[test]
fn a_member_with_a_slow_link_is_dropped_and_stays_out_until_that_recovers() {
    let pick = Pick::ALL;
    let slow = Action::reorder(pick, Span::millis(400));
    for role in ["head", "middle", "tail"] {
        let story = Story::new().wait("3s").inject(role, slow.clone()).wait("30s");
        is_dropped_once(&story.reaches("proposal.to_drop_slow_link"), u64::MAX);
    }
}
