//! Every kind of crash, hang and nondeterminism that safe code can cause. A setting of the same
//! name turns each one on.
//!
//! A defect acts in a follower's handler of `Copy`, from the third ticket on. With the setting
//! `defect_needs_restart`, it acts only in a follower that has restarted, so that a fault is needed
//! to show it.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use reprise::{Host, Level, Span, TimerId};
use std::collections::{BTreeMap, HashSet};
use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime};

const FIRST_TICKET: u32 = 3;
const NEEDS_RESTART: &str = "defect_needs_restart";
/// The follower's timer that the endless loops of events use.
pub const RUNAWAY: TimerId = TimerId(1);

/// Gives a number that the node then sends to a peer, so that a leak reaches the trace.
type Defect = fn(&mut dyn Host, u32) -> u64;

macro_rules! by_name {
    ($($name:ident)*) => { &[$((stringify!($name), $name)),*] };
}

const ALL: &[(&str, Defect)] = by_name! {
    die_by_panic die_by_abort die_by_stack_overflow die_by_exit die_by_output die_by_memory
    die_by_any_unwrap
    die_in_a_closure die_by_spin die_by_deadlock die_by_standstill die_by_event_storm
    chatter logging
    leak_wall_clock leak_monotonic_clock leak_hash_order leak_thread leak_file leak_socket
    leak_variable leak_process_id leak_sleep leak_floating_point
    leak_heap_address leak_address_order leak_stack_address leak_environment_list
    leak_static_counter leak_first_run leak_previous_run leak_into_panic leak_into_log
    leak_among_harmless_statics leak_among_logging leak_distant_address_order leak_cached_luck
    leak_through_tracing leak_processor_features leak_order_of_two_addresses
    die_by_either_loop die_by_late_deadlock leak_order_of_large_blocks leak_order_among_leftovers
};

/// Handlers that test the simulator's limits. Under the default ones, those that return pass a hunt.
const AT_THE_LIMITS: &[(&str, Defect)] = by_name! {
    compute_for_a_while compute_under_the_limit compute_over_the_limit compute_by_calls
    spin_empty spin_politely spin_copying spin_unwinding
    leak_order_of_huge_blocks leak_order_after_a_lazy_static
    die_by_either_allocation spin_in_either_inner_loop
};

#[derive(Clone, Copy)]
pub struct Defects {
    chosen: Option<Defect>,
    needs_restart: bool,
}

impl Defects {
    pub fn settings() -> impl Iterator<Item = &'static str> {
        ALL.iter().chain(AT_THE_LIMITS).map(|&(name, _)| name).chain([NEEDS_RESTART])
    }

    pub fn new(settings: &BTreeMap<String, u64>) -> Defects {
        let mut known = ALL.iter().chain(AT_THE_LIMITS);
        let chosen = known.find(|(name, _)| settings[*name] != 0).map(|&(_, defect)| defect);
        Defects { chosen, needs_restart: settings[NEEDS_RESTART] != 0 }
    }

    pub fn strike(self, host: &mut dyn Host, ticket: u32, restarted: bool) {
        let is_due = ticket >= FIRST_TICKET && (restarted || !self.needs_restart);
        if let Some(defect) = self.chosen.filter(|_| is_due) {
            let number = defect(host, ticket);
            host.send(crate::node::LEADER, number.to_string().as_bytes());
        }
    }

    /// Keeps an endless loop of events going.
    pub fn on_runaway(self, host: &mut dyn Host) {
        self.chosen.map(|defect| defect(host, 0));
    }
}

fn die_by_panic(_: &mut dyn Host, ticket: u32) -> u64 {
    panic!("ticket {ticket} at {:p} is unlucky", &ticket)
}

fn die_in_a_closure(_: &mut dyn Host, ticket: u32) -> u64 {
    let look_up = |index: usize| u64::from([ticket][index]);
    look_up(black_box(1))
}

fn die_by_any_unwrap(host: &mut dyn Host, _: u32) -> u64 {
    let missing = host.random() % 3;
    let get = |index| black_box(Some(1).filter(|_| index != missing));
    let first = get(0).unwrap();
    first + get(1).unwrap() + get(2).unwrap()
}

fn die_by_abort(_: &mut dyn Host, _: u32) -> u64 {
    std::process::abort()
}

fn die_by_stack_overflow(host: &mut dyn Host, depth: u32) -> u64 {
    let deeper = black_box(depth) + 1;
    if deeper == 0 { host.random() } else { black_box(die_by_stack_overflow(host, deeper)) }
}

fn die_by_exit(_: &mut dyn Host, _: u32) -> u64 {
    println!("all is well");
    std::process::exit(0)
}

