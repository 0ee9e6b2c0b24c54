//! Planted bugs. Each needs a fault to show.

use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub struct Bugs {
    /// The leader hands out a ticket before its own sync. Breaks `unique_tickets`, rarely.
    pub early_reply: bool,
    /// The directory is never synced. Breaks `unique_tickets` or `fresh_reads` on any power loss.
    pub unsynced_directory: bool,
    /// A follower believes a late copy. Breaks `fresh_reads`.
    pub late_copy: bool,
    /// The leader never sends a copy again. Breaks `liveness`.
    pub no_resend: bool,
}

impl Bugs {
    pub const SETTINGS: [&str; 4] =
        ["bug_early_reply", "bug_unsynced_directory", "bug_late_copy", "bug_no_resend"];

    pub fn new(settings: &BTreeMap<String, u64>) -> Bugs {
        let [early_reply, unsynced_directory, late_copy, no_resend] =
            Bugs::SETTINGS.map(|name| settings[name] != 0);
        Bugs { early_reply, unsynced_directory, late_copy, no_resend }
    }
}
