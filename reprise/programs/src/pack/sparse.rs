//! Files with holes in a tar archive of the PAX format, in each of GNU's three versions.

use super::layers::Problem;
use std::io::Read;

const DAMAGED: &str = "the map of a sparse file is damaged";

/// What a member's `GNU.sparse.` records say.
#[derive(Default)]
pub struct Sparse {
    /// Its real path, if its header has a made-up one.
    pub name: Option<Vec<u8>>,
    size: usize,
    /// The offset and then the length of each piece that is stored.
    map: Vec<usize>,
    /// Version 1 has the map before the pieces, and not in records.
    is_map_stored: bool,
}

fn number(digits: &[u8]) -> Result<usize, Problem> {
    Ok(str::from_utf8(digits).ok().and_then(|it| it.parse().ok()).ok_or(DAMAGED)?)
}

impl Sparse {
    pub fn of(member: &mut tar::Entry<'_, impl Read>) -> Result<Option<Sparse>, Problem> {
        let mut sparse: Option<Sparse> = None;
        // The library cannot read a record with a line break, as an extended attribute may have.
        for record in member.pax_extensions()?.into_iter().flatten().flatten() {
            let Some(key) = record.key_bytes().strip_prefix(b"GNU.sparse.") else { continue };
            let (sparse, value) = (sparse.get_or_insert_default(), record.value_bytes());
            match key {
                b"name" => sparse.name = Some(value.into()),
                b"size" | b"realsize" => sparse.size = number(value)?,
                b"major" => sparse.is_map_stored = number(value)? > 0,
                b"offset" | b"numbytes" | b"map" if !value.is_empty() => {
                    for digits in value.split(|&byte| byte == b',') {
                        sparse.map.push(number(digits)?);
                    }
                }
                _ => {}
            }
        }
        Ok(sparse)
    }

    /// The whole file, from the bytes that the archive has for it.
    pub fn expand(mut self, stored: &[u8]) -> Result<&'static [u8], Problem> {
        let mut pieces = if self.is_map_stored { self.read_map(stored)? } else { stored };
        let mut whole = Vec::new();
        whole.try_reserve_exact(self.size)?;
        for &[offset, length] in self.map.as_chunks().0 {
            if offset < whole.len() || offset.saturating_add(length) > self.size {
                return Err(DAMAGED.into());
            }
            whole.resize(offset, 0);
            whole.extend(pieces.split_off(..length).ok_or(DAMAGED)?);
        }
        whole.resize(self.size, 0);
        if pieces.is_empty() { Ok(whole.leak()) } else { Err(DAMAGED.into()) }
    }

    /// Gives what follows the map, which has a number on each line and fills whole blocks.
    fn read_map<'a>(&mut self, stored: &'a [u8]) -> Result<&'a [u8], Problem> {
        const BLOCK_BYTES: usize = 512;
        let (mut lines, mut used) = (stored.split(|&byte| byte == b'\n'), 0);
        let mut next = || number(lines.next().inspect(|it| used += it.len() + 1).ok_or(DAMAGED)?);
        for _ in 0..next()? {
            self.map.extend([next()?, next()?]);
        }
        Ok(stored.get(used.next_multiple_of(BLOCK_BYTES)..).ok_or(DAMAGED)?)
    }
}
