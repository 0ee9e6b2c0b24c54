//! All that is slow to work out about a file. A build keeps it, so that its processes start at once.
//!
//! It holds only what differs from the file, since a farm limits the size of a build.

use super::elf::Elf;
use super::functions::{Function, Functions};
use super::rewrite::{self, Rewritten};
use super::stubs::StubMap;
use super::unwind::Unwinder;
use super::{LoadError, owners};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Serialize, Deserialize)]
pub(super) struct Rewriting<'a> {
    /// Each with the place of its name in the file, and whether it stays in place.
    functions: Vec<(Range<u64>, Option<Range<usize>>, bool)>,
    pub unwinding_entries: Vec<(Range<u64>, usize)>,
    /// The runs of bytes that change, each with the count of those before it that do not.
    #[serde(borrow)]
    pub edits: Vec<(usize, &'a [u8])>,
    pub stub_code: &'a [u8],
    pub stubs: StubMap,
    pub rewritten_pages: Vec<Range<u64>>,
    pub doubtful_pages: Vec<u64>,
}

/// Rewrites an executable or a library, which takes about 30 ms for each megabyte of code. Only the
/// same version of this crate can read the result.
pub fn rewrite(file: &'static [u8]) -> Result<Vec<u8>, LoadError> {
    let mut elf = Elf::parse(file)?;
    let (original, mut memory) = (elf.lay_out()?, elf.lay_out()?);
    let unwinding_entries = Unwinder::find_entries(&elf);
    let functions = Functions::find(&elf, unwinding_entries.iter().map(|it| it.0.clone()));
    let owners = owners::add_table(&mut elf, &functions);
    let Rewritten { code, stubs, pieces, doubtful_pages } =
        rewrite::rewrite(&elf, &functions, owners, &mut memory);

    let place = |name: &str| {
        let start = name.as_ptr().addr() - file.as_ptr().addr();
        start..start + name.len()
    };
    let functions =
        functions.0.into_iter().map(|it| (it.range, it.name.map(place), it.stays_in_place));
    let rewriting = Rewriting {
        functions: functions.collect(),
        unwinding_entries,
        edits: edits(&original.bytes, &memory.bytes),
        stub_code: &code,
        stubs,
        rewritten_pages: rewrite::safe_pages(&elf, &memory, &pieces),
        doubtful_pages,
    };
    Ok(postcard::to_allocvec(&rewriting).expect("it is plain data"))
}

fn edits<'a>(old: &[u8], new: &'a [u8]) -> Vec<(usize, &'a [u8])> {
    let (mut edits, mut done) = (Vec::new(), 0);
    while let Some(start) = (done..new.len()).find(|&at| old[at] != new[at]) {
        let end = (start..new.len()).find(|&at| old[at] == new[at]).unwrap_or(new.len());
        edits.push((start - done, &new[start..end]));
        done = end;
    }
    edits
}

impl<'a> Rewriting<'a> {
    pub fn read(bytes: &'a [u8]) -> Rewriting<'a> {
        postcard::from_bytes(bytes).expect("`rewrite` made it")
    }

    pub fn functions(&self, file: &'static [u8]) -> Functions {
        let functions = self.functions.iter().cloned().map(|(range, name, stays_in_place)| {
            let name = name.map(|it| str::from_utf8(&file[it]).expect("it was text"));
            Function { range, name, stays_in_place }
        });
        Functions(functions.collect())
    }
}

/// Gives each edit its address, in a file whose first page is at `start`.
pub(super) fn place_edits(edits: Vec<(usize, &[u8])>, mut start: u64) -> Vec<(u64, &[u8])> {
    let placed = edits.into_iter().map(|(unchanged, bytes)| {
        start += (unchanged + bytes.len()) as u64;
        (start - bytes.len() as u64, bytes)
    });
    placed.collect()
}
