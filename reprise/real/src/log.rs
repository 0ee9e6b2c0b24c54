//! Lines for operators, on standard error: JSON objects, or plain text on a terminal.

use reprise_host::{Level, NodeId};
use serde_json::Value;
use std::fmt::{self, Write as _};
use std::io::{IsTerminal, Write};
use std::time::{SystemTime, UNIX_EPOCH};

/// Writes one node's lines.
#[derive(Clone, Copy)]
pub struct Log(pub NodeId);

impl Log {
    /// A line with fields of its own, beside the time, level, node, process and message.
    pub fn record(self, level: Level, message: fmt::Arguments<'_>, fields: &[(&str, &str)]) {
        let time = humantime::format_rfc3339_millis(SystemTime::now().max(UNIX_EPOCH));
        let level = match level {
            Level::Info => "INFO",
            Level::Warn => "WARN",
        };
        let mut line;
        if std::io::stderr().is_terminal() {
            line = format!("{time} {level} {} {message}", self.0);
            fields.iter().for_each(|(name, value)| _ = write!(line, " {name}={value}"));
        } else {
            let (node, pid) = (self.0.0, std::process::id());
            line = format!(r#"{{"time":"{time}","level":"{level}","node":{node},"pid":{pid}"#);
            for (name, value) in [("message", &*message.to_string())].iter().chain(fields) {
                _ = write!(line, ",{}:{}", Value::from(*name), Value::from(*value));
            }
            line.push('}');
        }
        // One write keeps threads' lines apart. A log that cannot be written must not stop a node.
        let _ = std::io::stderr().write_all((line + "\n").as_bytes());
    }

    /// A line with only a message.
    pub fn line(self, level: Level, message: fmt::Arguments<'_>) {
        self.record(level, message, &[]);
    }

    /// Such a line, about something that is wrong.
    pub fn warn(self, message: fmt::Arguments<'_>) {
        self.line(Level::Warn, message);
    }
}
