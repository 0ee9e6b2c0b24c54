//! Room for the versions of pages that are not at their own addresses.

use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use std::ops::Range;

const FRAMES_PER_MAPPING: usize = 4096;
/// The frames after these go back to the real machine when they are free.
const KEPT_FRAMES: u32 = 16_384;

/// One page of that room. The default has no room, and stands for zeros.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Frame(u32);

impl Frame {
    pub const ZEROS: Frame = Frame(0);
}

pub(super) struct Frames {
    room: Range<u64>,
    /// How many members have each frame as their version.
    users: Vec<u32>,
    free: Vec<Frame>,
}

impl Frames {
    pub fn new(room: Range<u64>) -> Frames {
        Frames { room, users: Vec::new(), free: Vec::new() }
    }

    fn add(&mut self) -> Frame {
        let frame = Frame(self.users.len() as u32);
        if self.users.len().is_multiple_of(FRAMES_PER_MAPPING) {
            let start = self.address(frame);
            assert!(start < self.room.end, "the limit on memory comes first");
            pages::map(start..start + FRAMES_PER_MAPPING as u64 * PAGE, Access::All, None);
        }
        self.users.push(0);
        frame
    }

    /// Makes [`Frame::ZEROS`] readable.
    pub fn prepare(&mut self) {
        if self.users.is_empty() {
            self.add();
        }
    }

    pub fn address(&self, frame: Frame) -> u64 {
        self.room.start + u64::from(frame.0) * PAGE
    }

    /// A frame with one user and any contents.
    pub fn take(&mut self) -> Frame {
        let frame = self.free.pop().unwrap_or_else(|| self.add());
        self.share(frame)
    }

    pub fn share(&mut self, frame: Frame) -> Frame {
        self.users[frame.0 as usize] += u32::from(frame != Frame::ZEROS);
        frame
    }

    pub fn has_one_user(&self, frame: Frame) -> bool {
        self.users[frame.0 as usize] == 1
    }

    pub fn release(&mut self, frame: Frame) {
        if self.has_one_user(frame) {
            self.free.push(frame);
            if frame.0 >= KEPT_FRAMES {
                pages::abandon(self.address(frame)..self.address(frame) + PAGE);
            }
        }
        self.users[frame.0 as usize] -= u32::from(frame != Frame::ZEROS);
    }
}
