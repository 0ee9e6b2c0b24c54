//! Kills that fall while a handler or job waits for the disk.

use crate::lab::{NODES, Story, Toy, ms, one_fault, plan, tell};
use crate::say;
use reprise_host::{Event, File, Host, Node, NodeId, TimerId, sometimes};
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// Every node ticks ten times a second. At 1 s the leader, node 0, writes a record and syncs it, in
/// a job if `IN_JOB`. At 2 s nodes 0 and 1 each hit a probe.
struct Saver<const IN_JOB: bool> {
    node: NodeId,
    file: Arc<dyn File>,
    ticks: u64,
}

impl<const IN_JOB: bool> Toy for Saver<IN_JOB> {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        let disk = host.disk();
        let old = disk.open("data").ok();
        old.iter().for_each(|file| say!(host, "recovered {}", file.size().unwrap()));
        let ticks = if old.is_some() { 100 } else { 0 };
        let file = old.unwrap_or_else(|| disk.create("data").unwrap());
        disk.sync().unwrap();
        host.set_timer(TimerId(0), ms(100));
        Some(Saver { node, file, ticks })
    }

    fn leads(&self) -> bool {
        self.node == NodeId(0)
    }
}

impl<const IN_JOB: bool> Node for Saver<IN_JOB> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Timer(timer) = event else { return say!(host, "heard") };
        say!(host, "tick");
        host.set_timer(timer, ms(100));
        self.ticks += 1;
        let file = self.file.clone();
        let save = move || file.write(0, b"record").and_then(|()| file.sync()).unwrap();
        match (self.node.0, self.ticks) {
            (0, 10) if IN_JOB => host.spawn(Box::new(move |job| {
                sometimes!(job, "saver.saves");
                save();
                Box::new(())
            })),
            (0, 10) => {
                save();
                host.send(NodeId(1), b"saved");
            }
            (0, 20) => sometimes!(host, "saver.here"),
            (1, 20) => sometimes!(host, "saver.elsewhere"),
            _ => {}
        }
    }
}

/// Ways to kill node 0 at about 2 s, so that it loses all that is unsynced.
fn power_losses() -> [Value; 5] {
    let aims = [
        json!({ "target": { "nodes": [0] } }),
        json!({ "target": { "role": "leader" } }),
        json!({ "target": "all" }),
        json!({ "target": { "nodes": [0] }, "at": "0s", "on": { "probe": "saver.elsewhere" } }),
        json!({ "target": { "role": "leader" }, "at": "0s", "on": { "probe": "saver.elsewhere" } }),
    ];
    aims.map(power_loss)
}

fn power_loss(aim: Value) -> Value {
    let mut fault =
        json!({ "at": "2s", "do": "power_loss", "crash_point": { "unsynced": ["dropped"] } });
    fault.as_object_mut().unwrap().extend(aim.as_object().unwrap().clone());
    fault
}

fn after<T: Toy>(action: &Value, lasts: &str, kill: &Value) -> Story {
    let hold_up =
        json!({ "at": "500ms", "lasts": lasts, "target": { "nodes": [0] }, "do": action });
    let mut plan = plan(json!([hold_up, kill]));
    // The tests count ticks, which a late timer or a long sync at boot would shift.
    plan.settings.extend([("timer_slack_percent".into(), 0), ("sync_tail_us".into(), 2_000)]);
    tell::<T>(&plan)
}

fn assert_record_lost(story: &Story, kill: &Value) {
    let recovered = story.numbers(0, "recovered");
    assert!(matches!(recovered[..], [(at, 0)] if at < ms(2100)), "{recovered:?} after {kill}");
    assert_eq!(story.said(1, "heard"), [], "after {kill}");
}

#[test]
fn a_stalled_sync_never_outlives_a_power_loss_however_that_is_aimed() {
    for kill in &power_losses() {
        // The longer stall lasts until the calm.
        for lasts in ["3s", "10s"] {
            assert_record_lost(&after::<Saver<false>>(&json!("disk_stall"), lasts, kill), kill);
        }
    }
}

#[test]
fn a_wipe_or_an_upgrade_cuts_a_stalled_handler_short() {
    for action in ["wipe", "upgrade"] {
        let kill = json!({ "at": "2s", "target": { "nodes": [0] }, "do": action });
        let story = after::<Saver<false>>(&json!("disk_stall"), "3s", &kill);
        assert_eq!(story.outcome.faults[1].between.unwrap().0, ms(2000), "{action}");
        assert_eq!(story.count(1, "heard", 0, 4000), 0, "{action}");
    }
}

