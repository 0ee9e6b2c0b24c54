//! The logger for `log`.

use log::{LevelFilter, Log, Metadata, Record};

pub fn install() {
    // If the system's own `main` has installed one, it wants that.
    if log::set_logger(&Logger).is_ok() {
        log::set_max_level(LevelFilter::Trace);
    }
}

struct Logger;

impl Log for Logger {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn log(&self, record: &Record<'_>) {
        if super::is_traced() {
            super::write(
                record.level().as_str(),
                record.target(),
                record.file().zip(record.line()),
                record.args(),
            );
        }
    }

    fn flush(&self) {}
}
