//! The writing side of the [flight recorder](reprise_plan::recorder).

use crate::Handler;
use crate::build::sys;
use reprise_plan::EventKind;
use reprise_plan::recorder::{self as layout, NAME_WORDS, NAMES, Note};
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Short enough that its JSON fits the room for a name, however it is escaped.
const LABEL_CHARS_MAX: usize = 38;
const RECENT_NAMES: usize = 256;

type Name = (EventKind, &'static str);

pub struct FlightRecorder {
    words: &'static [AtomicU64],
    names: Vec<Name>,
    /// Indexes into `names`, found by the label's address, so that most events compare no text.
    recent: [Option<(Name, usize)>; RECENT_NAMES],
}

impl FlightRecorder {
    pub fn new(file: &File) -> io::Result<FlightRecorder> {
        let words = sys::map_shared(file, layout::WORDS)?;
        Ok(FlightRecorder::over(words))
    }

    /// A recorder that no driver reads.
    pub fn unread() -> FlightRecorder {
        FlightRecorder::over(
            (0..layout::WORDS).map(|_| AtomicU64::new(0)).collect::<Vec<_>>().leak(),
        )
    }

    fn over(words: &'static [AtomicU64]) -> FlightRecorder {
        FlightRecorder { words, names: Vec::with_capacity(NAMES), recent: [None; RECENT_NAMES] }
    }

    pub fn begin_run(&mut self) {
        self.words[layout::STARTED].store(0, Relaxed);
        self.words[layout::HASH].store(0, Relaxed);
        self.words[layout::TEXT_HASH].store(0, Relaxed);
        self.words[layout::PROBE_MARKS].store(0, Relaxed);
    }

    pub fn probe_marks(&self) -> &'static [AtomicU64] {
        &self.words[layout::PROBE_MARKS..]
    }

    pub fn note_text(&mut self, hash: u64) {
        self.words[layout::TEXT_HASH].store(hash, Relaxed);
    }

    #[inline]
    pub fn note(&mut self, handler: &Handler) {
        let name = self.index_of((handler.kind, handler.label));
        let digest = layout::digest(handler.hash);
        let [first, second] = Note::words(handler.at, &handler.actor, name, digest);
        let position = layout::note_position(handler.number);
        sys::prefetch(self.words.as_ptr().wrapping_add(position + 32));
        self.words[position].store(first, Relaxed);
        self.words[position + 1].store(second, Relaxed);
        self.words[layout::HASH].store(handler.hash.0, Relaxed);
        self.words[layout::CAUSE].store(handler.cause.map_or(0, |cause| cause + 1), Relaxed);
        self.words[layout::STARTED].store(handler.number + 1, Relaxed);
    }

    #[inline]
    fn index_of(&mut self, name: Name) -> usize {
        let key = name.1.as_ptr().addr() as u64 ^ (name.0 as u64) << 32;
        let place = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize;
        match self.recent[place] {
            Some(((kind, label), index)) if kind == name.0 && std::ptr::eq(label, name.1) => index,
            _ => {
                let known = self.names.iter().position(|known| *known == name);
                let index = known.unwrap_or_else(|| self.add(name));
                self.recent[place] = Some((name, index));
                index
            }
        }
    }

    #[cold]
    fn add(&mut self, (kind, label): Name) -> usize {
        if self.names.len() == NAMES {
            return NAMES - 1;
        }
        let short: String = label.chars().take(LABEL_CHARS_MAX).collect();
        let mut json = [b' '; NAME_WORDS * 8];
        serde_json::to_writer(&mut json[..], &(kind, short)).expect("a shortened label fits");
        let words = &self.words[layout::name_position(self.names.len())..];
        for (word, bytes) in words.iter().zip(json.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        self.names.push((kind, label));
        self.names.len() - 1
    }
}
