//! Flaws that show only when something runs short. A hunt finds each with its own kind of fault and
//! with no other, and passes the toy that lacks the flaw.

use crate::lab::{Lab, NODES, Toy, hunt, ms};
use reprise::{ClientEvent, Clients, Inspector, Observation};
use reprise_host::{ConnId, DiskError, Event, File, Host, Instant, Node, NodeId, TimerId};
use reprise_plan::{FaultKind, Violation};
use std::sync::Arc;

/// What a node does ten times a second. It emits when it has broken its promise.
trait Chore: Default + 'static {
    /// The faults under which it promises nothing.
    const EXCUSES: &[FaultKind] = &[];

    fn tick(&mut self, host: &mut dyn Host, next: NodeId, is_flawed: bool);

    fn handle(&mut self, _host: &mut dyn Host, _event: Event<'_>) {}
}

struct Doer<C, const FLAWED: bool>(C, NodeId);

impl<C: Chore, const FLAWED: bool> Toy for Doer<C, FLAWED> {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        host.set_timer(TimerId(0), ms(100));
        Some(Doer(C::default(), NodeId((node.0 + 1) % NODES)))
    }

    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        if let ClientEvent::Start = event {
            (0..NODES).for_each(|node| _ = clients.connect(node.into(), NodeId(node)));
        }
    }

    fn observe(world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let is_excused =
            || world.fired_faults().iter().any(|it| C::EXCUSES.contains(&it.action.kind()));
        match seen {
            Observation::Emitted { .. } if !is_excused() => Err(Violation::new("unbroken", "", "")),
            _ => Ok(()),
        }
    }
}

impl<C: Chore, const FLAWED: bool> Node for Doer<C, FLAWED> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Timer(TimerId(0)) = event else { return self.0.handle(host, event) };
        self.0.tick(host, self.1, FLAWED);
        host.set_timer(TimerId(0), ms(100));
    }
}

/// `with` and `without` are lines of a profile.
fn is_found_only<C: Chore>(with: &str, without: &str) {
    assert!(hunt::<Lab<Doer<C, true>>>(with, 5_000).is_some(), "the flaw was missed");
    assert_eq!(hunt::<Lab<Doer<C, true>>>(without, 5_000), None);
    assert_eq!(hunt::<Lab<Doer<C, false>>>(with, 5_000), None);
}

/// Emits at the fifth miss in a row, which is more than a pause or a stall explains.
#[derive(Default)]
struct Misses(u32);

impl Misses {
    fn count(&mut self, host: &mut dyn Host, is_miss: bool) {
        self.0 = if is_miss { self.0 + 1 } else { 0 };
        if self.0 == 5 {
            host.emit(&());
        }
    }
}

/// Promises to keep its queue to a peer short. The flaw is to send whatever the backlog.
#[derive(Default)]
struct Copier;

impl Chore for Copier {
    fn tick(&mut self, host: &mut dyn Host, next: NodeId, is_flawed: bool) {
        if is_flawed || host.backlog(next) == 0 {
            host.send(next, &[0; 8_000]);
        }
        if host.backlog(next) > 20_000 {
            host.emit(&());
        }
    }
}

#[test]
fn a_queue_to_a_peer_that_has_no_bound() {
    is_found_only::<Copier>("", "faults.throttle.percent = 0");
}

/// The same for its clients.
#[derive(Default)]
struct Publisher(Vec<ConnId>);

impl Chore for Publisher {
    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        for &conn in &self.0 {
            if is_flawed || host.unsent(conn) == 0 {
                host.write(conn, &[0; 8_000]);
            }
            if host.unsent(conn) > 20_000 {
                host.emit(&());
            }
        }
    }

    fn handle(&mut self, _: &mut dyn Host, event: Event<'_>) {
        if let Event::Opened(conn) = event {
            self.0.push(conn);
        }
    }
}

#[test]
fn a_queue_to_a_client_that_has_no_bound() {
    is_found_only::<Publisher>("", "faults.throttle_clients.percent = 0");
}

/// Promises that a link which carries every heartbeat carries data too. The flaw is that heartbeats
/// are not padded to the length of the data.
#[derive(Default)]
struct Prober {
    sent: u8,
    heard: u8,
    beats_without_data: u32,
}

impl Chore for Prober {
    const EXCUSES: &[FaultKind] = &[FaultKind::Corrupt];

