//! The connections that have yet to log in, and which of them makes way when the node is full. A
//! flood of newcomers must neither keep a client out, nor displace it in the middle of its login.

use alloc::collections::BTreeMap;
use reprise_host::{ConnId, Host, Instant, Span};

/// How long a connection is safe from being displaced, until it has sent something and afterwards.
/// Newcomers wait meanwhile, so in a flood longer times would delay every client.
const SILENT_GRACE: Span = Span::millis(100);
const TALKING_GRACE: Span = Span::millis(500);

/// Each with the time of its arrival, oldest first.
#[derive(Default)]
pub(super) struct Anonymous {
    /// Some of these may have sent something since they were last looked at.
    silent: BTreeMap<ConnId, Instant>,
    talking: BTreeMap<ConnId, Instant>,
}

impl Anonymous {
    pub(super) fn insert(&mut self, conn: ConnId, now: Instant) {
        self.silent.insert(conn, now);
    }

    pub(super) fn remove(&mut self, conn: ConnId) {
        self.silent.remove(&conn);
        self.talking.remove(&conn);
    }

    pub(super) fn len(&self) -> usize {
        self.silent.len() + self.talking.len()
    }

    /// The oldest of the commoner kind, which is the flood's, and until when it is safe.
    pub(super) fn next_to_go(&mut self, host: &mut dyn Host) -> Option<(ConnId, Instant)> {
        while let Some(oldest) = self.silent.first_entry().filter(|it| !host.is_silent(*it.key())) {
            self.talking.extend([oldest.remove_entry()]);
        }
        let (kind, grace) = match self.silent.len() >= self.talking.len() {
            true => (&self.silent, SILENT_GRACE),
            false => (&self.talking, TALKING_GRACE),
        };
        kind.first_key_value().map(|(&conn, &arrived)| (conn, arrived + grace))
    }
}
