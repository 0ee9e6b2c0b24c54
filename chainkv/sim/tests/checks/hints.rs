//! Hints only make the checks faster. Wrong or missing ones change no verdict.

use crate::firing::{CachesReads, SkipsSync};
use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{plan, run};
use chainkv_core::{CheckEvent, Message};
use reprise::{Disk, File, Host, NodeId};
use serde_json::json;
use std::sync::Arc;

/// Another injected bug, with hints that are wrong if `LIES`, and otherwise missing.
#[derive(Default)]
struct WrongHints<S, const LIES: bool>(S);

impl<S: InjectedBug, const LIES: bool> InjectedBug for WrongHints<S, LIES> {
    fn emit(&mut self, mut event: CheckEvent) -> Option<CheckEvent> {
        match &mut event {
            CheckEvent::Submitted { .. } | CheckEvent::ReadAnswered { .. } if !LIES => return None,
            CheckEvent::Submitted { request, .. } => request.sequence += 1,
            CheckEvent::ReadAnswered { index, .. } => *index = index.wrapping_mul(7_919) % 1_000,
            _ => {}
        }
        Some(event)
    }

    fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
        self.0.receive(host, from, message)
    }

    fn send(&mut self, message: Message) -> Option<Message> {
        self.0.send(message)
    }

    fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
        self.0.sync(disk, file)
    }
}

#[derive(Default)]
pub struct NoBug;

impl InjectedBug for NoBug {}

fn broken_properties<S: InjectedBug>() -> [Option<String>; 2] {
    let plan = plan(
        json!([{ "at": "10s", "lasts": "4s", "target": { "role": "head" }, "do": "power_loss" }]),
    );
    [run::<WithBug<WrongHints<S, true>>>(&plan), run::<WithBug<WrongHints<S, false>>>(&plan)]
        .map(|outcome| outcome.violation.inspect(|found| println!("{found:#?}")))
        .map(|violation| violation.map(|found| found.property))
}

#[test]
fn bad_hints_invent_no_violation() {
    assert_eq!(broken_properties::<NoBug>(), [None, None]);
}

#[test]
fn a_history_too_hard_to_check_without_hints_is_neither_passed_nor_blamed() {
    let mut plan = plan(json!([]));
    let burst = json!([{ "at": "5s", "lasts": "100ms", "rate": 60_000 }]);
    (plan.workload.clients, plan.workload.keys) = (64, 4);
    plan.workload.bursts = serde_json::from_value(burst).unwrap();
    let found = run::<WithBug<WrongHints<NoBug, false>>>(&plan).violation.unwrap();
    assert_eq!((&*found.property, &*found.symptom), ("unsupported", "history too hard"));
}

#[test]
fn bad_hints_hide_no_stale_read() {
    assert_eq!(broken_properties::<CachesReads>().map(Option::unwrap), ["linearizability"; 2]);
}

#[test]
fn bad_hints_hide_no_missing_sync() {
    assert_eq!(broken_properties::<SkipsSync>().map(Option::unwrap), ["durability"; 2]);
}

/// Says of one successful transfer in twenty that it was refused.
#[derive(Default)]
struct DeniesTransfers(u32);

impl InjectedBug for DeniesTransfers {
    fn reply(&mut self, bytes: &mut Vec<u8>) {
        for at in 0..bytes.len() {
            if bytes[at..].starts_with(b":1\r\n") {
                self.0 += 1;
                bytes[at + 1] -= u8::from(self.0.is_multiple_of(20));
            }
        }
    }
}

#[test]
fn wrong_transfers_are_a_violation_although_there_are_too_many_at_once_to_search() {
    let mut plan = plan(json!([]));
    let burst = json!([{ "at": "5s", "lasts": "100ms", "rate": 20_000 }]);
    (plan.workload.clients, plan.workload.keys, plan.workload.rate) = (64, 4, 0);
    plan.workload.bursts = serde_json::from_value(burst).unwrap();
    plan.workload.mix = [("transfer".into(), 1)].into();
    plan.settings.insert("transfer_ids".into(), 100);
    let found = run::<WithBug<DeniesTransfers>>(&plan).violation.unwrap();
    assert_eq!(found.property, "linearizability", "{found:#?}");
    assert!(found.summary.contains(", but "), "{found:#?}");
}
