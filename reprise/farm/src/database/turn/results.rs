//! Takes in pieces, so that each seed gets exactly one result.

use super::Turn;
use crate::api::{End, FarmId, Piece, Priority, Witness};
use crate::database::sql::{Json, values};
use crate::database::state::{Chore, Work, Worker, digest, millis, price};
use reprise_campaign::{Example, Tally};
use reprise_driver::triage::{Class, Marks};
use reprise_plan::{Plan, Seed};

/// One pass in about this many is repeated on another machine.
const WITNESS_EVERY: u64 = 200;
/// How many of a campaign's may be under way at once, and one more for so many of the farm's cores.
const COMPARISONS_MAX: u64 = 8;
const CORES_A_COMPARISON: u64 = 16;
/// Beyond this many classes, a campaign's failures share one for each kind.
const CLASSES_MAX: usize = 100;

fn class_digest(class: &Class) -> i64 {
    digest(&serde_json::to_vec(class).expect("a class is plain data"))
}

impl Turn<'_> {
    /// A piece counts only if its lease is open, is this worker's, and is waiting for just that
    /// piece. Anything else is repeated, forged or late, and only a late one's failures are kept.
    pub(super) fn take_piece(&mut self, worker: &mut Worker, piece: &Piece) {
        let Some(lease) = self.leases.get(&piece.lease) else { return };
        if lease.worker != worker.id || lease.pieces != piece.number {
            return;
        }
        let (campaign, work) = (lease.campaign, lease.work);
        if let Err(why) = self.fits(campaign, work, piece) {
            self.close(piece.lease);
            return self.complain(campaign, work, worker, why);
        }
        self.account(campaign, piece);
        if let Work::Seeds { .. } = work {
            self.take_seeds(campaign, worker, piece);
        }
        let Some(end) = &piece.end else { return };
        let lease = self.close(piece.lease);
        match (end, lease.work) {
            (End::Failed(why), _) => self.complain(campaign, work, worker, why),
            (_, Work::Job(job)) => self.take_answer(job, worker, piece),
            (_, Work::Seeds { start, next, .. }) if start == next => {
                self.campaigns.row(campaign).refusals.insert(worker.id, self.now);
            }
            (_, Work::Seeds { start, next, .. }) => {
                worker.seeds_checked += next - start;
                worker.trouble.clear();
            }
        }
    }

    fn fits(&self, campaign: FarmId, work: Work, piece: &Piece) -> Result<(), &'static str> {
        let in_order = match (piece.batch.checked.first(), work) {
            (None, _) => true,
            (Some(seeds), Work::Seeds { next, until, .. }) => {
                seeds.start == next && seeds.end <= until
            }
            (Some(_), Work::Job(_)) => false,
        };
        if !in_order {
            return Err("it reported seeds that were not the next of its lease");
        }
        let is_whole = |(class, example): (&Class, &Example)| {
            self.has_class(campaign, class) || piece.plan_of(example.seed).is_some()
        };
        let whole = piece.batch.examples.iter().all(is_whole);
        whole.then_some(()).ok_or("it reported a new kind of failure without its plan")
    }

    /// Counts what a piece cost.
    fn account(&mut self, campaign: FarmId, piece: &Piece) {
        let totals = &piece.batch.tally.totals;
        let held = totals.cpu.max(totals.elapsed);
        let cost = millis(price(totals.cpu, held));
        let lease = self.leases.row(piece.lease);
        let covered = lease.prepaid.min(cost);
        (lease.pieces, lease.prepaid) = (lease.pieces + 1, lease.prepaid - covered);
        lease.renewed = self.now;
        let progress = self.campaigns.row(campaign);
        if let Work::Seeds { .. } = lease.work {
            progress.seeds_cpu += totals.cpu;
            progress.seeds_held += held;
        }
        if progress.finished.is_none() && piece.batch.tally != Tally::default() {
            progress.cpu += totals.cpu;
            progress.shrink_cpu += totals.shrink_cpu;
            progress.guided_runs = progress.guided_runs.saturating_add(totals.guided.runs);
            let sum = self.tallies.entry(campaign).or_default();
            sum.add(&piece.batch.tally);
            // Failing short runs are counted as they are recorded, since some may be repeats.
            sum.totals.seeds_failed -= totals.guided.failed;
            sum.totals.guided.failed -= totals.guided.failed;
        }
        self.charge(campaign, cost - covered);
    }

    fn take_seeds(&mut self, campaign: FarmId, worker: &Worker, piece: &Piece) {
        let batch = &piece.batch;
        let Some(seeds) = batch.checked.first() else { return };
        if let Work::Seeds { next, .. } = &mut self.leases.row(piece.lease).work {
            *next = seeds.end;
        }
        let progress = self.campaigns.row(campaign);
        progress.seeds_leased -= seeds.end - seeds.start;
        progress.seeds_checked += seeds.end - seeds.start;
        progress.trouble = None;
        let is_canary = progress.priority == Priority::Canary;
        let ahead = progress.failed_ahead.clone();
        progress.failed_ahead.remove(seeds.clone());
        for (class, example) in &batch.examples {
            let number = self.class_number(campaign, example, piece.plan_of(example.seed));
            let of_seeds = batch.failures.iter().filter(|(seed, _)| seeds.contains(&seed.0));
            for (seed, signature) in of_seeds.filter(|(_, it)| it.class == *class) {
                if ahead.contains(&seed.0) {
                    // Both the late report and this piece's tally have counted it.
                    self.tallies.entry(campaign).or_default().totals.seeds_failed -= 1;
                } else {
                    self.add_failure(campaign, *seed, number, &signature.marks);
                }
            }
        }
        self.campaigns.row(campaign).settle(self.now);
        if !is_canary {
            self.farm.proven = Some(campaign);
            let passed = |it: &Witness| {
                seeds.contains(&it.seed.0)
                    && !ahead.contains(&it.seed.0)
                    && batch.failures.iter().all(|(seed, _)| *seed != it.seed)
            };
            if let Some(witness) = piece.witness.filter(passed) {
                self.sample_pass(campaign, worker, witness);
            }
        }
    }

    fn sample_pass(&mut self, campaign: FarmId, worker: &Worker, witness: Witness) {
        let room = (COMPARISONS_MAX + self.cores() / CORES_A_COMPARISON) as usize;
        let progress = self.campaigns.row(campaign);
        let comparing = (self.jobs.values())
            .filter(|job| job.campaign == campaign && matches!(job.chore, Chore::Compare(..)));
        if progress.seeds_checked >= progress.next_witness && comparing.count() < room {
            progress.next_witness = progress.seeds_checked + WITNESS_EVERY;
            let chore = Chore::Compare(witness, worker.machine.clone());
            self.add_job(campaign, chore, Some(worker.origin()), &());
        }
    }

    pub(super) fn has_class(&self, campaign: FarmId, class: &Class) -> bool {
        self.campaigns[&campaign].classes.contains(&class_digest(class))
    }

    /// The number of an example's class. If the class is new, there must be a plan.
    pub(super) fn class_number(
        &mut self,
        campaign: FarmId,
        example: &Example,
        plan: Option<&Plan>,
    ) -> usize {
        let classes = &mut self.campaigns.row(campaign).classes;
        let find = |classes: &[i64], example: &Example| {
            let digest = class_digest(&Class::of(&example.failure));
            classes.iter().position(|&known| known == digest)
        };
        if let Some(number) = find(classes, example) {
            return number;
        }
        let mut example = example.clone();
        if classes.len() >= CLASSES_MAX {
            example.failure.property = "various".into();
            example.failure.symptom = "too many ways of failing to tell apart".into();
        }
        find(classes, &example).unwrap_or_else(|| {
            let (number, class) = (classes.len(), Class::of(&example.failure));
            tracing::info!(%campaign, seed = %example.seed, %class, "new class of failure");
            classes.push(class_digest(&class));
            let plan = plan.expect("pieces without one are turned away");
            let row = values![campaign, number, Json(class), Json(example), Json(plan)];
            self.sql.change("INSERT INTO classes VALUES ($1, $2, $3, $4, $5)", row);
            number
        })
    }

    pub(super) fn add_failure(
        &mut self,
        campaign: FarmId,
        seed: Seed,
        class: usize,
        marks: &Marks,
    ) {
        let progress = self.campaigns.row(campaign);
        let bits = progress.alphabet.encode(marks);
        self.failures.push(values![seed, campaign, progress.seeds_failed, class, bits]);
        progress.seeds_failed += 1;
        let (mut ignored, digest) = (progress.goal.ignore.iter(), progress.classes[class]);
        progress.seeds_ignored += u64::from(ignored.any(|it| class_digest(&it.class) == digest));
    }

    /// Notes that a worker could not do some work. Whose fault that is shows when others try.
    fn complain(&mut self, campaign: FarmId, work: Work, worker: &mut Worker, why: &str) {
        tracing::warn!(%campaign, worker = worker.name, why, "worker could not do its work");
        let why: String = why.chars().take(1000).collect();
        worker.trouble = format!("{campaign}: {why}");
        let why = format!("{why} (on worker {})", worker.name);
        if let Work::Job(job) = work {
            return self.job_failed(job, worker, &why);
        }
        let progress = self.campaigns.row(campaign);
        progress.complaints.insert(worker.id, self.now);
        progress.trouble.get_or_insert((self.now, why));
    }
}
