//! One stopped node's directory or backup: what it holds, and its conversion.

use crate::layouts::{self, Lane1, Lane2, Owner};
use crate::log::Log;
use crate::state::{self, OldState};
use crate::{planned_stop, unknown};
use chainkv_core::engine::StorageError;
use chainkv_core::{BackupError, Chain, Config, Contents, Position, Provenance, Summary};
use reprise_host::{Disk, DiskError, NodeId};
use std::cmp::Ordering;
use std::sync::Arc;

/// While one of these exists, the other files may be only a part of the data.
const MARKS: [&str; 4] = ["damaged", "superseded", "outdated", "restoring"];

/// The data of format 1 or 2 in a directory or a backup. Nothing here writes to that.
pub struct OldReplica<'a> {
    /// The format of its checkpoint.
    pub format: u32,
    /// The ID of its cluster.
    pub cluster: u64,
    /// Whose it is.
    pub node: NodeId,
    disk: &'a dyn Disk,
    summary: Summary,
    log: Log,
    keys: OldState,
}

/// How one log compares with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// They are of one history, and this is how their lengths compare.
    SameHistory(Ordering),
    /// Each has entries that the other lacks.
    Diverged,
    /// The longer begins after the end of the shorter, so they may be of one history or of two.
    Unknown,
}

/// Whether these files are of an earlier format, so that the store cannot open them as they are.
pub fn is_old(disk: &dyn Disk) -> Result<bool, StorageError> {
    Ok(state::is_old(disk)?)
}

pub(crate) fn mark(disk: &dyn Disk) -> Result<Option<String>, DiskError> {
    Ok(disk.list()?.into_iter().find(|name| MARKS.contains(&name.as_str())))
}

pub(crate) fn read_checkpoint(disk: &dyn Disk) -> Result<(Owner, Summary, OldState), StorageError> {
    let keys = OldState::open(disk)?;
    let (owner, rest): (Owner, _) = postcard::take_from_bytes(&keys.summary)
        .map_err(|_| StorageError::Damaged("the checkpoint has no summary".into()))?;
    let summary = match owner.format {
        1 => layouts::decode::<layouts::Summary<Lane1>>(rest).map(Summary::from),
        2 => layouts::decode::<layouts::Summary<Lane2>>(rest).map(Summary::from),
        _ => None,
    };
    Ok((owner, summary.ok_or_else(|| unknown("the checkpoint"))?, keys))
}

pub(crate) fn check_owner(cluster: u64, node: NodeId, config: &Config) -> Result<(), StorageError> {
    if (cluster, node) == (config.cluster, config.node) {
        return Ok(());
    }
    Err(StorageError::Foreign(format!(
        "the data belongs to node {node} of cluster {cluster:#x}, but this is node {} of cluster {:#x}; \
         check the configuration",
        config.node, config.cluster
    )))
}

impl<'a> OldReplica<'a> {
    /// Reads the log, and the summary of the checkpoint.
    pub fn read(disk: &'a dyn Disk) -> Result<OldReplica<'a>, StorageError> {
        if let Some(mark) = mark(disk)? {
            return Err(StorageError::Damaged(format!("the directory is marked as `{mark}`")));
        }
        let (Owner { format, cluster, node }, summary, keys) = read_checkpoint(disk)?;
        let (mut log, node) = (Log::read(disk, summary.applied)?, NodeId(node));
        // Later formats did not keep the record up to date.
        if format == 1
            && let Some(reached) = planned_stop::read(disk)?.filter(|&it| log.last < it)
        {
            let last = log.last;
            log.damage.get_or_insert(format!(
                "the log ends at {last:?}, but had reached {reached:?} when the node stopped"
            ));
        }
        Ok(OldReplica { format, cluster, node, disk, summary, log, keys })
    }

    /// All that it holds, up to any [damage](Self::damage).
    pub fn contents(&self) -> Contents<'_> {
        let Log { promised, lineage, blank, unapplied: ref entries, .. } = self.log;
        Contents { keys: &self.keys, summary: &self.summary, entries, promised, lineage, blank }
    }

    /// Where the log breaks off, if acknowledged writes may have followed.
    pub fn damage(&self) -> Option<&str> {
        self.log.damage.as_deref()
    }

    /// What was left out at the log's end, because it looks like one write that was never synced.
    pub fn torn_end(&self) -> Option<&str> {
        self.log.torn_end.as_deref()
    }

    /// The chains that it knows of, oldest first.
    pub fn chains(&self) -> Vec<&Chain> {
        let logged = self.log.starts.iter().map(|(_, chain)| chain);
        let mut chains: Vec<_> = logged.chain(&self.summary.chain).collect();
        chains.sort_by_key(|chain| chain.epoch);
        chains.dedup();
        chains
    }

    /// How its log compares with another's. A position names one entry, and all those before it.
    pub fn relation_to(&self, other: &OldReplica<'_>) -> Relation {
        let (ours, theirs) = (self.log.last, other.log.last);
        let same = Relation::SameHistory(ours.index.cmp(&theirs.index));
        let common = ours.index.min(theirs.index);
        match self.log.position(common).zip(other.log.position(common)) {
            Some((ours, theirs)) if ours == theirs => same,
            Some(_) => Relation::Diverged,
            None if ours.epoch == theirs.epoch => same,
            None => Relation::Unknown,
        }
    }

    /// Fills the same node's empty directory with this data, as a restore does. With `salvage`, a
    /// damaged log is taken as far as it is sound.
    pub fn convert(
        &self,
        data: Arc<dyn Disk>,
        config: &Config,
        salvage: bool,
        random: &mut dyn FnMut() -> u64,
    ) -> Result<(Position, Provenance), BackupError> {
        check_owner(self.cluster, self.node, config)?;
        if let Some(damage) = self.damage().filter(|_| !salvage) {
            let why =
                format!("{damage}; use another copy, or add --salvage to keep what comes before");
            return Err(StorageError::Damaged(why).into());
        }
        if self.format == 1 {
            self.contents().check_reserved_keys()?;
        }
        chainkv_core::import((self.disk, self.contents()), data, config, salvage, random)
    }
}
