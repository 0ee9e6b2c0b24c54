//! Lines for operators, on standard error.

use reprise_host::{Level, NodeId};
use std::fmt;
use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

/// Writes one node's lines.
#[derive(Clone, Copy)]
pub struct Log(pub NodeId);

impl Log {
    pub fn line(self, level: Level, message: fmt::Arguments<'_>) {
        let time = humantime::format_rfc3339_millis(SystemTime::now().max(UNIX_EPOCH));
        let level = match level {
            Level::Info => "INFO",
            Level::Warn => "WARN",
        };
        // One write keeps threads' lines apart. A log that cannot be written must not stop a node.
        let line = format!("{time} {level} {} {message}\n", self.0);
        let _ = std::io::stderr().write_all(line.as_bytes());
    }

    pub fn warn(self, message: fmt::Arguments<'_>) {
        self.line(Level::Warn, message);
    }
}
