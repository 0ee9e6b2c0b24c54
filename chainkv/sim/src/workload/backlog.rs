//! Tells when the store is working off writes that it could not have turned away.
//!
//! A burst may be logged in a moment, and take minutes to apply on slow machines. Applying it is
//! progress. But once it has applied a write too late, the store knows that it is overloaded, so
//! writes that it logs after that are no excuse for keeping clients waiting.
//!
//! Commands also wait in their connections, which then take turns long after the load has stopped. A
//! newcomer may have to wait for one round. So each client's first few turns are progress, but no more.
//! That goes for a client that has hung up too: its node learns so only after the last of its commands.

use crate::record::{Details, FIRST_OWN_CLIENT, Record};
use reprise::Span;
use std::collections::{BTreeMap, BTreeSet};

/// Each gateway has a round of its own, and some go faster than others by chance.
const TURNS_MAX: u32 = 4;

pub struct Backlog {
    calm_at: Span,
    timeout: Span,
    /// When the first of the latest run of late requests was applied.
    late_since: Option<Span>,
    applied_at: Span,
    /// The last entry that counted.
    index: u64,
    /// By client, and whether they were reads: how many of the load's commands have succeeded in the calm.
    served: BTreeMap<(u32, bool), u32>,
    pub(super) progress_at: Option<Span>,
}

impl Backlog {
    pub(super) fn new(calm_at: Span, timeout: Span) -> Backlog {
        let served = BTreeMap::new();
        Backlog {
            calm_at,
            timeout,
            late_since: None,
            applied_at: Span::ZERO,
            index: 0,
            served,
            progress_at: None,
        }
    }

    /// A client's command has succeeded. The load's wait for first boot, so some are sent only in the calm.
    pub(super) fn answered(&mut self, client: u32, is_read: bool, now: Span) {
        if client < FIRST_OWN_CLIENT && now > self.calm_at {
            let turns = self.served.entry((client, is_read)).or_default();
            *turns += 1;
            self.progress_at = self.progress_at.max((*turns <= TURNS_MAX).then_some(now));
        }
    }

    /// Some node is the first to apply a request that its gateway sent at `sent_at`, as the
    /// entry `index`.
    pub fn applied(&mut self, record: &Record, index: u64, sent_at: Span, now: Span) {
        let is_late = now > sent_at + self.timeout;
        if !is_late && now > self.calm_at {
            let has_hung_up = |it: &&Details| it.ended.is_some_and(|end| end.at <= self.calm_at);
            let unheard = record.just_applied(index).filter(has_hung_up).map(|it| it.client);
            for client in BTreeSet::from_iter(unheard) {
                self.answered(client, false, now);
            }
        }
        self.applied_at = now;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let known_at = self.late_since.unwrap_or(now).min(self.calm_at + self.timeout);
        if sent_at <= known_at {
            (self.index, self.progress_at) = (index, Some(now));
        }
    }

    /// A node has saved the log up to `index`, which makes room for the next entries. If the last was in
    /// time and none has followed, they have been waiting for that.
    pub fn checkpointed(&mut self, index: u64, now: Span) {
        let is_progress = match self.late_since {
            Some(_) => index <= self.index,
            None => now > self.applied_at + self.timeout,
        };
        if is_progress {
            self.progress_at = Some(now);
        }
    }
}
