//! Injected bugs that `linearizability` must catch.

use super::{fires, quiet};
use crate::injected_bug::{Inbox, InjectedBug};
use chainkv_core::{Message, ReadId};
use reprise::{Host, NodeId};
use std::collections::BTreeMap;

/// The gateway answers every tenth read as it first answered the same question.
#[derive(Default)]
pub struct CachesReads {
    asked: BTreeMap<ReadId, Vec<u8>>,
    answers: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl InjectedBug for CachesReads {
    fn send(&mut self, message: Message) -> Option<Message> {
        if let Message::Read { read, commands, .. } = &message {
            self.asked.insert(*read, commands.clone());
        }
        Some(message)
    }

    fn receive(&mut self, _: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
        if let Message::ReadDone { read, replies, .. } = &mut message {
            let first = self.answers.entry(self.asked[read].clone()).or_insert(replies.clone());
            if read.number % 10 == 0 {
                *replies = first.clone();
            }
        }
        vec![(from, message)]
    }
}

#[test]
fn linearizability_catches_a_cached_read() {
    let violation = fires::<CachesReads>(&quiet(), "linearizability", "stale read");
    assert!((2..=6).contains(&violation.evidence.len()) && violation.at.is_some());
}

#[test]
fn an_ignored_stale_read_does_not_hide_a_refused_write() {
    #[derive(Default)]
    struct Both(CachesReads, u32);
    impl InjectedBug for Both {
        fn send(&mut self, message: Message) -> Option<Message> {
            self.0.send(message)
        }

        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            self.0.receive(host, from, message)
        }

        fn reply(&mut self, bytes: &mut Vec<u8>) {
            self.1 += 1;
            if self.1 > 100 && bytes.len() == 7 && bytes.starts_with(b":") && bytes[4] == b'7' {
                *bytes = b"-UNAVAILABLE\r\n".into();
            }
        }
    }
    let mut plan = quiet();
    plan.report.properties = vec!["linearizability".into()];
    while let Some(found) = crate::run::<crate::injected_bug::WithBug<Both>>(&plan).violation {
        let (property, symptom) = (found.property, found.symptom);
        plan.report.ignore.push(reprise::plan::IgnoredSymptom { property, symptom });
    }
    let later = &plan.report.ignore[1..];
    assert!(later.iter().any(|it| it.symptom == "refused write took effect"), "{:?}", plan.report);
}

#[test]
fn linearizability_catches_a_refusal_of_a_write_that_took_effect() {
    edits_replies!(RefusesAppliedWrites, |bytes| {
        if bytes.len() == 7 && bytes.starts_with(b":") && bytes[4] == b'7' {
            *bytes = b"-UNAVAILABLE\r\n".into();
        }
    });
    fires::<RefusesAppliedWrites>(&quiet(), "linearizability", "refused write took effect");
}

#[test]
fn it_does_so_among_more_increments_of_unknown_outcome_than_a_search_can_order() {
    edits_replies!(RefusesAmongUnknowns, |bytes| {
        if (6..=10).contains(&bytes.len()) && bytes.starts_with(b":") {
            match bytes[4] {
                b'7' => *bytes = b"-UNAVAILABLE\r\n".into(),
                _ => *bytes = b"-UNKNOWN\r\n".into(),
            }
        }
    });
    let mut plan = quiet();
    let burst = serde_json::json!([{ "at": "2s", "lasts": "100ms", "rate": 20_000 }]);
    (plan.workload.clients, plan.workload.keys, plan.workload.rate) = (64, 4, 1);
    plan.workload.mix = serde_json::from_value(serde_json::json!({ "increment": 1 })).unwrap();
    plan.workload.bursts = serde_json::from_value(burst).unwrap();
    let found =
        fires::<RefusesAmongUnknowns>(&plan, "linearizability", "refused write took effect");
    assert!(found.summary.contains("committed and executed"), "{}", found.summary);
}

#[test]
fn a_plan_that_reports_only_what_clients_see_has_the_same_trace_and_still_finds_a_stale_read() {
    let mut plan = quiet();
    let with_all_checks = crate::run::<chainkv_sim::ChainKv>(&plan).trace_hash;
    plan.report.properties = vec!["linearizability".into(), "liveness".into()];
    assert_eq!(crate::run::<chainkv_sim::ChainKv>(&plan).trace_hash, with_all_checks);
    fires::<CachesReads>(&plan, "linearizability", "");
}
