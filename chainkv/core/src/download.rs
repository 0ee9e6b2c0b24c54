//! Fetching a snapshot from the node that lends it: first its catalog, and then whichever of its
//! files the caller lacks. A rebuild and a backup both do this.
//!
//! Files are asked for in chunks, of which several are on their way at once. A file's name stands for
//! its bytes, so a chunk is right whoever sent it, and however long ago.

use crate::constants::{CHUNKS_MAX, REPEAT_WAIT_MAX, TICK};
use crate::engine::{FileId, FileInfo};
use crate::io::{Io, warning};
use crate::job::{self, JobOutput};
use crate::storage::{Catalog, PartialFile};
use crate::{Message, codec};
use alloc::vec::Vec;
use reprise_host::{DiskError, Instant, NodeId, Span, buggify, sometimes};

/// No node has this file, so asking for it is answered with a catalog.
const NO_FILE: FileInfo = FileInfo { id: FileId { origin: 0, number: 0 }, bytes: 1, checksum: 0 };

#[derive(Default)]
pub(crate) struct Download {
    lender: Option<NodeId>,
    catalog: Option<FileInfo>,
    stage: Stage,
    /// The files that have yet to be asked for, and how much of the last has been.
    queue: (Vec<FileInfo>, u64),
    chunks: Vec<Chunk>,
    /// The files that wait for their next chunk, and how many more are with IO tasks.
    partial: Vec<PartialFile>,
    writing: usize,
    failure: Option<DiskError>,
    /// How many bytes may be on their way, beyond one chunk. It grows only while answers come nearly
    /// as soon as the quickest did, so that no queue builds up on a narrow link.
    pub(crate) window: u64,
    quickest_answer: Span,
    last_answer: Span,
    /// Whether a file has come with the wrong checksum, so that the lender should check its own.
    has_doubts: bool,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    /// This much of the catalog has come.
    Listing(Vec<u8>),
    /// The caller is finding out which files it lacks.
    Comparing,
    Fetching,
}

struct Chunk {
    file: FileInfo,
    offset: u64,
    length: u64,
    /// When it was first and last asked for.
    asked: Option<(Instant, Instant)>,
    bytes: Option<Vec<u8>>,
}

impl Download {
    /// A catalog that has not been taken yet may be of a lineage that the node has since left.
    pub(crate) fn forget_catalog(&mut self) {
        if let Stage::Listing(_) = self.stage {
            self.end();
        }
    }

    fn list(&mut self, catalog: FileInfo) {
        self.end();
        (self.catalog, self.stage) = (Some(catalog), Stage::Listing(Vec::new()));
        self.queue.0.push(catalog);
    }

    pub(crate) fn end(&mut self) {
        (self.stage, self.queue, self.chunks, self.partial) = Default::default();
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.writing > 0
    }

