//! The borrower's side of a loan of cores. [`LoanTerms`] says what a loan is.

use crate::api::{Client, LentRun, LoanReply, LoanRequest, LoanTerms, ORDER_BYTES_MAX, Order};
use reprise_driver::runner::{BuildId, Run, RunError};
use reprise_driver::triage::{Lender, RunMode};
use reprise_plan::{FailureKind, Plan};
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

/// How often the farm is asked how many cores it has lent.
const POLL: Duration = Duration::from_millis(100);
/// The same in an outage, and while none are wanted.
const SLOW_POLL: Duration = Duration::from_secs(1);
/// Cores are given back when the borrower has had no use for them for this long.
const IDLE_MAX: Duration = Duration::from_secs(2);
/// A borrower starts no more runs than it has cores, so it cannot tell how many it could use. It asks for so
/// many for each run that it has lately had under way.
const CORES_PER_RUN: usize = 3;
/// The borrower repeats one lent run in so many, more of the first, and the first of each worker. Its one
/// core must keep up with the most helpers that it can have.
const REPEAT_EVERY: u64 = 2 * LoanTerms::CORES_MAX as u64;

/// How many cores a borrower has, and how many it asks for.
#[derive(Clone, Copy, Debug)]
pub struct Cores {
    /// Its own, which are used first.
    pub own: usize,
    /// The farm's.
    pub wanted: u32,
    /// How long it makes do with its own, since short work would be over before any came.
    pub after: Duration,
}

/// Shares out runs among a borrower's own cores and those that a farm lends. No trouble with the farm
/// is an error, but for a run that differs from the borrower's own: it only leaves fewer cores.
pub struct Loan {
    /// With the loan's key for its token.
    client: Client,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    own_free: usize,
    lent: usize,
    lent_busy: usize,
    under_way: usize,
    /// The most runs that have been under way since the farm was last told.
    peak: usize,
    orders: u64,
    /// The runs that the farm has made, and their CPU time.
    borrowed: (u64, Duration),
    /// The workers of which a pass has been repeated, on each build.
    tried: BTreeSet<(i64, BuildId)>,
}

impl Loan {
    /// Opens a loan as this client's user. Its builds must have been uploaded. It is opened again
    /// whenever its coordinator is lost.
    pub fn open(client: &Client, terms: LoanTerms, cores: Cores) -> Arc<Loan> {
        let client = client.apart();
        Loan::start(client.with_token(&terms.key), cores, move || drop(client.open_loan(&terms)))
    }

    /// Uses a loan that somebody else has opened, and whose key is this client's token.
    pub(crate) fn take_over(client: Client, cores: Cores) -> Arc<Loan> {
        Loan::start(client, cores, || ())
    }

    fn start(client: Client, cores: Cores, open: impl Fn() + Send + 'static) -> Arc<Loan> {
        let state = Mutex::new(State { own_free: cores.own.max(1), ..State::default() });
        let loan = Arc::new(Loan { client: client.clone(), state, changed: Condvar::new() });
        let weak = Arc::downgrade(&loan);
        std::thread::spawn(move || keep_open(&weak, &client, cores, open));
        loan
    }

    /// The runs that the farm has made so far, and their CPU time.
    pub fn borrowed(&self) -> (u64, Duration) {
        self.state().borrowed
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics over it")
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_all();
    }

    fn take_peak(&self) -> usize {
        let mut state = self.state();
        let under_way = state.under_way;
        std::mem::replace(&mut state.peak, under_way)
    }

    /// Waits for a core. Gives a number for the order if it is a lent one.
    fn take_core(&self, may_be_lent: bool) -> Option<u64> {
        let is_full = |it: &mut State| it.own_free == 0 && !(may_be_lent && it.lent_busy < it.lent);
        let waited = self.changed.wait_while(self.state(), is_full);
        let mut state = waited.expect("nothing panics over it");
        if state.own_free > 0 {
            state.own_free -= 1;
            return None;
        }
        (state.lent_busy, state.orders) = (state.lent_busy + 1, state.orders + 1);
        Some(state.orders)
    }

    fn order(&self, number: u64, order: &Order) -> Option<LentRun> {
        let text = serde_json::to_string(order).ok().filter(|it| it.len() <= ORDER_BYTES_MAX)?;
        let request = LoanRequest::Order((number, text));
        loop {
            match self.client.about_loan(&request).ok()? {
                LoanReply::Later => {}
                LoanReply::Run(run) => return serde_json::from_str(&run).ok(),
                _ => return None,
            }
        }
    }

