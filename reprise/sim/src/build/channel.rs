//! The sending half of the socket to the driver. Sending never allocates, so it works in a signal
//! handler and when memory has run out.

use crate::build::sys;
use reprise_plan::protocol::{REPLY_MARK, Reply};
use reprise_plan::{Plan, TraceEvent};
use std::cell::RefCell;
use std::fs::File;
use std::io::{self, BufWriter, Write};

type Writer = BufWriter<&'static File>;

thread_local! {
    static WRITER: RefCell<Option<Writer>> = const { RefCell::new(None) };
}

pub fn open(socket: &'static File) {
    WRITER.set(Some(BufWriter::with_capacity(64 << 10, socket)));
}

pub fn send_event(event: &TraceEvent) {
    with_writer(|writer| write_line(writer, event));
}

pub fn send_line(line: &[u8]) {
    with_writer(|writer| writer.write_all(line));
}

pub fn send_specialist(name: &str) {
    with_writer(|writer| write_line(writer, &name));
}

pub fn send_plan(plan: &Plan) {
    with_writer(|writer| write_line(writer, plan).and_then(|()| writer.flush()));
}

pub fn reply(reply: &Reply<'_>) {
    with_writer(|writer| {
        writer.write_all(&[REPLY_MARK])?;
        write_line(writer, reply)?;
        writer.flush()
    });
}

pub fn flush() {
    with_writer(Writer::flush);
}

fn write_line(writer: &mut Writer, value: &impl serde::Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

/// Exits if the driver is gone, or if the process crashed in the middle of sending a line.
fn with_writer(write: impl FnOnce(&mut Writer) -> io::Result<()>) {
    let written = WRITER.with(|writer| write(writer.try_borrow_mut().ok()?.as_mut()?).ok());
    if written.is_none() {
        sys::exit_now();
    }
}
