//! I/O errors that wait for one particular disk call.
//!
//! A handler makes all its calls at one moment of the world's time, so a time alone can name only
//! the first of them. A fault's crash point names any other.

use super::crash_points::{AwaitedCall, without_numbers};
use super::drive::sync_error;
use super::{Drive, SyncPoint};
use reprise_host::DiskError;
use reprise_plan::FaultKind;

/// The kind of fault that fails a call, which is spelled as in a trace. Every call has one.
pub(crate) fn error_for(call: &str) -> FaultKind {
    match verb(call) {
        "sync" => FaultKind::SyncFailure,
        "read" | "open" | "list" | "look" | "measure" | "drop" => FaultKind::ReadError,
        _ => FaultKind::WriteError,
    }
}

fn verb(call: &str) -> &str {
    call.split(' ').next().unwrap_or_default()
}

impl Drive {
    /// The fault goes on waiting if the process dies, so that it can strike a recovery.
    pub fn fail_call(&mut self, kind: FaultKind, awaited: AwaitedCall) {
        self.device_faults.aimed_errors.push((kind, awaited));
    }

    /// Comes before every call. An error means that the call must not be made. A sync must be made
    /// all the same, and is left to fail, since that takes time and loses data.
    #[inline]
    pub(super) fn meet_errors(&mut self, describe: &dyn Fn() -> String) -> Result<(), DiskError> {
        if self.device_faults.aimed_errors.is_empty() || self.is_cut() {
            return Ok(());
        }
        self.meet_errors_at(&without_numbers(&describe()))
    }

    pub fn finish_background_sync(&mut self, point: SyncPoint) -> Result<(), DiskError> {
        if !self.device_faults.aimed_errors.is_empty() {
            self.meet_errors_at(&without_numbers(&format!("sync {}", self.name_of(point))))?;
        }
        self.finish_sync(point)
    }

    #[cold]
    fn meet_errors_at(&mut self, call: &str) -> Result<(), DiskError> {
        let (kind, waiting) = (error_for(call), &mut self.device_faults.aimed_errors);
        let due = waiting.iter_mut().position(|(own, it)| *own == kind && it.is_reached_by(call));
        let Some(fault) = due.map(|place| waiting.remove(place).1.fault) else { return Ok(()) };
        if kind == FaultKind::SyncFailure {
            self.device_faults.failing_sync = Some(fault);
            return Ok(());
        }
        self.report.effects.push((fault, "a disk call failed"));
        Err(sync_error())
    }
}
