//! The checks at the end of a run, in the order in which their verdicts count.

use super::durability::{self, Context};
use super::{Checks, agreement, backup, files, linearizability, liveness, money, refusals};
use crate::record::Record;
use crate::workload::Workload;
use chainkv_core::Config;
use reprise::Inspector;
use reprise::plan::Violation;

impl Checks {
    /// Wrong answers come first, because they often cause a stall, and seldom the other way round.
    pub fn finish(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        let checked = match record.may_branch() {
            true => self.chains.losses.lineages.check(world, record),
            false => linearizability::check(world, record, &record.history),
        };
        let checked = checked.or_else(|found| {
            if !found.kind().is_bug() {
                let context = Context { world, record, chains: &self.chains };
                // If this is ignored, the rest of the history is still in doubt.
                world.reported(refusals::check(&mut self.durability, &context))?;
            }
            Err(found)
        });
        let undecided = match checked {
            Err(doubt) if !doubt.kind().is_bug() => Some(doubt),
            decided => world.reported(decided).map(|()| None)?,
        };
        world.reported(self.check_disks(world, record, workload))?;
        world.reported(liveness::check_recovered(
            world,
            record,
            &self.chains,
            workload,
            self.room.is_some(),
        ))?;
        if let Some(rest) = workload.recovery_client.rests_from().filter(|_| self.watches_nodes) {
            world.reported(self.efficiency.check(record, &self.chains, rest))?;
        }
        let deferred = self.deferred.take().or(self.handlers.violation.take());
        world.reported(deferred.map_or(Ok(()), Err))?;
        undecided.filter(|_| world.reports(linearizability::PROPERTY.0)).map_or(Ok(()), Err)
    }

    fn check_disks(
        &mut self,
        world: &dyn Inspector,
        record: &Record,
        workload: &Workload,
    ) -> Result<(), Violation> {
        let checked = [durability::PROPERTY, agreement::PROPERTY, money::PROPERTY, files::PROPERTY];
        if !world.is_searched() && !checked.iter().any(|(name, _)| world.reports(name)) {
            return Ok(());
        }
        let disks =
            self.durability.recover_all(&Context { world, record, chains: &self.chains })?;
        let rest = workload.recovery_client.rests_from();
        let is_at_rest = rest.is_some() && self.has_low_latency;
        // Once the store has recovered, the operator's news of the disks may be old.
        if let Some((room, _)) = self.room.as_ref().zip(workload.recovery_client.unmet()) {
            let check = |node| room.check_is_needed(world, record, &self.chains, node);
            let verdict = workload.operator.full_disks().try_for_each(check);
            self.defer(world, verdict);
        }
        // On a small disk, a checkpoint may not fit.
        let has_room = self.room.is_none();
        for (node, disk) in disks.iter().filter(|_| is_at_rest && has_room) {
            self.defer(world, self.files.check_at_rest(*node, disk));
        }
        world.reported(agreement::check_contents(&self.chains, disks).and_then(|agreed| {
            agreed.map_or(Ok(()), |(node, contents)| money::check_contents(node, &contents))
        }))?;
        match self.chains.intact().last().filter(|_| self.ends_with_backup) {
            Some(node) => backup::check(world, &Config { node, ..self.config.clone() }),
            None => Ok(()),
        }
    }
}
