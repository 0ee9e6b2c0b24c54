//! The recorded failures that a recheck has yet to run. A hunt passes only once there are none.
//!
//! A recheck begins with a sample, which usually shows a bug that is still there. What that leaves is
//! handed out in *parts*, which any core can run. See journal/bugs/kt-17-failure-outside-the-sample.md.

use super::evidence::{Occurrence, Records, run_id};
use super::run::REFUSED;
use super::task::{PLAN_BYTES_MAX, size_of_plan};
use super::{Recheck, RecheckTask};
use crate::Profile;
use crate::guided::may_be_failure_id;
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The most failures in a part.
const PART_MAX: usize = 64;
/// Short runs have plans on record, which may be large, so they are read a few at a time.
const PLANS_AT_ONCE: usize = 4;
/// No more parts are made at once when they hold this much of plans.
const PARTS_BYTES_MAX: usize = 4 << 20;

/// What remains to be run of a finding's occurrences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Backlog {
    /// By the occurrence's name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    unrun: BTreeMap<String, Unrun>,
    /// How many runs were left, if they have become needless because the hunt fails anyway.
    #[serde(skip_serializing_if = "Option::is_none")]
    skipped: Option<u64>,
    /// Whether parts have been handed out.
    has_parts: bool,
    /// The hunt's build, if a search has met the finding there. A part knows only of its own occurrence.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) met_on: Option<BuildId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Unrun {
    /// How many failures are left.
    failures: u64,
    /// Whether the occurrence's own plan is.
    has_plan: bool,
    /// The failures before this have been handed out.
    from: u64,
    /// Those that the sample has run.
    sampled: BTreeSet<Seed>,
}

impl Backlog {
    /// What a recheck's JSON contains exactly if its backlog is [due](Backlog::is_due).
    pub const DUE_IN_JSON: &str = r#""backlog":{"unrun":{"#;

    /// All of these occurrences, each given by its name and its number of failures.
    pub fn of<'a>(occurrences: impl IntoIterator<Item = (&'a str, u64)>) -> Backlog {
        let whole = |(name, failures): (&str, _)| {
            (name.into(), Unrun { failures, has_plan: true, ..Unrun::default() })
        };
        Backlog { unrun: occurrences.into_iter().map(whole).collect(), ..Backlog::default() }
    }

    /// Whether it has anything to hand out.
    pub fn is_due(&self) -> bool {
        !self.unrun.is_empty()
    }

    /// Whether results are now those of parts.
    pub fn has_parts(&self) -> bool {
        self.has_parts
    }

    /// How many failures and plans have not been handed out.
    pub fn runs(&self) -> u64 {
        let runs = self.unrun.values().map(|it| it.failures.saturating_add(it.has_plan.into()));
        runs.map(|runs| runs.max(1)).fold(self.skipped.unwrap_or(0), u64::saturating_add)
    }

    /// Hands out no more, since the hunt fails anyway.
    pub fn skip(&mut self) {
        self.skipped = Some(self.runs());
        self.unrun.clear();
    }

    /// Keeps the occurrences with these names.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&str) -> bool) {
        self.unrun.retain(|name, _| is_kept(name));
    }

    /// Takes in what another database has. A copy may lack some of an occurrence's failures.
    pub(super) fn merge(&mut self, other: Backlog) {
        for (name, other) in other.unrun {
            let own = self.unrun.entry(name).or_insert_with(|| other.clone());
            own.failures = own.failures.max(other.failures);
        }
    }

    /// Notes that the sample has an occurrence's plan, or has run one of its failures.
    pub(super) fn cross_off(&mut self, occurrence: &str, failure: Option<Seed>) {
        let Some(unrun) = self.unrun.get_mut(occurrence) else { return };
        match failure {
            None => unrun.has_plan = false,
            Some(seed) => {
                unrun.failures = unrun.failures.saturating_sub(unrun.sampled.insert(seed).into());
            }
        }
        if unrun.failures == 0 && !unrun.has_plan {
            self.unrun.remove(occurrence);
        }
    }

    /// Notes that the sample no longer has an occurrence's plan.
    pub(super) fn put_back_plan(&mut self, occurrence: &str) {
        self.unrun.entry(occurrence.into()).or_default().has_plan = true;
    }
}

