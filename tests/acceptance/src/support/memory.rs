//! Limits on a process's memory that count its share of the page cache.

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// A control group, which is removed when dropped.
pub struct MemoryLimit(PathBuf);

impl MemoryLimit {
    /// Makes the group `path`, in either version of control groups. Its parent's limits still hold.
    pub fn new(path: PathBuf, bytes: u64) -> Result<MemoryLimit> {
        fs::create_dir(&path).with_context(|| format!("cannot make {}", path.display()))?;
        let group = MemoryLimit(path);
        fs::write(group.file(["memory.max", "memory.limit_in_bytes"])?, bytes.to_string())?;
        Ok(group)
    }

    fn file(&self, names: [&str; 2]) -> Result<PathBuf> {
        let mut paths = names.iter().map(|name| self.0.join(name));
        paths.find(|it| it.exists()).with_context(|| format!("the group has no `{}`", names[0]))
    }

    /// Counts all that the process allocates, reads or writes from now on.
    pub fn confine(&self, pid: u32) -> Result<()> {
        Ok(fs::write(self.0.join("cgroup.procs"), pid.to_string())?)
    }

    /// The most that the group has held, in bytes.
    pub fn peak(&self) -> Result<u64> {
        let path = self.file(["memory.peak", "memory.max_usage_in_bytes"])?;
        Ok(fs::read_to_string(path)?.trim().parse()?)
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.0);
    }
}

/// Drops a directory's files from the page cache, where a limit would not count them. Gives their size.
pub fn evict(directory: &Path) -> Result<u64> {
    let sizes = fs::read_dir(directory)?.map(|entry| {
        let file = File::open(entry?.path())?;
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        Ok(file.metadata()?.len())
    });
    sizes.sum()
}
