//! Groups failures into findings, chooses what to shrink, and finishes campaigns.
//!
//! Grouping is done in memory, outside any lock, so a campaign with a million failures does
//! not hold up workers' reports. One coordinator at a time claims a campaign. What it holds is only
//! a copy of the database, so another can take over by reading that again.

mod campaign;
mod compared;
mod publish;

pub(super) use compared::add_origins;
pub(super) use publish::queue_diagrams;
pub(crate) use publish::{from_gaps, to_gaps};

use crate::api::FarmId;
use crate::database::state::{Claim, JobKind, Progress};
use crate::database::transaction::Transaction;
use crate::database::{Database, Error, read};
use campaign::CampaignGrouper;
use reprise_plan::Seed;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// How long a grouper's claim on a campaign lasts without renewal. It grows with the number of
/// failures, or two groupers could each take over before the other had finished loading them.
const CLAIM_LIFE: i64 = 6_000;
const FAILURES_A_MILLISECOND: u64 = 20;
/// The most failures that are held in memory. Beyond this, large campaigns are grouped in rotation.
const HELD_MAX: u64 = 400_000;
/// A campaign with fewer failures than this never waits for room.
const LARGE_CAMPAIGN_FAILURES: u64 = 2_000;
/// The failures that one step reads, so that loading a large campaign takes a third of a core at
/// most.
const FAILURES_PER_STEP: u64 = 16_000;
/// Keeps refreshing findings to 3% of a core.
const IDLE_FACTOR: u32 = 33;
/// A campaign is ended once so many attempts in a row to group it have failed.
const ATTEMPTS_MAX: u32 = 3;

/// One coordinator's part in grouping.
pub struct Grouper {
    db: Database,
    id: u64,
    groupers: BTreeMap<FarmId, CampaignGrouper>,
    /// The large campaigns for which there is no room in memory, the longest waiting first.
    waiting: Vec<FarmId>,
    /// How often grouping has failed for each campaign, since it last got to the end.
    failed: BTreeMap<FarmId, u32>,
    /// When each claim was to end, as last seen. One that ends sooner is from a restored backup.
    claims: BTreeMap<FarmId, i64>,
}

/// A campaign as a transaction saw it. That transaction has committed, so no failover can take any
/// of it back.
struct Snapshot {
    id: FarmId,
    progress: Progress,
    shrinking: Vec<Seed>,
    /// Whether no more results can come, unless more is shrunk.
    is_quiet: bool,
    cores: u64,
    /// Whether this grouper had it all along.
    is_kept: bool,
}

impl Grouper {
    /// A grouper that has claimed nothing yet.
    pub fn new(db: Database) -> Grouper {
        let (groupers, waiting, failed, claims) = Default::default();
        Grouper { db, id: fastrand::u64(..), groupers, waiting, failed, claims }
    }

    /// Does what there is to do. Call it a few times a second.
    pub fn step(&mut self) -> Result<(), Error> {
        let mut snapshots = self.claim()?;
        let ends = snapshots.iter().filter_map(|it| Some((it.id, it.progress.claim?.until)));
        self.claims = ends.collect();
        let mut groupers = std::mem::take(&mut self.groupers);
        groupers.retain(|&id, _| snapshots.iter().any(|it| it.id == id && it.is_kept));
        self.admit(&mut snapshots, &mut groupers);
        let (rest, mut result) = (IDLE_FACTOR * snapshots.len() as u32, Ok(()));
        let mut allowance = FAILURES_PER_STEP;
        for snapshot in snapshots {
            let grouper = groupers.remove(&snapshot.id).filter(|it| it.can_follow(&snapshot));
            // What a build says is hostile, and must not stop other campaigns from being grouped.
            let process = || self.process(grouper, &snapshot, rest, &mut allowance);
            let processed = catch_unwind(AssertUnwindSafe(process));
            let panicked =
                |_| Err(Error::Inconsistent(format!("grouping {} panicked", snapshot.id)));
            match processed.unwrap_or_else(panicked) {
                Ok(grouper) => {
                    if grouper.has_published() {
                        self.failed.remove(&snapshot.id);
                    }
                    self.groupers.insert(snapshot.id, grouper);
                }
                Err(error @ Error::Unavailable(_)) => return Err(error),
                Err(error) => {
                    let attempts = self.failed.entry(snapshot.id).or_default();
                    *attempts += 1;
                    if *attempts >= ATTEMPTS_MAX {
                        self.db.transaction_on(&[snapshot.id], |tx| {
                            publish::give_up(tx, snapshot.id, &error)
                        })?;
                        self.failed.remove(&snapshot.id);
                    }
                    result = Err(error);
                }
            }
        }
        self.db.track().and(result)
    }

