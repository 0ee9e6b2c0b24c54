//! One row for each incident. Five nodes form a chain and tick together, and each row says what
//! their disks, links and checkpoints do from the first second on.

use super::*;
use crate::chain::{NodeSet, all_nodes};
use crate::message::{Counts, Traffic};
use crate::{BootId, Epoch, Member, Status};
use Slowness::{Checkpoint, Disk, Link, Processor};
use Verdict::{Evict, Healthy, Overloaded, Stalled};
use alloc::vec::Vec;

const VICTIM: NodeId = NodeId(2);
const FOREVER: u64 = 1_000_000;

/// What one node is doing at one moment.
#[derive(Clone, Copy)]
struct State {
    sync_ms: u64,
    /// Added to each message that it sends.
    delay_ms: u64,
    read_ms: u64,
    job_ms: u64,
    /// What even an empty event takes.
    event_ms: u64,
    /// The lookups under way, which are late.
    lookups: u32,
    /// Whether its dummy entries and one of its real ones are lost at each tick.
    loses_entries: bool,
    is_congested: bool,
    is_up: bool,
    hears_peers: bool,
    commits: bool,
}

const WELL: State = State {
    sync_ms: 1,
    delay_ms: 0,
    read_ms: 1,
    job_ms: 1,
    event_ms: 0,
    lookups: 0,
    loses_entries: false,
    is_congested: false,
    is_up: true,
    hears_peers: true,
    commits: true,
};

const fn syncs_in(sync_ms: u64) -> State {
    State { sync_ms, ..WELL }
}

const fn checkpoints(job_ms: u64, is_congested: bool) -> State {
    State { job_ms, is_congested, commits: false, ..WELL }
}

const fn reads_in(read_ms: u64, lookups: u32) -> State {
    State { read_ms, lookups, ..WELL }
}

const fn handles_in(event_ms: u64) -> State {
    State { event_ms, lookups: 1, ..WELL }
}

/// A node's state, by the milliseconds since the incident began.
type Script = fn(u64) -> State;

/// Node 0's verdict each time that it changes, with the milliseconds since the incident began.
fn verdicts(victim: Script, others: Script) -> Vec<(u64, Verdict)> {
    let members = all_nodes().map(|node| Member { node, boot: BootId::default() }).collect();
    let chain = Chain { epoch: Epoch::default(), members, by_voters: true };
    let mut nodes: Vec<_> = all_nodes().map(|me| Health::new(me, Settings::default())).collect();
    nodes.iter_mut().for_each(|node| node.joined(chain.clone(), Instant(Span::ZERO)));
    let (mut seen, mut sent, mut committed) = (Vec::new(), Vec::new(), 0);
    let (mut probes_end_at, mut counts) = ([[None; 2]; NODES], [Counts::default(); NODES]);
    for time in 1..=60_000_u64 {
        let now = Instant(Span::millis(time));
        let script = |node| if node == VICTIM { victim } else { others };
        let state = |node| time.checked_sub(1_000).map_or(WELL, script(node));
        committed += u64::from(all_nodes().all(|node| state(node).commits));
        for (me, node) in all_nodes().zip(&mut nodes).filter(|&(me, _)| state(me).is_up) {
            let State { sync_ms, delay_ms, read_ms, job_ms, lookups, is_congested, .. } = state(me);
            if node.syncs.age(now) >= Span::millis(sync_ms) || !node.syncs.is_running() {
                node.syncs.stop(now);
                node.syncs.start(now);
            }
            let is_tick = time % 250 == 0;
            if is_tick {
                let sample = Sample {
                    committed,
                    is_idle: false,
                    is_voter: true,
                    is_congested,
                    has_late_work: lookups > 0 || job_ms >= 250,
                    lookups,
                    ..Sample::default()
                };
                node.tick(now, sample);
                [now, now + Span::millis(state(me).event_ms)]
                    .into_iter()
                    .for_each(|at| node.events.note(at));
                counts[me.index()][Traffic::Probes as usize] += u16::from(state(me).loses_entries);
                sent.push((
                    time + delay_ms,
                    me,
                    status(node, is_congested, now),
                    counts[me.index()],
                ));
            }
            let probes = [(&mut node.reads, read_ms), (&mut node.jobs, job_ms)];
            for ((probe, takes), ends_at) in probes.into_iter().zip(&mut probes_end_at[me.index()])
            {
                if ends_at.take_if(|ends_at| *ends_at <= time).is_some() {
                    probe.stop(now);
                }
                if is_tick && node.is_racing && probe.start(1, now) {
                    *ends_at = Some(time + takes);
                }
            }
        }
        for (_, from, status, counts) in sent.extract_if(.., |(due, ..)| *due <= time) {
            let hearers =
                all_nodes().zip(&mut nodes).filter(|&(me, _)| me != from && state(me).hears_peers);
            for (_, node) in hearers {
                node.peers.record(from, status, now);
                node.losses.count(from, status.boot, counts, now);
            }
        }
        let verdict = nodes[0].verdict(now).expect("it is in a chain");
        if seen.last().map_or(Healthy, |&(_, last)| last) != verdict {
            seen.push((time - 1_000, verdict));
        }
    }
    seen
}

