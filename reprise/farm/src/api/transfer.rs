//! Uploads and downloads builds, a few chunks at a time.

use super::chunk::{self, BUILD_BYTES_MAX, CHUNKS_AT_ONCE};
use super::transport::Load;
use crate::api::{ChunkHash, Client, Error};
use crate::side_by_side::side_by_side;
use reprise_driver::runner::BuildId;
use std::collections::HashSet;
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use ureq::http::Method;

/// Chunks that a farm had may have been deleted by the time that the others are there.
const ROUNDS_MAX: u32 = 3;
const UPLOADS_AT_ONCE: usize = 3;

fn unreadable(error: io::Error) -> Error {
    Error::Setup(format!("cannot read the build: {error}"))
}

impl Client {
    /// Gives the farm an executable that is in memory.
    pub fn upload(&self, executable: &[u8]) -> Result<BuildId, Error> {
        self.upload_from(Cursor::new(executable)).map(|(id, _)| id)
    }

    /// Gives the farm those chunks of an executable that it lacks. Also says how many bytes that took.
    pub fn upload_from(&self, executable: impl Read + Seek) -> Result<(BuildId, u64), Error> {
        self.upload_to(executable, |id| [format!("/builds/{id}"), "/chunks".into()])
    }

    /// The same with a worker's token, for a build that an acknowledgement has called missing.
    pub fn upload_missing(&self, executable: impl Read + Seek) -> Result<(), Error> {
        let paths = |id: &_| ["", "/chunks"].map(|end| format!("/missing-builds/{id}{end}"));
        self.upload_to(executable, paths).map(drop)
    }

    /// `paths` says where the list of a build's chunks goes, and where the chunks do.
    fn upload_to(
        &self,
        mut executable: impl Read + Seek,
        paths: fn(&BuildId) -> [String; 2],
    ) -> Result<(BuildId, u64), Error> {
        if executable.seek(SeekFrom::End(0)).map_err(unreadable)? > BUILD_BYTES_MAX {
            return Err(Error::Setup("a farm takes builds of up to 4 GiB".into()));
        }
        let (id, chunks) = survey(&mut executable).map_err(unreadable)?;
        let hashes = Vec::from_iter(chunks.iter().map(|(hash, ..)| hash));
        let list = serde_json::to_vec(&hashes).expect("hashes are plain data");
        let [list_path, chunks_path] = paths(&id);
        let mut sent = 0;
        for _ in 0..=ROUNDS_MAX {
            let load = Load::Chunks(hashes.len() as u32);
            let answer = self.0.send(Method::PUT, &list_path, &list, load)?;
            let mut lacking: HashSet<ChunkHash> = super::client::parse(&answer)?;
            if lacking.is_empty() {
                return Ok((id, sent));
            }
            let lacking = Vec::from_iter(chunks.iter().filter(|(hash, ..)| lacking.remove(hash)));
            for chunks in lacking.chunks(UPLOADS_AT_ONCE * CHUNKS_AT_ONCE) {
                let read = |&&(_, start, size): &&(_, u64, usize)| {
                    let mut contents = vec![0; size];
                    executable.seek(SeekFrom::Start(start))?;
                    executable.read_exact(&mut contents).map(|()| contents)
                };
                let contents: io::Result<Vec<_>> = chunks.iter().map(read).collect();
                let contents = contents.map_err(unreadable)?;
                let sizes = side_by_side(contents.chunks(CHUNKS_AT_ONCE), |contents| {
                    let body = Vec::from_iter(contents.iter().map(|it| chunk::pack(it))).concat();
                    self.0.send(Method::POST, &chunks_path, &body, Load::Bulk).map(|_| body.len())
                })?;
                sent += sizes.iter().sum::<usize>() as u64;
            }
        }
        Err(Error::Setup(format!("build {id} keeps changing, or the farm's store keeps losing it")))
    }

    /// Writes out a build's executable. After an error, what has been written is no good.
    pub fn download(&self, id: &BuildId, to: impl Write) -> Result<(), Error> {
        assemble(id, &self.chunks_of(id)?, |hash| Ok(self.chunk(hash)?.1), to)
    }

    /// The chunks of a build, if the farm has it.
    pub fn chunks_of(&self, id: &BuildId) -> Result<Vec<ChunkHash>, Error> {
        self.get(&format!("/builds/{id}"), Load::Bulk)
    }

    /// A chunk as it is packed, and its contents.
    pub(crate) fn chunk(&self, hash: ChunkHash) -> Result<(Vec<u8>, Vec<u8>), Error> {
        let packed = self.0.send(Method::GET, &format!("/chunks/{hash}"), &[], Load::Bulk)?;
        let damaged = || Error::Garbled(format!("chunk {hash} arrived damaged"));
        hash.unpack(&packed).ok_or_else(damaged).map(|contents| (packed, contents))
    }
}

/// The hash, start and size of a chunk.
type Place = (ChunkHash, u64, usize);

fn survey(mut executable: impl Read + Seek) -> io::Result<(BuildId, Vec<Place>)> {
    executable.rewind()?;
    let (mut whole, mut chunks) = (blake3::Hasher::new(), Vec::new());
    for contents in chunk::cut(executable) {
        let contents = contents?;
        chunks.push((ChunkHash::of(&contents), whole.count(), contents.len()));
        whole.update(&contents);
    }
    Ok((BuildId::of_hash(whole.finalize()), chunks))
}

/// Writes out the `contents` of a build's chunks, and verifies the whole against its ID.
pub(crate) fn assemble(
    id: &BuildId,
    hashes: &[ChunkHash],
    contents: impl Fn(ChunkHash) -> Result<Vec<u8>, Error> + Sync,
    mut to: impl Write,
) -> Result<(), Error> {
    let mut whole = blake3::Hasher::new();
    for hashes in hashes.chunks(CHUNKS_AT_ONCE) {
        for contents in side_by_side(hashes.iter().copied(), &contents)? {
            let unwritable = |error| Error::Setup(format!("cannot write the build: {error}"));
            to.write_all(&contents).map_err(unwritable)?;
            whole.update(&contents);
        }
    }
    let is_whole = BuildId::of_hash(whole.finalize()) == *id;
    is_whole.then_some(()).ok_or_else(|| Error::Garbled(format!("build {id} arrived damaged")))
}
