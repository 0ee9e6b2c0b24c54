//! Snapshots of processes that have just started, for later runs that start in the same way.
//!
//! Only the programs are skipped. The simulator and its kernels run from zero, and get each exit and
//! each read of memory from a *tape*. Where that ends, the processes' pages are put back. All that
//! goes into a process is hashed, so a run that differs from the tape is noticed, and is void.

use crate::memory::SavedMemory;
use crate::sys::switch::{Exit, Registers};
use std::cell::{Cell, RefCell};
use std::rc::Rc;

const STARTS_MAX: usize = 4;

/// A stretch for which a thread ran.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub exit: Exit,
    pub registers: Registers,
    /// The time slice, the points until a fault and the clock's reading, as it left them.
    pub counters: [u64; 3],
}

/// The start of one machine's life.
#[derive(Default)]
pub(crate) struct Recording {
    stretches: Vec<Stretch>,
    reads: Vec<u8>,
    /// The hash of the inputs at the end of each event.
    events: Vec<u64>,
    memory: Option<Vec<SavedMemory>>,
}

type Start = Vec<Rc<RefCell<Recording>>>;

#[derive(Default)]
struct Starts {
    /// The latest to be used comes last.
    kept: Vec<(u64, Start)>,
    /// The present run's key, and its recordings.
    present: Option<(u64, Start)>,
    replays: bool,
    lives: usize,
    is_over: bool,
    is_void: bool,
}

thread_local!(static STARTS: RefCell<Starts> = RefCell::default());

/// Called before a run. Runs with the same key are expected to start in the same way.
pub fn begin(key: u64) {
    STARTS.with_borrow_mut(|it| {
        let mut kept = std::mem::take(&mut it.kept);
        let start = kept.extract_if(.., |it| it.0 == key).next();
        let (replays, present) = (start.is_some(), start.or(Some((key, Vec::new()))));
        *it = Starts { kept, present, replays, ..Starts::default() };
    });
}

/// Called when the start is over.
pub fn end() {
    STARTS.with_borrow_mut(|it| it.is_over = true);
}

/// Called after a run. Says whether it stands.
pub fn finish() -> bool {
    STARTS.with_borrow_mut(|it| {
        let is_whole = |start: &(u64, Start)| start.1.iter().all(|it| it.borrow().memory.is_some());
        it.kept
            .extend(it.present.take().filter(|start| !it.is_void && it.is_over && is_whole(start)));
        it.kept.drain(..it.kept.len().saturating_sub(STARTS_MAX));
        !std::mem::take(&mut it.is_void)
    })
}

fn void() {
    STARTS.with_borrow_mut(|it| it.is_void = true);
}

pub(crate) fn is_void() -> bool {
    STARTS.with_borrow(|it| it.is_void)
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Mode {
    #[default]
    Off,
    Recording,
    Replaying,
}

#[derive(Default)]
pub(crate) struct Tape {
    pub mode: Cell<Mode>,
    recording: Rc<RefCell<Recording>>,
    stretches: Cell<usize>,
    reads: Cell<usize>,
    events: Cell<usize>,
    hash: Cell<u64>,
}

impl Tape {
    /// The tape of the next machine to boot.
    pub fn next() -> Tape {
        STARTS
            .with_borrow_mut(|it| {
                let (_, start) = it.present.as_mut().filter(|_| !it.is_over)?;
                start.extend((!it.replays).then(Rc::default));
                it.lives += 1;
                let mode = if it.replays { Mode::Replaying } else { Mode::Recording }.into();
                Some(Tape { mode, recording: start.get(it.lives - 1)?.clone(), ..Tape::default() })
            })
            .unwrap_or_default()
    }

    #[inline]
    pub fn note_input(&self, place: u64, bytes: &[u8]) {
        if self.mode.get() != Mode::Off {
            self.hash.set(xxhash_rust::xxh3::xxh3_64_with_seed(bytes, self.hash.get() ^ place));
        }
    }

    /// Called with the bytes that have just been read at an address.
    #[inline]
    pub fn read(&self, address: u64, buffer: &mut [u8]) {
        match self.mode.get() {
            Mode::Off => return,
            Mode::Recording => self.recording.borrow_mut().reads.extend_from_slice(buffer),
            Mode::Replaying => {
                let start = self.reads.replace(self.reads.get() + buffer.len());
                let reads = &self.recording.borrow().reads;
                reads
                    .get(start..self.reads.get())
                    .map_or_else(void, |it| buffer.copy_from_slice(it));
            }
        }
        self.note_input(address, &[]);
    }

    pub fn record(&self, stretch: Stretch) {
        self.recording.borrow_mut().stretches.push(stretch);
    }

    pub fn replay(&self) -> Option<Stretch> {
        let place = self.stretches.replace(self.stretches.get() + 1);
        self.recording.borrow().stretches.get(place).cloned().ok_or_else(void).ok()
    }

    /// Gives the memory to put back, if this event was the last on the tape.
    pub fn end_event(&self, restore: impl FnOnce(&[SavedMemory])) {
        let Recording { events, memory, .. } = &mut *self.recording.borrow_mut();
        let place = self.events.replace(self.events.get() + 1);
        if self.mode.get() == Mode::Recording {
            events.push(self.hash.get());
        } else if events.get(place) != Some(&self.hash.get()) {
            void();
        } else if place + 1 == events.len() {
            self.mode.set(Mode::Off);
            restore(memory.as_ref().expect("only whole starts are kept"));
        }
    }

    pub fn is_due_to_stop(&self) -> bool {
        self.mode.get() == Mode::Recording && STARTS.with_borrow(|it| it.is_over)
    }

    pub fn stop(&self, save: impl FnOnce() -> Vec<SavedMemory>) {
        if self.mode.take() == Mode::Recording && !std::thread::panicking() {
            self.recording.borrow_mut().memory = Some(save());
        }
    }
}
