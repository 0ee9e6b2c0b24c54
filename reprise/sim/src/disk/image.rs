//! A file's bytes, in sparse pages that copies share until one of them writes.

use std::ops::Range;
use std::rc::Rc;

pub(super) const PAGE: usize = 4096;

/// Bytes past `len` are always zero, so growing needs no work.
#[derive(Clone, Default)]
pub(super) struct Image {
    pages: Vec<Option<Rc<[u8; PAGE]>>>,
    len: usize,
}

/// Splits `len` bytes at `offset` into (page number, range in the page, range in the bytes).
fn pieces(offset: usize, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let (page, start) = ((offset + done) / PAGE, (offset + done) % PAGE);
        let step = (PAGE - start).min(len - done);
        done += step;
        (step > 0).then(|| (page, start..start + step, done - step..done))
    })
}

impl Image {
    pub fn len(&self) -> usize {
        self.len
    }

    fn page(&self, number: usize) -> &[u8; PAGE] {
        self.pages.get(number).and_then(Option::as_deref).unwrap_or(&[0; PAGE])
    }

    /// Fills `buffer`, with zeros past the end.
    pub fn read(&self, offset: usize, buffer: &mut [u8]) {
        for (page, inside, outside) in pieces(offset, buffer.len()) {
            buffer[outside].copy_from_slice(&self.page(page)[inside]);
        }
    }

    /// Appends a range to `into`, with zeros past the end.
    pub fn append_to(&self, range: Range<usize>, into: &mut Vec<u8>) {
        into.reserve(range.len());
        for (page, inside, _) in pieces(range.start, range.len()) {
            into.extend_from_slice(&self.page(page)[inside]);
        }
    }

    pub fn to_vec(&self, range: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(range, &mut bytes);
        bytes
    }

    /// Gives the bytes in a range, or `None` if it is empty. The range must be overwritten next,
    /// because a whole page is taken away and not copied.
    pub fn give_up(&mut self, range: Range<usize>) -> Option<Rc<[u8]>> {
        if range.len() == PAGE
            && range.start.is_multiple_of(PAGE)
            && let Some(page) = self.pages.get_mut(range.start / PAGE).and_then(Option::take)
        {
            return Some(page);
        }
        (!range.is_empty()).then(|| self.to_vec(range).into())
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.len = self.len.max(offset + bytes.len());
        for (number, inside, outside) in pieces(offset, bytes.len()) {
            if self.pages.len() <= number {
                self.pages.resize(number + 1, None);
            }
            match &mut self.pages[number] {
                // A whole page needs no zeros under it.
                hole @ None if inside.len() == PAGE => {
                    *hole = Rc::<[u8]>::from(&bytes[outside]).try_into().ok()
                }
                page => {
                    let page = Rc::make_mut(page.get_or_insert_with(blank_page));
                    page[inside].copy_from_slice(&bytes[outside]);
                }
            }
        }
    }

    /// Writes those of `bytes` that fall before the end.
    pub fn overwrite(&mut self, offset: usize, bytes: &[u8]) {
        if offset < self.len {
            self.write(offset, &bytes[..bytes.len().min(self.len - offset)]);
        }
    }

    pub fn resize(&mut self, len: usize) {
        if len < self.len {
            self.pages.truncate(len.div_ceil(PAGE));
            if let Some(Some(last)) = self.pages.get_mut(len / PAGE) {
                Rc::make_mut(last)[len % PAGE..].fill(0);
            }
        }
        self.len = len;
    }

    /// Each page that is no hole, with the part of the file that it holds.
    pub fn written_pages(&self) -> impl Iterator<Item = (Range<usize>, &[u8; PAGE])> {
        let pages = (0..self.len).step_by(PAGE).zip(&self.pages);
        pages
            .filter_map(|(start, page)| Some((start..self.len.min(start + PAGE), page.as_deref()?)))
    }

    /// The numbers of the pages that hold anything but zeros.
    pub fn used_pages(&self) -> Vec<usize> {
        (0..self.pages.len()).filter(|&number| self.page(number) != &[0; PAGE]).collect()
    }
}

/// Built in place: `Rc::new` would fill a page on the stack and then copy it.
fn blank_page() -> Rc<[u8; PAGE]> {
    let zeros: Rc<[u8]> = std::iter::repeat_n(0, PAGE).collect();
    zeros.try_into().expect("it is one page long")
}
