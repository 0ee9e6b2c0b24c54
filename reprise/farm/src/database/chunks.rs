//! Chunks, in the farm's store or else in its database, and the builds and corpora that they make up.
//!
//! A chunk is written after its row, and deleted before it, so a crash leaves no object without a row.
//! It becomes a part only once it has been written. Its name in the store is its hash and its row's random
//! ID. So a deletion, however late it comes, cannot hit a chunk that has been uploaded again.

use crate::api::ChunkHash;
use crate::api::chunk::{self, CHUNKS_AT_ONCE};
use crate::database::sql::{Sql, values};
use crate::database::store_place::Place;
use crate::database::transaction::Transaction;
use crate::database::{Database, Error};
use crate::side_by_side::side_by_side;
use std::collections::{BTreeSet, HashMap};
use std::io::Read;

/// How long an upload may take.
const KEEP_UPLOADED: i64 = 3_600_000;
/// How long a download may.
const KEEP_UNLINKED: i64 = 120_000;
/// A user's unfinished uploads may take so much more than the quota.
const UPLOADING_BYTES_EXTRA: u64 = 1 << 30;

/// A chunk's row.
#[derive(Clone, Copy)]
pub(super) struct Stored {
    pub id: i64,
    pub hash: ChunkHash,
    pub bytes: u64,
    is_in_store: bool,
}

/// A chunk that has been read, and is whole.
pub(super) struct Chunk {
    pub row: Stored,
    pub packed: Vec<u8>,
    pub contents: Vec<u8>,
}

type StoredRow = (i64, String, u64, u64);

impl Stored {
    pub fn read((id, hash, bytes, data_bytes): StoredRow) -> Result<Stored, Error> {
        let hash = hash.try_into().map_err(|why: &str| Error::Inconsistent(why.into()))?;
        Ok(Stored { id, hash, bytes, is_in_store: data_bytes == 0 })
    }

    /// Its name in the store.
    pub fn name(&self) -> String {
        let hash = self.hash.to_string();
        format!("{}/{hash}-{:016x}", &hash[..2], self.id)
    }
}

impl Database {
    /// Keeps the packed chunks that follow one another in `body`, or mends the copies that it has.
    pub fn take_chunks(&self, owner: &str, body: &[u8]) -> Result<(), Error> {
        let query = "SELECT CAST(coalesce(sum(bytes), 0) AS BIGINT) FROM chunks
                     WHERE owner = $1 AND expires > 0";
        let uploading: u64 = self.pool.ask(|sql| sql.one(query, values![owner]))?;
        if uploading > self.settings.build_quota + UPLOADING_BYTES_EXTRA {
            return Err(Error::Invalid(format!(
                "{owner}'s unfinished uploads are over the quota; they are deleted within an hour"
            )));
        }
        self.put_chunks(owner, chunk::split(body).map_err(Error::Invalid)?).map(drop)
    }

    fn put_chunks(
        &self,
        owner: &str,
        chunks: Vec<(ChunkHash, Vec<u8>)>,
    ) -> Result<Vec<Stored>, Error> {
        let (known, store) = (self.find_chunks(chunks.iter().map(|it| it.0))?, self.store()?);
        store.iter().try_for_each(|store| store.check().and_then(|()| self.stamp(store)))?;
        let (mut written, mut for_store) = (Vec::new(), Vec::new());
        for (hash, mut data) in chunks {
            let known = known.get(&hash).map(|rows| rows[0]);
            let id = known.map_or_else(|| fastrand::i64(..), |row| row.id);
            // One that has yet to be moved keeps its data until then.
            let is_in_store = store.is_some() && known.is_none_or(|row| row.is_in_store);
            let row = Stored { id, hash, bytes: data.len() as u64, is_in_store };
            for_store.extend(is_in_store.then(|| (row, std::mem::take(&mut data))));
            written.push((row, data));
        }
        let rows = written.iter().map(|(row, _)| *row).collect();
        written.sort_by_key(|(row, _)| row.id);
        let ids = Vec::from_iter(written.iter().map(|(row, _)| row.id));
        let kept: Vec<i64> = self.transaction_on(&[], |tx| {
            for (Stored { id, hash, bytes, .. }, data) in written {
                let (name, expires) = (hash.to_string(), tx.now + KEEP_UPLOADED);
                // A row that has been collected meanwhile must not come back under its old ID.
                match known.contains_key(&hash) {
                    true => tx.sql.change(
                        "UPDATE chunks SET bytes = $2, data = $3,
                             expires = CASE WHEN expires > 0 THEN $4 ELSE expires END
                         WHERE id = $1",
                        values![id, bytes, data, expires],
                    ),
                    false => tx.sql.change(
                        "INSERT INTO chunks VALUES ($1, $2, $3, $4, $5, $6, $7, $8)",
                        values![id, hash.digest(), &*name, bytes, expires, owner, tx.now, data],
                    ),
                }
            }
            tx.sql.rows("SELECT id FROM chunks WHERE id = ANY($1) AND expires >= 0", values![ids])
        })?;
        if let Some(store) = store {
            for_store.retain(|(row, _)| kept.contains(&row.id));
            side_by_side(for_store, |(row, data)| store.put(&row.name(), data))?;
            // It may have been unmounted meanwhile.
            store.check()?;
        }
        Ok(rows)
    }

