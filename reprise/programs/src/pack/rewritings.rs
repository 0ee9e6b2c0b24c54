//! Rewrites each program and library once, however often a system is packed.

use super::PackError;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub struct Rewritings {
    folder: PathBuf,
    runtime_hash: u64,
    /// By the address of the file's bytes.
    known: BTreeMap<usize, &'static [u8]>,
}

impl Rewritings {
    pub fn new(cache: &Path, runtime: &[u8]) -> Rewritings {
        let folder = cache.join("rewritten");
        Rewritings { folder, runtime_hash: xxh3_64(runtime), known: BTreeMap::new() }
    }

    /// The cache has one file for each name, so that it does not grow as a program is edited. That
    /// ends with a checksum of itself, the program and the runtime.
    pub fn of(&mut self, name: &str, file: &'static [u8]) -> Result<&'static [u8], PackError> {
        if let Some(known) = self.known.get(&file.as_ptr().addr()) {
            return Ok(known);
        }
        let seed = xxh3_64_with_seed(file, self.runtime_hash);
        let checksum = |bytes: &[u8]| xxh3_64_with_seed(bytes, seed).to_le_bytes();
        let path = self.folder.join(format!("{:016x}", xxh3_64(name.as_bytes())));
        let mut bytes = fs::read(&path).unwrap_or_default();
        if bytes.split_off(bytes.len().saturating_sub(size_of::<u64>())) != checksum(&bytes) {
            bytes = reprise_linux::rewrite(file)
                .map_err(|it| PackError::Unloadable(name.into(), it))?;
            // Without the cache, the next command only takes longer.
            let _ = fs::create_dir_all(&self.folder)
                .and_then(|()| fs::write(&path, [&bytes, &checksum(&bytes)[..]].concat()));
        }
        Ok(self.known.entry(file.as_ptr().addr()).or_insert(bytes.leak()))
    }
}

#[test]
fn the_cache_gives_nothing_stale_or_damaged() {
    let cache = tempfile::tempdir().unwrap();
    let [one, other] = ["/bin/true", "/bin/cat"].map(|it| &*fs::read(it).unwrap().leak());
    let of = |file| Rewritings::new(cache.path(), b"runtime").of("name", file).unwrap();
    let expected = reprise_linux::rewrite(one).unwrap();
    assert!(of(other) != expected && of(one) == expected && of(one) == expected);

    let kept =
        fs::read_dir(cache.path().join("rewritten")).unwrap().next().unwrap().unwrap().path();
    fs::write(&kept, &fs::read(&kept).unwrap()[1..]).unwrap();
    assert!(of(one) == expected);
}
