//! Damage that no client's read would meet is found and mended, on one node at a time.

use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{run, written_once};
use chainkv_core::{CheckEvent, Message};
use reprise::{Disk, Host, NodeId};
use serde_json::json;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The nodes that have yet to rot, and how the name of the file begins.
static VICTIMS: Mutex<(Vec<u8>, &'static str)> = Mutex::new((Vec::new(), ""));
static MENDED: AtomicUsize = AtomicUsize::new(0);
static FEWEST_MEMBERS: AtomicUsize = AtomicUsize::new(0);
/// Held by the test that is using those.
static TURN: Mutex<()> = Mutex::new(());

#[derive(Default)]
struct Rots {
    me: u8,
    heartbeats: u32,
}

impl InjectedBug for Rots {
    fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
        self.me = me.0;
    }

    /// After about 15 s, it changes the largest such file. The next checkpoint is far off by then.
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
        self.heartbeats += u32::from(matches!(message, Message::Heartbeat { .. }));
        let (victims, prefix) = VICTIMS.lock().unwrap().clone();
        if self.heartbeats == 120 && victims.contains(&self.me) {
            VICTIMS.lock().unwrap().0.retain(|&node| node != self.me);
            host.spawn_io(Box::new(move |host| {
                let (disk, mut byte) = (host.disk(), [0]);
                let names = disk.list().unwrap().into_iter().filter(|it| it.starts_with(prefix));
                let files = names.map(|name| disk.open(&name).unwrap());
                let file = files.max_by_key(|file| file.size().unwrap()).unwrap();
                let at = file.size().unwrap() - 20;
                file.read(at, &mut byte).unwrap();
                file.write(at, &[!byte[0]]).and_then(|()| file.sync()).unwrap();
                Box::new(())
            }));
        }
        vec![(from, message)]
    }

    /// The checks know of no fault that would explain the damage, so they are not told of it.
    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        match &event {
            CheckEvent::ChainStarted(chain) => {
                _ = FEWEST_MEMBERS.fetch_min(chain.members.len(), Relaxed)
            }
            CheckEvent::DamageFound => {
                MENDED.fetch_add(usize::from(self.heartbeats == 0), Relaxed);
                return None;
            }
            CheckEvent::LeavesToMend => return None,
            _ => {}
        }
        Some(event)
    }
}

/// Gives how many nodes set their data aside, and the shortest chain.
fn rot(victims: &[u8], prefix: &'static str, scrub_ms: u64) -> (usize, usize) {
    let _turn = TURN.lock().unwrap();
    *VICTIMS.lock().unwrap() = (victims.into(), prefix);
    FEWEST_MEMBERS.store(5, Relaxed);
    let mut plan = written_once(json!([]));
    plan.report.properties = vec!["linearizability".into(), "liveness".into()];
    plan.settings.extend([("scrub_ms".into(), scrub_ms), ("segment_bytes".into(), 1 << 20)]);
    assert_eq!(run::<WithBug<Rots>>(&plan).violation, None);
    (MENDED.swap(0, Relaxed), FEWEST_MEMBERS.load(Relaxed))
}

#[test]
fn four_nodes_that_rot_together_are_mended_one_at_a_time() {
    for prefix in ["table.", "state", "log."] {
        assert_eq!(rot(&[0, 1, 3, 4], prefix, 1_000), (4, 4), "{prefix}");
    }
}

#[test]
fn without_a_scrub_nobody_notices() {
    assert_eq!(rot(&[0, 1, 3, 4], "state", 0), (0, 5));
}

#[test]
fn no_node_gives_its_data_up_if_all_are_damaged() {
    assert_eq!(rot(&[0, 1, 2, 3, 4], "state", 1_000), (0, 5));
}

#[test]
fn two_nodes_that_rot_again_and_again_cost_the_chain_no_sound_member() {
    let fault = |round: u64| {
        let at = format!("{}s", 20 + 40 * round);
        json!({ "at": at, "lasts": "0s", "target": { "nodes": [1, 3] }, "do": "misdirected_write" })
    };
    let mut plan = written_once((0..10).map(fault).collect());
    (plan.calm_at, plan.workload.rate) = (reprise::Span::secs(430), 10);
    plan.settings.extend([("scrub_ms".into(), 20_000), ("segment_bytes".into(), 1 << 20)]);
    let outcome = run::<chainkv_sim::ChainKv>(&plan);
    assert_eq!(outcome.violation, None);
    assert!(outcome.stats["exits"] >= 10, "{:?}", outcome.stats);
}
