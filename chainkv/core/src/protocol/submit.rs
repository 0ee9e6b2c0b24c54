//! The first sending of each of this node's requests, which waits for its keys to be looked up.
//!
//! The gateway sends its retries itself, with no values. So a disk that hangs delays a request by one retry,
//! and a request that leaves late is only a delayed message.

use super::Protocol;
use crate::engine::StorageError;
use crate::io::Io;
use crate::storage::{Reading, Share};
use crate::{Entry, Message};
use alloc::collections::BTreeMap;
use reprise_host::{Instant, Span, buggify, sometimes};

/// The requests that are being looked up, by their sequence numbers.
pub(super) type Unsent = BTreeMap<u64, Waiting>;

pub(super) struct Waiting {
    submission: Message,
    reading: Reading,
    since: Instant,
}

impl Protocol {
    /// Sends a [`Message::Submit`] to the head, with the values that it reads.
    pub(crate) fn submit(&mut self, io: &mut Io<'_>, submission: Message) {
        let Message::Submit { entry: Entry::Request { request, commands }, .. } = &submission
        else {
            unreachable!("a gateway registers by itself");
        };
        // Any other node may be far behind, or have been left out for its disk.
        if self.membership.is_none() || buggify!(io.host, "lookup.left_to_replicas") {
            return self.send_to_head(io, submission);
        }
        let number = request.sequence;
        let reading = self.store.read_once(io.host, number, commands);
        let since = io.host.now();
        self.send_once_read(io, number, Waiting { submission, reading, since });
    }

    pub(super) fn share_read(
        &mut self,
        io: &mut Io<'_>,
        number: u64,
        share: Result<Share, StorageError>,
    ) -> Result<(), StorageError> {
        self.store.share_read();
        let share = self.unless_damaged(io, share)?;
        let mut waiting = self.unsent.remove(&number).expect("it waits for all of its tasks");
        waiting.reading.add(share);
        self.send_once_read(io, number, waiting);
        Ok(())
    }

    fn send_once_read(&mut self, io: &mut Io<'_>, number: u64, waiting: Waiting) {
        if !waiting.reading.is_complete() {
            self.unsent.insert(number, waiting);
            return;
        }
        let Waiting { mut submission, reading, since } = waiting;
        let waited = io.host.now().since(since);
        if let Message::Submit { entry: Entry::Request { commands, .. }, time_left_ms, .. } =
            &mut submission
        {
            // At the head, it would take the place of its lane's next request.
            let left = Span::millis((*time_left_ms).into());
            if waited > left {
                return sometimes!(io.host, "lookup.outlasts_its_request");
            }
            *time_left_ms = ((left - waited).as_micros() / 1_000) as u32;
            reading.append_to(commands);
        }
        self.send_to_head(io, submission);
    }

    fn send_to_head(&self, io: &mut Io<'_>, submission: Message) {
        if let Some(route) = self.route {
            io.send(route.head, submission);
        }
    }
}