    /// The rows of those that it has. Two uploads at once may each have made one.
    pub(super) fn find_chunks(
        &self,
        hashes: impl Iterator<Item = ChunkHash>,
    ) -> Result<HashMap<ChunkHash, Vec<Stored>>, Error> {
        let query = "SELECT id, hash, bytes, length(data) FROM chunks
                     WHERE digest = ANY($1) AND expires >= 0 ORDER BY expires, id";
        let (digests, mut found) = (Vec::from_iter(hashes.map(ChunkHash::digest)), HashMap::new());
        for row in self.pool.ask(|sql| sql.rows(query, values![digests]))? {
            let row = Stored::read(row)?;
            found.entry(row.hash).or_insert_with(Vec::new).push(row);
        }
        Ok(found)
    }

    /// Reads a few chunks. One that is missing or damaged is `None`.
    pub(super) fn read_chunks(&self, hashes: &[ChunkHash]) -> Result<Vec<Option<Chunk>>, Error> {
        let found = self.find_chunks(hashes.iter().copied())?;
        // A chunk is in the store before its data leaves the database.
        let here = found.values().flatten().filter(|it| !it.is_in_store).map(|it| it.id);
        let (here, mut data) = (Vec::from_iter(here), HashMap::<i64, Vec<u8>>::new());
        if !here.is_empty() {
            let query = "SELECT id, data FROM chunks WHERE id = ANY($1) AND length(data) > 0";
            data.extend(self.pool.ask(|sql| sql.rows(query, values![here]))?);
        }
        let store = self.store()?;
        let chunks = side_by_side(hashes, |hash| {
            for &row in found.get(hash).into_iter().flatten() {
                let packed = match (data.get(&row.id), &store) {
                    (None, Some(store)) => store.get(&row.name())?,
                    (data, _) => data.cloned(),
                };
                match packed.and_then(|packed| Some((hash.unpack(&packed)?, packed))) {
                    Some((contents, packed)) => return Ok(Some(Chunk { row, packed, contents })),
                    None => tracing::error!(chunk = row.name(), "a chunk is missing or damaged"),
                }
            }
            Ok::<_, Error>(None)
        })?;
        Ok(chunks)
    }

    /// A chunk, as it is packed.
    pub fn chunk(&self, hash: ChunkHash) -> Result<Vec<u8>, Error> {
        let unknown = || {
            Error::Unknown(format!("chunk {hash}, which a new hunt of its build uploads again,"))
        };
        self.read_chunks(&[hash])?.remove(0).map(|it| it.packed).ok_or_else(unknown)
    }

    /// Reads an object's chunks in order, and says whether all of them are whole.
    pub(super) fn read_parts(
        &self,
        object: &str,
        mut take: impl FnMut(Vec<u8>),
    ) -> Result<bool, Error> {
        let hashes = Vec::from_iter(self.parts(object)?.iter().map(|it| it.hash));
        for hashes in hashes.chunks(CHUNKS_AT_ONCE) {
            for chunk in self.read_chunks(hashes)? {
                let Some(chunk) = chunk else { return Ok(false) };
                take(chunk.contents);
            }
        }
        Ok(true)
    }

    pub(super) fn parts(&self, object: &str) -> Result<Vec<Stored>, Error> {
        let query = "SELECT id, hash, bytes, length(data) FROM parts JOIN chunks ON id = chunk
                     WHERE object = $1 ORDER BY number";
        let rows = self.pool.ask(|sql| sql.rows(query, values![object]))?;
        rows.into_iter().map(Stored::read).collect()
    }

    /// Cuts a stream into chunks, and keeps those that it lacks. They still have to be [linked](link).
    pub(super) fn cut_and_put(&self, stream: impl Read) -> Result<Vec<Stored>, Error> {
        let (mut stream, mut rows) = (chunk::cut(stream), Vec::new());
        loop {
            let some: Result<Vec<_>, _> = stream.by_ref().take(CHUNKS_AT_ONCE).collect();
            let some = some.map_err(|error| Error::Invalid(error.to_string()))?;
            if some.is_empty() {
                return Ok(rows);
            }
            let hashes = Vec::from_iter(some.iter().map(|it| ChunkHash::of(it)));
            let had =
                Vec::from_iter(self.read_chunks(&hashes)?.into_iter().map(|it| Some(it?.row)));
            let lacking = hashes.iter().zip(&some).zip(&had).filter(|(_, had)| had.is_none());
            let lacking = Vec::from_iter(lacking.map(|((&hash, it), _)| (hash, chunk::pack(it))));
            let new = if lacking.is_empty() { Vec::new() } else { self.put_chunks("", lacking)? };
            let mut new = new.into_iter();
            rows.extend(had.into_iter().filter_map(|had| had.or_else(|| new.next())));
        }
    }

