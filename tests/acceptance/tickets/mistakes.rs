//! Ways to leak or to die. Each is a setting, so that one build serves for all of them.

use reprise::Setup;
use std::hash::{BuildHasher, RandomState};
use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering};

pub const ALL: &[&str] = &[
    "instant",
    "cycles",
    "hasher",
    "thread",
    "file",
    "socket",
    "variable",
    "directory",
    "pid",
    "sleep",
    "system_call",
    "heap_address",
    "stack_address",
    "code_address",
    "uninitialised",
    "variables",
    "arguments",
    "static",
    "thread_local",
    "rdrand",
    "panic",
    "caught_panic",
    "segfault",
    "abort",
    "exit",
    "recursion",
    "memory",
    "output",
    "spin",
    "deadlock",
    "standstill",
];

/// Where else a mistake may be made than in a node's timer. These are settings too.
pub const PLACES: &[&str] =
    &["in_boot", "in_drop", "in_log", "in_state", "in_setup", "in_finish", "in_stats"];

#[derive(Clone, Copy)]
pub struct Mistake {
    pub name: Option<&'static str>,
    place: &'static str,
}

impl Mistake {
    pub fn of(setup: &Setup<'_>) -> Mistake {
        let chosen = |all: &[&'static str]| all.iter().copied().find(|it| setup.settings[*it] == 1);
        Mistake { name: chosen(ALL), place: chosen(PLACES).unwrap_or("in_timer") }
    }

    /// Makes the mistake if this is its place, and gives a number that depends on it.
    pub fn at(self, place: &str, luck: u64) -> u64 {
        self.name.filter(|_| self.place == place).map_or(0, |name| make(name, luck))
    }
}

static CALLS: AtomicU64 = AtomicU64::new(0);
thread_local!(static FIRST_LUCK: std::cell::OnceCell<u64> = const { std::cell::OnceCell::new() });

unsafe extern "C" {
    fn getppid() -> i32;
    fn sched_getscheduler(process: i32) -> i32;
}

fn make(mistake: &str, luck: u64) -> u64 {
    let sum = |text: String| text.bytes().map(u64::from).sum::<u64>();
    match mistake {
        "instant" => std::time::Instant::now().elapsed().as_secs(),
        "cycles" => unsafe { std::arch::x86_64::_rdtsc() },
        "hasher" => RandomState::new().hash_one(0),
        "thread" => std::thread::spawn(|| 1).join().unwrap_or(0),
        "file" => std::fs::metadata("/etc/passwd").map_or(0, |it| it.len()),
        "socket" => std::net::UdpSocket::bind("127.0.0.1:0").is_ok().into(),
        "variable" => std::env::var_os("TZ").is_some().into(),
        "directory" => std::env::current_dir().is_ok().into(),
        "pid" => unsafe { getppid() as u64 },
        "sleep" => (std::thread::sleep(std::time::Duration::from_micros(1)), 0).1,
        "system_call" => unsafe { sched_getscheduler(0) as u64 },

        "heap_address" => black_box(Box::leak(Box::new([0u8; 24]))).as_ptr() as u64 & 0xff0,
        "stack_address" => black_box(&raw const mistake) as u64,
        "code_address" => make as *const () as u64,
        "uninitialised" => {
            let room = Vec::<u64>::with_capacity(40);
            unsafe { room.as_ptr().add(20).read_volatile() }
        }
        "variables" => std::env::vars().map(|(name, value)| sum(name + &value)).sum(),
        "arguments" => std::env::args().map(sum).sum(),
        "static" => CALLS.fetch_add(1, Ordering::Relaxed),
        "thread_local" => FIRST_LUCK.with(|first| *first.get_or_init(|| luck)),
        "rdrand" => {
            let mut number = 0;
            unsafe { std::arch::x86_64::_rdrand64_step(&mut number) };
            number
        }

        "panic" => panic!("planted"),
        "caught_panic" => std::panic::catch_unwind(|| panic!("planted")).unwrap_or(0),
        "segfault" => unsafe { black_box(8 as *const u64).read_volatile() },
        "abort" => std::process::abort(),
        "exit" => std::process::exit(0),
        "recursion" => descend(0),
        "memory" => loop {
            black_box(vec![0u8; 64 << 20]).leak();
        },
        "output" => loop {
            println!("{:1000}", "planted");
        },
        "spin" => loop {
            black_box(());
        },
        "deadlock" => {
            let (_sender, receiver) = std::sync::mpsc::channel();
            receiver.recv().unwrap_or(0)
        }
        "standstill" => 0,
        _ => unreachable!("{mistake} is not listed"),
    }
}

fn descend(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(descend(depth + 1)) + 1 }
}
