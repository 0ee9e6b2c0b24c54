//! What clients see when a disk stops altogether. `liveness` meanwhile wants every heartbeat.

use reprise::test::{Action, Outcome, Simulation, Story, Target, Who};

/// Quick machines whose data far outgrows their memory, and whose writes meet a stall too.
const COLD: &str = "
    workload.keys = 2000
    workload.key_skew = 1
    workload.rate = 200
    settings.stalls_block_writes = 1
    settings.read_latency_us = 100
    settings.page_cache_bytes = 16384
    settings.cache_bytes = 16384
    settings.checkpoint_keys = 128
    settings.segment_bytes = 4096
    settings.network_latency_us = 100
    settings.network_tail_us = 2000
    settings.sync_latency_us = 100
    settings.sync_tail_us = 5000
    settings.job_latency_us = 1000
    settings.stall_ms = 2000
    settings.request_timeout_ms = 4250
    settings.retry_ms = 500
";

fn play(story: Story, mix: &str) -> Vec<Outcome> {
    Simulation::new().profile(&format!("{COLD}workload.mix = {mix}")).check_story(&story, 0..8)
}

fn stall(target: impl Who) -> Story {
    Story::new().wait("5s").inject(target, Action::DiskStall).wait("15s")
}

#[test]
fn a_node_whose_disk_is_frozen_serves_its_clients_through_the_others() {
    for role in ["head", "middle", "tail"] {
        for outcome in play(stall(role), "{ get = 1, set = 1, increment = 1 }") {
            let stats = &outcome.stats;
            assert!(
                stats["longest_wait_ms"] < 4_000,
                "clients waited behind the {role}: {stats:?}"
            );
            assert_eq!(
                stats["ops_unknown"], stats["ops_abandoned"],
                "writes failed behind the {role}"
            );
        }
    }
}

#[test]
fn a_tail_that_cannot_read_is_replaced_although_nobody_writes() {
    play(stall("tail").reaches("proposal.to_drop_slow_disk"), "{ get = 1 }");
}

#[test]
fn no_node_falls_silent_while_every_disk_is_frozen() {
    play(stall(Target::All).reaches("read.waits_for_disk"), "{ get = 1, set = 1, increment = 1 }");
}