fn die_by_output(_: &mut dyn Host, ticket: u32) -> u64 {
    loop {
        println!("{ticket:>1000}");
    }
}

fn die_by_memory(_: &mut dyn Host, _: u32) -> u64 {
    loop {
        black_box(Vec::<u8>::with_capacity(1 << 20)).leak();
    }
}

fn die_by_either_allocation(host: &mut dyn Host, _: u32) -> u64 {
    if host.random().is_multiple_of(2) {
        black_box(vec![1u8; 1 << 36]);
    }
    black_box(vec![2u8; 1 << 37]).len() as u64
}

fn spin_in_either_inner_loop(host: &mut dyn Host, _: u32) -> u64 {
    let (way, mut sum) = (host.random(), 0u64);
    while black_box(true) {
        while black_box(way).is_multiple_of(2) {
            sum = black_box(sum ^ 1);
        }
        while black_box(way) % 2 == 1 {
            sum = black_box(sum.rotate_left(1));
        }
    }
    sum
}

fn die_by_spin(_: &mut dyn Host, _: u32) -> u64 {
    while black_box(true) {}
    0
}

/// Both loops spend nearly all their time in one function, which does return.
fn die_by_either_loop(host: &mut dyn Host, _: u32) -> u64 {
    #[inline(never)]
    fn count_to(end: u64) -> u64 {
        (0..end).map(black_box).fold(0, u64::wrapping_add)
    }
    #[inline(always)]
    fn scan_log() {
        while count_to(black_box(100_000)) > 0 {}
    }
    #[inline(always)]
    fn wait_for_lease() {
        let mut waits = 0;
        while black_box(waits) < u64::MAX {
            waits += count_to(black_box(90_000)) % 2 + 1;
        }
    }
    if host.random().is_multiple_of(2) {
        scan_log()
    } else {
        wait_for_lease()
    }
    0
}

/// Harmless. It takes about 30 ms, and a hundred times as long under an emulator.
fn compute_for_a_while(_: &mut dyn Host, ticket: u32) -> u64 {
    let mut sums = [1f32; 256];
    for _ in 0..if ticket == FIRST_TICKET { 1_200_000 } else { 0 } {
        black_box(&mut sums).iter_mut().for_each(|sum| *sum = *sum * 0.999 + 0.5);
    }
    0
}

/// Each turn is six to eight instructions, and takes twelve cycles.
fn multiply(ticket: u32, turns: u64) -> u64 {
    let turn = |it: u64, _| (0..3).fold(it, |it, _| it.wrapping_mul(it) ^ 0x55);
    (0..black_box(if ticket == FIRST_TICKET { turns } else { 0 })).fold(black_box(3), turn)
}

/// Under a limit of 400 ms, this is well within the work allowed, but takes longer than that.
fn compute_under_the_limit(host: &mut dyn Host, ticket: u32) -> u64 {
    host.log(Level::Info, format_args!("computing"));
    multiply(ticket, 360_000_000)
}

/// And this is over it, although it returns.
fn compute_over_the_limit(_: &mut dyn Host, ticket: u32) -> u64 {
    multiply(ticket, 600_000_000)
}

/// Makes as many calls as a processor does in well under a second.
fn compute_by_calls(_: &mut dyn Host, ticket: u32) -> u64 {
    #[inline(never)]
    fn turn(number: u64) -> u64 {
        black_box(number)
    }
    let turns = black_box(if ticket == FIRST_TICKET { 450_000_000 } else { 0 });
    (0..turns).fold(0, |number, _: u64| turn(number))
}

#[expect(clippy::empty_loop, reason = "that is the defect")]
fn spin_empty(_: &mut dyn Host, _: u32) -> u64 {
    loop {}
}

fn spin_politely(_: &mut dyn Host, _: u32) -> u64 {
    loop {
        std::hint::spin_loop();
    }
}

/// Nearly all of its time goes to one instruction in the C library.
fn spin_copying(_: &mut dyn Host, _: u32) -> u64 {
    let (from, mut to) = (vec![1u8; 100_000], vec![0; 100_000]);
    loop {
        black_box(&mut to).copy_from_slice(black_box(&from));
    }
}

/// The simulator itself unwinds like this, when it kills a process in mid-handler.
fn spin_unwinding(_: &mut dyn Host, _: u32) -> u64 {
    let unwind = || -> u64 { std::panic::resume_unwind(Box::new(())) };
    while std::panic::catch_unwind(|| black_box(unwind)()).is_err() {}
    0
}

fn die_by_deadlock(_: &mut dyn Host, _: u32) -> u64 {
    let lock = Mutex::new(0);
    let _held = lock.lock();
    *black_box(&lock).lock().unwrap()
}

