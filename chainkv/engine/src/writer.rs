//! Writes sorted entries as tables, in memory that does not depend on their size.

use crate::Result;
use crate::block::{BlockBuilder, Entry};
use crate::files::{Files, Pin, Pointer};
use crate::filter::{self, Fingerprint};
use crate::table::{BLOCK_BYTES, Counts, Partition, Table, TableInfo};
use chainkv_core::codec::{self, Encode};
use chainkv_core::engine::{FileInfo, RESERVED_KEYS};
use reprise_host::{DiskError, File};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// A file is synced whenever this much has been added. One sync of hundreds of megabytes at its end
/// would keep the log's syncs waiting, and so every client that writes.
const UNSYNCED_BYTES: usize = 2 << 20;
/// A partition has one block for each this many bytes of a block, so 64 at the usual size.
const PARTITION_DIVISOR: usize = 128;

/// An immutable file that is being written.
pub struct Output {
    pin: Pin,
    file: Arc<dyn File>,
    written: u64,
    hasher: Xxh3Default,
    buffer: Vec<u8>,
}

impl Output {
    pub fn create(files: &Arc<Files>) -> Result<Output> {
        let (pin, file) = files.create()?;
        Ok(Output { pin, file, written: 0, hasher: Xxh3Default::new(), buffer: Vec::new() })
    }

    fn size(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    pub fn append(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> Pointer {
        let (offset, start) = (self.size(), self.buffer.len());
        fill(&mut self.buffer);
        Pointer { offset, length: self.size() - offset, checksum: xxh3_64(&self.buffer[start..]) }
    }

    fn flush(&mut self) -> Result<()> {
        // The last of the room is the log's, which cannot wait for more.
        if self.pin.files.disk.free_bytes().is_some_and(|room| room < 2 * self.buffer.len() as u64)
        {
            return Err(DiskError::Full.into());
        }
        self.file.write(self.written, &self.buffer)?;
        self.pin.files.written_bytes.fetch_add(self.buffer.len() as u64, Ordering::Relaxed);
        self.hasher.update(&self.buffer);
        self.written = self.size();
        self.buffer.clear();
        Ok(self.file.sync()?)
    }

    /// Makes the bytes durable, but not the name.
    pub fn finish(mut self) -> Result<(FileInfo, Pin)> {
        self.flush()?;
        let (id, checksum) = (self.pin.id, self.hasher.digest());
        Ok((FileInfo { id, bytes: self.written, checksum }, self.pin))
    }
}

struct TableWriter {
    output: Output,
    block_bytes: usize,
    data: BlockBuilder,
    index: BlockBuilder,
    top: BlockBuilder,
    /// Those of the present partition.
    fingerprints: Vec<Fingerprint>,
    first: Vec<u8>,
    last: Vec<u8>,
    counts: Counts,
}

impl TableWriter {
    fn create(files: &Arc<Files>, first: &[u8]) -> Result<TableWriter> {
        let mut output = Output::create(files)?;
        // A buffer that doubled would end twice as large, and leave all its earlier sizes with the allocator.
        let held = UNSYNCED_BYTES.min(files.settings.table_bytes as usize);
        output.buffer.reserve_exact(held + held / 16);
        Ok(TableWriter {
            output,
            // Scaled, so that the tiny tables of a simulation have several partitions too.
            block_bytes: (files.settings.table_bytes / 8).min(BLOCK_BYTES) as usize,
            data: BlockBuilder::default(),
            index: BlockBuilder::default(),
            top: BlockBuilder::default(),
            fingerprints: Vec::new(),
            first: first.into(),
            last: Vec::new(),
            counts: Counts::default(),
        })
    }

    fn add(&mut self, (key, value): Entry<'_>) -> Result<()> {
        let is_first = self.data.count() == 0;
        assert!(is_first || *self.last < *key, "keys come in order");
        let size = self.data.size() + key.len() + value.map_or(0, <[u8]>::len);
        if !is_first && size > self.block_bytes {
            self.end_block();
            if self.index.count() >= (self.block_bytes / PARTITION_DIVISOR).max(2) {
                self.end_partition();
            }
            if self.output.buffer.len() >= UNSYNCED_BYTES {
                self.output.flush()?;
            }
        }
        if self.data.count() == 0 {
            // As much of the key as tells it from the one before.
            let shared = key.iter().zip(&self.last).take_while(|(a, b)| a == b).count();
            key[..key.len().min(shared + 1)].clone_into(&mut self.data.separator);
        }
        self.data.add((key, value));
        self.fingerprints.push(Fingerprint::of(key));
        key.clone_into(&mut self.last);
        self.counts.values += u64::from(value.is_some());
        self.counts.reserved += u64::from(value.is_some() && RESERVED_KEYS.contains(&key));
        self.counts.deletions += u64::from(value.is_none());
        Ok(())
    }

    fn end_block(&mut self) {
        let at = self.output.append(|out| self.data.finish(out));
        file_under(&mut self.index, &self.data.separator, &at);
    }

    fn end_partition(&mut self) {
        let index = self.output.append(|out| self.index.finish(out));
        let filter = self.output.append(|out| out.extend(filter::build(&self.fingerprints)));
        self.fingerprints.clear();
        file_under(&mut self.top, &self.index.separator, &Partition { index, filter });
    }

    fn finish(mut self) -> Result<Arc<Table>> {
        self.end_block();
        self.end_partition();
        let top = self.output.append(|out| self.top.finish(out));
        let TableWriter { output, first, last, counts, .. } = self;
        let (file, pin) = output.finish()?;
        Ok(Arc::new(Table { info: TableInfo { file, top, first, last, counts }, file: pin }))
    }
}

fn file_under(parent: &mut BlockBuilder, separator: &[u8], child: &impl Encode) {
    if parent.count() == 0 {
        separator.clone_into(&mut parent.separator);
    }
    let mut value = Vec::with_capacity(64);
    codec::encode(child, &mut value);
    parent.add((separator, Some(&value)));
}

/// Begins another table whenever one has reached a given size.
pub struct Writer<'a> {
    files: &'a Arc<Files>,
    table_bytes: u64,
    open: Option<TableWriter>,
    finished: Vec<Arc<Table>>,
}

impl Writer<'_> {
    pub fn new(files: &Arc<Files>, table_bytes: u64) -> Writer<'_> {
        Writer { files, table_bytes, open: None, finished: Vec::new() }
    }

    pub fn add(&mut self, entry: Entry<'_>) -> Result<()> {
        if let Some(full) = self.open.take_if(|it| it.output.size() >= self.table_bytes) {
            self.finished.push(full.finish()?);
        }
        match &mut self.open {
            Some(table) => table.add(entry),
            none => none.insert(TableWriter::create(self.files, entry.0)?).add(entry),
        }
    }

    pub fn finish(mut self) -> Result<Vec<Arc<Table>>> {
        self.finished.extend(self.open.map(TableWriter::finish).transpose()?);
        Ok(self.finished)
    }
}
