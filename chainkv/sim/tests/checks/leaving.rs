//! Clients that hang up while their commands wait.

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{plan, run};
use chainkv_sim::ChainKv;
use reprise::Service;
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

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

static JUDGED: AtomicUsize = AtomicUsize::new(0);

/// The store as it is. It counts the commands whose service is judged.
#[derive(Default)]
struct Counted;

impl InjectedBug for Counted {
    fn edit_service(service: Service) -> Service {
        JUDGED.store(service.operations.len(), Relaxed);
        service
    }
}

#[test]
fn service_is_judged_by_every_command_that_its_client_did_not_leave() {
    let mut plan = plan(json!([]));
    (plan.workload.rate, plan.workload.mix) = (200, [("set".into(), 1)].into());
    plan.settings.insert("leaving_percent".into(), 60);
    let stats = run::<WithBug<Counted>>(&plan).stats;
    assert!(stats["ops_abandoned"] > 20);
    let called = stats["ops_ok"] + stats["ops_refused"] + stats["ops_unknown"];
    assert_eq!(JUDGED.load(Relaxed) as u64, called - stats["ops_abandoned"]);
}
