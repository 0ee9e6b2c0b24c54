//! Clients that hang up while their commands wait.

use crate::{plan, run};
use chainkv_sim::ChainKv;
use serde_json::json;

#[test]
fn clients_leave_commands_of_a_sound_chain_only_when_told_to_and_the_store_stays_right() {
    let abandoned = |percent| {
        let mut plan = plan(json!([]));
        plan.workload.rate = 200;
        plan.settings.insert("leaving_percent".into(), percent);
        let outcome = run::<ChainKv>(&plan);
        assert_eq!(outcome.violation, None);
        outcome.stats["ops_abandoned"]
    };
    assert_eq!(abandoned(0), 0);
    assert!(abandoned(60) > 20);
}
