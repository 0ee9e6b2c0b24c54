//! Making a store of what the disk holds.

use super::count::Counts;
use super::free_space::FreeSpace;
use super::lookups::Lookups;
use super::outgoing::Loans;
use super::scrub::Scrub;
use super::summary::{Owner, Summary};
use super::table::Table;
use super::unseen_loss::UnseenLoss;
use super::{Incoming, Log, Store, directory, outdated, superseded, version};
use crate::engine::StorageError;
use crate::io::warning;
use crate::job::{self, JobOutput};
use crate::{CheckEvent, Config};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, Host, Instruments, emit, sometimes};
use siphasher::sip::SipHasher13;

impl Store {
    /// Recovers what the disk holds. A damaged disk is set aside, and the node starts blank.
    pub(crate) fn open(host: &mut dyn Host, config: &Config) -> Result<Store, StorageError> {
        let (disk, hash_key) = (host.disk(), host.random());
        sometimes!(host, "recovery.begun");
        let mut store = match Store::recover(disk.clone(), host, config, hash_key) {
            Err(StorageError::Damaged(what)) => {
                emit!(host, CheckEvent::DamageFound);
                warning!(host, "setting the data aside to start blank, because {what}");
                directory::set_aside(&disk, host, directory::ASIDE)?;
                let blank = Store::recover(disk, host, config, hash_key);
                let blank = blank.or_else(|error| Store::in_memory(host, config, error))?;
                Store { found_damage: true, ..blank }
            }
            Err(StorageError::Superseded(why)) => {
                let kept = superseded::set_aside(host, &why)?;
                let mut store = Store::recover(disk, host, config, hash_key)?;
                kept.into_iter().for_each(|kept| store.resume(kept));
                store
            }
            Err(StorageError::Outdated) => {
                let kept = outdated::delete(host)?;
                let mut store = Store::recover(disk, host, config, hash_key)?;
                kept.into_iter().for_each(|kept| store.resume(kept));
                store
            }
            recovered => recovered.or_else(|error| Store::in_memory(host, config, error))?,
        };
        let strays = core::mem::take(&mut store.strays);
        if !strays.is_empty() {
            sometimes!(host, "recovery.stray_tables");
            store.viewers += 1;
            job::spawn_io(host, move |host| {
                JobOutput::ViewReleased(directory::remove_tables(&*host.disk(), strays))
            });
        }
        if let Some(unread) = store.log.unread.clone() {
            sometimes!(host, "recovery.leaves_older_log");
            store.viewers += 1;
            job::spawn_io(host, move |host| {
                JobOutput::OlderLogRead(Log::read_older(host, unread).map(Box::new))
            });
        }
        store.free_space.measured(host.disk().free_bytes());
        Ok(store)
    }

    /// A blank store that never writes, if `error` is that damaged files leave no room for a real one.
    /// Only a running node can learn that a chain serves, so that those files may go.
    fn in_memory(
        host: &mut dyn Host,
        config: &Config,
        error: StorageError,
    ) -> Result<Store, StorageError> {
        let disk = host.disk();
        if error != DiskError::Full.into() || !directory::has_only_set_aside(&*disk)? {
            return Err(error);
        }
        let engine = (config.open_engine)(disk.clone(), directory::STATE, &config.settings, 0)?;
        let state = (Table::new(engine, 0), Summary::default());
        let mut store = Store::with_log(disk, host, config, state, 0)?;
        // A log that is never settled keeps the node from reporting, confirming and copying.
        store.log.touch();
        store.log.awaits_snapshot = true;
        Ok(Store { found_damage: true, lacks_manifest: true, ..store })
    }

    pub(super) fn recover(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        config: &Config,
        hash_key: u64,
    ) -> Result<Store, StorageError> {
        // The names of files must not give the key away.
        let origin = SipHasher13::new_with_keys(hash_key, 0).hash(&[]);
        let engine = directory::open_engine(&disk, instruments, config, origin)?;
        let table = Table::new(engine, hash_key);
        let summary = Summary::decode(table.view().summary(), Owner::of(config))?;
        Store::with_log(disk, instruments, config, (table, summary), origin)
    }

    fn with_log(
        disk: Arc<dyn Disk>,
        instruments: &mut dyn Instruments,
        config: &Config,
        (table, summary): (Table, Summary),
        origin: u64,
    ) -> Result<Store, StorageError> {
        let checkpoint = summary.applied;
        let log = Log::recover(disk.clone(), instruments, checkpoint)?;
        version::check_history_is_recorded(log.lineage(), log.last(), log.is_blank())?;
        let is_restored = directory::is_restored(&*disk)?;
        Ok(Store {
            is_restored,
            restored_to: if is_restored { super::backup::restored_to(&*disk)? } else { None },
            is_marking: false,
            saved: None,
            is_saving: false,
            unseen_loss: UnseenLoss::recover(&*disk)?,
            found_damage: false,
            found_incoming: Incoming::recover(&*disk, checkpoint)?,
            strays: directory::strays(&*disk, &**table.view())?,
            log,
            config: config.clone(),
            table,
            summary,
            committed: checkpoint.index,
            checkpoint,
            next_checkpoint: checkpoint,
            remembers_after: checkpoint.index,
            unsaved_bytes: 0,
            merges_awaited: 0,
            has_awaited_merge: false,
            loans: Loans::default(),
            scrub: Scrub::from(origin),
            damage: Default::default(),
            lacks_manifest: false,
            deleted: None,
            viewers: 0,
            lookups: Lookups::default(),
            counts: Counts::default(),
            long_replies: Vec::new(),
            unsaved_age: Default::default(),
            free_space: FreeSpace::default(),
        })
    }
}
