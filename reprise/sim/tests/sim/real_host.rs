//! The simulated host is as unkind as the real one, and no more.

use crate::lab::{Story, Toy, ms, plan, tell};
use crate::say;
use reprise_host::{Event, File, Host, Node, NodeId, TimerId};
use reprise_plan::{Plan, Seed};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Arc;

fn under_many_lucks<T: Toy>(faults: Value) -> impl Iterator<Item = Story> {
    (0..20).map(move |luck| tell::<T>(&Plan { luck: Seed(luck), ..plan(faults.clone()) }))
}

/// Appends two records in the background, each at the file's size. It says that size once
/// both are synced.
struct Appender(Arc<dyn File>, u32);

impl Toy for Appender {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        let file = host.disk().open_or_create("log").unwrap();
        host.set_timer(TimerId(0), ms(100));
        Some(Appender(file, 0))
    }
}

impl Node for Appender {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Event::Timer(_) = event {
            (0..2).for_each(|it| host.write_and_sync(&self.0, self.0.size().unwrap(), b"x", it));
        } else if std::mem::replace(&mut self.1, 1) == 1 {
            say!(host, "kept {}", self.0.size().unwrap());
        }
    }
}

#[test]
fn a_background_write_may_be_made_after_the_handlers_next_call() {
    let sizes = under_many_lucks::<Appender>(json!([])).map(|it| it.numbers(0, "kept")[0].1);
    assert_eq!(BTreeSet::from_iter(sizes), [1, 2].into());
}

/// Does its work every 100 ms.
struct Worker<const WORK: u8>;

const NAMES: u8 = 0;
const RETRIES: u8 = 1;
const SAVES: u8 = 2;
const EXITS: u8 = 3;
const HAS_WORK_IN_FLIGHT: u8 = 4;

impl<const WORK: u8> Toy for Worker<WORK> {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        host.set_timer(TimerId(0), ms(100));
        Some(Worker)
    }
}

impl<const WORK: u8> Node for Worker<WORK> {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let disk = host.disk();
        match WORK {
            NAMES => {
                let names = ["wal/1", "", ".", "..", "a\0", &"k".repeat(256), &"k".repeat(255)];
                disk.create("old").unwrap();
                let is_taken =
                    |it: &&&str| disk.create(it).is_ok() || disk.rename("old", it).is_ok();
                say!(host, "took {}", names.iter().filter(is_taken).count());
            }
            RETRIES => {
                let first = disk.create("log").unwrap();
                let files = [first.clone(), first, disk.open("log").unwrap()];
                let synced = files.map(|it| it.write(0, b"x").and_then(|()| it.sync()).is_ok());
                say!(host, "synced {synced:?}");
            }
            SAVES => disk.create("state").unwrap().sync().unwrap(),
            EXITS => {
                host.exit(format_args!("as planned"));
                unreachable!("the process has ended");
            }
            _ => {}
        }
        let wall = host.wall_time().0;
        say!(host, "wall {wall}");
        host.set_timer(TimerId(0), ms(100));
    }
}

impl<const WORK: u8> Drop for Worker<WORK> {
    fn drop(&mut self) {
        assert_ne!(WORK, HAS_WORK_IN_FLIGHT);
    }
}

#[test]
fn names_that_a_real_directory_refuses_are_refused() {
    assert_eq!(tell::<Worker<NAMES>>(&plan(json!([]))).numbers(0, "took")[0].1, 1);
}

#[test]
fn a_handle_whose_sync_has_failed_fails_every_later_one() {
    let failure = json!([{ "at": "50ms", "target": "all", "do": "sync_failure" }]);
    let story = tell::<Worker<RETRIES>>(&plan(failure));
    assert_eq!(story.said(0, "synced")[0].1, "[false, false, false]");
}

/// Syncs a file twice through one handle, then through another that was open, and then through a
/// new one. Last it syncs another file.
struct Retrier<const IN_BACKGROUND: bool>([Arc<dyn File>; 3]);

impl<const IN_BACKGROUND: bool> Toy for Retrier<IN_BACKGROUND> {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        let files = ["log", "log", "other"].map(|name| host.disk().open_or_create(name).unwrap());
        files[0].write(0, b"x").unwrap();
        host.set_timer(TimerId(0), ms(100));
        Some(Retrier(files))
    }
}

impl<const IN_BACKGROUND: bool> Node for Retrier<IN_BACKGROUND> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let token = if let Event::Synced { token, result } = event {
            say!(host, "synced {}", result.is_ok());
            token + 1
        } else {
            0
        };
        let [first, spare, other] = self.0.clone();
        let file = match token {
            0 | 1 => first,
            2 => spare,
            3 => host.disk().open("log").unwrap(),
            4 => other,
            _ => return,
        };
        if IN_BACKGROUND {
            host.sync(&file, token);
        } else {
            self.handle(host, Event::Synced { token, result: file.sync() });
        }
    }
}

fn retries<const IN_BACKGROUND: bool>() -> Vec<bool> {
    let failure = json!([{ "at": "50ms", "target": "all", "do": "sync_failure" }]);
    let story = tell::<Retrier<IN_BACKGROUND>>(&plan(failure));
    story.said(0, "synced").iter().map(|it| it.1 == "true").collect()
}

#[test]
fn a_failed_sync_fails_every_handle_that_had_the_file_open() {
    assert_eq!([retries::<false>(), retries::<true>()], [[false, false, false, true, true]; 2]);
}

#[test]
fn a_panic_after_exit_only_ends_the_handler() {
    assert!(tell::<Worker<EXITS>>(&plan(json!([]))).outcome.stats["exits"] > 3);
}

#[test]
fn a_dead_processs_destructor_is_not_judged() {
    let cut = json!([{ "at": "1s", "lasts": "1s", "target": "all", "do": "power_loss" }]);
    assert_eq!(tell::<Worker<HAS_WORK_IN_FLIGHT>>(&plan(cut)).outcome.stats["crashes"], 3);
}

#[test]
fn a_kill_waits_for_its_call_beside_another_and_through_a_restart() {
    let kill = |at, crash_point| json!({ "at": at, "lasts": "10ms", "target": { "nodes": [0] }, "do": "crash", "crash_point": crash_point });
    let first = kill("1s", json!({ "before": "sync state", "skip": 10 }));
    for (second, crashes) in [(json!({ "before": "sync another" }), 1), (json!({}), 2)] {
        let story = tell::<Worker<SAVES>>(&plan(json!([first, kill("1.25s", second)])));
        assert_eq!(story.outcome.stats["crashes"], crashes);
    }
}

#[test]
fn a_stop_just_before_the_calm_leaves_no_clock_wrong_in_it() {
    for stop in ["suspend", "freeze"] {
        let story = tell::<Worker<SAVES>>(&plan(json!([
            { "at": "1s", "lasts": "3s", "target": "all", "do": { "clock_break": { "micros": 3_600_000_000_u64 } } },
            { "at": "3.7s", "lasts": "200ms", "target": "all", "do": stop },
        ])));
        let readings = story.numbers(0, "wall");
        let error = |&(at, wall): &(reprise_host::Span, i64)| wall - at.as_micros() as i64;
        let in_calm = readings.iter().find(|(at, _)| *at > ms(4_000)).unwrap();
        assert!(error(in_calm).abs_diff(error(&readings[0])) < 100_000, "{stop}");
    }
}