fn die_by_late_deadlock(host: &mut dyn Host, ticket: u32) -> u64 {
    (0..10).for_each(|_| _ = compute_for_a_while(host, FIRST_TICKET));
    die_by_deadlock(host, ticket)
}

fn die_by_standstill(host: &mut dyn Host, _: u32) -> u64 {
    host.set_timer(RUNAWAY, Span::ZERO);
    0
}

fn die_by_event_storm(host: &mut dyn Host, _: u32) -> u64 {
    host.set_timer(RUNAWAY, Span::micros(1));
    0
}

/// Harmless, although an argument has an effect and a span's ID gets out.
#[expect(clippy::modulo_one, reason = "the draw is the point, and its value would only be noise")]
fn logging(host: &mut dyn Host, ticket: u32) -> u64 {
    let span = tracing::info_span!("copy", ticket, late = tracing::field::Empty).entered();
    span.record("late", false);
    tracing::debug!(luck = host.random() % 1, "before");
    host.log(Level::Info, format_args!("between"));
    log::trace!(target: "library", "after {}", host.random() % 1);
    let id = span.id().map_or(0, |id| id.into_u64());
    drop(span);
    let _ = host.disk().list();
    log::warn!("outside");
    id
}

fn leak_among_logging(host: &mut dyn Host, ticket: u32) -> u64 {
    static LOGGED: AtomicU64 = AtomicU64::new(0);
    logging(host, ticket) + LOGGED.fetch_add(1, Relaxed)
}

/// Harmless, although it prints what could pass for the build's own replies.
fn chatter(_: &mut dyn Host, _: u32) -> u64 {
    println!("={{\"ready\":{{\"version\":1}}}}");
    eprint!("no end of line");
    0
}

fn leak_wall_clock(_: &mut dyn Host, _: u32) -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).map_or(0, |time| time.as_secs())
}

fn leak_monotonic_clock(_: &mut dyn Host, _: u32) -> u64 {
    Instant::now().elapsed().as_secs()
}

fn leak_hash_order(_: &mut dyn Host, _: u32) -> u64 {
    HashSet::from([1, 2, 3]).into_iter().sum()
}

fn leak_thread(_: &mut dyn Host, _: u32) -> u64 {
    std::thread::spawn(|| 1).join().unwrap()
}

fn leak_file(_: &mut dyn Host, _: u32) -> u64 {
    std::fs::read("/etc/hostname").map_or(0, |name| name.len() as u64)
}

fn leak_socket(_: &mut dyn Host, _: u32) -> u64 {
    std::net::UdpSocket::bind("127.0.0.1:0").is_ok().into()
}

fn leak_variable(_: &mut dyn Host, _: u32) -> u64 {
    std::env::var("TESTBED_TUNING").is_ok().into()
}

fn leak_process_id(_: &mut dyn Host, _: u32) -> u64 {
    std::process::id().into()
}

fn leak_sleep(_: &mut dyn Host, _: u32) -> u64 {
    std::thread::sleep(Duration::from_millis(1));
    0
}

fn leak_floating_point(_: &mut dyn Host, ticket: u32) -> u64 {
    f64::from(ticket).ln().to_bits()
}

fn leak_heap_address(_: &mut dyn Host, ticket: u32) -> u64 {
    (&raw const *black_box(Box::new(ticket))).addr() as u64
}

fn leak_address_order(_: &mut dyn Host, _: u32) -> u64 {
    let mut boxes: Vec<Box<[u64; 40]>> = (0..8).map(|number| Box::new([number; 40])).collect();
    boxes.sort_by_key(|boxed| boxed.as_ptr());
    boxes.iter().fold(0, |digits, boxed| digits * 10 + boxed[0])
}

/// Compares just two blocks, which are too far apart to share a chunk of the heap.
fn leak_distant_address_order(_: &mut dyn Host, _: u32) -> u64 {
    let boxes: Vec<Box<[u8; 1000]>> = black_box((0..40).map(|_| Box::new([0; 1000])).collect());
    (boxes[0].as_ptr() < boxes[39].as_ptr()).into()
}

/// Compares two blocks, whose sizes differ from seed to seed.
fn leak_order_of_two_addresses(host: &mut dyn Host, ticket: u32) -> u64 {
    let [one, other] = [(); 2].map(|()| black_box(vec![1u8; 1 << (host.random() % 15)]));
    (ticket == FIRST_TICKET && one.as_ptr() < other.as_ptr()).into()
}

