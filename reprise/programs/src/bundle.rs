//! Adding a bundle to the runtime, and finding it again when the result runs.
//!
//! A build on a farm may open no file, not even its own. So the bundle is made one more segment of
//! the executable, which Linux maps along with the code. It takes the program header of a note.

use crate::description::{BlobId, Description};
use reprise_linux::Table;
use reprise_plan::protocol::EXECUTABLES_MARK;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_128;

/// Large blobs start on page boundaries, so that they can be mapped.
const PAGE: usize = 4096;
const PAGED_BYTES_MIN: usize = 4 * PAGE;
/// An ELF file must be aligned to be read in place.
const ALIGNMENT: usize = 16;
const HEADER_BYTES: usize = size_of::<libc::Elf64_Phdr>();

/// A description, with the contents of the files that it names.
pub struct Bundle {
    pub description: Description,
    pub blobs: Vec<&'static [u8]>,
}

/// The contents for a new bundle. Equal ones are stored once.
#[derive(Clone, Default)]
pub struct Blobs {
    pub list: Vec<&'static [u8]>,
    pub by_hash: BTreeMap<u128, BlobId>,
    /// By address and length, so that nothing is hashed twice.
    by_place: BTreeMap<(usize, usize), BlobId>,
}

impl Blobs {
    pub fn add(&mut self, bytes: &'static [u8]) -> BlobId {
        *self.by_place.entry((bytes.as_ptr().addr(), bytes.len())).or_insert_with(|| {
            *self.by_hash.entry(xxh3_128(bytes)).or_insert_with(|| {
                self.list.push(bytes);
                BlobId(self.list.len() - 1)
            })
        })
    }
}

/// A little-endian number of at most eight bytes.
fn number(bytes: &[u8]) -> usize {
    bytes.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte))
}

impl Bundle {
    pub fn blob(&self, id: BlobId) -> &'static [u8] {
        self.blobs[id.0]
    }

    pub fn roots(&self) -> Table {
        Table::new(self.blob(self.description.roots), self.blobs.clone())
    }

    /// Writes a build: the runtime's executable, the blobs, a table of contents in JSON, that
    /// table's length, and the mark.
    pub fn write_build(&self, runtime: &[u8], output: &mut impl Write) -> io::Result<()> {
        let (mut places, mut length) = (Vec::new(), 0_usize);
        for blob in &self.blobs {
            let start = length.next_multiple_of(if blob.len() < PAGED_BYTES_MIN {
                ALIGNMENT
            } else {
                PAGE
            });
            length = start + blob.len();
            places.push(start..length);
        }
        let contents = serde_json::to_vec(&(&self.description, &places)).expect("it is plain data");
        let ending = [&contents, &contents.len().to_le_bytes()[..], EXECUTABLES_MARK].concat();
        length += ending.len();

        let mut build = runtime.to_vec();
        build.resize(build.len().next_multiple_of(PAGE), 0);
        let (first, count) = (number(&build[32..40]), number(&build[56..58]));
        let table = first..first + count * HEADER_BYTES;
        let mut headers: Vec<Vec<u8>> =
            build[table.clone()].chunks(HEADER_BYTES).map(Vec::from).collect();
        let is = |kind: u32| move |header: &Vec<u8>| number(&header[..4]) == kind as usize;

        let note = headers.iter().rposition(is(libc::PT_NOTE));
        headers.remove(note.expect("every Rust executable has a note"));
        // Segments must be listed in order of address.
        let last = headers.iter().rposition(is(libc::PT_LOAD)).expect("it has code");
        let end = number(&headers[last][16..24]) + number(&headers[last][40..48]);
        let address = end.next_multiple_of(PAGE) + PAGE;
        let kind_and_access = libc::PT_LOAD as usize | (libc::PF_R as usize) << 32;
        let words = [kind_and_access, build.len(), address, address, length, length, PAGE];
        headers.insert(last + 1, words.into_iter().flat_map(usize::to_le_bytes).collect());

        build[table].copy_from_slice(&headers.concat());
        output.write_all(&build)?;
        let mut written = 0;
        for (blob, place) in self.blobs.iter().zip(places) {
            output.write_all(&[0; PAGE][..place.start - written])?;
            output.write_all(blob)?;
            written = place.end;
        }
        output.write_all(&ending)?;
        output.flush()
    }
}

/// The bundle in this executable, if it is a build.
pub fn own() -> Option<Bundle> {
    let bytes = last_read_only_segment()?.strip_suffix(EXECUTABLES_MARK)?;
    let (rest, length) = bytes.split_at(bytes.len() - size_of::<usize>());
    let (description, places): (Description, Vec<Range<usize>>) =
        serde_json::from_slice(&rest[rest.len() - number(length)..])
            .expect("this runtime wrote it");
    Some(Bundle { description, blobs: places.into_iter().map(|place| &bytes[place]).collect() })
}

#[allow(unsafe_code, reason = "only the loader knows where a segment lies")]
fn last_read_only_segment() -> Option<&'static [u8]> {
    // SAFETY: Linux passes every process the address and the count of its program headers, and
    // leaves them mapped.
    let headers = unsafe {
        let first = libc::getauxval(libc::AT_PHDR) as *const libc::Elf64_Phdr;
        std::slice::from_raw_parts(first, libc::getauxval(libc::AT_PHNUM) as usize)
    };
    let mut segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    // The headers follow the file's own header, at the start of the first segment.
    let start = (headers.as_ptr() as usize) / PAGE * PAGE;
    let bias = start - segments.next()?.p_vaddr as usize;
    let last = segments.next_back().filter(|header| header.p_flags == libc::PF_R)?;
    let address = (bias + last.p_vaddr as usize) as *const u8;
    // SAFETY: the segment is mapped, and never written, for as long as the process lives.
    Some(unsafe { std::slice::from_raw_parts(address, last.p_filesz as usize) })
}
