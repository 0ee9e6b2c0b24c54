//! One workload for every embedded engine. Each program in `bin/` implements [`Engine`] and calls
//! [`run`], which writes and reads from several threads and prints the history for reprise to
//! check.

use std::process::exit;
use std::thread;
use std::time::Duration;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// A key's value, or `None` for a missing or deleted key.
pub type Value = Option<Vec<u8>>;

/// Where every engine keeps its files.
pub const PATH: &str = "db";

const KEYS: usize = 48;
const THREADS: usize = 3;
const TAG_BYTES: usize = 16;

pub trait Engine: Sized + Sync {
    /// Opens or creates the store. Without `sync` it makes a control, which must lose writes.
    fn open(sync: bool) -> Result<Self>;

    /// Reads the keys at one instant.
    fn read(&self, keys: &[String]) -> Result<Vec<Value>>;

    /// Makes all the changes or none, and returns once the engine says that they are durable.
    fn write(&self, changes: &[(String, Value)]) -> Result<()>;

    /// Does whatever upkeep the engine leaves to its caller.
    fn maintain(&self) -> Result<()> {
        Ok(())
    }

    fn close(self) -> Result<()> {
        Ok(())
    }
}

/// Opens the store, checks every key, works for some seconds and closes it. reprise then starts
/// the program again, so clean shutdowns are tested as well as crashes.
pub fn run<E: Engine>() {
    // `NO_SYNC` is the control, which shows that the check can fail; the README has its counts. Off
    // because it loses writes on purpose. Set it after changing the check. See
    // journal/published-engines.md.
    let engine = or_exit("open", E::open(std::env::var_os("NO_SYNC").is_none()));
    // Whatever a crash has lost shows here, before a new write can cover it up.
    read_then_write(&engine, 0, &(0..KEYS).map(key).collect::<Vec<_>>());
    let turns = fastrand::u32(50..1000);
    thread::scope(|scope| {
        for thread in 0..THREADS {
            let engine = &engine;
            scope.spawn(move || (0..turns).for_each(|_| take_turn(engine, thread)));
        }
    });
    or_exit("close", engine.close());
}

fn take_turn(engine: &impl Engine, thread: usize) {
    read_then_write(engine, thread, &some_keys());
    if thread == 0 && fastrand::u8(..20) == 0 {
        or_exit("maintain", engine.maintain());
    }
    if fastrand::bool() {
        thread::sleep(Duration::from_micros(fastrand::u64(..120_000)));
    }
}

/// Many engines let a read see a write that is not yet durable, and promise nothing else. So a
/// read's result enters the history only once a later write has been made durable.
fn read_then_write(engine: &impl Engine, thread: usize, keys: &[String]) {
    println!("history: r{thread} read {}", keys.join(" "));
    let found = or_exit("read", engine.read(keys));

    let new_value = || (fastrand::u8(..10) > 0).then(|| value(fastrand::u64(..)));
    let mut changes: Vec<_> = some_keys().into_iter().map(|key| (key, new_value())).collect();
    // Deleting only missing keys changes nothing, and an engine may then skip the sync.
    changes[0].1 = Some(value(fastrand::u64(..)));
    let words: Vec<_> = changes.iter().map(|(key, it)| format!("{key} {}", word(it))).collect();
    println!("history: w{thread} write {}", words.join(" "));
    or_exit("write", engine.write(&changes));
    println!("history: w{thread} ok");

    println!("history: r{thread} ok {}", found.iter().map(word).collect::<Vec<_>>().join(" "));
}

fn key(number: usize) -> String {
    format!("k{number:02}")
}

/// Low keys are chosen far more often, so the high ones grow old and are moved by compaction.
fn some_keys() -> Vec<String> {
    let draw = |_| key((fastrand::f64().powi(3) * KEYS as f64) as usize);
    let mut keys: Vec<_> = (0..fastrand::u8(1..=3)).map(draw).collect();
    keys.sort();
    keys.dedup();
    keys
}

/// The tag in hexadecimal, then up to 16 KiB that follow from it.
fn value(tag: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(tag);
    let longest = 1 << random.u8(4..=14);
    let mut padding = vec![0; random.usize(..longest)];
    random.fill(&mut padding);
    [format!("{tag:016x}").into_bytes(), padding].concat()
}

/// A value's word in the history. Nothing ever writes `damaged`, so reading it fails the check.
fn word(found: &Value) -> String {
    let Some(bytes) = found else { return "nil".into() };
    let text = bytes.get(..TAG_BYTES).and_then(|it| str::from_utf8(it).ok());
    match text.and_then(|it| u64::from_str_radix(it, 16).ok()) {
        Some(tag) if value(tag) == *bytes => format!("{tag:016x}"),
        _ => "damaged".into(),
    }
}

fn or_exit<T>(step: &str, result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        eprintln!("cannot {step}: {error}");
        exit(1)
    })
}