    fn run_on_any_core(
        &self,
        order: &Order,
        here: &mut dyn FnMut() -> Result<Run, RunError>,
    ) -> Result<Run, RunError> {
        let mut lent = None;
        if let Some(number) = self.take_core(true) {
            let (answer, mut is_repeated) = (self.order(number, order), false);
            self.change(|state| {
                state.lent_busy -= 1;
                if let Some(LentRun { worker, run }) = &answer {
                    let count = state.borrowed.0 + 1;
                    state.borrowed = (count, state.borrowed.1 + run.cpu);
                    is_repeated = (run.failure.is_none()
                        && state.tried.insert((*worker, order.build.clone())))
                        || count.is_power_of_two()
                        || count.is_multiple_of(REPEAT_EVERY);
                }
            });
            lent = answer.map(|it| it.run);
            match lent {
                Some(run) if !is_repeated => return Ok(run),
                _ => self.take_core(false),
            };
        }
        let run = here();
        self.change(|state| state.own_free += 1);
        match (lent, run?) {
            (Some(lent), run) if differ([&lent, &run]) => Err(RunError::DiffersElsewhere),
            (_, run) => Ok(run),
        }
    }
}

/// A hang depends on a machine's speed, and nondeterminism says itself that runs differ. A crash may come
/// sooner where there is less memory.
fn differ(runs: [&Run; 2]) -> bool {
    use FailureKind::{Crash, Hang, Nondeterminism};
    match runs.map(|run| run.failure.as_ref().map(|it| it.kind)) {
        [Some(Hang | Nondeterminism), _] | [_, Some(Hang | Nondeterminism)] => false,
        [Some(Crash), Some(Crash)] => false,
        [one, other] => one != other || runs[0].trace_hash != runs[1].trace_hash,
    }
}

impl Lender for Loan {
    fn cores(&self) -> usize {
        self.state().lent
    }

    fn run(
        &self,
        build: &BuildId,
        plan: &Plan,
        mode: RunMode,
        here: &mut dyn FnMut() -> Result<Run, RunError>,
    ) -> Result<Run, RunError> {
        self.change(|state| {
            state.under_way += 1;
            state.peak = state.peak.max(state.under_way);
        });
        let run =
            self.run_on_any_core(&Order { build: build.clone(), plan: plan.clone(), mode }, here);
        self.state().under_way -= 1;
        run
    }
}

impl Drop for Loan {
    /// The process may be about to end, and the cores would then wait for the loan to lapse.
    fn drop(&mut self) {
        if self.cores() > 0 {
            let _ = self.client.about_loan(&LoanRequest::Close);
        }
    }
}

/// Tells the farm how many cores are wanted, until the loan is dropped.
fn keep_open(loan: &Weak<Loan>, client: &Client, cores: Cores, open: impl Fn()) {
    let (began, mut said) = (Instant::now(), None::<(u32, Instant)>);
    let mut peaks = VecDeque::new();
    open();
    while let Some(loan) = loan.upgrade() {
        peaks.push_back((Instant::now(), loan.take_peak()));
        peaks.retain(|(at, _)| at.elapsed() < IDLE_MAX);
        let useful = CORES_PER_RUN * peaks.iter().map(|&(_, peak)| peak).max().unwrap_or(0);
        let wanted =
            if began.elapsed() >= cores.after { cores.wanted.min(useful as u32) } else { 0 };
        if wanted == 0 && said.is_some_and(|(cores, at)| cores == 0 && at.elapsed() < SLOW_POLL) {
            drop(loan);
            std::thread::sleep(POLL / 4);
            continue;
        }
        said = Some((wanted, Instant::now()));
        let lent = match client.about_loan(&LoanRequest::Want(wanted)) {
            Ok(LoanReply::Cores(lent)) => Some(lent.min(cores.wanted)),
            _ => None,
        };
        loan.change(|state| state.lent = lent.unwrap_or(0) as usize);
        drop(loan);
        if lent.is_none() {
            std::thread::sleep(SLOW_POLL);
            open();
        }
        std::thread::sleep(POLL);
    }
    let _ = client.about_loan(&LoanRequest::Close);
}

#[test]
fn a_lent_core_whose_runs_differ_from_the_borrowers_is_an_error() {
    use reprise_plan::TraceHash;
    let run = |hash| {
        let (failure, outcome, events, simulated, replayed, cpu, slowest, peak_memory) =
            Default::default();
        let trace_hash = TraceHash(hash);
        Run {
            failure,
            outcome,
            probes_at_death: None,
            trace_hash,
            events,
            simulated,
            replayed,
            cpu,
            slowest,
            peak_memory,
        }
    };
    let database = crate::fixtures::TestDatabase::sqlite();
    let ((_coordinator, client), build) = (crate::fixtures::serve(&database), BuildId::of(&[]));
    // The third run is in no sample, but is its worker's first.
    for (runs_before, lent_hash) in [(0, 1), (0, 2), (2, 1), (2, 2)] {
        let key = crate::api::Key::random();
        let helper = client.with_token(&key);
        let terms = LoanTerms { key, build: build.clone(), other_build: None, campaign: None };
        let loan = Loan::open(&client, terms, Cores { own: 1, wanted: 1, after: Duration::ZERO });
        loan.change(|state| state.borrowed.0 = runs_before);
        // Its own core is busy until the helper has the order.
        loan.take_core(false);
        let result = std::thread::scope(|scope| {
            scope.spawn(|| {
                let lease = crate::api::LeaseId(1);
                let next = || helper.about_loan(&LoanRequest::Next(lease, None));
                while !matches!(next(), Ok(LoanReply::Order(_))) {}
                loan.change(|state| state.own_free += 1);
                let answer = (
                    1,
                    serde_json::to_string(&LentRun { worker: 7, run: run(lent_hash) }).unwrap(),
                );
                helper.about_loan(&LoanRequest::Leave(lease, Some(answer))).unwrap();
            });
            let plan = crate::fixtures::fake::plan(reprise_plan::Seed(0));
            loan.run(&build, &plan, RunMode::Once, &mut || Ok(run(1)))
        });
        assert_eq!(result.ok(), (lent_hash == 1).then(|| run(1)));
    }
}

