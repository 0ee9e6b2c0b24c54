//! A client that does not flush gives its calls the wrong times, and a correct system then seems to
//! break its promises. The trial run refuses such a client.

use super::exits::is_client;
use crate::finally;
use reprise::history::Recorder;
use reprise::{NodeId, Violation};
use std::collections::BTreeMap;

/// A buffer of 4 KiB holds at least so many ordinary calls.
const BATCH_MIN: usize = 10;

/// `remote` are the machines that have had input from others, so that their calls must take time.
pub fn check(recorder: &Recorder, remote: impl Iterator<Item = NodeId>) -> Result<(), Violation> {
    for client in remote.filter(|&it| is_client(it)) {
        let mut batches = BTreeMap::<_, usize>::new();
        let calls = recorder.history().calls().iter().enumerate();
        for (_, call) in calls.filter(|&(id, _)| recorder.node(id) == client) {
            let took_no_time = call.ended_at() == Some(call.began_at());
            *batches.entry(call.began_at()).or_default() += usize::from(took_no_time);
        }
        // The last may be what an exit has flushed. A final command's times do not matter.
        if batches.len() > 1 || finally::is_command(client) {
            batches.pop_last();
        }
        if !batches.is_empty() && batches.values().all(|&it| it >= BATCH_MIN) {
            let summary = format!(
                "{client} prints its history in batches, so its calls have the wrong times. Flush \
                 each line at once, as with Python's `flush=True`."
            );
            return Err(Violation::new(Violation::UNSUPPORTED, "malformed history", summary));
        }
    }
    Ok(())
}
