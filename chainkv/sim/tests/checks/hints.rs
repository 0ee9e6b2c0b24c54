//! Hints only make the checks faster. Wrong or missing ones change no verdict.

use crate::firing::{CachesReads, SkipsSync};
use crate::saboteur::{Sabotage, Sabotaged};
use crate::{plan, run};
use chainkv_core::{Fact, Message};
use reprise::{Disk, File, Host, NodeId};
use serde_json::json;
use std::sync::Arc;

/// Another sabotage, with hints that are wrong if `LIES`, and otherwise missing.
#[derive(Default)]
struct Misleads<S, const LIES: bool>(S);

impl<S: Sabotage, const LIES: bool> Sabotage for Misleads<S, LIES> {
    fn announce(&mut self, mut fact: Fact) -> Option<Fact> {
        match &mut fact {
            Fact::Submitted { .. } | Fact::ReadAnswered { .. } if !LIES => return None,
            Fact::Submitted { request, .. } => request.sequence += 1,
            Fact::ReadAnswered { index, .. } => *index = index.wrapping_mul(7_919) % 1_000,
            _ => {}
        }
        Some(fact)
    }

    fn receive(
        &mut self,
        host: &mut dyn Host,
        from: NodeId,
        message: Message,
    ) -> Vec<(NodeId, Message)> {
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
pub struct Honest;

impl Sabotage for Honest {}

fn broken_properties<S: Sabotage>() -> [Option<String>; 2] {
    let plan = plan(
        json!([{ "at": "10s", "lasts": "4s", "target": { "role": "head" }, "do": "power_loss" }]),
    );
    [run::<Sabotaged<Misleads<S, true>>>(&plan), run::<Sabotaged<Misleads<S, false>>>(&plan)]
        .map(|outcome| outcome.violation.inspect(|found| println!("{found:#?}")))
        .map(|violation| violation.map(|found| found.property))
}

#[test]
fn bad_hints_invent_no_violation() {
    assert_eq!(broken_properties::<Honest>(), [None, None]);
}

#[test]
fn bad_hints_hide_no_stale_read() {
    assert_eq!(broken_properties::<CachesReads>().map(Option::unwrap), ["linearizability"; 2]);
}

#[test]
fn bad_hints_hide_no_missing_sync() {
    assert_eq!(broken_properties::<SkipsSync>().map(Option::unwrap), ["durability"; 2]);
}
