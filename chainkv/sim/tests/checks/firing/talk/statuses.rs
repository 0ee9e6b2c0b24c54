//! Statuses that are untrue.

use crate::firing::{fires, quiet, replace, restarts, slow_return, with};
use crate::plan;
use crate::saboteur::Sabotage;
use chainkv_core::{Message, Status};
use serde_json::json;

#[test]
fn economy_catches_a_complaint_with_no_cause() {
    says!(|status, nth| status.content &= nth != 20);
    fires::<Says>(&quiet(), "economy", "a member complains of a sound chain");
}

#[test]
fn economy_catches_a_member_that_overlooks_a_silence() {
    says!(|status, nth| status.hears = if nth == 20 { Default::default() } else { status.hears });
    fires::<Says>(&quiet(), "economy", "a member is content with a broken chain");
}

#[test]
fn economy_catches_a_claim_to_be_level_before_any_copying() {
    says!(|status, _| status.level = true);
    fires::<Says>(&restarts(), "economy", "a node that knows better claims to be level");
}

#[test]
fn economy_catches_a_node_that_keeps_up_and_does_not_say_so() {
    says!(|status, nth| status.level &= nth > 3);
    fires::<Says>(&restarts(), "economy", "a node that keeps up stays out");
}

#[test]
fn liveness_catches_a_stall_that_is_borne_too_long() {
    #[derive(Default)]
    struct Indulges;
    impl Sabotage for Indulges {
        const SETTINGS: &[(&str, u64)] = &[("stall_ms", 20_000)];
    }
    for (role, fault) in [("middle", "disk_stall"), ("middle", "job_stall"), ("head", "job_stall")]
    {
        let stall = json!({ "at": "2s", "lasts": "9s", "target": { "role": role }, "do": fault });
        let plan = with(plan(json!([stall])), &[("checkpoint_bytes", 2_048)]);
        fires::<Indulges>(&plan, "liveness", "a stalled chain is not noticed");
    }
}

#[test]
fn replies_catches_an_outsider_that_denies_the_chain() {
    #[derive(Default)]
    struct Denies;
    impl Sabotage for Denies {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            replace(bytes, "serving:1\r\nrole:outsider", "serving:0\r\nrole:outsider");
        }
    }
    let plan = with(slow_return(), &[("patrol", 1)]);
    fires::<Denies>(&plan, "replies", "status denies a serving chain");
}
