//! Puts what the system and its dependencies log through `log` and `tracing` into the trace.
//!
//! Every level is enabled in every run. A line's arguments may have side effects, as `host.now()`
//! has, so a run that skipped them would differ from the traced replay. An untraced run skips only
//! the formatting.

mod tracing;

use super::sys::keeping_hash_keys;
use log::{LevelFilter, Log, Metadata, Record};
use reprise_plan::{Effect, Note};
use std::cell::{Cell, RefCell};
use std::fmt::Display;

/// Bounds the memory of a handler that logs in an endless loop.
const LINES_MAX: usize = 10_000;

thread_local! {
    static IS_TRACED: Cell<bool> = const { Cell::new(false) };
    static LINES: RefCell<Vec<Effect>> = const { RefCell::new(Vec::new()) };
}

/// Becomes the process's logger and subscriber.
pub fn install() {
    // If the system's own `main` has installed a logger, that one stays.
    if log::set_logger(&Logger).is_ok() {
        log::set_max_level(LevelFilter::Trace);
    }
    tracing::install();
}

/// Forgets the last run.
pub fn begin_run(is_traced: bool) {
    IS_TRACED.set(is_traced);
    take_lines();
    tracing::forget_spans();
}

/// The lines since the last call.
pub fn take_lines() -> Vec<Effect> {
    LINES.take()
}

fn is_traced() -> bool {
    IS_TRACED.get()
}

#[cold]
fn write(level: &str, target: &str, source: Option<(&str, u32)>, message: impl Display) {
    if LINES.with_borrow(Vec::len) < LINES_MAX {
        // Formatting may log too, so nothing is borrowed meanwhile.
        let mut line = String::new();
        // An untraced run formats nothing, so a hash map that is made here must not use up keys.
        keeping_hash_keys(|| {
            line = format!("{level} {}{target}: {message}", tracing::entered_spans())
        });
        let source =
            source.map(|(file, line)| Effect::Note(Note::Source(format!("{file}:{line}"))));
        LINES.with_borrow_mut(|lines| lines.extend([Effect::Log(line)].into_iter().chain(source)));
    }
}

struct Logger;

impl Log for Logger {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &Record<'_>) {
        if is_traced() {
            write(
                record.level().as_str(),
                record.target(),
                record.file().zip(record.line()),
                record.args(),
            );
        }
    }

    fn flush(&self) {}
}
