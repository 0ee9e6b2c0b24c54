//! Takes cores back from a user whose long runs keep another user waiting.
//!
//! A lease is granted on an estimate, and cannot be drained in the middle of a run. So a build whose
//! runs take minutes could hold every core for that long. Its owner keeps a share of the cores, so
//! those runs do end.

use super::Transaction;
use super::exchange::OVERDUE;
use crate::api::FarmId;
use crate::database::Error;
use crate::database::sql::values;
use crate::database::state::Work;
use std::cmp::Reverse;
use std::collections::BTreeMap;

#[derive(Default)]
struct Demand {
    campaigns: Vec<FarmId>,
    /// The leases that the user has, and how many more would find work.
    held: u64,
    wanted: u64,
}

impl Transaction<'_> {
    /// Has workers end overdue leases beyond their owner's share, while a user whose turn comes before that
    /// owner's has less than half a share.
    pub(super) fn preempt(&mut self) -> Result<(), Error> {
        let users = self.demands();
        let share = self.cores().div_ceil(users.len().max(1) as u64);
        let shortfall = |it: &Demand| match 2 * it.held < share {
            true => it.wanted.min(share - it.held),
            false => 0,
        };
        let (mut needed, mut users) = (0, Vec::from_iter(users));
        // Each user comes after those who would get the next free core first.
        users.sort_by_key(|((tier, owner), _)| (*tier, self.farm.shares[*tier].used(owner)));
        for (_, user) in users {
            let excess = user.held.saturating_sub(share).min(needed);
            if excess > 0 {
                needed -= self.preempt_overdue(&user.campaigns, excess)?;
            }
            needed += shortfall(&user);
        }
        Ok(())
    }

    /// Of each user who has work, in each tier.
    fn demands(&self) -> BTreeMap<(usize, String), Demand> {
        let (mut waiting, mut users) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, Demand>::new());
        for job in self.jobs.values().filter(|job| !job.leased) {
            *waiting.entry(job.campaign).or_default() += 1;
        }
        for (&id, progress) in self.campaigns.iter() {
            let work = progress.available().saturating_add(waiting.get(&id).copied().unwrap_or(0));
            // A free core is of no use to a build that workers cannot run.
            let wanted = if progress.worker_errors.is_empty() { work } else { 0 };
            if wanted > 0 || progress.leases > 0 {
                let user = users.entry((progress.tier(), progress.owner.clone())).or_default();
                user.campaigns.push(id);
                user.held += progress.leases as u64;
                user.wanted = user.wanted.saturating_add(wanted);
            }
        }
        users
    }

    /// Up to `count` of these campaigns' leases, the youngest first. Says how many, counting those that
    /// have yet to end from an earlier call.
    fn preempt_overdue(&mut self, campaigns: &[FarmId], count: u64) -> Result<u64, Error> {
        let campaigns = Vec::from_iter(campaigns.iter().map(|it| i64::from(it.0)));
        let query = "SELECT id, state FROM leases WHERE campaign = ANY($1)";
        let mut leases = self.load_leases(query, values![campaigns])?;
        leases.retain(|id| {
            let lease = &self.leases[id];
            // Shrinking has a bound of its own on its cores.
            let is_shrinking = matches!(lease.work, Work::Job(job) if self.jobs[&job].is_long());
            self.now - lease.granted > OVERDUE && !is_shrinking
        });
        leases.sort_by_key(|&id| Reverse((self.leases[&id].is_preempted, id)));
        leases.truncate(count as usize);
        for &id in &leases {
            let lease = self.leases.row(id);
            if !std::mem::replace(&mut lease.is_preempted, true) {
                tracing::info!(lease = id.0, campaign = %lease.campaign, "lease pre-empted");
            }
        }
        Ok(leases.len() as u64)
    }
}
