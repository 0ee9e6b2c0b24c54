//! The jobs by which a loan gets its cores. They are scheduled, and charged, like any others.

use crate::api::{Ending, FarmId, Key, LoanTerms, Priority, Submission, digest};
use crate::database::sql::values;
use crate::database::state::JobKind;
use crate::database::transaction::Transaction;
use crate::database::{Database, Error};
use reprise_campaign::{Goal, SeedRange};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;

const BY_KEY: &str = "SELECT id FROM campaigns WHERE owner = $1 AND key = $2";

impl Database {
    /// Brings a loan's jobs to this number, though it takes none from a worker.
    pub fn lend(&self, opener: &str, terms: &LoanTerms, cores: u32) -> Result<(), Error> {
        let name = format!("loan/{:x}", digest(terms.key.0.as_bytes()));
        let kind = JobKind::Run(terms.key.0.clone(), terms.other_build.clone());
        let hidden = || match self.pool.ask(|sql| sql.maybe(BY_KEY, values![opener, &*name]))? {
            Some(id) => Ok(id),
            None => self.transaction(|tx| tx.hidden_campaign(opener, &name, &terms.build)),
        };
        let campaign = terms.campaign.map_or_else(hidden, Ok)?;
        self.transaction_on(&[campaign], |tx| {
            tx.load_campaign(campaign)?;
            let progress = &tx.campaigns[&campaign];
            // Lent cores wait between rounds. A background hunt is in no hurry, and its search can use them.
            let has_better_use =
                progress.priority == Priority::Background && progress.ending.is_none();
            let cores = if progress.is_abandoned() || has_better_use { 0 } else { cores as usize };
            let own =
                tx.jobs.iter().filter(|(_, job)| job.campaign == campaign && job.kind == kind);
            let mut own = Vec::from_iter(own.map(|(&id, job)| (!job.leased, id)));
            own.sort_unstable();
            for (_, id) in own.iter().skip(cores).filter(|(is_waiting, _)| *is_waiting) {
                tx.jobs.remove(id);
            }
            (own.len()..cores).for_each(|_| tx.add_job(campaign, kind.clone(), None, &()));
            Ok(())
        })
    }
}

impl Transaction<'_> {
    /// A user's campaign with this key, which has no seeds and is in no list. It is there to have jobs.
    pub(in crate::database) fn hidden_campaign(
        &mut self,
        owner: &str,
        key: &str,
        build: &BuildId,
    ) -> Result<FarmId, Error> {
        if let Some(id) = self.sql.maybe(BY_KEY, values![owner, key])? {
            return self.load_campaign(id).map(|()| id);
        }
        let goal = Goal::new(SeedRange::new(0, 1).expect("it has a seed"));
        let submission = Submission {
            key: Key(key.into()),
            build_id: build.clone(),
            catalog: Catalog::default(),
            goal,
            priority: Priority::Normal,
            corpus: None,
            rechecks: Vec::new(),
            source: None,
            gate: None,
        };
        let id = self.start(owner, &submission)?;
        let progress = self.campaigns.row(id);
        (progress.ending, progress.finished) = (Some(Ending::Limit), Some(self.now));
        Ok(id)
    }
}
