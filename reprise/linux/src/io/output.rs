//! What a program prints, cut into lines.

use crate::kernel::Running;
use crate::{Report, Stream};

/// A longer line is cut in pieces.
const LINE_BYTES_MAX: usize = 1 << 20;

impl Running<'_> {
    pub(super) fn print(&mut self, stream: Stream, bytes: &[u8]) {
        self.hash(xxhash_rust::xxh3::xxh3_64(bytes));
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            let line = &mut self.io.lines[stream as usize];
            line.extend(piece);
            if line.pop_if(|last| *last == b'\n').is_some() || line.len() > LINE_BYTES_MAX {
                self.end_line(stream, true);
            }
        }
    }

    /// Reports the lines that were left unfinished.
    pub fn flush_output(&mut self) {
        for stream in [Stream::Stdout, Stream::Stderr, Stream::Sdk] {
            if !self.io.lines[stream as usize].is_empty() {
                self.end_line(stream, false);
            }
        }
    }

    fn end_line(&mut self, stream: Stream, is_whole: bool) {
        let line = &mut self.kernel.io.lines[stream as usize];
        let text = String::from_utf8_lossy(line).into_owned();
        line.clear();
        if stream != Stream::Sdk {
            self.machine().printed(&text, crate::readable_line);
        }
        let is_panic = stream != Stream::Sdk && crate::is_rust_panic(&text);
        let is_traceback = is_whole && text.ends_with("Traceback (most recent call last):");
        self.host.emit(&Report::Line { stream, text, is_whole });
        if is_panic && let Some(stack) = self.kernel.panicking_stack() {
            self.host.emit(&Report::Panicked { stack });
        }
        if is_traceback && self.is_in_pythons_last_resort() {
            self.host.emit(&Report::Uncaught);
        }
    }

    /// Python code that logs an exception prints the very text that the interpreter does for an
    /// uncaught one, so only the native stack tells them apart.
    fn is_in_pythons_last_resort(&self) -> bool {
        let frames = self.kernel.stack(self.kernel.current).frames;
        let names = ["PyErr_Display", "PyErr_Print"];
        frames.iter().any(|frame| names.iter().any(|name| frame.function.contains(name)))
    }
}
