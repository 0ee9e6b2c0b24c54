//! A disk that cannot hold a snapshot beside its outdated data.
//!
//! That data is not intact, but may be of use to an operator. So it is deleted only for a chain that
//! serves, or that is waiting for this node's copy. The process runs on meanwhile, since a quorum may
//! need its vote. For the same reason, a voter's log takes back the room that a snapshot has used.

use super::Protocol;
use super::catch_up::Need;
use crate::io::{Io, warning};
use crate::job::{self, JobOutput};
use crate::storage::{self, Incoming};
use crate::{CheckEvent, Position};
use alloc::boxed::Box;
use reprise_host::{DiskError, Host, emit, sometimes};

const RETRY_TICKS: u8 = 8;
/// How long a node with no room for a manifest listens for a chain, before the next process tries.
const LISTENING_TICKS: u64 = 12;

#[derive(Default)]
pub(super) enum Room {
    #[default]
    Enough,
    /// A snapshot did not fit. Nothing is copied until a chain needs that.
    Lacking,
    /// It did not fit, and there is no outdated data to delete. The copy goes on after this many ticks.
    Awaited(u8),
    /// The snapshot at this position did not fit, and an empty state is to replace the outdated one.
    /// A job makes it.
    Making(Position, Option<Box<Incoming>>),
}

/// What became of the batch that the log is writing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogRoom {
    Enough,
    /// It found the disk full.
    Lacking,
    /// It did, and is being written again.
    Trying,
}

impl Protocol {
    /// An error of the log ends the process, and with it the vote. But a node waits out a full disk
    /// if a copy or a loan may be what has filled it, or if the next chain may need that vote. To its peers the
    /// disk is only stuck meanwhile.
    pub(crate) fn on_log_error(
        &mut self,
        io: &mut Io<'_>,
        error: DiskError,
    ) -> Result<(), DiskError> {
        let has_made_room = error == DiskError::Full && self.store.end_outdated_loans(io.host);
        let log = &self.store.log;
        let may_be_needed = match self.membership {
            // Entries must not wait. Without any, it may have been cut off and be testing its disk.
            Some(_) => log.durable_index() == log.last().index,
            None => !self.is_serving(),
        };
        let has_reason = has_made_room
            || (self.voted_in.is_some() && may_be_needed)
            || !self.catch_up.snapshot.is_empty();
        // These free their room only once the log is settled, so the next process must do that.
        let is_deleting = matches!(self.room, Room::Making(_, Some(_))) || self.store.is_deleting();
        if error != DiskError::Full || !has_reason || is_deleting {
            return Err(error);
        }
        if core::mem::replace(&mut self.log_room, LogRoom::Lacking) == LogRoom::Enough {
            warning!(io.host, "the disk is full; make room, and the node will go on by itself");
        }
        Ok(())
    }

    /// A node with no room for a manifest runs only to learn whether [`Protocol::make_room`] may act.
    pub(crate) fn check_manifest(&self) -> Result<(), DiskError> {
        let has_listened = || self.is_copy_needed() || self.ticks > LISTENING_TICKS;
        if self.store.lacks_manifest && has_listened() { Err(DiskError::Full) } else { Ok(()) }
    }

    pub(super) fn lacks_room(&self) -> bool {
        let for_copy = matches!(self.room, Room::Awaited(_));
        self.log_room != LogRoom::Enough || self.store.lacks_room() || for_copy
    }

    pub(super) fn tick_room(&mut self, io: &mut Io<'_>) {
        self.store.tick_checkpoints();
        if let Room::Awaited(ticks) = self.room {
            self.room = ticks.checked_sub(1).map_or(Room::Enough, Room::Awaited);
            self.catch_up.snapshot.lender_failed_for = 0;
        }
        if self.lacks_room() {
            emit!(io.host, CheckEvent::LacksRoom);
        }
        if self.lacks_room() && self.log_room != LogRoom::Trying {
            self.remove_set_aside(io, None);
        }
        if self.log_room != LogRoom::Lacking {
            return;
        }
        if self.catch_up.snapshot.is_empty() || matches!(self.room, Room::Making(_, Some(_))) {
            sometimes!(io.host, "log.written_again");
            self.log_room = LogRoom::Trying;
            self.store.log.write_again(io.host);
        } else {
            self.catch_up.stop();
            self.catch_up.snapshot.discard(io);
        }
    }

