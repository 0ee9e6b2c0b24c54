//! One stopped node's directory or backup: what it holds, and its conversion.

use crate::layouts::{self, Lane1, Lane2, Owner};
use crate::log::Log;
use crate::state::{self, OldState};
use crate::{planned_stop, unknown};
use chainkv_core::engine::StorageError;
use chainkv_core::{BackupError, Chain, Config, Contents, NODES, Position, Provenance, Summary};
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
    /// Whether a planned stop recorded where the log ended.
    is_end_recorded: bool,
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
        let recorded_end = if format == 1 { planned_stop::read(disk)? } else { None };
        if let Some(reached) = recorded_end.filter(|&reached| log.last < reached) {
            let last = log.last;
            log.damage.get_or_insert(format!(
                "the log ends at {last:?}, but had reached {reached:?} when the node stopped"
            ));
        }
        let is_end_recorded = recorded_end.is_some();
        Ok(OldReplica { format, cluster, node, disk, summary, log, is_end_recorded, keys })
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

    /// Why the log may lack acknowledged writes, judged by the other nodes' directories.
    ///
    /// A log that has lost whole batches at its end looks sound. But each member of its last chain had
    /// every write that the chain acknowledged, and any later chain included one of them.
    pub fn doubt(&self, others: &[OldReplica<'_>]) -> Result<Option<String>, StorageError> {
        if let Some(damage) = self.damage() {
            return Ok(Some(damage.into()));
        }
        for other in others {
            let node = other.node.0;
            if other.cluster != self.cluster {
                return Ok(Some(format!("the directory of node {node} is of another cluster")));
            }
            let is_further = other.log.last > self.log.last;
            let doubt = match self.relation_to(other) {
                Relation::SameHistory(_) | Relation::Diverged if is_further => "goes further",
                // That one lacks this log's last START, so what follows the fork never committed.
                Relation::SameHistory(_) | Relation::Diverged => continue,
                Relation::Unknown if is_further => "may go further",
                Relation::Unknown if self.last_members().contains(&other.node) => {
                    "is too old to show where this one should end"
                }
                Relation::Unknown => continue,
            };
            return Ok(Some(format!("the log of node {node} {doubt}")));
        }
        // A backup's manifest has the length and checksum of each file.
        if self.is_end_recorded || chainkv_core::is_backup(self.disk)? {
            return Ok(None);
        }
        let is_read = |node: NodeId| node == self.node || others.iter().any(|it| it.node == node);
        let unread = self.last_members().into_iter().find(|&node| !is_read(node));
        Ok(unread.map(|NodeId(node)| {
            format!(
                "the node was killed, so only the other members can show where its log should end, \
                 and the directory of node {node} was not given"
            )
        }))
    }

    /// The members of the log's last chain. If it names none, that may have been any nodes.
    fn last_members(&self) -> Vec<NodeId> {
        match self.chains().last() {
            Some(chain) => chain.members.iter().map(|member| member.node).collect(),
            None => (0..NODES as u8).map(NodeId).collect(),
        }
    }

    /// Fills the same node's empty directory with this data, as a restore does. With `salvage`, the
    /// log is taken as far as it is sound, whatever [doubt](Self::doubt) there is.
    pub fn convert(
        &self,
        others: &[OldReplica<'_>],
        data: Arc<dyn Disk>,
        config: &Config,
        salvage: bool,
        random: &mut dyn FnMut() -> u64,
    ) -> Result<(Position, Provenance), BackupError> {
        check_owner(self.cluster, self.node, config)?;
        if !salvage && let Some(doubt) = self.doubt(others)? {
            let why = format!(
                "acknowledged writes may be missing: {doubt}. Convert the furthest sound log, and \
                 name the other members' directories after it, or add --salvage to take this as it is"
            );
            return Err(StorageError::Foreign(why).into());
        }
        if self.format == 1 {
            self.contents().check_reserved_keys()?;
        }
        chainkv_core::import((self.disk, self.contents()), data, config, salvage, random)
    }
}