fn status(node: &Health, congested: bool, now: Instant) -> Status {
    let hears: NodeSet = node.peers.heard(now).map(|(peer, _)| peer).collect();
    let (slow, delays, clocks) = (node.slow(), node.delays(now), node.peers.clocks(now));
    Status {
        voted_in: Some(Default::default()),
        hears,
        congested,
        slow,
        delays,
        clocks,
        calls_race: node.calls_race,
        ..Status::default()
    }
}

/// The incident, the victim's script, the other nodes' script, and the verdicts.
type Row<'a> = (&'a str, Script, Script, &'a [(u64, Verdict)]);

#[test]
fn each_incident_gets_its_verdict_in_time() {
    let slow = |cause| Evict(VICTIM, EvictionReason::Slow(cause));
    let well: Script = |_| WELL;
    // Each verdict comes with the time by which it must have been reached. No other may be.
    #[rustfmt::skip]
    let table: [Row<'_>; 29] = [
        ("nothing is wrong", well, well, &[]),
        ("a node dies", |_| State { is_up: false, ..WELL }, well, &[(1_250, Evict(VICTIM, EvictionReason::Silent))]),
        ("a node hears nobody", |_| State { hears_peers: false, ..WELL }, well, &[(1_500, Evict(VICTIM, EvictionReason::OneWayLink))]),
        ("appends are lost", |_| State { commits: false, ..WELL }, well, &[(2_250, Stalled)]),
        ("a disk freezes", |_| syncs_in(FOREVER), well, &[(2_250, slow(Disk))]),
        ("a disk does 10 operations a second", |_| syncs_in(900), well, &[(2_250, slow(Disk))]),
        ("a disk does 200 operations a second", |_| syncs_in(45), well, &[(2_250, slow(Disk))]),
        ("a disk slows by steps, which once stopped writes for 5.3 s", |at| syncs_in(if at < 900 { 900 } else { 2_650 }), well, &[(2_250, slow(Disk))]),
        ("one sync in a while takes a second", |at| syncs_in(if at % 5_000 < 1_000 { 1_000 } else { 1 }), well, &[]),
        ("a few long syncs come close together, with quick ones between", |at| syncs_in(if at < 2_400 && (at + 100) % 500 < 480 { 470 } else { 1 }), well, &[]),
        ("such syncs keep coming", |at| syncs_in(if (at + 100) % 500 < 480 { 470 } else { 1 }), well, &[(4_250, slow(Disk))]),
        ("a disk is only somewhat slower", |_| syncs_in(20), well, &[]),
        ("a slow disk recovers", |at| syncs_in(if at < 10_000 { 900 } else { 1 }), well, &[(2_250, slow(Disk)), (12_500, Healthy)]),
        ("a disk hovers at the limit", |at| syncs_in(if at % 8_000 < 4_000 { 35 } else { 25 }), well, &[(2_250, slow(Disk))]),
        ("every disk is slow", |_| syncs_in(900), |_| syncs_in(700), &[]),
        ("a disk's reads are throttled, which once stopped writes for 25 s", |_| reads_in(170, 16), |_| reads_in(1, 0), &[(2_750, slow(Disk))]),
        ("every disk reads slowly, and one goes on after the others", |_| reads_in(400, 16), |at| reads_in(200, if at % 6_000 < 2_000 { 16 } else { 0 }), &[]),
        ("one node's cache is cold", |_| reads_in(6, 16), |_| reads_in(2, 0), &[]),
        ("the tail's reads wait behind its lookups, on disks that are all throttled", |_| reads_in(120, 24), |_| reads_in(5, 0), &[]),
        ("a processor is slow", |_| handles_in(3), well, &[(2_500, slow(Processor))]),
        ("every processor is slow, and one has a queue", |_| State { delay_ms: 300, ..handles_in(14) }, |_| handles_in(14), &[]),
        ("a node's entries are lost", |_| State { loses_entries: true, ..WELL }, well, &[(3_000, slow(Link))]),
        ("they are lost for a moment", |at| State { loses_entries: at < 500, ..WELL }, well, &[]),
        ("every node's entries are lost", |_| State { loses_entries: true, ..WELL }, |_| State { loses_entries: true, ..WELL }, &[]),
        ("a link is slow", |_| State { delay_ms: 100, ..WELL }, well, &[(3_000, slow(Link))]),
        ("every link is slow", |_| State { delay_ms: 150, ..WELL }, |_| State { delay_ms: 100, ..WELL }, &[]),
        ("one node's checkpoint stops", |_| checkpoints(FOREVER, true), well, &[(0, Overloaded), (2_250, slow(Checkpoint))]),
        ("every checkpoint stops, and one node fills up first", |_| checkpoints(FOREVER, true), |_| checkpoints(FOREVER, false), &[(0, Overloaded)]),
        ("a bulk load outruns all checkpoints, and one most", |_| checkpoints(6_000, true), |_| checkpoints(3_000, false), &[(0, Overloaded)]),
    ];
    for (incident, victim, others, expected) in table {
        let seen = verdicts(victim, others);
        let is_met =
            |(&(at, seen), &(by, expected)): (&(u64, Verdict), _)| at <= by && seen == expected;
        let agree = seen.len() == expected.len() && seen.iter().zip(expected).all(is_met);
        assert!(agree, "{incident}: {seen:?}");
    }
}

