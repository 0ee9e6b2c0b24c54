use crate::lab::{Story, Toy, plan, tell};
use crate::say;
use reprise_host::{Event, File, Host, Node, NodeId, Span, TimerId};
use serde_json::{Value, json};
use std::sync::Arc;

const PAGES: u64 = 16;

/// Reads a file from end to end every 500 ms, in a handler or in a job, and says how long it took.
struct Reader<const IN_JOB: bool> {
    file: Arc<dyn File>,
    began: Span,
}

impl<const IN_JOB: bool> Toy for Reader<IN_JOB> {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        let disk = host.disk();
        let file = disk.open("data").unwrap_or_else(|_| {
            let file = disk.create("data").unwrap();
            file.write(0, &[1; PAGES as usize * 4096]).unwrap();
            file.sync().and_then(|()| disk.sync()).unwrap();
            file
        });
        host.set_timer(TimerId(0), Span::millis(500));
        Some(Reader { file, began: Span::ZERO })
    }
}

impl<const IN_JOB: bool> Node for Reader<IN_JOB> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Event::Timer(timer) = event {
            host.set_timer(timer, Span::millis(500));
            self.began = host.now().0;
            let file = self.file.clone();
            let read = move || (0..PAGES).for_each(|at| file.read(at * 4096, &mut [0; 9]).unwrap());
            if IN_JOB {
                return host.spawn(Box::new(move |_| {
                    read();
                    Box::new(())
                }));
            }
            read();
        }
        let took = host.now().0.saturating_sub(self.began);
        say!(host, "took {}", took.as_micros() / 1_000);
    }
}

/// A read from the device takes 1 ms at the least, and a job next to nothing.
fn story<const IN_JOB: bool>(page_cache_bytes: u64, faults: Value) -> Story {
    let mut plan = plan(faults);
    let settings =
        [("read_latency_us", 2_000), ("job_latency_us", 1), ("page_cache_bytes", page_cache_bytes)];
    plan.settings.extend(settings.map(|(name, value)| (name.into(), value)));
    tell::<Reader<IN_JOB>>(&plan)
}

fn millis(story: &Story, node: u8) -> Vec<i64> {
    story.numbers(node, "took").into_iter().map(|(_, millis)| millis).collect()
}

#[test]
fn reads_wait_when_the_page_cache_is_too_small_in_handlers_and_in_jobs() {
    for story in [story::<false>(4096, json!([])), story::<true>(4096, json!([]))] {
        assert!(millis(&story, 0).iter().min().is_some_and(|&least| least >= PAGES as i64));
    }
}

#[test]
fn the_page_cache_outlives_a_process_but_not_a_loss_of_power() {
    let faults = json!([
        { "at": "2s", "lasts": "10ms", "target": { "nodes": [0] }, "do": "crash" },
        { "at": "2s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "power_loss" },
    ]);
    let story = story::<false>(1 << 26, faults);
    let slow = |node| millis(&story, node).into_iter().filter(|&millis| millis > 0).count();
    assert_eq!([slow(0), slow(1), slow(2)], [0, 1, 0]);
}

#[test]
fn a_stalled_disk_holds_up_only_the_reads_that_need_it() {
    let stall = json!([{ "at": "1s", "lasts": "2s", "target": "all", "do": "disk_stall" }]);
    let longest = |cache| millis(&story::<false>(cache, stall.clone()), 0).into_iter().max();
    assert!(longest(4096) > Some(1_000) && longest(1 << 26) == Some(0));
}
