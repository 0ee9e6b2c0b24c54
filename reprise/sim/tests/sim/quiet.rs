//! Quiet periods, which a node asks for.

use crate::lab::{Toy, ms, one_fault, tell};
use crate::say;
use reprise_host::{Event, Host, Node, NodeId, TimerId};
use serde_json::json;

/// Asks at 1.5 s, and says how many milliseconds it was told to wait.
struct Asker;

impl Toy for Asker {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Asker> {
        host.set_timer(TimerId(0), ms(1500));
        Some(Asker)
    }
}

impl Node for Asker {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let wait = host.machine().unwrap().ask_for_quiet(ms(100)).unwrap();
        say!(host, "waits {}", wait.as_micros() / 1000);
    }
}

#[test]
fn a_quiet_period_waits_for_a_reorders_longest_hold_and_no_longer() {
    let pick = json!({ "per_million": 1_000_000 });
    let reorder = json!({ "reorder": { "pick": pick, "by": "500ms", "at_least": "400ms" } });
    let waits = tell::<Asker>(&one_fault(reorder)).numbers(0, "waits");
    assert!(matches!(waits[..], [(_, 900..=1000)]), "{waits:?}");
}