#[test]
fn a_disk_whose_slowness_comes_and_goes_is_soon_left_out_for_good() {
    let seen = verdicts(|at| syncs_in(if at % 8_000 < 3_000 { 300 } else { 1 }), |_| WELL);
    let (at, last) = seen[seen.len() - 1];
    assert!(at < 20_000 && last == Evict(VICTIM, EvictionReason::Slow(Disk)), "{seen:?}");
}

/// Whose heartbeat node 0 holds after these have come from the victim: (when, boot ID, promise).
fn believed(heartbeats: &[(u64, u64, u64)]) -> u64 {
    let mut peers = Peers::new(NodeId(0), Span::secs(1));
    for &(at, boot, counter) in heartbeats {
        let promised = Epoch { counter, ..Epoch::default() };
        let status = Status { boot: BootId(boot), promised, ..Status::default() };
        peers.record(VICTIM, status, Instant(Span::millis(at)));
    }
    peers.latest(VICTIM).expect("it has been heard").0.boot.0
}

#[test]
fn a_restart_is_noticed_at_once_and_the_earlier_process_is_ignored_after_the_next_promise() {
    assert_eq!(believed(&[(0, 7, 1), (100, 3, 1)]), 3);
    assert_eq!(believed(&[(0, 7, 1), (100, 3, 2), (200, 7, 1)]), 3);
}

#[test]
fn a_process_with_an_empty_disk_is_heard_once_it_knows_the_chain_or_the_last_one_is_silent() {
    assert_eq!(believed(&[(0, 7, 5), (100, 3, 0)]), 7);
    assert_eq!(believed(&[(0, 7, 5), (100, 3, 0), (600, 3, 5)]), 3);
    assert_eq!(believed(&[(0, 7, 5), (100, 3, 0), (600, 3, 0), (1_100, 3, 0)]), 3);
}

/// The victim's clock runs this much faster than the others', and all messages arrive at once.
fn assert_not_slow_with_fast_clock(percent: u64) {
    let mut nodes: Vec<_> = all_nodes().map(|me| Health::new(me, Settings::default())).collect();
    let clock = |node: NodeId, time: u64| {
        time * (100 + if node == VICTIM { percent } else { 0 }) / 100 + 100 * u64::from(node.0)
    };
    for (time, me) in (1..=60_000).flat_map(|time| all_nodes().map(move |me| (time, me))) {
        let now = |node| Instant(Span::millis(clock(node, time)));
        let has_passed = |period| clock(me, time) / period > clock(me, time - 1) / period;
        if has_passed(250) {
            nodes[me.index()].tick(now(me), Sample::default());
            assert_eq!(nodes[me.index()].slow(), None, "{me} calls itself slow at {time} ms");
        }
        if has_passed(500) {
            let status = status(&nodes[me.index()], false, now(me));
            all_nodes().for_each(|to| nodes[to.index()].peers.record(me, status, now(to)));
        }
    }
}

#[test]
fn a_clock_that_runs_fast_is_no_slow_link() {
    [10, 20].into_iter().for_each(assert_not_slow_with_fast_clock);
}

#[test]
fn a_message_that_comes_late_takes_its_loss_back() {
    let mut losses = Losses::default();
    let mut heartbeat = |received, sent| {
        (0..received).for_each(|_| losses.received(VICTIM, Traffic::Chain));
        losses.count(VICTIM, BootId(1), [0, 0, sent, 0], Instant(Span::ZERO));
        losses.of(Traffic::Chain)[VICTIM.index()]
    };
    // The counts wrap, and what was missing at first is of no account.
    assert_eq!(heartbeat(0, u16::MAX), 0);
    // A loss counts from the next heartbeat on.
    assert_eq!(
        [heartbeat(3, 4), heartbeat(4, 9), heartbeat(0, 10), heartbeat(0, 10)],
        [0, 1, 2, 3]
    );
    // One comes after all. That takes its loss back, and makes another doubtful.
    assert_eq!([heartbeat(1, 10), heartbeat(3, 10)], [1, 0]);
}
