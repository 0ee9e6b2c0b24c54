//! The room that one file has on the disk. It has none for its holes, and may have some past its end.
//!
//! Room is counted in bytes, so that a small disk fills gradually. But as on a real disk, a file that has
//! any byte of a page can write all of it.

use super::image::{Image, PAGE};
use std::ops::Range;

#[derive(Clone, Default)]
pub(super) struct Space {
    held: ByteSet,
    /// The part of that which was asked for in advance, and so does not go with a lost write.
    reserved: ByteSet,
}

impl Space {
    pub fn bytes(&self) -> usize {
        self.held.count
    }

    /// How many of these bytes it has no room for yet.
    pub fn lacking(&self, bytes: Range<usize>) -> usize {
        let inside = |it: &Range<usize>| it.end.min(bytes.end) - it.start.max(bytes.start);
        bytes.len() - self.held.ranges[self.held.touching(&bytes)].iter().map(inside).sum::<usize>()
    }

    /// How many of these bytes, from the first on, even a full disk takes, since the file has their pages.
    pub fn writable(&self, bytes: Range<usize>) -> usize {
        let mut end = bytes.start / PAGE * PAGE;
        for range in &self.held.ranges[self.held.ranges.partition_point(|it| it.end <= end)..] {
            if range.start >= end + PAGE || end >= bytes.end {
                break;
            }
            end = range.end.next_multiple_of(PAGE);
        }
        end.min(bytes.end).saturating_sub(bytes.start)
    }

    pub fn take(&mut self, bytes: Range<usize>) {
        self.held.insert(bytes);
    }

    pub fn reserve(&mut self, bytes: Range<usize>) {
        self.held.insert(bytes.clone());
        self.reserved.insert(bytes);
    }

    pub fn release(&mut self, bytes: Range<usize>) {
        self.held.remove(bytes.clone());
        self.reserved.remove(bytes);
    }

    /// What is left once the file has gone back to these contents.
    pub fn for_contents(&self, image: &Image) -> Space {
        let mut space = Space { held: self.reserved.clone(), reserved: self.reserved.clone() };
        for (bytes, page) in image.written_pages() {
            if self.writable(bytes.clone()) > 0 || page != &[0; PAGE] {
                space.take(bytes);
            }
        }
        space
    }
}

#[derive(Clone, Default)]
struct ByteSet {
    /// In order, with gaps between them.
    ranges: Vec<Range<usize>>,
    count: usize,
}

impl ByteSet {
    /// The places of the ranges that overlap or adjoin these bytes.
    fn touching(&self, bytes: &Range<usize>) -> Range<usize> {
        self.ranges.partition_point(|it| it.end < bytes.start)
            ..self.ranges.partition_point(|it| it.start <= bytes.end)
    }

    /// Takes out the ranges that touch these bytes. Returns their place, and their union with the bytes.
    fn take_around(&mut self, bytes: &Range<usize>) -> (usize, Range<usize>) {
        let (places, mut union) = (self.touching(bytes), bytes.clone());
        for range in self.ranges.drain(places.clone()) {
            self.count -= range.len();
            union = union.start.min(range.start)..union.end.max(range.end);
        }
        (places.start, union)
    }

    fn put(&mut self, place: usize, bytes: Range<usize>) {
        if !bytes.is_empty() {
            self.count += bytes.len();
            self.ranges.insert(place, bytes);
        }
    }

    fn insert(&mut self, bytes: Range<usize>) {
        let (place, union) = self.take_around(&bytes);
        self.put(place, union);
    }

    fn remove(&mut self, bytes: Range<usize>) {
        if !bytes.is_empty() {
            let (place, union) = self.take_around(&bytes);
            self.put(place, bytes.end..union.end);
            self.put(place, union.start..bytes.start);
        }
    }
}
