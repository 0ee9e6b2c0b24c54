//! The workers and the users, a thread each.

use crate::server::Servers;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use reprise_driver::runner::BuildId;
use reprise_farm::api::{Client, Exchange, ExchangeReply, FarmId, Role, Status, Task};
use reprise_farm::fixtures::{FakeWorker, fake};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Barrier, Mutex};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

/// How often a real worker reports while its seeds keep failing.
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Seeds below this fail.
const PASSING: u64 = 1_000_000_000;

pub struct Clients<'a> {
    server: &'a Servers,
    worker_token: String,
    pub admin: Client,
    pub stop: AtomicBool,
    pub errors: Mutex<BTreeMap<String, u64>>,
    pub exchanges: Times,
    pub statuses: Times,
    pub first_results: Times,
    pub first_findings: Times,
    pub first_shrunk: Times,
    pub cancellations: Times,
    leases: Mutex<Leases>,
}

/// How many were given, and what they would have cost real workers in changing builds.
#[derive(Default)]
pub struct Leases {
    pub all: u64,
    pub cold: u64,
    pub fetched: u64,
}

#[derive(Default)]
pub struct Times(Mutex<Vec<Duration>>);

impl Times {
    fn add(&self, since: Instant) {
        let time = since.elapsed();
        self.0.lock().unwrap().push(time);
    }

    pub fn print(&self, what: &str) {
        let mut times = self.0.lock().unwrap();
        times.sort_unstable();
        let at = |percent| times.get((times.len().max(1) - 1) * percent / 100).copied();
        let [median, p99, worst] = [50, 99, 100].map(|percent| at(percent).unwrap_or_default());
        println!(
            "{what}: median {median:.1?}, p99 {p99:.1?}, worst {worst:.1?}, of {}",
            times.len()
        );
    }
}

impl Clients<'_> {
    pub fn new(server: &Servers) -> Clients<'_> {
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
        setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
        Clients {
            server,
            worker_token: server.token("workers", Role::Worker),
            admin: server.client(&server.token("admin", Role::Admin)),
            stop: false.into(),
            errors: Mutex::default(),
            exchanges: Times::default(),
            statuses: Times::default(),
            first_results: Times::default(),
            first_findings: Times::default(),
            first_shrunk: Times::default(),
            cancellations: Times::default(),
            leases: Mutex::default(),
        }
    }

    /// Checks `rate` seeds a second. A shrink takes as long as 20 seeds.
    pub fn work(&self, number: usize, rate: u32) {
        let client = self.server.client(&self.worker_token).with_timeout(Duration::ZERO);
        let name = format!("worker-{number}");
        let mut worker =
            FakeWorker::new(&name, |seed| (seed.0 < PASSING).then(|| "stale read".into()));
        let mut builds = Vec::new();
        worker.seed_time = REPORT_EVERY / rate;
        let (mut next, mut shrinking) = (Instant::now() + REPORT_EVERY.mul_f64(fastrand::f64()), 0);
        while !self.stop.load(Relaxed) {
            sleep(next.saturating_duration_since(Instant::now()));
            next = Instant::now() + REPORT_EVERY;
            shrinking =
                if matches!(worker.task(), Some(Task::Shrink(_))) { shrinking + rate } else { 0 };
            if shrinking == 0 || shrinking >= 20 {
                worker.work(rate.into());
            }
            let exchange = Exchange { builds: builds.clone(), ..worker.exchange() };
            let start = Instant::now();
            match client.exchange(&exchange) {
                Ok(reply) => {
                    self.count_leases(&reply, &mut builds);
                    worker.apply(reply);
                }
                Err(error) => {
                    *self.errors.lock().unwrap().entry(error.to_string()).or_default() += 1
                }
            }
            self.exchanges.add(start);
        }
    }

    /// Keeps a worker's `builds` in the order of their use, the latest first.
    fn count_leases(&self, reply: &ExchangeReply, builds: &mut Vec<BuildId>) {
        for build in reply.assignments.iter().map(|it| &it.build_id) {
            let (place, mut leases) =
                (builds.iter().position(|it| it == build), self.leases.lock().unwrap());
            leases.all += 1;
            leases.cold += u64::from(place != Some(0));
            leases.fetched += u64::from(place.is_none());
            builds.retain(|it| it != build);
            builds.insert(0, build.clone());
        }
    }

    /// Those since it was last asked.
    pub fn take_leases(&self) -> Leases {
        std::mem::take(&mut self.leases.lock().unwrap())
    }

    /// Submits an endless campaign, watches it, and cancels it at the end.
    pub fn hunt(&self, number: usize, fails: bool) -> FarmId {
        let name = format!("user-{number}");
        let client = self.server.client(&self.server.token(&name, Role::User));
        let submitted = Instant::now();
        client.upload(name.as_bytes()).unwrap();
        let first = if fails { 0 } else { PASSING };
        let seeds = format!("{first}..{}", first + PASSING);
        let id = client.submit(&fake::submission(&name, &seeds)).unwrap().id;
        let poll = || -> Status {
            sleep(Duration::from_millis(250));
            let start = Instant::now();
            let status = client.status(id).unwrap();
            self.statuses.add(start);
            status
        };
        let mut awaited = [&self.first_results, &self.first_findings, &self.first_shrunk].map(Some);
        while !self.stop.load(Relaxed) {
            let Status { seeds_checked, findings, findings_shrunk, .. } = poll();
            let counts = [seeds_checked as usize, findings, findings_shrunk];
            for (times, count) in awaited.iter_mut().zip(counts) {
                times.take_if(|_| count > 0).inspect(|times| times.add(submitted));
            }
        }
        let cancelled = Instant::now();
        client.cancel(id).unwrap();
        while !poll().finished {}
        self.cancellations.add(cancelled);
        id
    }

    /// How long it takes this many workers to fetch and verify one new build.
    pub fn roll_out(&self, workers: usize) -> Duration {
        let executable: Vec<u8> = (0..6 << 20).map(|_| fastrand::u8(..)).collect();
        let (id, ready) = (self.admin.upload(&executable).unwrap(), Barrier::new(workers));
        let start = Instant::now();
        scope(|scope| {
            for _ in 0..workers {
                scope.spawn(|| {
                    let client = self.server.client(&self.worker_token);
                    ready.wait();
                    client.download(&id, std::io::sink()).unwrap();
                });
            }
        });
        start.elapsed()
    }
}