    /// Keeps the campaigns that there is room for: first those that are in memory and not done
    /// there, then those that have waited longest.
    fn admit(
        &mut self,
        snapshots: &mut Vec<Snapshot>,
        groupers: &mut BTreeMap<FarmId, CampaignGrouper>,
    ) {
        let waiting = std::mem::take(&mut self.waiting);
        snapshots.sort_by_key(|it| match groupers.get(&it.id) {
            Some(grouper) if !grouper.can_yield() => (0, None),
            None => (1, waiting.iter().position(|&id| id == it.id).or(Some(usize::MAX))),
            Some(_) => (2, None),
        });
        let mut held = 0;
        snapshots.retain(|it| {
            let failures =
                Some(it.progress.seeds_failed).filter(|&count| count >= LARGE_CAMPAIGN_FAILURES);
            let has_room = failures.is_none_or(|count| held == 0 || held + count <= HELD_MAX);
            // It is counted either way, so that smaller campaigns cannot keep a large one out for
            // ever.
            held += failures.unwrap_or(0);
            if !has_room {
                groupers.remove(&it.id);
                self.waiting.push(it.id);
            }
            has_room
        });
    }

    fn process(
        &self,
        grouper: Option<CampaignGrouper>,
        snapshot: &Snapshot,
        rest: u32,
        allowance: &mut u64,
    ) -> Result<CampaignGrouper, Error> {
        let mut grouper = grouper.map_or_else(|| CampaignGrouper::new(&self.db, snapshot), Ok)?;
        if grouper.catch_up(&self.db, snapshot, allowance)? {
            let conclusion = grouper.conclude(snapshot, rest)?;
            if !conclusion.is_empty() {
                for page in conclusion.early_pages() {
                    self.db.transaction_on(&[snapshot.id], |tx| {
                        publish::publish_page(tx, self.id, snapshot.id, page);
                        Ok(())
                    })?;
                }
                self.db.transaction_on(&[snapshot.id], |tx| {
                    publish::publish(tx, self.id, snapshot, conclusion)
                })?;
            }
        }
        Ok(grouper)
    }

    fn wants(&self, progress: &Progress, now: i64) -> bool {
        progress.finished.is_none()
            && (progress.seeds_failed > 0 || progress.ending.is_some())
            && progress.claim.is_none_or(|claim| claim.grouper == self.id || claim.until < now)
    }

    /// It looks first without a lock, since mostly there is nothing to claim.
    fn claim(&self) -> Result<Vec<Snapshot>, Error> {
        let look = |sql: &mut _| Ok((read::farm(sql)?.1, read::open_campaigns(sql)?));
        let (now, mut wanted) = self.db.pool.read(look)?;
        wanted.retain(|_, progress| self.wants(progress, now));
        let failures: u64 = wanted.values().map(|it| it.seeds_failed).sum();
        let life = CLAIM_LIFE + (failures.min(2 * HELD_MAX) / FAILURES_A_MILLISECOND) as i64;
        let claim = |campaigns: &[FarmId]| {
            self.db.transaction_on(campaigns, |tx| {
                let wanted = tx.campaigns.iter().filter(|(_, it)| self.wants(it, tx.now));
                let wanted: Vec<_> = wanted.map(|(&id, _)| id).collect();
                let claim = |id| self.claim_one(tx, id, life);
                Ok(Vec::from_iter(wanted.into_iter().map(claim)))
            })
        };
        let mut snapshots =
            Vec::from_iter(self.db.in_lanes(wanted.into_keys(), claim)?.into_iter().flatten());
        snapshots.sort_by_key(|it| it.id);
        Ok(snapshots)
    }

    fn claim_one(&self, tx: &mut Transaction<'_>, id: FarmId, life: i64) -> Snapshot {
        let progress = tx.campaigns.row(id);
        let kept = progress.claim.filter(|claim| claim.grouper == self.id);
        if kept.is_none_or(|claim| claim.until - tx.now < life * 3 / 4) {
            progress.claim = Some(Claim { grouper: self.id, until: tx.now + life });
        }
        let kinds = tx.jobs.values().filter(|job| job.campaign == id).map(|job| &job.kind);
        let shrinking =
            kinds.filter_map(|it| if let JobKind::Shrink(seed) = it { Some(*seed) } else { None });
        Snapshot {
            id,
            progress: progress.clone(),
            shrinking: shrinking.collect(),
            is_quiet: is_quiet(tx, id),
            cores: tx.cores(),
            is_kept: kept.zip(self.claims.get(&id)).is_some_and(|(it, &seen)| it.until >= seen),
        }
    }
}

fn is_quiet(tx: &Transaction<'_>, id: FarmId) -> bool {
    tx.is_idle(id) && tx.campaigns[&id].awaiting_since.is_none()
}
