//! Builds, compressed, in chunks that are small enough to pass through memory.

use crate::api::EXECUTABLE_BYTES_MAX;
use crate::database::sql::values;
use crate::database::{Database, Error, quota};
use reprise_driver::runner::BuildId;
use std::io::{Read, Seek, Write};

const CHUNK_BYTES: u64 = 1 << 20;
/// Keeps a hostile upload from making the decompressor ask for more than 16 MiB.
const WINDOW_LOG_MAX: u32 = 24;

fn scratch(error: std::io::Error) -> Error {
    Error::Unavailable(format!("cannot use a temporary file: {error}"))
}

impl Database {
    /// Keeps a compressed executable, if it is the one that `id` names and its owner has room.
    pub fn store_build(
        &self,
        owner: &str,
        id: &BuildId,
        mut packed: impl Read + Seek,
    ) -> Result<(), Error> {
        packed.rewind().map_err(scratch)?;
        verify(id, &mut packed).map_err(|why| Error::Invalid(format!("build {id}: {why}")))?;
        let bytes = packed.stream_position().map_err(scratch)?;
        packed.rewind().map_err(scratch)?;
        self.transaction(|tx| {
            let insert =
                "INSERT INTO builds VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING bytes";
            let new: Option<u64> =
                tx.sql.maybe(insert, values![id.as_str(), bytes, tx.now, owner])?;
            if new.is_some() {
                quota::make_room(tx.sql, owner, tx.now, &self.settings)?;
            }
            for number in 0..new.unwrap_or(0).div_ceil(CHUNK_BYTES) {
                let mut data = Vec::new();
                (&mut packed).take(CHUNK_BYTES).read_to_end(&mut data).map_err(scratch)?;
                let row = values![id.as_str(), number, data];
                tx.sql.change("INSERT INTO chunks VALUES ($1, $2, $3, '')", row);
                tx.sql.flush()?;
            }
            Ok(())
        })
    }

    /// A build's compressed size, if it is here. Asking counts as a use, so that it is not
    /// collected between the question and the submission that follows.
    pub fn build_size(&self, id: &BuildId) -> Result<Option<u64>, Error> {
        let touch = "UPDATE builds SET used = $2 WHERE id = $1 RETURNING bytes";
        self.transaction(|tx| tx.sql.maybe(touch, values![id.as_str(), tx.now]))
    }

    /// Writes out a compressed build, and gives its size.
    pub fn copy_build(&self, id: &BuildId, mut to: impl Write) -> Result<u64, Error> {
        self.pool.read(|sql| {
            let size = sql.maybe("SELECT bytes FROM builds WHERE id = $1", values![id.as_str()])?;
            let size: u64 = size.ok_or_else(|| Error::Unknown(format!("build {id}")))?;
            for number in 0..size.div_ceil(CHUNK_BYTES) {
                let query = "SELECT data FROM chunks WHERE build = $1 AND number = $2";
                let data: Vec<u8> = sql.one(query, values![id.as_str(), number])?;
                to.write_all(&data).map_err(scratch)?;
            }
            Ok(size)
        })
    }
}

fn verify(id: &BuildId, packed: impl Read) -> Result<(), String> {
    let not_zstd = |error| format!("it is not compressed with zstd: {error}");
    let mut decoder = zstd::Decoder::new(packed).map_err(not_zstd)?;
    decoder.window_log_max(WINDOW_LOG_MAX).map_err(not_zstd)?;
    let mut executable = decoder.take(EXECUTABLE_BYTES_MAX);
    let actual = BuildId::of_stream(&mut executable).map_err(not_zstd)?;
    match executable.limit() {
        0 => Err("it unpacks to 512 MiB or more".into()),
        _ if actual != *id => Err(format!("its contents are those of build {actual}")),
        _ => Ok(()),
    }
}
