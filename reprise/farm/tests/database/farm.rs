//! A farm with no network and no threads, which does only what a test tells it to.

use reprise_farm::api::{FarmId, Orders, Role, Status, Submission, TokenInfo};
use reprise_farm::database::{Grouper, Record, Settings};
use reprise_farm::fixtures::{Database, StandIn, pretend};
use reprise_plan::Seed;
use std::io::Cursor;
use std::time::Duration;

/// So long that no lease expires unless a test moves the clock.
pub const LEASE_LIFE: Duration = Duration::from_secs(3600);

pub struct Farm {
    pub record: Record,
    pub grouper: Grouper,
    pub database: Database,
}

pub fn never(_: Seed) -> Option<String> {
    None
}

pub fn sevenths(seed: Seed) -> Option<String> {
    seed.0.is_multiple_of(7).then(|| "stale read".into())
}

pub fn crew(count: usize, symptom: fn(Seed) -> Option<String>) -> Vec<StandIn> {
    (0..count).map(|number| StandIn::new(&format!("machine-{number}"), symptom)).collect()
}

pub fn user(name: &str) -> TokenInfo {
    TokenInfo { id: 1, name: name.into(), role: Role::User, created: 0, revoked: false }
}

impl Farm {
    pub fn on(database: Database) -> Farm {
        Farm::with(database, Settings { canary_every: None, ..Settings::default() })
    }

    pub fn with(database: Database, settings: Settings) -> Farm {
        let settings = Settings { lease_life: LEASE_LIFE, ..settings };
        let record = Record::open(&database.location()).unwrap().with_settings(settings);
        for (id, packed) in ["old", "edited", "new"].map(pretend::build) {
            record.store_build("operator", &id, Cursor::new(packed)).unwrap();
        }
        Farm { grouper: Grouper::new(record.clone()), record, database }
    }

    pub fn submit(&self, owner: &str, seeds: &str) -> FarmId {
        self.submit_with(owner, seeds, |_| {})
    }

    pub fn submit_with(&self, owner: &str, seeds: &str, edit: impl Fn(&mut Submission)) -> FarmId {
        let mut submission = pretend::submission("old", seeds);
        edit(&mut submission);
        self.record.submit(owner, &submission).unwrap().id
    }

    pub fn status(&self, id: FarmId) -> Status {
        self.record.status(id).unwrap()
    }

    /// The worker's exchange arrives, but the answer is only returned.
    pub fn hear(&self, worker: &StandIn) -> Orders {
        let exchange = worker.exchange();
        exchange.check().unwrap();
        self.record.exchange(&[(1, &exchange)]).unwrap().remove(0)
    }

    pub fn talk(&self, worker: &mut StandIn) {
        worker.obey(self.hear(worker));
    }

    pub fn talk_to_all(&self, workers: &mut [StandIn]) {
        let exchanges: Vec<_> = workers.iter().map(StandIn::exchange).collect();
        let exchanges: Vec<_> = exchanges.iter().map(|exchange| (1, exchange)).collect();
        let orders = self.record.exchange(&exchanges).unwrap();
        workers.iter_mut().zip(orders).for_each(|(worker, orders)| worker.obey(orders));
    }

    /// Each worker does its lease, reports, and gets another.
    pub fn round(&mut self, workers: &mut [StandIn]) {
        workers.iter_mut().for_each(|worker| worker.work(u64::MAX));
        self.talk_to_all(workers);
        self.record.sweep().unwrap();
        self.grouper.step().unwrap();
    }

    /// Also checks the campaign's audit.
    pub fn finish(&mut self, id: FarmId, workers: &mut [StandIn]) -> Status {
        for _ in 0..2000 {
            self.round(workers);
            if self.status(id).finished {
                assert_eq!(self.record.audit(id).unwrap().problems, [""; 0]);
                return self.status(id);
            }
        }
        panic!("it never finished: {:?}", self.status(id));
    }

    pub fn pass(&self, time: Duration) {
        self.record.advance_clock(time).unwrap();
        self.record.sweep().unwrap();
    }

    pub fn failing(&self, id: FarmId) -> Vec<u64> {
        self.record.failing_seeds(id).unwrap().into_iter().map(|seed| seed.0).collect()
    }
}