impl Recheck {
    /// Takes at most so many parts out of its backlog. `find` gives the occurrence with a name. What is
    /// no longer on record becomes its error.
    pub fn next_parts<R: Records>(
        &mut self,
        parts_max: usize,
        records: &mut R,
        mut find: impl FnMut(&mut R, &str) -> Result<Option<Occurrence<R::Campaign>>, R::Error>,
    ) -> Result<Vec<RecheckTask>, R::Error> {
        self.backlog.has_parts = true;
        let (mut parts, mut bytes) = (Vec::new(), 0);
        let (mut plans, mut taken) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<Seed>>::new());
        let has_room = |parts: &[_], bytes| parts.len() < parts_max && bytes < PARTS_BYTES_MAX;
        while has_room(&parts, bytes)
            && let Some((name, mut unrun)) = self.backlog.unrun.pop_first()
        {
            let Some(occurrence) = find(records, &name)? else {
                self.error.get_or_insert(format!("its failures in {name} are not on record here"));
                continue;
            };
            let Occurrence { campaign, build_id, profile, finding, .. } = &occurrence;
            let taken = taken.entry((build_id.clone(), Profile::text(profile).map(String::from)));
            let (taken, mut seeds) = (taken.or_default(), records.seeds(&occurrence)?);
            taken.extend(&unrun.sampled);
            seeds.retain(|seed| seed.0 >= unrun.from && !taken.contains(seed));
            seeds.sort_unstable();
            unrun.has_plan &= occurrence.has_own_plan() && plans.insert(run_id(&finding.plan));

            let mut left = &seeds[..];
            while has_room(&parts, bytes) && (unrun.has_plan || !left.is_empty()) {
                let (mut failures, limit) = (Vec::new(), bytes + PLAN_BYTES_MAX);
                while !left.is_empty() && failures.len() < PART_MAX && bytes < limit {
                    let count = left.partition_point(|&it| !may_be_failure_id(it));
                    let count = count.clamp(PLANS_AT_ONCE, PART_MAX).min(left.len());
                    let some = left.split_off(..count).expect("there are so many");
                    let read = records.with_plans(*campaign, some)?;
                    if read.len() < some.len() {
                        self.error.get_or_insert(format!(
                            "the copy of {name} lacks the plan of a failing short run; copy that \
                             campaign from its farm again with `report`"
                        ));
                    }
                    bytes += read.iter().flat_map(|it| &it.1).map(size_of_plan).sum::<usize>();
                    unrun.failures = unrun.failures.saturating_sub(count as u64);
                    taken.extend(some);
                    failures.extend(read);
                }
                bytes += size_of_plan(&finding.plan);
                let failures = occurrence.recorded(std::mem::take(&mut unrun.has_plan), failures);
                let mut part = RecheckTask::part(&self.id, &occurrence, failures);
                part.backlog.met_on.clone_from(&self.backlog.met_on);
                parts.push(part);
            }
            if let Some(&Seed(from)) = left.first() {
                self.backlog.unrun.insert(name, Unrun { from, ..unrun });
            }
        }
        Ok(parts)
    }

    /// Adds the result of one of its parts.
    pub fn add_part(&mut self, part: Recheck) {
        let counts = [&mut self.rerun, &mut self.passed, &mut self.refused, &mut self.undecided];
        for (sum, more) in
            counts.into_iter().zip([part.rerun, part.passed, part.refused, part.undecided])
        {
            *sum = sum.saturating_add(more);
        }
        if part.backlog.skipped.is_some() {
            self.backlog.skip();
            self.gone_on = None;
        }
        // A worker that was given up may yet answer for the sample.
        self.reproduced_as = self.reproduced_as.take().or(part.reproduced_as);
        self.outside = self.outside.take().or(part.outside);
        let is_in_doubt = self.gone_on.is_none() && self.reproduced_as.is_none();
        let error = part.error.filter(|why| is_in_doubt || why != REFUSED);
        self.error = self.error.take().or(error);
        part.remaining.into_iter().for_each(|it| self.add_remaining(it, true));
    }
}