#[test]
fn a_power_loss_cuts_a_slow_job_short_and_handlers_run_until_then() {
    for kill in &power_losses() {
        let story = after::<Saver<true>>(&json!({ "disk_slow": { "by": "2s" } }), "3s", kill);
        assert_record_lost(&story, kill);
        assert_eq!(story.count(0, "tick", 1050, 1950), 9, "before {kill}");
    }
}

/// Every node saves a record in a job, at 1 s. If `LED`, only the first node does so then. The others
/// follow at 1.5 s, or as soon as that node has seen its job begin.
struct Crowd<const LED: bool> {
    saver: Saver<true>,
    has_spawned: bool,
    has_begun: Arc<AtomicBool>,
}

impl<const LED: bool> Toy for Crowd<LED> {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        let saver = Saver::boot(node, host)?;
        Some(Crowd { has_spawned: saver.ticks > 0, saver, has_begun: Arc::default() })
    }
}

impl<const LED: bool> Node for Crowd<LED> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Saver { node, file, ticks } = &mut self.saver;
        let is_due = match event {
            Event::Timer(timer) => {
                host.set_timer(timer, ms(100));
                *ticks += 1;
                *ticks == if LED && node.0 > 0 { 15 } else { 10 }
            }
            _ => true,
        };
        if LED && node.0 == 0 && self.has_begun.load(Relaxed) {
            (1..NODES).for_each(|other| host.send(NodeId(other), b"save"));
        }
        if is_due && !std::mem::replace(&mut self.has_spawned, true) {
            let (file, has_begun) = (file.clone(), self.has_begun.clone());
            host.spawn(Box::new(move |_| {
                has_begun.store(true, Relaxed);
                Box::new(file.write(0, b"record").and_then(|()| file.sync()))
            }));
        }
    }
}

#[test]
fn a_power_loss_in_the_jobs_of_all_nodes_starts_the_run_again_once_unless_they_interact() {
    let slow =
        json!({ "at": "500ms", "lasts": "3s", "target": "all", "do": slow_by_two_seconds() });
    let plan = plan(json!([slow, power_loss(json!({ "target": "all" }))]));
    let (apart, led) = (tell::<Crowd<false>>(&plan), tell::<Crowd<true>>(&plan));
    for (story, node) in [&apart, &led].into_iter().flat_map(|it| (0..NODES).map(move |n| (it, n)))
    {
        assert!(matches!(story.numbers(node, "recovered")[..], [(_, 0)]), "node {node}");
    }
    assert_eq!((apart.restarts, led.restarts), (1, usize::from(NODES) + 1));
}

/// Every node appends a byte and syncs it, in one job after another.
struct Appender(Saver<true>);

impl Toy for Appender {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        Saver::boot(node, host).map(Appender)
    }

    fn leads(&self) -> bool {
        self.0.leads()
    }
}

impl Node for Appender {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if !matches!(event, Event::Timer(_)) {
            say!(host, "saved");
        }
        let file = self.0.file.clone();
        host.spawn_io(Box::new(move |_| {
            Box::new(file.size().and_then(|end| file.write(end, b".")).and_then(|()| file.sync()))
        }));
    }
}

#[test]
fn a_planned_kill_cuts_the_latest_of_many_slow_jobs_short() {
    let slow = json!({ "disk_slow": { "by": "200ms" } });
    let slow = json!({ "at": "50ms", "lasts": "10s", "target": "all", "do": slow });
    for kill in &power_losses()[..3] {
        let story = tell::<Appender>(&plan(json!([slow, kill])));
        let saved = story.count(0, "saved", 0, 2000) as i64;
        assert!(saved > 3 && story.numbers(0, "recovered")[0].1 == saved, "{saved} before {kill}");
        assert!(story.count(1, "saved", 2000, 3000) > 1, "after {kill}");
    }
}

#[test]
fn a_kill_that_names_its_node_seldom_starts_the_run_again_for_a_brief_job() {
    let slow = json!({ "disk_slow": { "by": "3ms" } });
    let slow = json!({ "at": "50ms", "lasts": "10s", "target": "all", "do": slow });
    let mut plan = plan(json!([slow, power_losses()[0]]));
    let (mut restarts, mut cut_short) = (0, 0);
    for luck in 0..20 {
        plan.luck.0 = luck;
        let story = tell::<Appender>(&plan);
        let unanswered =
            story.numbers(0, "recovered")[0].1 - story.count(0, "saved", 0, 2000) as i64;
        assert!(matches!(unanswered, 0 | 1), "{unanswered} with luck {luck}");
        restarts += story.restarts;
        cut_short += usize::from(unanswered == 0);
    }
    assert!(restarts <= 5 && cut_short >= 15, "{restarts} restarts, and {cut_short} cut short");
}

