//! A farm with no network and no threads, which does only what a test tells it to.

use reprise_farm::api::{Exchange, ExchangeReply, FarmId, Role, Status, Submission, TokenInfo};
use reprise_farm::database::{Database, Grouper, Settings};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake};
use reprise_plan::Seed;
use std::io::Cursor;
use std::time::Duration;

/// So long that no lease expires unless a test moves the clock.
pub const LEASE_LIFE: Duration = Duration::from_secs(3600);

pub struct Farm {
    pub db: Database,
    pub grouper: Grouper,
    pub database: TestDatabase,
}

pub fn never(_: Seed) -> Option<String> {
    None
}

pub fn sevenths(seed: Seed) -> Option<String> {
    seed.0.is_multiple_of(7).then(|| "stale read".into())
}

pub fn fake_workers(count: usize, symptom: fn(Seed) -> Option<String>) -> Vec<FakeWorker> {
    (0..count).map(|number| FakeWorker::new(&format!("machine-{number}"), symptom)).collect()
}

pub fn user(name: &str) -> TokenInfo {
    TokenInfo { id: 1, name: name.into(), role: Role::User, created: 0, revoked: false }
}

impl Farm {
    pub fn on(database: TestDatabase) -> Farm {
        Farm::with(database, Settings { canary_every: None, ..Settings::default() })
    }

    pub fn with(database: TestDatabase, settings: Settings) -> Farm {
        let settings = Settings { lease_life: LEASE_LIFE, ..settings };
        let db = Database::open(&database.location()).unwrap().with_settings(settings);
        for (id, packed) in ["old", "edited", "new"].map(fake::build) {
            db.store_build("operator", &id, Cursor::new(packed)).unwrap();
        }
        Farm { grouper: Grouper::new(db.clone()), db, database }
    }

    pub fn submit(&self, owner: &str, seeds: &str) -> FarmId {
        self.submit_with(owner, seeds, |_| {})
    }

    pub fn submit_with(&self, owner: &str, seeds: &str, edit: impl Fn(&mut Submission)) -> FarmId {
        let mut submission = fake::submission("old", seeds);
        edit(&mut submission);
        self.db.submit(owner, &submission).unwrap().id
    }

    pub fn status(&self, id: FarmId) -> Status {
        self.db.status(id).unwrap()
    }

    /// The worker's exchange arrives, but the answer is only returned.
    pub fn hear(&self, worker: &FakeWorker) -> ExchangeReply {
        let exchange = worker.exchange();
        exchange.check().unwrap();
        self.db.exchange(&[&exchange]).unwrap().remove(0)
    }

    /// Adds a core that asks for nothing. It is the one that is left for newcomers, so that a
    /// campaign with no result yet may have two others.
    pub fn add_spare_core(&self) {
        let spare = Exchange { want: 0, ..FakeWorker::new("spare", never).exchange() };
        self.db.exchange(&[&spare]).unwrap();
    }

    pub fn talk(&self, worker: &mut FakeWorker) {
        worker.apply(self.hear(worker));
    }

    pub fn talk_to_all(&self, workers: &mut [FakeWorker]) {
        let exchanges: Vec<_> = workers.iter().map(FakeWorker::exchange).collect();
        let exchanges: Vec<_> = exchanges.iter().collect();
        let reply = self.db.exchange(&exchanges).unwrap();
        workers.iter_mut().zip(reply).for_each(|(worker, reply)| worker.apply(reply));
    }

    /// Each worker does its lease, reports, and gets another.
    pub fn round(&mut self, workers: &mut [FakeWorker]) {
        workers.iter_mut().for_each(|worker| worker.work(u64::MAX));
        self.talk_to_all(workers);
        self.db.sweep().unwrap();
        self.db.queue_rechecks().unwrap();
        self.grouper.step().unwrap();
    }

    /// Also checks the campaign's audit.
    pub fn finish(&mut self, id: FarmId, workers: &mut [FakeWorker]) -> Status {
        for _ in 0..2000 {
            self.round(workers);
            if self.status(id).finished {
                assert_eq!(self.db.audit(id).unwrap().problems, [""; 0]);
                return self.status(id);
            }
        }
        panic!("it never finished: {:?}", self.status(id));
    }

    pub fn pass(&self, time: Duration) {
        self.db.advance_clock(time).unwrap();
        self.db.sweep().unwrap();
    }

    pub fn failing(&self, id: FarmId) -> Vec<u64> {
        self.db.failing_seeds(id).unwrap().into_iter().map(|seed| seed.0).collect()
    }
}

pub fn executable_of(db: &Database, id: &reprise_driver::runner::BuildId) -> Vec<u8> {
    let packed = db.chunks_of(id).unwrap().into_iter().flat_map(|hash| db.chunk(hash).unwrap());
    zstd::decode_all(&Vec::from_iter(packed)[..]).unwrap()
}
