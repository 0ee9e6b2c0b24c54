//! The machine's [`Seat`], with what is known about its durability.

use crate::Seat;
use crate::io::warning;
use crate::job::{self, JobOutput};
use reprise_host::{DiskError, Host, buggify, sometimes};

/// Changes are made in memory, and reach the host through [`SeatFile::flush`], one write at a time.
pub(crate) struct SeatFile {
    seat: Seat,
    /// Whether there is a change that no write under way has.
    is_dirty: bool,
    is_writing: bool,
    /// Whether the last write that ended found the disk full.
    lacks_room: bool,
}

impl SeatFile {
    pub(crate) fn open(host: &mut dyn Host) -> Result<SeatFile, DiskError> {
        let seat = Seat::decode(&host.read_seat()?).unwrap_or_default();
        Ok(SeatFile { seat, is_dirty: false, is_writing: false, lacks_room: false })
    }

    pub(crate) fn get(&self) -> &Seat {
        &self.seat
    }

    pub(crate) fn change(&mut self, change: impl FnOnce(&mut Seat)) {
        let before = self.seat.clone();
        change(&mut self.seat);
        self.is_dirty |= self.seat != before;
    }

    pub(crate) fn is_durable(&self) -> bool {
        !self.is_dirty && !self.is_writing
    }

    pub(crate) fn lacks_room(&self) -> bool {
        self.lacks_room
    }

    /// Starts to make every change durable. On a full disk, only [`SeatFile::tick`] tries again.
    pub(crate) fn flush(&mut self, host: &mut dyn Host) {
        if !self.lacks_room {
            self.tick(host);
        }
    }

    pub(crate) fn tick(&mut self, host: &mut dyn Host) {
        if !self.is_dirty || self.is_writing {
            return;
        }
        self.is_dirty = false;
        self.is_writing = true;
        let bytes = self.seat.encode();
        job::spawn_io(host, move |host| {
            let is_full = buggify!(host, "seat.disk_full");
            JobOutput::SeatWritten(if is_full {
                Err(DiskError::Full)
            } else {
                host.write_seat(&bytes)
            })
        });
    }

    /// A full disk is waited out, since an exit would cost the node its vote.
    pub(crate) fn written(
        &mut self,
        host: &mut dyn Host,
        result: Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        assert!(self.is_writing);
        self.is_writing = false;
        let lacked_room = core::mem::replace(&mut self.lacks_room, result == Err(DiskError::Full));
        if !self.lacks_room {
            sometimes!(host, "seat.written");
            return result;
        }
        if !lacked_room {
            warning!(host, "the seat file's disk is full; make room, and the node will go on");
        }
        self.is_dirty = true;
        Ok(())
    }
}
