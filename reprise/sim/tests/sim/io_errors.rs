//! Every disk call can fail, wherever it comes in a handler, and a hunt reaches each.

use crate::lab::{Lab, Toy, hunt, ms, plan, tell};
use crate::say;
use crate::ticker::Ticker;
use reprise::{Inspector, Observation};
use reprise_host::{DiskError, Event, Host, Node, NodeId, TimerId};
use reprise_plan::Violation;
use serde_json::json;
use std::cell::Cell;

const CALLS: u32 = 15;

/// Makes every kind of call in one handler, and stops at an error, unless the call has the number
/// `IGNORED`.
struct Careless<const IGNORED: u32>;

impl<const IGNORED: u32> Toy for Careless<IGNORED> {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        host.set_timer(TimerId(0), ms(300));
        Some(Careless)
    }

    fn observe(_: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        match seen {
            Observation::Emitted { .. } => Err(Violation::new("unbroken", "ignored an error", "")),
            _ => Ok(()),
        }
    }
}

impl<const IGNORED: u32> Node for Careless<IGNORED> {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let (disk, made) = (host.disk(), Cell::new(0));
        fn count<T>(made: &Cell<u32>, result: Result<T, DiskError>) -> Result<T, DiskError> {
            result.inspect(|_| made.set(made.get() + 1))
        }
        let calls = || {
            let file = count(&made, disk.create("new"))?;
            for _ in 0..2 {
                count(&made, file.write(0, b"data"))?;
                count(&made, file.sync())?;
            }
            count(&made, file.resize(2))?;
            count(&made, disk.rename("new", "state"))?;
            count(&made, disk.sync())?;
            count(&made, disk.list())?;
            count(&made, disk.open("state"))?;
            count(&made, file.size())?;
            count(&made, file.drop_cache())?;
            count(&made, file.read(0, &mut [0]))?;
            count(&made, file.read(1, &mut [0]))?;
            count(&made, disk.remove("state"))
        };
        if let Err(DiskError::Io(_)) = calls() {
            say!(host, "failed {}", made.get());
            if made.get() == IGNORED {
                host.emit(&());
            }
        }
        host.set_timer(TimerId(0), ms(300));
    }
}

#[test]
fn counting_calls_fails_each_of_them_once() {
    let mut failed = Vec::new();
    for (action, calls) in [("sync_failure", 3), ("read_error", 6), ("write_error", 6)] {
        for skip in 0..calls {
            let story = tell::<Careless<CALLS>>(&plan(json!([{
                "at": "100ms", "target": "all", "do": action,
                "crash_point": { "before": "*", "skip": skip },
            }])));
            failed.extend(story.numbers(0, "failed").into_iter().map(|(_, call)| call));
        }
    }
    failed.sort_unstable();
    assert_eq!(failed, Vec::from_iter(0..CALLS.into()));
}

#[test]
fn a_named_sync_fails_in_the_background_and_after_a_restart() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "target": { "nodes": [0] }, "do": "sync_failure",
          "crash_point": { "before": "sync log", "skip": 20 } },
        { "at": "1.1s", "lasts": "1s", "target": { "nodes": [0] }, "do": "crash" },
    ])));
    let (failed_at, _) = story.outcome.faults[0].between.unwrap();
    assert!((ms(2300)..ms(2600)).contains(&failed_at) && story.outcome.stats["exits"] == 1);
}

#[test]
fn a_hunt_finds_an_error_that_is_ignored_late_in_a_handler() {
    let errors = "only_faults = ['sync_failure', 'read_error', 'write_error', 'power_loss']";
    assert!(hunt::<Lab<Careless<4>>>("", 1_000).is_some(), "the second sync of a file");
    assert!(hunt::<Lab<Careless<7>>>("", 1_000).is_some(), "the sync of the directory");
    assert!(hunt::<Lab<Careless<6>>>(errors, 1_000).is_some(), "the rename");
    assert!(hunt::<Lab<Careless<13>>>(errors, 1_000).is_some(), "the second read");
    assert_eq!(hunt::<Lab<Careless<CALLS>>>("", 1_000), None);
}
