//! What a program prints, cut into lines.

use super::{Kind, ObjectId};
use crate::kernel::{ProcessId, Running};
use crate::{HISTORY_PREFIX, Origin, Report, Stream, Writer};

/// A longer line is cut in pieces, unless it belongs to a history.
const LINE_BYTES_MAX: usize = 1 << 20;

fn is_history(line: &[u8]) -> bool {
    line.starts_with(HISTORY_PREFIX.as_bytes())
}

/// A byte that is not UTF-8 becomes U+FFFD and its number, so that words which differ stay apart.
fn text_of(line: &[u8]) -> String {
    let mut text = String::with_capacity(line.len());
    for chunk in line.utf8_chunks() {
        text += chunk.valid();
        text.extend(chunk.invalid().iter().map(|byte| format!("\u{fffd}{byte:02x}")));
    }
    text
}

pub(super) fn is_named_like_log(path: &str) -> bool {
    let has =
        |word: &[u8]| path.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
    ["log", "err", "crash", ".out", ".txt"].iter().any(|it| has(it.as_bytes()))
}

impl Running<'_> {
    /// Shows the checks the text that goes to a log's file, since a program's last words may be there.
    pub(super) fn note_write_to_file(&mut self, id: ObjectId, bytes: &[u8]) {
        let Kind::File(file) = &self.io.objects[id].kind else { return };
        let is_sanitizers = |start: &String| crate::image::file_name(&file.path).starts_with(start);
        if !bytes.contains(&0)
            && (self.object_of(libc::STDERR_FILENO) == Ok(id)
                || is_named_like_log(&file.path)
                || self.io.sdk.sanitizer_logs.iter().any(is_sanitizers))
            && str::from_utf8(bytes).is_ok()
            && self.own_spawn().is_none_or(|it| it.output.is_none())
        {
            self.print(Stream::File, bytes);
        }
    }

    /// Whether Python, which is exiting with status 1, got there by returning from its `main`. When it
    /// runs a file or a command, only an exception does that: `sys.exit` exits from within.
    pub fn is_ended_by_exception(&self) -> bool {
        let process = self.process();
        let is_option = |it: &&String| it.starts_with('-') && !it.contains(['c', 'm']);
        crate::image::file_name(&process.program).starts_with("python3")
            && process
                .arguments
                .iter()
                .skip(1)
                .find(|it| !is_option(it))
                .is_some_and(|it| it.ends_with(".py") || it == "-c")
            && self.functions(self.current).any(|it| it.contains("__libc_start"))
            && !self.functions(self.current).any(|it| it.contains("Py"))
    }

    pub(super) fn print(&mut self, stream: Stream, bytes: &[u8]) {
        self.hash(xxhash_rust::xxh3::xxh3_64(bytes));
        if stream == Stream::Sdk {
            return self.write_records(bytes);
        }
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            if self.io.lines[stream as usize].is_empty() {
                self.io.lines_begun_by[stream as usize] = Some(self.threads[self.current].process);
            }
            let line = &mut self.io.lines[stream as usize];
            line.extend(piece);
            if line.pop_if(|last| *last == b'\n').is_some()
                || line.len() > LINE_BYTES_MAX && !is_history(line)
            {
                self.end_line(stream, true);
            }
        }
    }

    /// Reports the lines that were left unfinished.
    pub fn flush_output(&mut self) {
        [Stream::Stdout, Stream::Stderr, Stream::Sdk, Stream::File]
            .into_iter()
            .for_each(|it| self.flush(it));
    }

    /// Keeps what others print from completing a history's line whose process has ended.
    pub fn flush_history_of(&mut self, process: ProcessId) {
        for stream in [Stream::Stdout, Stream::Stderr] {
            let is_its = self.io.lines_begun_by[stream as usize] == Some(process);
            if is_its && is_history(&self.io.lines[stream as usize]) {
                self.flush(stream);
            }
        }
    }

    pub fn flush(&mut self, stream: Stream) {
        if !self.io.lines[stream as usize].is_empty() {
            self.end_line(stream, false);
        }
    }

    pub(super) fn end_line(&mut self, stream: Stream, is_whole: bool) {
        let line = &mut self.kernel.io.lines[stream as usize];
        let text = text_of(line);
        line.clear();
        let process = is_whole.then(|| self.process().pid);
        let writer = if is_whole { self.writer() } else { Writer::default() };
        if matches!(stream, Stream::Sdk | Stream::Captured | Stream::Visitor) {
            let origin = Origin::Unknown;
            return self.host.emit(&Report::Line {
                stream,
                text,
                is_whole,
                process,
                origin,
                writer,
            });
        }
        self.machine().printed(&text, crate::readable_line);
        let panicking = crate::is_rust_panic(&text).then(|| self.panicking_stack()).flatten();
        let is_traceback = is_whole && text.ends_with("Traceback (most recent call last):");
        let traceback = is_traceback.then(|| self.judge_traceback()).flatten();
        let origin = if panicking.is_some() {
            Origin::Panic
        } else if traceback != Some(Report::Uncaught)
            && self.io.quotations.is_quoted_by(self.process().pid, &text)
        {
            Origin::Quoted
        } else if let Some(prefix) = self.io.quotations.prefix_of_piped(&text) {
            Origin::Piped { prefix }
        } else {
            Origin::Unknown
        };
        self.host.emit(&Report::Line { stream, text, is_whole, process, origin, writer });
        if let Some(stack) = panicking {
            self.host.emit(&Report::Panicked { stack });
        }
        if let Some(report) = traceback {
            self.host.emit(&report);
        }
    }

    /// Python code that logs an exception prints the very text that the interpreter does for an
    /// uncaught one, so only the native stack tells them apart.
    fn judge_traceback(&self) -> Option<Report> {
        // `sys.exit` goes through `PyErr_Print` too, and what runs at exit is above that.
        let is_exit =
            |it: &String| ["Py_Exit", "handle_system_exit"].iter().any(|n| it.contains(n));
        let mut own = self.functions(self.current).take_while(|it| !it.contains("Py_Finalize"));
        if own.any(|it| it.contains("PyErr_Display") || it.contains("PyErr_Print")) {
            return Some(Report::Uncaught);
        }
        // A logger may print from a thread of its own, so it is the main thread that tells.
        let is_accounted_for = |it: String| it == "PyEval_EvalCode" || is_exit(&it);
        let has_ended = !self.functions(self.main_thread()?).any(is_accounted_for);
        has_ended.then(|| Report::AfterScript { arguments: self.process().arguments.clone() })
    }
}
