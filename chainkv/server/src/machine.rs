//! What a node knows about its machine, apart from the data directory.

use anyhow::{Context, Result};
use chainkv_core::LineageId;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

/// Gives a file new contents, durably and all at once. It keeps its owner and permissions, and any link
/// that leads to it. A new file is private.
pub fn replace_file(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let old = path.try_exists()?.then(|| path.metadata()).transpose()?;
    let path = &if old.is_some() { path.canonicalize() } else { std::path::absolute(path) }?;
    let draft = path.with_added_extension("next");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    if let Some(old) = old {
        file.set_permissions(old.permissions())?;
        if rustix::process::geteuid().is_root() {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
    }
    fill(&mut file)?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(path.parent().expect("the path is absolute"))?.sync_all()
}

/// Lineages, one on each line of a file beside the node's own.
pub struct LineageFile {
    path: PathBuf,
    pub ids: Vec<LineageId>,
}

impl LineageFile {
    pub fn read(node_file: &Path, extension: &str) -> Result<LineageFile> {
        let path = std::path::absolute(node_file)?.with_added_extension(extension);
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
        Ok(LineageFile { path, ids })
    }

    /// Makes these durable, if they are news. Each is tried only once.
    pub fn keep(&mut self, ids: impl Iterator<Item = LineageId> + Clone) -> Result<()> {
        if ids.clone().eq(self.ids.iter().copied()) {
            return Ok(());
        }
        self.ids = ids.collect();
        replace_file(&self.path, |file| self.ids.iter().try_for_each(|id| writeln!(file, "{id}")))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