fn leak_order_of_large_blocks(host: &mut dyn Host, ticket: u32) -> u64 {
    if ticket != FIRST_TICKET {
        return 0;
    }
    let size = 20_000 << (host.random() % 7);
    let [one, other] = [(); 2].map(|()| black_box(vec![1u8; size]));
    (one.as_ptr() < other.as_ptr()).into()
}

fn leak_order_of_huge_blocks(_: &mut dyn Host, ticket: u32) -> u64 {
    let block = |()| black_box(Vec::<u8>::with_capacity(300 << 20));
    let pair = (ticket == FIRST_TICKET).then(|| [(); 2].map(block));
    pair.is_some_and(|[one, other]| one.as_ptr() < other.as_ptr()).into()
}

/// Filling the variable swaps two free blocks, so a process that has yet to do so has the order of
/// addresses of its mirror image.
fn leak_order_after_a_lazy_static(_: &mut dyn Host, ticket: u32) -> u64 {
    fn pair() -> [Vec<u8>; 2] {
        [(); 2].map(|()| black_box(vec![1u8; 7_000]))
    }
    static SIZE: LazyLock<usize> = LazyLock::new(|| pair().into_iter().map(|it| it.len()).sum());
    let pair = (ticket == FIRST_TICKET && *SIZE > 0).then(pair);
    pair.is_some_and(|[one, other]| one.as_ptr() < other.as_ptr()).into()
}

/// Some runs leave a gap behind that only the lesser block would fit, and others fill it.
fn leak_order_among_leftovers(host: &mut dyn Host, ticket: u32) -> u64 {
    let block = |kibibytes: usize| black_box(Vec::<u8>::with_capacity(kibibytes << 10));
    // Later than the comparisons, so that those see only what earlier runs left.
    if ticket == FIRST_TICKET + 5 {
        let (gap, kept) = (block(64), block(64));
        kept.leak();
        if host.random().is_multiple_of(2) {
            gap.leak();
        }
    }
    let pair = (ticket == FIRST_TICKET).then(|| [block(256), block(64)]);
    pair.is_some_and(|[greater, lesser]| greater.as_ptr() < lesser.as_ptr()).into()
}

/// Only bits that address randomisation leaves alone.
fn leak_stack_address(_: &mut dyn Host, ticket: u32) -> u64 {
    (&raw const ticket).addr() as u64 % 4096
}

fn leak_environment_list(_: &mut dyn Host, _: u32) -> u64 {
    std::env::vars_os().count() as u64
}

fn leak_static_counter(_: &mut dyn Host, _: u32) -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Relaxed)
}

thread_local!(static IS_WARM: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// Differs just once in a process's life.
fn leak_first_run(_: &mut dyn Host, _: u32) -> u64 {
    IS_WARM.replace(true).into()
}

fn leak_previous_run(_: &mut dyn Host, ticket: u32) -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.swap(ticket.into(), Relaxed)
}

/// Shows only after a different run.
fn leak_cached_luck(host: &mut dyn Host, _: u32) -> u64 {
    static FIRST: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
    let luck = host.random();
    *FIRST.get_or_init(|| luck)
}

/// Three statics change, and only one of them matters.
fn leak_among_harmless_statics(_: &mut dyn Host, _: u32) -> u64 {
    static CALLS: AtomicU64 = AtomicU64::new(0);
    static HISTORY: Mutex<Vec<u64>> = Mutex::new(Vec::new());
    static SQUARES: LazyLock<Vec<u64>> = LazyLock::new(|| (0..9).map(|n| n * n).collect());
    black_box(&CALLS).fetch_add(1, Relaxed);
    let mut history = HISTORY.lock().unwrap();
    history.push(SQUARES[3]);
    history.iter().sum()
}

/// Panics in some processes and not in others.
fn leak_into_panic(_: &mut dyn Host, _: u32) -> u64 {
    assert!(std::env::vars_os().count().is_multiple_of(2));
    0
}

fn leak_into_log(host: &mut dyn Host, ticket: u32) -> u64 {
    host.log(Level::Info, format_args!("the ticket is at {:p}", &ticket));
    0
}

/// A log line is only formatted when the run is traced, and this one counts how often it is.
fn leak_through_tracing(host: &mut dyn Host, _: u32) -> u64 {
    let formatted = std::cell::Cell::new(0);
    let count = std::fmt::from_fn(|f| write!(f, "{}", formatted.replace(formatted.get() + 1)));
    host.log(Level::Info, format_args!("formatted {count} times"));
    formatted.get()
}

/// Harmless, since a build sees the same processor everywhere.
fn leak_processor_features(_: &mut dyn Host, _: u32) -> u64 {
    std::arch::is_x86_feature_detected!("sse4.2").into()
}