/// The URL of a balancer that picks one of these at random for each request, which takes `delay` to reach it.
#[cfg(test)]
fn balancer(urls: Vec<String>, delay: Duration) -> String {
    use std::io::{BufRead, BufReader, Write, copy};
    let listener = std::net::TcpListener::bind(crate::fixtures::own_address()).unwrap();
    let (url, mut luck) =
        (format!("http://{}", listener.local_addr().unwrap()), fastrand::Rng::with_seed(1));
    let mut pass_on = move |mut client: std::net::TcpStream| {
        std::thread::sleep(delay);
        let address = urls[luck.usize(..urls.len())].trim_start_matches("http://");
        let mut server = std::net::TcpStream::connect(address)?;
        let (mut request, mut line) = (BufReader::new(client.try_clone()?), String::new());
        request.read_line(&mut line)?;
        write!(server, "{line}connection: close\r\n")?;
        let mut rest = server.try_clone()?;
        std::thread::spawn(move || copy(&mut request, &mut rest));
        copy(&mut server, &mut client).and(client.shutdown(std::net::Shutdown::Both))
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(pass_on(it))));
    url
}

#[test]
fn a_loan_is_found_behind_a_balancer_that_picks_a_coordinator_for_each_request() {
    let database = crate::fixtures::TestDatabase::sqlite();
    let all = [(); 4].map(|()| crate::fixtures::serve(&database));
    let (key, build) = (crate::api::Key::random(), BuildId::of(&[]));
    let url = balancer(all.iter().map(|it| it.0.url().into()).collect(), Duration::ZERO);
    let client = Client::new(&url, &key.0, None).unwrap().apart();
    all[0].1.open_loan(&LoanTerms { key, build, other_build: None, campaign: None }).unwrap();
    // With no limit on time, the machine's load cannot explain a miss.
    let ask = || client.about_loan_within(Duration::MAX, &LoanRequest::Want(0));
    let missed = (0..200).filter(|_| ask().is_err()).count();
    assert_eq!(missed, 0, "{missed} of 200 requests missed it");
}

#[test]
#[should_panic(expected = "a request missed it")]
fn known_issue_a_loan_is_found_behind_a_balancer_over_a_slow_network() {
    let database = crate::fixtures::TestDatabase::sqlite();
    let all = [(); 4].map(|()| crate::fixtures::serve(&database));
    let (key, build) = (crate::api::Key::random(), BuildId::of(&[]));
    let urls = all.iter().map(|it| it.0.url().into()).collect();
    let client = Client::new(&balancer(urls, 2 * crate::api::LOAN_BEAT), &key.0, None).unwrap();
    let client = client.apart();
    all[0].1.open_loan(&LoanTerms { key, build, other_build: None, campaign: None }).unwrap();
    let is_found = |_| client.about_loan(&LoanRequest::Want(0)).is_ok();
    assert!((0..20).all(is_found), "a request missed it");
}

#[test]
fn a_borrower_asks_for_few_cores_while_it_makes_one_run_at_a_time() {
    use crate::fixtures::{TestDatabase, fake, serve};
    let (database, key) = (TestDatabase::sqlite(), crate::api::Key::random());
    let (_coordinator, client) = serve(&database);
    let build = client.upload(b"build").unwrap();
    let terms = LoanTerms { key, build: build.clone(), other_build: None, campaign: None };
    let loan = Loan::open(&client, terms, Cores { own: 1, wanted: 32, after: Duration::ZERO });
    let jobs = || database.text("SELECT CAST(count(*) AS TEXT) FROM jobs").parse::<u32>().unwrap();
    let _ = loan.run(&build, &fake::plan(reprise_plan::Seed(0)), RunMode::Once, &mut || {
        (0..600).take_while(|_| jobs() == 0).for_each(|_| std::thread::sleep(POLL));
        Err(RunError::DiffersElsewhere)
    });
    assert!((1..8).contains(&jobs()), "it asks for {} cores for one run", jobs());
}
