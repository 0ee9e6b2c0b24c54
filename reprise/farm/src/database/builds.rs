//! Builds. One is on record only once each of its chunks is durable, and has been read back.

use crate::api::ChunkHash;
use crate::api::chunk::{BUILD_BYTES_MAX, BUILD_CHUNKS_MAX, CHUNKS_AT_ONCE};
use crate::database::chunks::{self, Stored};
use crate::database::sql::{Sql, values};
use crate::database::store_place::Place;
use crate::database::transaction::Transaction;
use crate::database::{Database, Error, quota};
use reprise_driver::runner::BuildId;
use std::io::Read;
use std::time::{Duration, Instant};

impl Database {
    /// Keeps the build that has these chunks, if its owner has room. Otherwise gives those that it
    /// lacks, or has only damaged. So a build is mended by being uploaded again.
    pub fn offer_build(
        &self,
        owner: &str,
        id: &BuildId,
        hashes: &[ChunkHash],
    ) -> Result<Vec<ChunkHash>, Error> {
        let too_large = || Error::Invalid("a farm takes builds of up to 4 GiB".into());
        if hashes.len() > BUILD_CHUNKS_MAX {
            return Err(too_large());
        }
        let known = self.find_chunks(hashes.iter().copied())?;
        let mut lacking =
            Vec::from_iter(hashes.iter().copied().filter(|it| !known.contains_key(it)));
        if !lacking.is_empty() {
            return Ok(lacking);
        }
        let place = self.place()?;
        let (mut whole, mut parts) = (blake3::Hasher::new(), Vec::new());
        for hashes in hashes.chunks(CHUNKS_AT_ONCE) {
            for (&hash, chunk) in hashes.iter().zip(self.read_chunks(hashes)?) {
                match chunk {
                    Some(chunk) => {
                        whole.update(&chunk.contents);
                        parts.push(chunk.row);
                    }
                    None => lacking.push(hash),
                }
            }
            if whole.count() > BUILD_BYTES_MAX {
                return Err(too_large());
            }
        }
        match BuildId::of_hash(whole.finalize()) {
            _ if !lacking.is_empty() => {}
            actual if actual == *id => self.add_build(owner, id, &parts, place.as_ref())?,
            actual => {
                return Err(Error::Invalid(format!(
                    "build {id}: its contents are those of build {actual}"
                )));
            }
        }
        Ok(lacking)
    }

    /// The same, for a build that comes as one zstd stream. It is for tests.
    #[cfg(feature = "fixtures")]
    pub fn store_build(&self, owner: &str, id: &BuildId, packed: impl Read) -> Result<(), Error> {
        let hashes = Vec::from_iter(self.cut_and_put(unpacked(packed))?.iter().map(|it| it.hash));
        self.offer_build(owner, id, &hashes).map(|lacking| assert_eq!(lacking, []))
    }

    fn add_build(
        &self,
        owner: &str,
        id: &BuildId,
        parts: &[Stored],
        place: Option<&Place>,
    ) -> Result<(), Error> {
        let ask = |sql: &mut Sql| {
            // One user's builds are added one at a time, or together they could pass the quota.
            let lock =
                "SELECT id FROM tokens WHERE name = $1 ORDER BY id /* not in SQLite */ FOR UPDATE";
            sql.change(lock, values![owner]);
            sql.later("SELECT count(*) FROM builds WHERE id = $1", values![id.as_str()])
        };
        self.transaction_with_queries(Some(&[]), ask, |tx, is_known| {
            tx.sql.change(
                "INSERT INTO builds VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET used = $3",
                values![id.as_str(), parts.iter().map(|it| it.bytes).sum::<u64>(), tx.now, owner],
            );
            // Only now is it locked. Until then it may have been collected.
            let query = "SELECT chunk FROM parts WHERE object = $1 ORDER BY number";
            let had: Vec<i64> = tx.sql.rows(query, values![id.as_str()])?;
            if !had.iter().eq(parts.iter().map(|it| &it.id)) {
                set_parts(tx, id.as_str(), parts, place)?;
            }
            match is_known.one()? {
                true => Ok(()),
                false => quota::make_room(tx.sql, owner, tx.now, &self.settings),
            }
        })
    }

