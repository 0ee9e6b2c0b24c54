//! What an operator would ask about first. Every property is checked throughout each story.

use reprise::test::{Action, Simulation, Story, Target};

fn play(story: Story) {
    for outcome in Simulation::new().check_story(&story, 0..8) {
        assert!(outcome.stats["writes_acked"] > 0, "{:?}", outcome.stats);
    }
}

#[test]
fn a_tail_that_is_cut_off_stops_reading_before_it_is_replaced() {
    let story = Story::new().wait("5s").partition("tail").wait("12s").heal().wait("5s");
    play(story.reaches("lease.expired").reaches("chain.member_learns_it_was_replaced"));
}

#[test]
fn acknowledged_writes_outlast_a_power_cut_of_the_whole_cluster() {
    let story = Story::new().wait("5s").cut_power(Target::All).wait("2s").restart(Target::All);
    play(story.wait("5s").reaches("recovery.done"));
}

#[test]
fn the_proposer_dies_while_the_tail_is_being_replaced() {
    let story = Story::new()
        .wait("5s")
        .crash("tail")
        .when("seal.promised")
        // That is the head as a rule, which has left its chain by then.
        .crash("proposer")
        .wait("10s")
        .restart("proposer")
        .restart("tail")
        .wait("5s");
    play(story.reaches("confirm.joined"));
}

#[test]
fn a_node_with_an_empty_disk_catches_up() {
    let story = Story::new().wait("5s").wipe("middle").wait("3s").restart("middle").wait("10s");
    play(story.reaches("recovery.empty_disk").reaches("copy.finished"));
}

#[test]
fn a_tail_that_slept_through_its_lease_serves_nothing_stale() {
    let story = Story::new().wait("5s").inject("tail", Action::Suspend).wait("10s").resume("tail");
    play(story.wait("5s").reaches("lease.clocks_disagree"));
}

/// The tail wakes with a lease that both its clocks call valid, and hears of no later chain.
#[test]
fn a_tail_that_was_frozen_with_all_its_clocks_serves_nothing_stale() {
    let story = Story::new().wait("5s").partition("tail").inject("tail", Action::Freeze).wait("6s");
    let story = story.resume("tail").wait("2s").heal().wait("5s");
    let profile = "settings.never_frozen_percent = 0\nworkload.rate = 200";
    Simulation::new()
        .profile(profile)
        .check_story(&story.reaches("read.waits_for_next_round"), 0..8);
}

/// The lease from before the step lets the read in, and its own round then shows the skew.
#[test]
fn a_lease_read_is_refused_if_its_round_shows_skew() {
    let step = Action::ClockBreak { micros: 2_000_000 };
    let story = Story::new().wait("5s").inject("head", step).wait("2s");
    let profile = "settings.never_frozen_percent = 0\nworkload.rate = 1000\nworkload.clients = 16";
    Simulation::new()
        .profile(profile)
        .check_story(&story.reaches("read.refused_after_round"), 0..8);
}

/// A crash would stop writes until the node's silence is noticed, which takes over a second.
#[test]
fn a_rolling_restart_holds_up_no_request() {
    let profile = "settings.restart_every_ms = 8000\nworkload.rate = 200\n\
        settings.network_latency_us = 200\nsettings.sync_latency_us = 1000";
    let story = Story::new().wait("55s").reaches("stop.handed_over");
    for outcome in Simulation::new().profile(profile).check_story(&story, 0..8) {
        let stats = &outcome.stats;
        assert!(stats["exits"] == 5 && stats["ops_refused"] == 0, "{stats:?}");
        assert!(stats["longest_wait_ms"] < 1_000, "{stats:?}");
    }
}

/// On cold caches a new tail applies its START some time after the gateways have heard of it.
#[test]
fn a_new_tail_keeps_the_reads_that_come_early() {
    let profile = "settings.restart_every_ms = 8000\nsettings.retry_ms = 2000\nworkload.rate = 400\n\
        workload.keys = 2000\nworkload.key_skew = 1\nsettings.cache_bytes = 16384\n\
        settings.read_latency_us = 500\nsettings.job_latency_us = 1000\n\
        settings.network_tail_us = 2000\nsettings.sync_tail_us = 5000";
    for outcome in Simulation::new().profile(profile).check_story(&Story::new().wait("55s"), 0..8) {
        assert!(outcome.stats["longest_wait_ms"] < 1_000, "{:?}", outcome.stats);
    }
}

/// The last crash strikes only if the node is taken back before the calm, while the load is on.
/// The disks are fast, since a node cannot catch up on one that the load nearly saturates.
fn rejoins_under(load: &str) {
    let fast = "settings.network_latency_us = 100\nsettings.sync_latency_us = 100\n\
        settings.job_latency_us = 1000";
    let story = Story::new().wait("3s").crash("middle").wait("3s").restart("middle");
    let story = story.when("proposal.to_grow").crash(Target::Prober).wait("6s");
    for outcome in Simulation::new().profile(&format!("{load}\n{fast}")).check_story(&story, 0..16)
    {
        assert!(
            outcome.faults[1].struck.is_some(),
            "the node stayed out under load: {:?}",
            outcome.stats
        );
    }
}

#[test]
fn a_node_rejoins_although_each_tick_brings_many_chunks_of_log() {
    rejoins_under("workload.rate = 1000\nsettings.chunk_bytes = 512");
}

/// Late timers shift the nodes' ticks, so a node that trails by one soon draws level by luck.
#[test]
fn a_node_rejoins_although_its_ticks_keep_their_distance_from_the_heartbeats() {
    rejoins_under(
        "workload.rate = 3000\nsettings.chunk_bytes = 256\nsettings.timer_slack_percent = 0",
    );
}
