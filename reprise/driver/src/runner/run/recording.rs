//! Reads the [flight recorder](reprise_plan::recorder): shared memory in which a build notes the
//! start of each event, so that the driver can tell where a process was when it crashed.

use reprise_plan::recorder::{self as layout, FIRST_EVENTS, NAME_WORDS, NOTE_WORDS, Note};
use reprise_plan::{EventKind, HandlerInfo, TraceHash};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// The notes of a process's latest run. Read them only while it is idle or dead.
#[derive(Debug)]
pub struct Recording(File);

/// The start of a handler, in terms that do not depend on the process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub handler: HandlerInfo,
    /// The digest of the run before it.
    pub digest: u32,
}

impl Recording {
    /// An empty recording, and the same memory for a process to write to.
    pub fn new() -> io::Result<(Recording, File)> {
        let flags = rustix::fs::MemfdFlags::CLOEXEC;
        let file = File::from(rustix::fs::memfd_create("reprise-recorder", flags)?);
        Ok((Recording(file.try_clone()?), file))
    }

    /// The number of handlers started.
    pub fn started(&self) -> u64 {
        self.words(layout::STARTED, 1)[0]
    }

    /// The hash at the start of the last of them.
    pub fn hash(&self) -> TraceHash {
        TraceHash(self.words(layout::HASH, 1)[0])
    }

    /// A hash of all that was traced, word for word.
    pub fn text_hash(&self) -> u64 {
        self.words(layout::TEXT_HASH, 1)[0]
    }

    /// The places in the catalog of the probes that were reached, unless the run did not mark them.
    pub fn probes(&self) -> Option<Vec<usize>> {
        let count = self.words(layout::PROBE_MARKS, 1)[0].checked_sub(1)? as usize;
        let marks = self.words(layout::PROBE_MARKS + 1, count.min(layout::PROBES_MAX));
        Some((0..marks.len()).filter(|&probe| marks[probe] != 0).collect())
    }

    /// The last handler started.
    pub fn last(&self) -> Option<HandlerInfo> {
        let cause = self.words(layout::CAUSE, 1)[0].checked_sub(1);
        Some(HandlerInfo { cause, ..self.step(self.started().checked_sub(1)?)?.handler })
    }

    /// The start of an event, if the run got that far.
    pub fn step(&self, number: u64) -> Option<Step> {
        let note = (number < self.started()).then(|| self.notes(number, 1)[0])?;
        let (kind, label) = self.name(note.name)?;
        let handler =
            HandlerInfo { number, at: note.at, actor: note.actor, kind, label, cause: None };
        Some(Step { handler, digest: note.digest })
    }

    /// The digest of the run to the end of an event, if another came after it.
    pub fn digest_after(&self, number: u64) -> Option<u32> {
        Some(self.step(number + 1)?.digest)
    }

    /// The name of the handler that ran most often towards the end.
    pub fn busiest(&self) -> Option<String> {
        let mut counts = BTreeMap::new();
        for number in self.started().saturating_sub(layout::LATEST_EVENTS)..self.started() {
            *counts.entry(self.step(number)?.handler.name()).or_insert(0) += 1;
        }
        Some(counts.into_iter().max_by_key(|&(_, count)| count)?.0)
    }

    /// How many handlers the two runs started in the same state, at the same time and place.
    /// `None` if they agree for longer than notes are kept.
    pub fn steps_in_common(&self, other: &Recording) -> Option<u64> {
        const BATCH: u64 = 4096;
        let shorter = self.started().min(other.started());
        let kept = shorter.min(FIRST_EVENTS);
        for first in (0..kept).step_by(BATCH as usize) {
            let count = BATCH.min(kept - first) as usize;
            // Each process numbers the names in its own way.
            let key = |note: Note| (note.digest, note.at, note.actor);
            let mut pairs = self.notes(first, count).into_iter().zip(other.notes(first, count));
            if let Some(place) = pairs.position(|(ours, theirs)| key(ours) != key(theirs)) {
                return Some(first + place as u64);
            }
        }
        (shorter == kept).then_some(shorter)
    }

    fn notes(&self, first: u64, count: usize) -> Vec<Note> {
        let words = self.words(layout::note_position(first), count * NOTE_WORDS);
        words.as_chunks().0.iter().copied().map(Note::from_words).collect()
    }

    fn name(&self, index: usize) -> Option<(EventKind, String)> {
        serde_json::from_slice(&self.bytes(layout::name_position(index), NAME_WORDS)).ok()
    }

    fn words(&self, position: usize, count: usize) -> Vec<u64> {
        self.bytes(position, count).as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect()
    }

    fn bytes(&self, position: usize, words: usize) -> Vec<u8> {
        let mut bytes = vec![0; words * 8];
        // What a process never got to make room for reads as zeros.
        let _ = self.0.read_exact_at(&mut bytes, position as u64 * 8);
        bytes
    }
}