    /// The user for whom a worker may upload a build. A campaign of theirs has failures of it.
    pub fn owner_of_failing(&self, id: &BuildId) -> Result<String, Error> {
        let query = "SELECT owner FROM campaigns WHERE build = $1 AND (
                         EXISTS (SELECT 1 FROM failures WHERE campaign = campaigns.id)
                         OR EXISTS (SELECT 1 FROM rechecks WHERE campaign = campaigns.id)
                         OR EXISTS (SELECT 1 FROM confirmations WHERE campaign = campaigns.id))
                     ORDER BY id DESC LIMIT 1";
        let owner = self.pool.ask(|sql| sql.maybe(query, values![id.as_str()]))?;
        owner.ok_or_else(|| Error::Forbidden("a worker may upload only a failure's build".into()))
    }

    /// A build's compressed size, if it is here. Asking counts as a use.
    pub fn build_size(&self, id: &BuildId) -> Result<Option<u64>, Error> {
        let touch = "UPDATE builds SET used = $2 WHERE id = $1 RETURNING bytes";
        self.transaction(|tx| tx.sql.maybe(touch, values![id.as_str(), tx.now]))
    }

    /// A build's chunks, in order.
    pub fn chunks_of(&self, id: &BuildId) -> Result<Vec<ChunkHash>, Error> {
        let mut parts = self.parts(id.as_str())?;
        if parts.is_empty() {
            self.cut_old_build(id.as_str())?;
            parts = self.parts(id.as_str())?;
        }
        match parts.is_empty() {
            true => Err(Error::Unknown(format!("build {id}"))),
            false => Ok(parts.iter().map(|it| it.hash).collect()),
        }
    }

    /// Cuts the builds of layout 9 into chunks, for a second. It begins anywhere, so that one which is
    /// damaged holds up no other, and coordinators share the work.
    pub(super) fn cut_old_builds(&self) -> Result<(), Error> {
        let query = "SELECT build FROM uncut_builds WHERE number = 0 ORDER BY random() LIMIT 16";
        let (start, builds) =
            (Instant::now(), self.pool.ask(|sql| sql.rows::<String>(query, values![]))?);
        let mut in_time = builds.iter().take_while(|_| start.elapsed() < Duration::from_secs(1));
        in_time.try_for_each(|id| match self.cut_old_build(id) {
            Err(Error::Invalid(_)) => Ok(()),
            result => result,
        })
    }

    /// Such a build takes 64 MiB at most. Its rows go only once its chunks have been read back.
    fn cut_old_build(&self, id: &str) -> Result<(), Error> {
        let query = "SELECT data FROM uncut_builds WHERE build = $1 ORDER BY number";
        let packed = self.pool.ask(|sql| sql.rows::<Vec<u8>>(query, values![id]))?.concat();
        if packed.is_empty() {
            return Ok(());
        }
        let place = self.place()?;
        let parts = self.cut_and_put(unpacked(&packed[..]))?;
        for parts in parts.chunks(CHUNKS_AT_ONCE) {
            let hashes = Vec::from_iter(parts.iter().map(|it| it.hash));
            if self.read_chunks(&hashes)?.iter().any(Option::is_none) {
                return Err(Error::Unavailable(format!(
                    "its store has lost a chunk of build {id}"
                )));
            }
        }
        self.transaction(|tx| {
            let query = "SELECT count(*) FROM uncut_builds WHERE build = $1";
            if tx.sql.one(query, values![id])? {
                set_parts(tx, id, &parts, place.as_ref())
            } else {
                Ok(())
            }
        })
    }
}

fn set_parts(
    tx: &mut Transaction<'_>,
    id: &str,
    parts: &[Stored],
    place: Option<&Place>,
) -> Result<(), Error> {
    tx.sql.change("DELETE FROM uncut_builds WHERE build = $1", values![id]);
    chunks::link(tx, id, parts, place)
}

fn unpacked(packed: impl Read) -> impl Read {
    zstd::Decoder::new(packed).expect("memory suffices")
}
