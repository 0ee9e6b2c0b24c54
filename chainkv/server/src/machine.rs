//! What a node knows about its machine, apart from the data directory.

use crate::config::NodeFile;
use anyhow::{Context, Result};
use chainkv_core::LineageId;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

/// The node's [`place`](chainkv_core::Config::place). Its address is taken as written, so that a
/// container which keeps its name and its volume keeps its place.
pub fn place(node_file: &Path, directory: &Path) -> Result<u64> {
    let NodeFile { node, peers, .. } = NodeFile::read(node_file)?;
    let address = peers.into_iter().flatten().nth(node.into()).unwrap_or_default();
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let path = real_path(&std::path::absolute(directory)?);
    let parts = [&machine, path.as_os_str().as_encoded_bytes(), address.as_bytes()];
    Ok(xxhash_rust::xxh3::xxh3_64(&parts.join(&0)))
}

/// Without links, and the same once the directory has been made.
fn real_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => real_path(parent).join(name),
        None => path.into(),
    })
}

/// The lineages that recoveries have ended, one on each line of a file beside the node's own.
pub struct EndedLineages {
    path: PathBuf,
    pub ids: Vec<LineageId>,
}

impl EndedLineages {
    pub fn read(node_file: &Path) -> Result<EndedLineages> {
        let path = std::path::absolute(node_file)?.with_added_extension("recovered");
        let read = || {
            let text = match fs::read_to_string(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
                text => text?,
            };
            text.lines()
                .map(|line| Ok(LineageId(u64::from_str_radix(line, 16)?)))
                .collect::<Result<_>>()
        };
        let ids = read()
            .with_context(|| format!("cannot use {}; copy another node's", path.display()))?;
        Ok(EndedLineages { path, ids })
    }

    /// Makes these durable, if they are news. Each is tried only once.
    pub fn keep(&mut self, ids: impl Iterator<Item = LineageId> + Clone) -> Result<()> {
        if ids.clone().eq(self.ids.iter().copied()) {
            return Ok(());
        }
        self.ids = ids.collect();
        self.write().with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn write(&self) -> io::Result<()> {
        let draft = self.path.with_added_extension("next");
        let mut file = File::create(&draft)?;
        self.ids.iter().try_for_each(|id| writeln!(file, "{id}"))?;
        file.sync_all()?;
        fs::rename(&draft, &self.path)?;
        File::open(self.path.parent().expect("the path is absolute"))?.sync_all()
    }
}
