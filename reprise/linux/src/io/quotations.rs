//! Tells the lines that a process only passes on from its own words.
//!
//! A copy of a log, or a stored value, may tell of a panic that is long past or someone else's.

use super::channels::Channel;
use super::output::is_named_like_log;
use super::{Kind, ObjectId};
use crate::kernel::Running;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use xxhash_rust::xxh3::xxh3_64;

/// Other input than a log's is remembered only if it has one of these.
const SIGNS: [&str; 7] =
    ["panic", "xception", "Traceback", "atal error", "runtime error", "Sanitizer", "DATA RACE"];
/// So many words may be put before a line that is passed on, such as a time or a key.
const PREFIX_WORDS_MAX: usize = 8;
/// A shorter end of a line may have been read by chance.
const QUOTED_BYTES_MIN: usize = 12;
const LINE_BYTES_MAX: usize = 1 << 14;
const LINES_MAX: usize = 1 << 20;
const PIPED_LINES_MAX: usize = 256;
/// Room for what a filter has read and not yet written.
const RECENT_LINES_MAX: usize = 1024;

fn has_sign(text: &[u8]) -> bool {
    SIGNS.iter().any(|it| memchr::memmem::find(text, it.as_bytes()).is_some())
}

fn mentions_panic(text: &[u8]) -> bool {
    ["panic", " [running"].iter().any(|it| memchr::memmem::find(text, it.as_bytes()).is_some())
}

#[derive(Default)]
pub(super) struct Quotations {
    /// The hash of each line, with the ID of each process that has read it.
    read: BTreeSet<(u64, u32)>,
    /// The latest lines that came through pipes and mention a panic.
    piped: VecDeque<String>,
    /// The latest of all that came through pipes that are some process's standard error.
    recent: VecDeque<String>,
    /// What has been read of each object's present line.
    unfinished: BTreeMap<ObjectId, Vec<u8>>,
}

impl Quotations {
    fn note(&mut self, pid: u32, source: ObjectId, bytes: &[u8], pipe: Option<&Channel>) {
        let is_pipe = pipe.is_some();
        let mut text = self.unfinished.remove(&source).unwrap_or_default();
        text.extend(bytes);
        let lines = text.split(|byte| b"\n\r\0".contains(byte));
        for line in lines.clone().filter(|it| !it.is_empty()) {
            // What comes through a pipe is usually being said for the first time.
            if self.read.len() < LINES_MAX && (!is_pipe || self.has(line, 0, u32::MAX)) {
                self.read.insert((xxh3_64(line), pid));
            }
        }
        if let Some(&Channel { carries_errors, .. }) = pipe {
            lines.clone().rev().skip(1).for_each(|line| self.note_piped(line, carries_errors));
        }
        let last = lines.clone().next_back().filter(|it| (1..LINE_BYTES_MAX).contains(&it.len()));
        self.unfinished.extend(last.map(|it| (source, it.into())));
    }

    fn note_piped(&mut self, line: &[u8], may_be_error: bool) {
        // Runtimes report to standard error. Any other line is a value, whatever it says.
        if may_be_error && line.len() < LINE_BYTES_MAX {
            self.recent.push_front(String::from_utf8_lossy(line).into());
            self.recent.truncate(RECENT_LINES_MAX);
        }
        if (QUOTED_BYTES_MIN..LINE_BYTES_MAX).contains(&line.len()) && mentions_panic(line) {
            self.piped.push_front(String::from_utf8_lossy(line).trim().into());
            self.piped.truncate(PIPED_LINES_MAX);
        }
    }

    /// How much a pipeline has put before a line, if that came through one.
    pub fn prefix_of_piped(&self, line: &str) -> Option<usize> {
        if !self.piped.is_empty() && mentions_panic(line.as_bytes()) {
            return self.piped.iter().filter_map(|it| line.find(it)).max();
        }
        // Every line ends with a blank one, so that needs the plainer sign.
        let is_prefix = |prefix: &&str| {
            let ends: &[char] =
                if *prefix == line { &[' ', '\t'] } else { &[' ', '\t', ':', ']', '|', '>'] };
            prefix.ends_with(ends) && !has_sign(prefix.as_bytes())
        };
        let prefixes = self.recent.iter().filter_map(|it| line.strip_suffix(it.as_str()));
        prefixes.filter(is_prefix).map(str::len).max()
    }

    /// Whether a process with an ID between these has read the line, perhaps without its first words.
    fn has(&self, line: &[u8], first: u32, last: u32) -> bool {
        let starts = memchr::memchr2_iter(b' ', b'\t', line).take(PREFIX_WORDS_MAX);
        let was_read_from = |start: usize| {
            let hash = xxh3_64(&line[start..]);
            self.read.range((hash, first)..=(hash, last)).next().is_some()
                && !has_sign(&line[..start])
        };
        let starts = starts.map(|it| it + 1).filter(|it| it + QUOTED_BYTES_MIN <= line.len());
        !self.read.is_empty() && starts.chain([0]).any(was_read_from)
    }

    pub fn is_quoted_by(&self, pid: u32, line: &str) -> bool {
        self.has(line.trim_end_matches('\r').as_bytes(), pid, pid)
    }

    pub fn close(&mut self, source: ObjectId) {
        self.unfinished.remove(&source);
    }
}

impl Running<'_> {
    pub(super) fn note_read(&mut self, id: ObjectId, bytes: &[u8]) {
        let (pid, io) = (self.process().pid, &mut self.kernel.io);
        let may_be_quoted = match &io.objects[id].kind {
            Kind::File(file) => {
                !bytes.contains(&0) && is_named_like_log(&file.path) || has_sign(bytes)
            }
            Kind::Tcp(_) | Kind::Udp(_) => has_sign(bytes),
            Kind::Channel(_) => !bytes.contains(&0),
            _ => false,
        };
        if may_be_quoted {
            let pipe =
                if let Kind::Channel(pipe) = &io.objects[id].kind { Some(pipe) } else { None };
            io.quotations.note(pid, id, bytes, pipe);
        } else {
            io.quotations.close(id);
        }
    }
}