    /// Moves chunks from the database to the store, if there is one, and deletes those that nothing
    /// needs. It does a second's work at most, or so. Every coordinator calls it now and then.
    pub fn tend_chunks(&self) -> Result<(), Error> {
        self.cut_old_builds()?;
        let (place, store) = (self.place()?, self.store()?);
        let store = store.as_deref();
        let query = "SELECT id, hash, bytes, 0, data FROM chunks
                     WHERE length(data) > 0 AND expires >= 0 LIMIT 32";
        if let Some(store) = store
            && let rows = self.pool.ask(|sql| sql.rows(query, values![]))?
            && !rows.is_empty()
        {
            store.check()?;
            let moved = side_by_side(rows, |(id, hash, bytes, none, data)| {
                store.put(&Stored::read((id, hash, bytes, none))?.name(), data).map(|()| id)
            })?;
            store.check()?;
            let empty = "UPDATE chunks SET data = $2 WHERE id = ANY($1)";
            self.transaction(|tx| {
                Place::hold(tx.sql, place.as_ref())?;
                tx.sql.change(empty, values![moved, Vec::<u8>::new()]);
                Ok(())
            })?;
        }

        store.iter().try_for_each(|store| self.stamp(store))?;
        let condemned = self.transaction_on(&[], condemn)?;
        for rows in condemned.chunks(4 * CHUNKS_AT_ONCE) {
            if let Some(store) = store {
                // Those that a copy of the database may need lose only their rows.
                let shared_until = self.shared_until(store)?;
                let own = rows.iter().filter(|&&(_, written)| Some(written) > shared_until);
                side_by_side(own, |(row, _)| store.delete(&row.name()))?;
            }
            let ids = Vec::from_iter(rows.iter().map(|(row, _)| row.id));
            self.pool.ask(|sql| {
                sql.rows::<i64>("DELETE FROM chunks WHERE id = ANY($1)", values![ids])
            })?;
        }
        Ok(())
    }
}

/// Gives some chunks that no link can save any more, and when each was written. The condition is there
/// twice, so that it is checked again for a row that a link has just changed.
fn condemn(tx: &mut Transaction<'_>) -> Result<Vec<(Stored, i64)>, Error> {
    tx.sql.change(
        "UPDATE chunks
         SET expires = CASE WHEN EXISTS (SELECT 1 FROM parts WHERE chunk = chunks.id) THEN 0 ELSE -1 END
         WHERE id IN (SELECT id FROM chunks WHERE expires <> 0 AND expires > 0 AND expires < $1 LIMIT 256)
             AND expires > 0 AND expires < $1",
        values![tx.now],
    );
    // This is a write, so no failover can bring back a row whose chunk is about to be deleted.
    let query = "SELECT id, hash, bytes, written FROM chunks WHERE expires <> 0 AND expires < 0
                 LIMIT 256
                 /* not in SQLite */ FOR UPDATE";
    let read = |(id, hash, bytes, written)| Ok((Stored::read((id, hash, bytes, 0))?, written));
    tx.sql.rows(query, values![])?.into_iter().map(read).collect()
}

/// Makes these chunks an object's parts, in place of any that it had. One that loses its last other
/// object meanwhile is kept for longer than this transaction can take. `place` is where the store was
/// before they were written or read back.
pub(super) fn link(
    tx: &mut Transaction<'_>,
    object: &str,
    parts: &[Stored],
    place: Option<&Place>,
) -> Result<(), Error> {
    Place::hold(tx.sql, place)?;
    unlink(tx.sql, object, tx.now);
    let ids = Vec::from_iter(BTreeSet::from_iter(parts.iter().map(|it| it.id)));
    let keep = "UPDATE chunks SET expires = 0, owner = '' WHERE id = ANY($1) AND expires > 0";
    tx.sql.change(keep, values![ids.clone()]);
    let query = "SELECT count(*) FROM chunks WHERE id = ANY($1) AND expires = 0";
    if ids.len() != tx.sql.one::<usize>(query, values![ids])? {
        return Err(Error::Unavailable(format!("a chunk of {object} has just been deleted")));
    }
    let rows = parts.iter().enumerate().map(|(number, it)| values![object, number, it.id]);
    tx.sql.insert("INSERT INTO parts VALUES ROWS", rows.collect());
    Ok(())
}

/// Deletes an object, and in time those of its chunks that no other has.
pub(super) fn unlink(sql: &mut Sql, object: &str, now: i64) {
    sql.change(
        "UPDATE chunks SET expires = $2 WHERE id IN (SELECT chunk FROM parts WHERE object = $1)",
        values![object, now + KEEP_UNLINKED],
    );
    sql.change("DELETE FROM parts WHERE object = $1", values![object]);
}
