//! Injected bugs that only clients of some shape can show.

use super::{fires, with};
use crate::injected_bug::{Inbox, InjectedBug};
use crate::plan;
use chainkv_core::Message;
use reprise::plan::Plan;
use reprise::{ConnId, Disk, File, Host, NodeId, Span};
use serde_json::{Value, json};
use std::sync::Arc;

/// Eight long values are written. At 3 s, one client sends node 2 a pipeline of reads and writes.
fn pipeline(depth: u32, reads_after: Option<&str>, faults: &[Value]) -> Plan {
    let once = |at: &str, depth: u32, writes_percent: u32, reads_after: Option<&str>| {
        let shape = json!({
            "clients": 1, "depth": depth, "keys": 8, "value_bytes": 60_000, "node": 2,
            "writes_percent": writes_percent, "reads_after": reads_after,
        });
        json!({ "at": at, "lasts": "100ms", "rate": 10, "shape": shape })
    };
    let mut plan = plan(faults.into());
    let bursts = json!([once("0s", 8, 100, None), once("3s", depth, 50, reads_after)]);
    (plan.calm_at, plan.workload.rate) = (Span::secs(15), 10);
    plan.workload.bursts = serde_json::from_value(bursts).unwrap();
    with(plan, &[("unread_bytes", 1)])
}

fn fault(at: &str, nodes: &[u8], action: Value) -> Value {
    json!({ "at": at, "lasts": "11s", "target": { "nodes": nodes }, "do": action })
}

#[test]
fn a_node_must_read_on_from_a_client_that_sends_all_before_it_reads() {
    /// It lets a client's input in again only once that has read all its replies.
    #[derive(Default)]
    struct WaitsForItsClient(Option<ConnId>);
    impl InjectedBug for WaitsForItsClient {
        fn set_reading(&mut self, host: &mut dyn Host, conn: ConnId, reading: bool) {
            match reading && host.unsent(conn) > 0 {
                true => self.0 = Some(conn),
                false => host.set_reading(conn, reading),
            }
        }
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            if let Some(conn) = self.0.take() {
                self.set_reading(host, conn, true);
            }
            vec![(from, message)]
        }
    }
    fires::<WaitsForItsClient>(&pipeline(100, Some("0s"), &[]), "replies", "a long pipeline dead");
}

#[test]
fn a_planned_stop_must_deliver_what_a_slow_reader_is_owed() {
    #[derive(Default)]
    struct ForgetsOutput;
    impl InjectedBug for ForgetsOutput {
        const SEES_UNSENT: bool = false;
    }
    let slow =
        json!({ "throttle_clients": { "bytes_per_second": 200_000, "per_million": 1_000_000 } });
    let faults = [fault("3s", &[2], slow), fault("3.5s", &[2], json!("terminate"))];
    fires::<ForgetsOutput>(&pipeline(20, None, &faults), "replies", "a planned stop leaves");
}

#[test]
fn a_planned_stop_without_a_chain_must_end_in_five_seconds() {
    #[derive(Default)]
    struct Dawdles;
    impl InjectedBug for Dawdles {
        fn clock_percents(&self) -> (u64, i64) {
            (70, 70)
        }
    }
    let faults = [fault("4s", &[0, 1, 3], json!("crash")), fault("5s", &[2], json!("terminate"))];
    let mut plan = pipeline(1, None, &faults);
    plan.report.properties = vec!["availability".into()];
    fires::<Dawdles>(&plan, "availability", "a planned stop takes too long");
}

#[test]
fn a_refusal_needs_a_reason() {
    edits_replies!(Refuses, |bytes| {
        if bytes == b"$-1\r\n" {
            *bytes = b"-UNAVAILABLE not now\r\n".into();
        }
    });
    fires::<Refuses>(&pipeline(1, None, &[]), "replies", "a client is refused for no reason");
}

#[test]
fn an_idle_client_must_not_be_cut_off() {
    #[derive(Default)]
    struct HangsUp(u32);
    impl InjectedBug for HangsUp {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            self.0 += u32::from(matches!(message, Message::Heartbeat { .. }));
            (0..99).filter(|_| self.0 == 100).for_each(|conn| host.close(reprise::ConnId(conn)));
            vec![(from, message)]
        }
    }
    let mut plan = pipeline(0, None, &[]);
    plan.workload.rate = 0;
    fires::<HangsUp>(&plan, "replies", "a client is cut off for no reason");
}

#[test]
fn a_narrow_link_must_not_be_filled_with_copies() {
    #[derive(Default)]
    struct Repeats;
    impl InjectedBug for Repeats {
        fn copies(&mut self, message: &Message) -> usize {
            if matches!(message, Message::Submit { .. }) { 5 } else { 1 }
        }
    }
    let thin = fault("2s", &[2], json!({ "throttle": { "bytes_per_second": 2_000_000 } }));
    fires::<Repeats>(&pipeline(4, None, &[thin]), "efficiency", "repeats flood a narrow link");
}

#[test]
fn files_must_not_stay_open() {
    #[derive(Default)]
    struct KeepsFiles(Vec<Arc<dyn File>>);
    impl InjectedBug for KeepsFiles {
        fn sync(&mut self, _: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            self.0.push(file.clone());
            file.clone()
        }
    }
    let plan = with(plan(json!([])), &[("segment_bytes", 1_024), ("checkpoint_bytes", 2_048)]);
    fires::<KeepsFiles>(&plan, "resource_limits", "too many files are open");
}