#[test]
#[should_panic(expected = "the run is made again for each kill")]
fn known_issue_many_kills_inside_waits_multiply_the_cost_of_a_run() {
    let slow = json!({ "disk_slow": { "by": "20ms" } });
    let mut faults = vec![json!({ "at": "50ms", "lasts": "10s", "target": "all", "do": slow })];
    faults.extend((1..=8).map(|it| {
        json!({ "at": format!("{}ms", it * 450), "lasts": "10ms", "target": { "nodes": [0] }, "do": "crash" })
    }));
    let mut plan = plan(json!(faults));
    for luck in 0..100 {
        plan.luck.0 = luck;
        let restarts = tell::<Appender>(&plan).restarts;
        assert!(restarts < 4, "the run is made again for each kill: {restarts} times");
    }
}

fn slow_by_two_seconds() -> Value {
    json!({ "disk_slow": { "by": "2s" } })
}

#[test]
fn a_slow_job_is_cut_short_even_if_the_disk_recovers_soon_after_the_kill() {
    for kill in &power_losses() {
        assert_record_lost(&after::<Saver<true>>(&slow_by_two_seconds(), "2s", kill), kill);
    }
}

#[test]
fn a_kill_inside_a_handler_cuts_a_slow_job_short_too() {
    let kill =
        power_loss(json!({ "at": "0s", "on": { "probe": "saver.here" }, "target": "prober" }));
    assert_record_lost(&after::<Saver<true>>(&slow_by_two_seconds(), "3s", &kill), &kill);
}

#[test]
fn a_timed_kill_does_not_wait_for_a_handler_while_a_job_is_under_way() {
    for luck in 0..10 {
        let mut plan = plan(json!([
            { "at": "500ms", "lasts": "3s", "target": "all", "do": slow_by_two_seconds() },
            { "at": "2s", "target": { "nodes": [0] }, "do": "power_loss" },
        ]));
        plan.luck.0 = luck;
        let story = tell::<Saver<true>>(&plan);
        assert_eq!(story.outcome.faults[1].between.unwrap().0, ms(2000), "luck {luck}");
    }
}

#[test]
fn a_job_is_cut_short_by_a_kill_that_it_set_off_itself() {
    for (delay, ticks) in [("0s", 0), ("1s", 9)] {
        for target in [json!("prober"), json!("all"), json!({ "role": "leader" })] {
            let on = json!({ "probe": "saver.saves", "delay": delay });
            let kill = power_loss(json!({ "at": "0s", "on": on, "lasts": "1s", "target": target }));
            let story = after::<Saver<true>>(&slow_by_two_seconds(), "3s", &kill);
            let recovered = story.numbers(0, "recovered");
            assert!(matches!(recovered[..], [(_, 0)]), "{recovered:?} after {kill}");
            assert_eq!(story.count(0, "tick", 1090, 1950), ticks, "before {kill}");
        }
    }
}

/// Node 0 saves in a job at 1 s. A second job, which hits a probe, follows as soon as the node has
/// seen the first begin, or else at 1.5 s.
struct SavesTwice {
    saver: Saver<true>,
    jobs: u8,
    has_begun: Arc<AtomicBool>,
}

impl Toy for SavesTwice {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        Some(SavesTwice { saver: Saver::boot(node, host)?, jobs: 0, has_begun: Arc::default() })
    }
}

impl Node for SavesTwice {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Timer(timer) = event else { return };
        host.set_timer(timer, ms(100));
        self.saver.ticks += 1;
        let is_due = match (self.saver.node.0, self.jobs) {
            (0, 0) => self.saver.ticks == 10,
            (0, 1) => self.saver.ticks == 15 || self.has_begun.load(Relaxed),
            _ => false,
        };
        if is_due {
            self.jobs += 1;
            let (file, has_begun) = (self.saver.file.clone(), self.has_begun.clone());
            host.spawn(Box::new(move |job| {
                let is_second = has_begun.swap(true, Relaxed);
                sometimes!(job, is_second, "saver.saves_again");
                Box::new(file.write(0, b"record").and_then(|()| file.sync()))
            }));
        }
    }
}

