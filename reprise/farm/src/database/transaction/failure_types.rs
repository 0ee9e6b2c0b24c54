//! A campaign's failure types, each with one of its failures in full as an example.
//!
//! They are looked up by digest, so that a transaction reads only those that it is about.

use super::Transaction;
use super::failures::Sample;
use crate::api::FarmId;
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::JobKind;
use reprise_campaign::Example;
use reprise_plan::{Failure, Plan, Seed};
use std::rc::Rc;

impl Transaction<'_> {
    /// The number of a campaign's failure type, if it has that.
    pub(super) fn find_failure_type(
        &mut self,
        campaign: FarmId,
        digest: i64,
    ) -> Result<Option<usize>, Error> {
        if let Some(&number) = self.failure_types.get(&(campaign, digest)) {
            return Ok(number);
        }
        let query = "SELECT number FROM failure_types
                     WHERE campaign = $1 AND digest BETWEEN $2 AND $2 ORDER BY digest";
        Ok(self.sql.rows_by_key(query, values![campaign, digest])?.pop())
    }

    /// The number of a sample's failure type, which is added if it is new.
    pub(super) fn failure_type_number(
        &mut self,
        campaign: FarmId,
        sample: &Sample,
    ) -> Result<usize, Error> {
        if let Some(number) = self.find_failure_type(campaign, sample.digest)? {
            return Ok(number);
        }
        let Sample { example, plan, digest, .. } = sample;
        let (progress, failure_type) = (self.campaigns.row(campaign), sample.failure_type());
        let (number, seed) = (progress.symptoms, example.seed);
        tracing::info!(%campaign, %seed, %failure_type, "new failure type");
        progress.has_found |= progress.goal.looks_for(&failure_type);
        progress.symptoms += 1;
        progress.highest_example = progress.highest_example.max(seed.0);
        progress.example_bytes += serde_json::to_vec(&(example, plan)).expect("plain data").len();
        let row = values![campaign, number, Json(failure_type), Json(example), Json(plan), *digest];
        self.sql.change("INSERT INTO failure_types VALUES ($1, $2, $3, $4, $5, $6)", row);
        self.failure_types.insert((campaign, *digest), Some(number));
        self.ask_for_plan(campaign, number, sample);
        Ok(number)
    }

    pub(super) fn example(&mut self, campaign: FarmId, number: usize) -> Result<Rc<Sample>, Error> {
        if let Some(known) = self.examples.get(&(campaign, number)) {
            return Ok(Rc::clone(known));
        }
        let query = "SELECT example, plan FROM failure_types
                     WHERE campaign = $1 AND number BETWEEN $2 AND $2 ORDER BY number";
        let row = self.sql.later_by_key(query, values![campaign, number]);
        self.sql.flush()?;
        let (Json(example), Json(plan)) = row.one()?;
        let sample = Sample::new(example, plan, None);
        self.examples.insert((campaign, number), Rc::clone(&sample));
        Ok(sample)
    }

    /// Gives a failure type whose example has turned out to end in another way too one of the
    /// failures that it still has. `fresh` is such a one, if one has just been reported.
    pub(super) fn replace_example(
        &mut self,
        campaign: FarmId,
        number: usize,
        fresh: Option<Rc<Sample>>,
    ) -> Result<(), Error> {
        let Some(sample) =
            fresh.map_or_else(|| self.sample_a_row(campaign, number), |it| Ok(Some(it)))?
        else {
            self.campaigns.row(campaign).without_example.insert(number);
            return Ok(());
        };
        self.sql.change(
            "UPDATE failure_types SET example = $3, plan = $4 WHERE campaign = $1 AND number = $2",
            values![campaign, number, Json(&sample.example), Json(&sample.plan)],
        );
        self.examples.remove(&(campaign, number));
        let progress = self.campaigns.row(campaign);
        progress.without_example.remove(&number);
        progress.highest_example = progress.highest_example.max(sample.example.seed.0);
        progress.revisions += 1;
        self.ask_for_plan(campaign, number, &sample);
        Ok(())
    }

    /// Makes a failure of this type its example, if it has the lower seed. Where the runs are fixed and nothing is
    /// shrunk, a finding's plan then does not depend on which worker was quickest.
    pub(super) fn prefer_lower_example(
        &mut self,
        campaign: FarmId,
        number: usize,
        sample: &Rc<Sample>,
    ) -> Result<(), Error> {
        let (progress, seed) = (&self.campaigns[&campaign], sample.example.seed);
        if !progress.goal.is_repeatable()
            || progress.goal.shrink
            || seed.0 >= progress.highest_example
        {
            return Ok(());
        }
        let old = self.example(campaign, number)?;
        if old.digest == sample.digest && seed < old.example.seed {
            self.replace_example(campaign, number, Some(Rc::clone(sample)))?;
        }
        Ok(())
    }

    /// One of a type's failures, with as much as a row tells of it.
    fn sample_a_row(
        &mut self,
        campaign: FarmId,
        number: usize,
    ) -> Result<Option<Rc<Sample>>, Error> {
        let query = "SELECT seed FROM failures WHERE campaign = $1 AND failure_type = $2
                     ORDER BY number LIMIT 1";
        let Some(seed) = self.sql.maybe::<Seed>(query, values![campaign, number])? else {
            return Ok(None);
        };
        let query = "SELECT plan FROM plans WHERE campaign = $1 AND seed = $2";
        let plan = self.sql.maybe(query, values![campaign, seed])?.map(|Json(plan)| plan);
        let failure = Failure {
            summary: format!("Seed {seed} failed with this symptom. Replay it for the details."),
            evidence: Vec::new(),
            nodes: Vec::new(),
            events: Vec::new(),
            at: None,
            handler: None,
            ..self.example(campaign, number)?.example.failure.clone()
        };
        Ok(Some(Sample::new(Example { seed, failure, replayed: false, hash: None }, plan, None)))
    }

    fn ask_for_plan(&mut self, campaign: FarmId, number: usize, sample: &Sample) {
        if sample.plan.is_none() {
            self.add_job(campaign, JobKind::Expand(sample.example.seed, number), None, &());
        }
    }

    /// Takes the plan of a seed that was a failure type's example, unless that has been replaced.
    pub(super) fn take_example_plan(
        &mut self,
        campaign: FarmId,
        (seed, number): (Seed, usize),
        plan: &Plan,
    ) -> Result<(), Error> {
        if self.example(campaign, number)?.example.seed == seed {
            self.sql.change(
                "UPDATE failure_types SET plan = $3 WHERE campaign = $1 AND number = $2",
                values![campaign, number, Json(plan)],
            );
            self.examples.remove(&(campaign, number));
            let progress = self.campaigns.row(campaign);
            progress.example_bytes += serde_json::to_vec(plan).expect("plain data").len();
            progress.revisions += 1;
        }
        Ok(())
    }
}