    pub(crate) fn awaits_answer(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.bytes.is_none())
    }

    /// Whether all the files given to [`Download::fetch`] are durable.
    pub(crate) fn is_complete(&self) -> bool {
        let has_all = self.queue.0.is_empty() && self.chunks.is_empty();
        self.stage == Stage::Fetching && has_all && !self.is_writing()
    }

    /// If the message is news, gives how many bytes of a file it brings.
    pub(crate) fn receive(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        message: Message,
    ) -> Option<u64> {
        let is_lender = self.stage != Stage::Idle && self.lender == Some(from);
        match message {
            Message::SnapshotChunk { file, offset, bytes } => self.add(io, (file, offset), bytes),
            Message::SnapshotLent { catalog } if is_lender && self.catalog != Some(catalog) => {
                sometimes!(io.host, self.stage == Stage::Fetching, "snapshot.moves_on");
                self.list(catalog);
                Some(0)
            }
            _ => None,
        }
    }

    fn add(&mut self, io: &mut Io<'_>, at: (FileId, u64), bytes: Vec<u8>) -> Option<u64> {
        let length = bytes.len() as u64;
        let is_it = |it: &&mut Chunk| (it.file.id, it.offset) == at && it.length == length;
        let Some(Chunk { asked: Some((asked_at, _)), bytes: slot @ None, .. }) =
            self.chunks.iter_mut().find(is_it)
        else {
            sometimes!(io.host, "snapshot.stray_chunk");
            return None;
        };
        (*slot, self.last_answer) = (Some(bytes), io.host.now().since(*asked_at));
        self.quickest_answer = self.quickest_answer.min(self.last_answer);
        let is_quick = self.last_answer < self.quickest_answer + TICK / 4
            && !buggify!(io.host, "snapshot.slowly");
        self.window = if is_quick { self.window + length } else { self.window / 2 };
        Some(length)
    }

    pub(crate) fn has_catalog(&self) -> bool {
        let is_whole =
            |text: &Vec<u8>| self.catalog.is_some_and(|it| it.bytes == text.len() as u64);
        matches!(&self.stage, Stage::Listing(text) if is_whole(text)) && !self.is_writing()
    }

    /// The catalog, once it has come and no file is being written. Answer with [`Download::fetch`].
    pub(crate) fn take_catalog(&mut self) -> Option<Catalog> {
        let (Stage::Listing(text), true) = (&self.stage, self.has_catalog()) else { return None };
        let catalog = codec::decode(text)?;
        self.stage = Stage::Comparing;
        Some(catalog)
    }

    /// Does nothing if the lender has named another catalog meanwhile.
    pub(crate) fn fetch(&mut self, mut files: Vec<FileInfo>) {
        if self.stage == Stage::Comparing {
            // The oldest come first, since they are the likeliest to be in a later loan too.
            files.sort_by_key(|file| core::cmp::Reverse(file.id.number));
            (self.stage, self.queue) = (Stage::Fetching, (files, 0));
        }
    }

    /// Writes what has come, and asks the lender for more, or again for what is overdue. Its snapshot
    /// must have the entries up to `reach`.
    pub(crate) fn advance(
        &mut self,
        io: &mut Io<'_>,
        (lender, reach): (NodeId, u64),
        chunk_bytes: u64,
    ) {
        if self.lender.replace(lender) != Some(lender) || self.stage == Stage::Idle {
            self.list(NO_FILE);
            (self.window, self.last_answer, self.has_doubts) = (0, Span::ZERO, false);
            self.quickest_answer = REPEAT_WAIT_MAX;
        }
        self.write(io);
        self.window = self.window.min(CHUNKS_MAX as u64 * chunk_bytes);
        while let Some(&file) = self.queue.0.last()
            && self.chunks.len() + self.writing < CHUNKS_MAX
            && self.chunks.iter().map(|it| it.length).sum::<u64>() < chunk_bytes + self.window
        {
            let (offset, short) = (self.queue.1, buggify!(io.host, "snapshot.short_chunk"));
            let limit = chunk_bytes.min(if short { 2_048 } else { u64::MAX });
            let length = (file.bytes - offset).min(limit);
            self.chunks.push(Chunk { file, offset, length, asked: None, bytes: None });
            let is_last = self.queue.0.pop_if(|_| offset + length == file.bytes).is_some();
            self.queue.1 = if is_last { 0 } else { offset + length };
            sometimes!(io.host, self.stage == Stage::Fetching, "snapshot.several_chunks");
        }
        // A backup's connection seldom loses anything, and nothing keeps repeats from piling up on it.
        let wait = match io.outbox.streams.carries(lender) {
            true => (self.last_answer * 2).max(REPEAT_WAIT_MAX),
            false => (self.last_answer * 2).clamp(TICK, REPEAT_WAIT_MAX),
        };
        let (now, wait) = (io.host.now(), if self.catalog == Some(NO_FILE) { TICK } else { wait });
        for chunk in &mut self.chunks {
            let Chunk { file, offset, length, asked, .. } = *chunk;
            if chunk.bytes.is_none() && asked.is_none_or(|(_, last)| now.since(last) >= wait) {
                chunk.asked = Some((asked.map_or(now, |(first, _)| first), now));
                let (file, verify) = (file.id, self.has_doubts && offset == 0);
                io.send(lender, Message::SnapshotFetch { reach, file, offset, length, verify });
            }
        }
    }

    /// Each file's chunks are written in order, and different files side by side.
    fn write(&mut self, io: &mut Io<'_>) {
        self.chunks.retain_mut(|Chunk { file, offset, bytes, .. }| {
            let Some(bytes) = bytes else { return true };
            if let Stage::Listing(text) = &mut self.stage {
                return (text.len() as u64 == *offset).then(|| text.append(bytes)).is_none();
            }
            let partial = match self.partial.iter().position(|it| it.end() == (file.id, *offset)) {
                Some(place) => self.partial.swap_remove(place),
                None if *offset == 0 => PartialFile::new(*file),
                None => return true,
            };
            let bytes = core::mem::take(bytes);
            self.writing += 1;
            job::spawn_io(io.host, move |host| {
                sometimes!(host, "snapshot.writing_chunk");
                JobOutput::ChunkWritten(partial.append(&*host.disk(), &bytes))
            });
            false
        });
    }

    /// Gives the size of the file, if that is now whole and durable. An error ends the download, and
    /// is reported once no other file is being written.
    pub(crate) fn written(
        &mut self,
        io: &mut Io<'_>,
        partial: Result<PartialFile, DiskError>,
    ) -> Result<Option<u64>, DiskError> {
        self.writing -= 1;
        match partial {
            Err(error) => {
                self.failure.get_or_insert(error);
                self.end();
            }
            Ok(_) if self.stage != Stage::Fetching => {}
            Ok(partial) if partial.end().1 < partial.info.bytes => self.partial.push(partial),
            Ok(whole) if whole.is_sound() => return Ok(Some(whole.info.bytes)),
            Ok(PartialFile { info, .. }) => {
                sometimes!(io.host, "snapshot.file_is_damaged");
                warning!(io.host, "the copy of `{}` fails its checksum", info.id.name());
                self.has_doubts = true;
                self.queue.0.insert(0, info);
            }
        }
        self.failure.take_if(|_| self.writing == 0).map_or(Ok(None), Err)
    }
}