    fn tick(&mut self, host: &mut dyn Host, next: NodeId, is_flawed: bool) {
        for _ in 0..4 {
            self.sent = self.sent.wrapping_add(1);
            let padding = vec![0; if is_flawed { 1 } else { 1_598 }];
            host.send(next, &[&[1, self.sent], &padding[..]].concat());
            host.send(next, &[0; 1_600]);
        }
    }

    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Message { bytes: &[is_beat, number, ..], .. } = event else { return };
        let is_next =
            is_beat == 1 && std::mem::replace(&mut self.heard, number).wrapping_add(1) == number;
        self.beats_without_data = if is_next { self.beats_without_data + 1 } else { 0 };
        if self.beats_without_data == 16 {
            host.emit(&());
        }
    }
}

#[test]
fn heartbeats_that_pass_where_data_does_not() {
    is_found_only::<Prober>("", "faults.loss.longer_than = 0");
}

/// Promises to finish ten steps within 50 ms. The flaw is to take an event for each.
#[derive(Default)]
struct Stepper {
    /// When the round began, and the steps that are left.
    round: Option<(Instant, u32)>,
    misses: Misses,
}

impl Chore for Stepper {
    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        if self.round.is_none() {
            self.round = Some((host.now(), if is_flawed { 10 } else { 0 }));
            self.handle(host, Event::Timer(TimerId(1)));
        }
    }

    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let (Event::Timer(timer), Some((began, left))) = (event, self.round) else { return };
        self.round = left.checked_sub(1).map(|left| (began, left));
        if left > 0 {
            return host.set_timer(timer, ms(0));
        }
        let is_late = host.now().since(began) > ms(50);
        self.misses.count(host, is_late);
    }
}

#[test]
fn work_that_takes_too_many_events() {
    is_found_only::<Stepper>("", "faults.cpu_slow.percent = 0");
}

/// Promises that its handlers are quick. The flaw is to read in one, trusting the page cache.
#[derive(Default)]
struct Reader(Misses);

impl Chore for Reader {
    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        let Ok(file) = host.disk().open_or_create("index") else { return };
        let _ = file.write(0, b"x");
        let (began, read) = (host.now(), move || file.read(0, &mut [0]));
        if is_flawed {
            _ = read()
        } else {
            host.spawn_io(Box::new(move |_| Box::new(read())))
        }
        let is_late = host.now().since(began) > ms(5);
        self.0.count(host, is_late);
    }
}

#[test]
fn a_handler_that_trusts_the_page_cache() {
    is_found_only::<Reader>("", "faults.read_slow.percent = 0");
}

/// Promises quick commits unless syncs are slow. The flaw is to rewrite all its state for each.
#[derive(Default)]
struct Committer(Misses);

impl Chore for Committer {
    const EXCUSES: &[FaultKind] = &[FaultKind::DiskSlow, FaultKind::DiskStall];

    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        let Ok(file) = host.disk().open_or_create("state") else { return };
        let began = host.now();
        let _ =
            file.write(0, &vec![0; if is_flawed { 12_000 } else { 10 }]).and_then(|()| file.sync());
        let is_late = host.now().since(began) > ms(30);
        self.0.count(host, is_late);
    }
}

#[test]
fn commits_that_write_too_much() {
    is_found_only::<Committer>("", "faults.throttle_disk.percent = 0");
}

/// Promises whole records. The flaw is to count on room for a body once its header has fitted.
#[derive(Default)]
struct Appender;

impl Chore for Appender {
    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        let Ok(file) = host.disk().open_or_create("log") else { return };
        let Ok(end) = file.size() else { return };
        let room = if is_flawed { 1 } else { 500 };
        if file.resize(end + room).is_ok() && file.write(end, &[1; 500]) == Err(DiskError::Full) {
            host.emit(&());
        }
    }

    /// These can shorten the file while the disk is full, which leaves a little room too.
    const EXCUSES: &[FaultKind] =
        &[FaultKind::PowerLoss, FaultKind::Wipe, FaultKind::Rollback, FaultKind::LoadDisk];
}

#[test]
fn room_for_a_header_that_is_taken_for_room_for_a_record() {
    is_found_only::<Appender>("", "faults.disk_nearly_full.percent = 0");
}

/// Promises to need only two more descriptors than it has. The flaw is to close none.
#[derive(Default)]
struct Opener(Vec<Arc<dyn File>>);

impl Chore for Opener {
    fn tick(&mut self, host: &mut dyn Host, _: NodeId, is_flawed: bool) {
        match host.disk().open_or_create("data") {
            Ok(file) => self.0.extend(is_flawed.then_some(file)),
            Err(DiskError::Io(why)) if why == "too many open files" => host.emit(&()),
            Err(_) => {}
        }
    }
}

#[test]
fn files_that_are_never_closed() {
    is_found_only::<Opener>(
        "faults.few_descriptors = { percent = 25, spare = [2, 64] }",
        "faults.few_descriptors.percent = 0",
    );
}
