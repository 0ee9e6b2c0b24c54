//! Lines for operators, on standard error: JSON objects, or plain text on a terminal.
//!
//! A thread of its own writes them, since standard error may be a file on a stalled disk, or a pipe
//! that nobody reads. Lines that find its queue full are dropped.

use crate::{Level, NodeId};
use serde_json::Value;
use std::fmt::{self, Write as _};
use std::io::{IsTerminal, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const QUEUED_MAX: usize = 4_096;
/// How long a process that is ending waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);

enum Order {
    Write(String),
    Acknowledge(Sender<()>),
}

static WRITER: LazyLock<SyncSender<Order>> = LazyLock::new(|| {
    let (writer, orders) = sync_channel(QUEUED_MAX);
    // A log that cannot be written must not stop a node.
    std::thread::spawn(move || {
        orders.into_iter().for_each(|order| match order {
            Order::Write(line) => _ = std::io::stderr().write_all(line.as_bytes()),
            Order::Acknowledge(waiter) => _ = waiter.send(()),
        })
    });
    writer
});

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
        let _ = WRITER.try_send(Order::Write(line + "\n"));
    }

    /// Waits for the lines so far to be written. Call it before ending the process.
    pub fn flush() {
        let (waiter, written) = channel();
        let _ = WRITER.try_send(Order::Acknowledge(waiter));
        let _ = written.recv_timeout(FLUSH_TIMEOUT);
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