    /// A member whose log finds the disk full must exit. So if a snapshot has only just fitted beside
    /// the damaged files that it replaces, they go before the node joins.
    pub(super) fn keep_room_for_log(&self, io: &mut Io<'_>) {
        let wanted = self.settings.checkpoint_bytes + self.settings.segment_bytes;
        // The last measurement may be older than the snapshot.
        if self.store.free_space.bytes.is_some_and(|it| it < wanted + self.store.state_bytes()) {
            self.remove_set_aside(io, Some(wanted));
        }
    }

    /// Removes the damaged files if a chain needs this node's copy, unless the disk has `enough` room.
    fn remove_set_aside(&self, io: &mut Io<'_>, enough: Option<u64>) {
        if self.is_copy_needed() {
            job::spawn_io(io.host, move |host| {
                if enough.is_none_or(|min| host.disk().free_bytes().is_some_and(|it| it < min)) {
                    storage::remove_set_aside(&*host.disk(), host);
                }
                JobOutput::FreeSpace(host.disk().free_bytes())
            });
        }
    }

    /// The write of a snapshot has found the disk full. It harmed no other file.
    pub(super) fn on_no_room(&mut self, io: &mut Io<'_>) {
        self.catch_up.stop();
        let Some(snapshot) = self.outdated_by() else {
            sometimes!(io.host, "snapshot.does_not_fit");
            warning!(io.host, "the disk is full; make room, and the node will go on by itself");
            self.room = Room::Awaited(RETRY_TICKS);
            return self.catch_up.snapshot.pause();
        };
        self.catch_up.snapshot.forget(io);
        if self.is_copy_needed() {
            self.room = Room::Making(snapshot, None);
            Incoming::make_empty(io.host, &self.store.config);
        } else {
            sometimes!(io.host, "snapshot.waits_for_room");
            warning!(
                io.host,
                "the disk is too full for a snapshot; waiting until a chain needs it"
            );
            self.room = Room::Lacking;
            Incoming::default().discard(io.host);
        }
    }

    pub(super) fn empty_state_made(&mut self, empty: Incoming) {
        let Room::Making(_, slot) = &mut self.room else {
            unreachable!("only that starts the job")
        };
        *slot = Some(Box::new(empty));
    }

    pub(super) fn advance_room(&mut self, io: &mut Io<'_>) {
        self.count_refilled_disk();
        match self.room {
            // The copy is tried again first, since somebody may have made room.
            Room::Lacking if self.is_copy_needed() => self.room = Room::Enough,
            Room::Making(_, Some(_)) if self.store.can_install() => {
                let snapshot = self.outdated_by();
                let Room::Making(_, Some(empty)) = core::mem::take(&mut self.room) else { return };
                if snapshot.is_some() {
                    if !self.store.log.is_blank() && !self.store.is_restored {
                        self.emptied_for = snapshot;
                    }
                    self.catch_up.stop();
                    self.store.delete_outdated(io.host, *empty);
                } else {
                    empty.discard(io.host);
                }
            }
            _ => {}
        }
    }

    /// Once that snapshot is durable, the disk is just what it would be if both copies had fitted.
    fn count_refilled_disk(&mut self) {
        let store = &mut self.store;
        let is_installed = |it: &mut Position| store.log.is_settled() && store.checkpoint() >= *it;
        if self.emptied_for.take_if(is_installed).is_some() {
            store.log.clear_blank();
        }
    }

    /// Frees what space it can before the process ends, because some other write found the disk full.
    pub(crate) fn make_room(&self, host: &mut dyn Host) {
        if !self.is_copy_needed() {
            return;
        }
        storage::remove_set_aside(&*host.disk(), host);
        if self.outdated_by().is_some() {
            match self.store.mark_outdated(&host.disk()) {
                Ok(()) => warning!(host, "restart this node; it will delete its outdated data"),
                Err(error) => warning!(host, "the data could not be marked as outdated: {error}"),
            }
        }
    }

    /// Whether a chain serves, or one whose quorum is frozen waits for this node to copy its log.
    pub(super) fn is_copy_needed(&self) -> bool {
        let need = self.reconfiguration.need(self.me.node, self.store.log.last());
        self.is_serving() || matches!(need, Need::Awaited(Some(_)))
    }

    /// The snapshot that is being copied, if it shows that this node's data is outdated.
    fn outdated_by(&self) -> Option<Position> {
        let snapshot = match self.room {
            Room::Making(snapshot, _) => snapshot,
            _ => self.catch_up.snapshot.position()?,
        };
        let may_go = self.store.log.last().index > 0 && self.store.log.may_drop_after(0);
        (self.membership.is_none() && may_go && !self.store.reaches(snapshot)).then_some(snapshot)
    }
}
