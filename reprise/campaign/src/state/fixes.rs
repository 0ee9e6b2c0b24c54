//! The builds that `verify` has accepted, and the recorded failures that have passed on each.

use super::State;
use super::column::{Json, Wide, json, wide};
use crate::guided::failure_id;
use crate::recheck::{AcceptedFix, EarlierBuilds, Passes, RecordedFailures};
use crate::{Error, RecheckTask, StoredFinding};
use reprise_driver::runner::{Build, BuildId};
use reprise_driver::triage::FindingId;
use reprise_plan::Plan;

impl State {
    /// Records what `verify` has found of a finding. `others` are plans that still fail on the fix for other
    /// bugs, and that the next hunt will make findings of their own. A sample of the failures is kept as
    /// plans, so that later hunts need none of the `builds` that failed.
    pub fn accept_fix(
        &self,
        id: &FindingId,
        fix: &AcceptedFix,
        others: &[Plan],
        builds: &dyn Fn(&BuildId) -> Option<Build>,
    ) -> Result<(), Error> {
        let sample = self.recheck_task(&self.history(id)?)?.map(|mut task| {
            EarlierBuilds::of(std::slice::from_ref(&task), builds).expand(&mut task);
            task.sample
        });
        let (id, build) = (&Json(id), &Json(&fix.build));
        let turn = self.write()?;
        let insert = "INSERT OR REPLACE INTO fixes VALUES (NULL, ?, ?, ?, ?)";
        self.change(insert, (id, build, Json(others), Json(sample)))?;
        for (occurrence, &failures) in &fix.passes.0 {
            let insert = "INSERT INTO passes VALUES (?, ?, ?, ?)
                          ON CONFLICT DO UPDATE SET failures = max(failures, excluded.failures)";
            self.change(insert, (id, build, occurrence, Wide(failures)))?;
        }
        Ok(turn.lock.commit()?)
    }

    /// Records that `verify` has seen a failure which speaks against a build, whatever it said before.
    pub fn reject_fix(&self, id: &FindingId, build: &BuildId) -> Result<(), Error> {
        let key = (&Json(id), &Json(build));
        let turn = self.write()?;
        self.change("DELETE FROM fixes WHERE finding = ? AND build = ?", key)?;
        self.change("DELETE FROM passes WHERE finding = ? AND build = ?", key)?;
        Ok(turn.lock.commit()?)
    }

    /// The latest build on which a finding is fixed, if there is one.
    pub fn gone_on(&self, id: &FindingId) -> Result<Option<BuildId>, Error> {
        Ok(self.fix_of(&self.history(id)?)?.map(|fix| fix.build))
    }

    /// The latest accepted build on which all of a finding's history has passed.
    pub(super) fn fix_of(&self, history: &[StoredFinding]) -> Result<Option<AcceptedFix>, Error> {
        let Some(latest) = history.first() else { return Ok(None) };
        let id = &Json(&latest.finding.id);
        let query = "SELECT build FROM fixes WHERE finding = ? ORDER BY id DESC";
        for build in self.rows::<BuildId, Vec<_>>(query, [id], |row| json(row, 0))? {
            let query = "SELECT occurrence, failures FROM passes WHERE finding = ? AND build = ?";
            let passes = Passes(
                self.rows(query, (id, Json(&build)), |row| Ok((row.get(0)?, wide(row, 1)?)))?,
            );
            let occurrences = self.as_occurrences(history);
            if occurrences.iter().all(|one| passes.includes(&one.name, one.finding.seeds)) {
                return Ok(Some(AcceptedFix { build, passes }));
            }
        }
        Ok(None)
    }

    /// Makes a finding's recheck that of a closed one, with the plans that were kept with its fix.
    pub(super) fn close(
        &self,
        task: &mut RecheckTask,
        latest: StoredFinding,
        fix: AcceptedFix,
    ) -> Result<(), Error> {
        let query = "SELECT others, sample FROM fixes WHERE finding = ? AND build = ?";
        let key = (Json(&latest.finding.id), Json(&fix.build));
        let mut kept: Vec<(Vec<Plan>, Option<_>)> =
            self.rows(query, key, |row| Ok((json(row, 0)?, json(row, 1)?)))?;
        // Another process may have rejected the fix just now.
        let Some((others, sample)) = kept.pop() else { return Ok(()) };
        if let Some(sample) = sample {
            task.sample = sample;
        }
        task.close(fix);
        let failures = others.into_iter().map(|plan| (failure_id(&plan), Some(plan))).collect();
        let profile = latest.profile;
        task.sample.insert(0, RecordedFailures { profile, failures, ..Default::default() });
        Ok(())
    }
}