#[test]
fn a_held_job_sets_its_fault_off_at_once_if_holding_another_has_made_it_late() {
    let slow = slow_by_two_seconds();
    let on = json!({ "probe": "saver.saves_again" });
    let kill = power_loss(json!({ "target": { "nodes": [0] } }));
    let story = tell::<SavesTwice>(&plan(json!([
        { "at": "500ms", "lasts": "3s", "target": { "nodes": [0] }, "do": slow },
        { "at": "0s", "on": on, "lasts": "10ms", "target": { "nodes": [1] }, "do": "pause" },
        kill,
    ])));
    assert_record_lost(&story, &kill);
    let paused_at = story.outcome.faults[1].between.unwrap().0;
    assert!((ms(1500)..ms(1600)).contains(&paused_at), "{paused_at}");
}

/// At 1 s node 0 syncs, and only then takes the lead.
struct Usurper(bool);

impl Toy for Usurper {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Usurper> {
        if node == NodeId(0) && host.disk().open("claim").is_err() {
            host.set_timer(TimerId(0), ms(1000));
        }
        Some(Usurper(false))
    }

    fn leads(&self) -> bool {
        self.0
    }
}

impl Node for Usurper {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let (file, began) = (host.disk().create("claim").unwrap(), host.now());
        file.sync().unwrap();
        self.0 = host.now().since(began) > ms(1000);
    }
}

#[test]
fn a_kill_that_needs_the_rest_of_the_handler_waits_for_it() {
    let kill = json!({ "at": "2s", "target": { "role": "leader" }, "do": "crash" });
    let story = after::<Usurper>(&json!("disk_stall"), "3s", &kill);
    assert!(story.outcome.faults[1].between.unwrap().0 >= ms(3500));
}

/// What it does holds only if a killed handler still gets answers that a host could give.
struct Trusting;

impl Toy for Trusting {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Trusting> {
        host.set_timer(TimerId(0), ms(1500));
        Some(Trusting)
    }
}

impl Node for Trusting {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Timer(_) = event else { return };
        sometimes!(host, "trusting.begins");
        let (file, began) = (host.disk().create("gauge").unwrap(), host.now());
        for syncs in 0.. {
            assert!(syncs < 100_000, "syncs take no time");
            file.sync().unwrap();
            if host.now().since(began) > ms(20) {
                break;
            }
        }
        say!(host, "synced");
    }
}

#[test]
fn time_passes_in_the_rest_of_a_killed_handler_but_does_not_put_off_the_kill() {
    let on = json!({ "probe": "trusting.begins" });
    let story = tell::<Trusting>(&plan(json!([
        { "at": "0s", "on": on, "lasts": "10s", "target": "all", "do": "crash" },
    ])));
    assert_eq!(story.outcome.faults[0].between, Some((ms(1500), ms(1500))));
}

struct Connector;

impl Toy for Connector {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Connector> {
        if node == NodeId(0) {
            host.set_timer(TimerId(0), ms(1500));
        }
        Some(Connector)
    }
}

impl Node for Connector {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Event::Timer(_) = event {
            sometimes!(host, "connector.begins");
            let conn = host.connect(NodeId(1)).unwrap();
            assert_ne!(Some(conn), host.connect(NodeId(2)));
            assert_eq!(host.peer(conn), Some(NodeId(1)));
            for writes in 0.. {
                assert!(writes < 10_000, "the connection never fills");
                host.write(conn, &[0; 4096]);
                if host.unsent(conn) > 64 << 10 {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_killed_handler_gets_connections_that_differ_and_that_fill() {
    tell::<Connector>(&plan(json!([])));
    let on = json!({ "probe": "connector.begins" });
    let story = tell::<Connector>(&plan(
        json!([{ "at": "0s", "on": on, "target": "prober", "do": "crash" }]),
    ));
    assert_eq!(story.outcome.stats["crashes_mid_task"], 1);
}

/// At 1.5 s it makes a file and syncs the directory twice.
struct Namer;

impl Toy for Namer {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Namer> {
        host.set_timer(TimerId(0), ms(1500));
        Some(Namer)
    }
}

impl Node for Namer {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let disk = host.disk();
        disk.create("marker").unwrap();
        say!(host, "synced {:?}", [disk.sync().is_ok(), disk.sync().is_ok()]);
    }
}

#[test]
fn a_sync_failure_fails_a_sync_of_the_directory() {
    let story = tell::<Namer>(&one_fault(json!("sync_failure")));
    assert_eq!(story.said(0, "synced")[0].1, "[false, true]");
}
