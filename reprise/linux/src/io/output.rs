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
        if is_traceback && let Some(report) = self.judge_traceback() {
            self.host.emit(&report);
        }
    }

    /// Python code that logs an exception prints the very text that the interpreter does for an
    /// uncaught one, so only the native stack tells them apart.
    fn judge_traceback(&self) -> Option<Report> {
        let frames = self.kernel.stack(self.kernel.current).frames;
        let is_in = |name| frames.iter().any(|frame| frame.function.contains(name));
        if is_in("PyErr_Display") || is_in("PyErr_Print") {
            return Some(Report::Uncaught);
        }
        frames.iter().any(|it| it.function == "PyEval_EvalCode").then_some(Report::Caught)
    }
}
