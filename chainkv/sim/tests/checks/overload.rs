//! What clients see when checkpoints, disks or the window cannot keep up, on one node or on all.

use crate::run;
use chainkv_sim::ChainKv;
use reprise::plan::{Plan, Seed};
use reprise::test::{Action, Outcome, Simulation, Story, Target};

/// Machines that are quick at all but their jobs, and clients of the usual patience.
const QUICK: &str = "
    workload.mix = { get = 1, set = 1 }
    workload.key_skew = 1
    settings.network_latency_us = 100
    settings.network_tail_us = 2000
    settings.sync_latency_us = 100
    settings.sync_tail_us = 5000
    settings.request_timeout_ms = 4250
    settings.stall_ms = 2000
    settings.retry_ms = 500
";

/// Without its jobs, a node's memory is full within three seconds.
const SOON_FULL: &str = "
    workload.keys = 2000
    workload.rate = 200
    settings.checkpoint_keys = 128
    settings.job_latency_us = 1000
";

/// Each checkpoint leads to more jobs of merging than end while a node's memory fills. The slowest job
/// takes 1.6 s, which is less than a client waits, and than the stall for which a member is rightly
/// dropped.
const TOO_SLOW: &str = "
    workload.keys = 20000
    workload.clients = 4
    workload.rate = 1200
    workload.value_bytes_max = 16
    settings.checkpoint_keys = 1536
    settings.checkpoint_bytes = 4096
    settings.job_latency_us = 200000
    settings.table_bytes = 1024
    settings.level_ratio = 4
    settings.cache_bytes = 65536
    settings.request_keys = 8
    settings.lanes = 1
";

fn play(story: &Story, load: &str) -> Vec<Outcome> {
    Simulation::new().profile(&format!("{QUICK}{load}")).check_story(story, 0..8)
}

#[test]
fn writes_go_on_without_a_member_whose_checkpoints_have_stopped() {
    for role in ["head", "middle", "tail"] {
        let story = Story::new().wait("3s").inject(role, Action::JobStall).wait("20s");
        for outcome in play(&story.reaches("proposal.to_drop_straggler"), SOON_FULL) {
            // Some clients hang up after two to three seconds, so `stall_ms` alone may lose them.
            let stats = &outcome.stats;
            assert!(stats["longest_wait_ms"] < 2_600, "writes waited behind the {role}: {stats:?}");
            assert_eq!(
                stats["ops_unknown"], stats["ops_abandoned"],
                "writes failed behind the {role}"
            );
        }
    }
}

#[test]
fn a_chain_that_is_congested_throughout_is_left_as_it_is() {
    let story = Story::new().wait("3s").inject(Target::All, Action::JobStall).wait("12s");
    for outcome in play(&story.reaches("chain.waits_out_overload"), SOON_FULL) {
        assert_eq!(outcome.stats["chain_changes"], 0);
    }
}

#[test]
fn slow_merging_slows_writes_down_and_does_not_stop_them() {
    for outcome in play(&Story::new().wait("20s").reaches("merge.held_up_writes"), TOO_SLOW) {
        assert_eq!((outcome.stats["ops_unknown"], outcome.stats["chain_changes"]), (0, 0));
    }
}

/// The zoo proves that these plans fail without their fixes, but tries few lucks on the clean store.
fn passes_under_many_lucks(path: &str) {
    let text = std::fs::read_to_string(path).unwrap();
    let plan = Plan::from_json(&text).unwrap();
    for luck in 1..=8 {
        let outcome = run::<ChainKv>(&Plan { luck: Seed(luck), ..plan.clone() });
        assert_eq!(outcome.violation, None, "{path} under luck {luck}");
    }
}

#[test]
fn everyone_gets_a_turn_behind_a_small_window() {
    passes_under_many_lucks("../../zoo/saturated-window-leaves-a-client-out.plan.json");
}

#[test]
fn keys_can_be_read_back_from_slow_disks() {
    passes_under_many_lucks("regressions/long-values-are-read-from-slow-disks.json");
    passes_under_many_lucks("../../zoo/lookup-has-no-time-limit.plan.json");
}

#[test]
fn many_lanes_leave_no_backlog_behind() {
    passes_under_many_lucks("../../zoo/many-lanes-outlast-the-load.plan.json");
}

/// With the window always taken, most turns once ended in an answer that was just too late.
#[test]
fn turns_end_in_time_where_writes_take_most_of_the_timeout() {
    let text = std::fs::read_to_string("regressions/slow-writes-miss-their-turn.json").unwrap();
    let plan = Plan::from_json(&text).unwrap();
    let outcomes = (1..=8).map(|luck| run::<ChainKv>(&Plan { luck: Seed(luck), ..plan.clone() }));
    let acknowledged: u64 = outcomes.map(|it| it.stats["writes_acked"]).sum();
    // Each run has about 40, and had about 17.
    assert!(acknowledged > 8 * 28, "{acknowledged}");
}

#[test]
fn the_head_drops_the_retry_of_a_write_that_is_still_under_way() {
    let story = Story::new().wait("3s").inject("tail", Action::Pause).wait("2s");
    let profile = QUICK.replace("retry_ms = 500", "retry_ms = 100") + "workload.rate = 200";
    Simulation::new()
        .profile(&profile)
        .check_story(&story.reaches("write.already_under_way"), 0..8);
}
