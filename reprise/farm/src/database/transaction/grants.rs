//! Opens the leases that were chosen from a snapshot, unless their campaigns have moved on since.

use super::Transaction;
use super::task_specs::TaskSpecs;
use crate::api::{FarmId, LeaseId};
use crate::database::schedule::{Choice, Order};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Lease, Work, millis};
use crate::database::{Database, Error};

impl Database {
    /// Gives the lease that each of the orders has led to, if any. They are all for the `campaigns`.
    pub(in crate::database) fn grant(
        &self,
        campaigns: &[FarmId],
        orders: &[&Order],
        floors: [i64; 2],
    ) -> Result<(Vec<Option<LeaseId>>, TaskSpecs), Error> {
        let ask = |sql: &mut Sql| {
            let workers = Vec::from_iter(orders.iter().map(|it| it.worker));
            sql.later("SELECT id, state FROM leases WHERE worker = ANY($1)", values![workers])
        };
        let (leases, specs) = self.transaction_with_queries(Some(campaigns), ask, |tx, held| {
            let held = held.rows()?.into_iter().map(|(id, Json::<Lease>(it))| (id, it));
            tx.leases.load(held.filter(|(_, it)| campaigns.contains(&it.campaign)));
            tx.ledger.floors = floors;
            let leases = Vec::from_iter(orders.iter().map(|order| tx.grant(order)));
            for (order, lease) in
                orders.iter().zip(&leases).filter(|(order, _)| order.turn.is_some())
            {
                lease.iter().for_each(|&id| tx.leases.row(id).turn = order.turn);
            }
            let specs = tx.query_task_specs(leases.iter().flatten());
            Ok((leases, specs))
        })?;
        Ok((leases, specs.read()?))
    }
}

impl Transaction<'_> {
    fn grant(&mut self, &Order { worker, campaign, choice, .. }: &Order) -> Option<LeaseId> {
        // The snapshot may have had a campaign that a failover or a restore has taken back.
        let progress = self.campaigns.get_mut(&campaign)?;
        match choice {
            Choice::Again(id) => {
                // It is renewed only in its first life, or a deaf worker would keep it for ever.
                let life = millis(self.settings.lease_life);
                let lease = self.leases.get_mut(&id).filter(|it| self.now - it.granted < life)?;
                lease.renewed = self.now;
                Some(id)
            }
            Choice::Seeds { target, cores, workers, leases_max, .. } => {
                progress.settle(self.now);
                if progress.available() == 0 || progress.leases >= leases_max {
                    return None;
                }
                let held = self.leases.values();
                let held = held.filter(|it| (it.worker, it.campaign) == (worker, campaign));
                let offer = progress.offer(worker, workers, held.filter_map(Lease::next_seed))?;
                let (work, time) = progress.issue(offer, target, cores);
                Some(self.open(worker, campaign, work, time))
            }
            Choice::Job { id, allowance } => {
                let job = self.jobs.get_mut(&id).filter(|job| !job.leased)?;
                (job.leased, job.allowance) = (true, allowance);
                let time = job.expected();
                Some(self.open(worker, campaign, Work::Job(id), time))
            }
        }
    }
}

#[test]
#[should_panic(expected = "one user holds every core")]
fn known_issue_two_coordinators_can_each_give_a_user_the_last_core_of_three_quarters() {
    use crate::api::{Exchange, digest};
    use crate::database::{
        Settings,
        schedule::{AtHand, Scheduler},
        state::Worker,
    };
    use crate::fixtures::{FakeWorker, TestDatabase, fake};
    use std::time::Duration;
    let (database, hour) = (TestDatabase::sqlite(), Duration::from_secs(3600));
    let settings = Settings { canary_every: None, lease_life: hour, ..Settings::default() };
    let db = Database::open(&database.location()).unwrap().with_settings(settings);
    let mut workers = ["a", "b", "c", "d"].map(|name| FakeWorker::new(name, |_| None));
    let talk = |worker: &mut FakeWorker, want| {
        worker.apply(db.exchange(&[&Exchange { want, ..worker.exchange() }]).unwrap().remove(0));
    };
    workers.iter_mut().for_each(|it| talk(it, 0));
    // Each of Ann's campaigns keeps a core. Bob's waits, and has had more time.
    let campaigns = [(2, "bob"), (0, "ann"), (1, "ann")].map(|(nth, owner)| {
        let (name, worker) = (nth.to_string(), &mut workers[nth]);
        let (build, packed) = fake::build(&name);
        db.store_build(owner, &build, &packed[..]).unwrap();
        let id = db.submit(owner, &fake::submission(&name, "0..1000000")).unwrap().id;
        worker.seed_time = if owner == "bob" { hour } else { Duration::from_millis(1) };
        talk(worker, 1);
        (id, build)
    });
    for worker in &mut workers {
        worker.work(u64::MAX);
        talk(worker, 0);
    }
    // Spot checks would go first.
    database.execute("DELETE FROM jobs");
    workers[..2].iter_mut().for_each(|it| talk(it, 1));
    let anns = &campaigns[1..];
    let orders = anns.iter().zip(&workers[2..]).map(|((_, build), worker)| {
        let id = digest(worker.exchange().key.0.as_bytes());
        let worker = Worker { id, cores: 1, ..Worker::default() };
        let mut snapshot = db.pool.read(Scheduler::read).unwrap();
        snapshot
            .choose(
                &worker,
                AtHand { builds: std::slice::from_ref(build), searches: &[] },
                &mut Vec::new(),
            )
            .unwrap()
    });
    for order in Vec::from_iter(orders) {
        db.grant(&[order.campaign], &[&order], [0; 2]).unwrap();
    }
    let held: u64 = anns.iter().map(|it| db.status(it.0).unwrap().leases as u64).sum();
    assert!(held <= 3, "one user holds every core");
}
