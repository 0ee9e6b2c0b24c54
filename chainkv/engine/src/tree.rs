//! The store's [`Engine`]. Every change writes new files, and then a manifest that names them.

use crate::files::Files;
use crate::merge::Outcome;
use crate::run::Run;
use crate::version::Version;
use crate::writer::Writer;
use crate::{Cores, Result, manifest};
use bytes::Bytes;
use chainkv_core::Settings;
use chainkv_core::engine::{Change, Engine, Merge, Merged, StorageError, View, draft_name};
use reprise_host::{Disk, DiskError};
use std::sync::Arc;

/// Opens an engine, as [`OpenEngine`](chainkv_core::engine::OpenEngine) describes. It merges on one core.
pub fn open(
    disk: Arc<dyn Disk>,
    name: &str,
    settings: &Settings,
    origin: u64,
) -> Result<Box<dyn Engine>> {
    open_on(Cores::One, disk, name, settings, origin)
}

/// The same, with a choice of cores. The tables that it makes hold the same entries either way.
pub fn open_on(
    cores: Cores,
    disk: Arc<dyn Disk>,
    name: &str,
    settings: &Settings,
    origin: u64,
) -> Result<Box<dyn Engine>> {
    let version = Arc::new(manifest::read(Files::new(disk, *settings, cores, origin), name)?);
    Ok(Box::new(Tree {
        name: name.into(),
        version,
        proposed: None,
        failure: None,
        is_short_of_room: false,
    }))
}

struct Tree {
    /// The manifest's.
    name: String,
    /// What the durable manifest names.
    version: Arc<Version>,
    /// What is taking its place. If that fails, the disk may hold either, so both stay pinned.
    proposed: Option<Version>,
    failure: Option<StorageError>,
    is_short_of_room: bool,
}

impl Tree {
    /// Makes a change, unless one has failed before.
    fn change(&mut self, change: impl FnOnce(&mut Tree) -> Result<()>) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let name = self.name.clone();
        change(self).inspect_err(|error| {
            free_space(&self.version.files);
            // Up to a rename, only new files have been touched.
            let is_harmless =
                *error == DiskError::Full.into() && self.proposed.is_none() && self.name == name;
            self.failure = (!is_harmless).then(|| error.clone());
        })
    }

    fn save(&mut self, next: Version) -> Result<()> {
        let (disk, draft) = (&self.version.files.disk, draft_name(&self.name));
        manifest::write(&next, &draft)?;
        self.proposed = Some(next);
        disk.rename(&draft, &self.name)?;
        disk.sync()?;
        self.version = Arc::new(self.proposed.take().expect("it was just set"));
        let free = self.version.files.disk.free_bytes();
        self.is_short_of_room = free.is_some_and(|free| free < self.version.room_to_keep());
        Ok(())
    }
}

/// Removes what a failed job wrote, since it may have filled the disk. Its own error says more than
/// any of this.
fn free_space(files: &Files) {
    _ = files.remove_unneeded();
}

impl Drop for Tree {
    fn drop(&mut self) {
        self.version.files.stop_removing();
    }
}

impl Engine for Tree {
    fn commit(
        &mut self,
        checkpoint: Option<(Vec<Change>, &[u8])>,
        merged: Option<Merged>,
    ) -> Result<()> {
        self.change(|tree| {
            let mut next = Version::clone(&tree.version);
            if let Some(merged) = merged {
                let Outcome { fresh_merged, levels, surveyed } =
                    *merged.downcast().expect("a merge made it");
                // Checkpoints may have added newer runs since the merge began.
                next.fresh.truncate(next.fresh.len() - fresh_merged);
                next.levels = levels;
                next.may_have_waste = surveyed != Some(next.fresh.len());
            }
            if let Some((changes, summary)) = checkpoint {
                let mut writer = Writer::new(&next.files, u64::MAX);
                for (key, value) in changes.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last) {
                    writer.add((key, value.as_deref()))?;
                }
                let tables = writer.finish()?;
                if !tables.is_empty() {
                    next.fresh.insert(0, Run::new(tables));
                    next.may_have_waste = true;
                }
                next.summary = Bytes::copy_from_slice(summary);
            }
            tree.save(next)
        })
    }

    fn next_merge(&self) -> Option<Merge> {
        let version = self.version.needs_merge().then(|| Version::clone(&self.version))?;
        Some(Box::new(move || {
            let files = version.files.clone();
            Ok(Box::new(version.merge().inspect_err(|_| free_space(&files))?))
        }))
    }

    fn failure(&self) -> Option<StorageError> {
        self.failure.clone()
    }

    fn is_behind(&self) -> bool {
        self.version.is_behind()
    }

    fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }

    fn rename(&mut self, name: &str) -> Result<()> {
        self.change(|tree| {
            let disk = &tree.version.files.disk;
            disk.rename(&std::mem::replace(&mut tree.name, name.into()), name)?;
            Ok(disk.sync()?)
        })
    }

    fn view(&self) -> Arc<dyn View> {
        self.version.clone()
    }
}
