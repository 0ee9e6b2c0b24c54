//! A farm that is put together by hand, with a proxy that shows a test its workers' calls.
//!
//! Its build is the testbed with `dice.patch`. A seed of that can fail on one core and pass on the
//! others, which stands for a failure that does not repeat.

use crate::support::*;
use acceptance::farm::http::Message;
use acceptance::farm::record::now;
use std::io::BufReader;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};

pub const ADDRESS: &str = "127.0.0.1:7700";
pub const QUICK: &str = "--lease-life=5 --canary-every=0";
pub const ENDLESS: &str = "--seeds=0..100000000";

pub struct Lab<'a> {
    pub t: &'a Case,
    /// By name: `user`, `other` and `worker`.
    pub tokens: BTreeMap<&'static str, String>,
}

impl<'a> Lab<'a> {
    pub fn new(t: &'a Case) -> Lab<'a> {
        t.build_path(Build::Dice);
        let token = |(name, role)| {
            let made =
                t.reprise(0, format!("farm token create {name} --role={role} --database=db"));
            (name, made["token"].text().into())
        };
        Lab {
            t,
            tokens: [("user", "user"), ("other", "user"), ("worker", "worker")].map(token).into(),
        }
    }

    pub fn serve(&self, prefix: &str, options: &str) -> Process {
        let words = format!("farm serve --listen={ADDRESS} --database=db {options}");
        let coordinator = self.t.start_reprise(prefix, words);
        coordinator.ready();
        coordinator
    }

    /// Starts a worker whose state directory has its name.
    pub fn work(&self, prefix: &str, name: &str, address: &str, jobs: u32) -> Process {
        let names = format!("--state={name} --name={name} --machine={name}");
        self.t.start_reprise(
            &format!("REPRISE_TOKEN={} {prefix}", self.tokens["worker"]),
            format!("farm work --farm=http://{address} -j{jobs} {names}"),
        )
    }

    pub fn start(&self, user: &str, words: impl AsRef<str>) -> Process {
        let words = format!("{} --farm=http://{ADDRESS} --state={user}", words.as_ref());
        self.t.start_reprise(&format!("REPRISE_TOKEN={}", self.tokens[user]), words)
    }

    #[track_caller]
    pub fn ask(&self, status: i32, words: impl AsRef<str>) -> Value {
        self.start("user", words).answer(status)
    }

    /// A hunt that must pass within 90 s.
    #[track_caller]
    pub fn pass(&self, user: &str, words: String) -> Value {
        let hunt = self.start(user, words);
        hunt.wait_within(90);
        hunt.answer(0)
    }

    pub fn page(&self, path: &str) -> String {
        http(&format!("http://{ADDRESS}/{path}"), &self.tokens["user"], None).unwrap_or_default().1
    }

    pub fn get(&self, path: &str) -> Value {
        serde_json::from_str(&self.page(&format!("v1/{path}"))).unwrap_or_default()
    }

    /// Starts a worker `a` on the first core, and a hunt in which this seed fails only there. Returns
    /// once the worker has been cut off as it reports that.
    pub fn with_an_unreported_failure(&self, seed: u64, options: &str) -> (Link, [Process; 2]) {
        let plan = self.t.reprise(0, format!("plan {seed} {}", dice(self.t, "")));
        let (roll, core) = (plan["settings"]["roll"].count() % 1_000_000, core(0) + 1);
        assert!(!matches!(roll, 0 | 999_999), "seed {seed} shares its roll with many others");
        let odd = dice(self.t, &format!("odd_roll={roll} odd_core={core} on_core=2"));
        let link = Link::that_breaks_at_a_failure();
        let worker = self.work(&on_core(0), "a", &link.address, 1);
        let hunt = self.start("user", format!("hunt {odd} {options}"));
        link.await_cut();
        (link, [worker, hunt])
    }
}

/// The options that choose the build, and a profile with these settings, which spaces separate.
pub fn dice(t: &Case, settings: &str) -> String {
    let path = format!("profile-{}.toml", settings.replace([' ', '='], "-"));
    let roll = "roll = { range = [1000000000, 1999999999], percent = 100 }";
    t.file(
        &path,
        format!("duration = \"2s\"\n[settings]\n{roll}\n{}", settings.replace(' ', "\n")),
    );
    format!("{} --profile={path}", t.build(Build::Dice))
}

fn core(nth: usize) -> usize {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    let mut cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
    cores.nth(nth).expect("this test needs two cores")
}

pub fn on_core(nth: usize) -> String {
    format!("taskset -c {}", core(nth))
}

/// The environment of a process whose wall clock is ahead by what the file `clock` says.
pub fn fake_clock() -> String {
    replace_file("clock", "+0");
    format!("{FAKETIME} FAKETIME_TIMESTAMP_FILE=$PWD/clock FAKETIME_CACHE_DURATION=1")
}

/// A proxy between a worker and the coordinator.
pub struct Link {
    pub address: String,
    state: Arc<Mutex<LinkState>>,
}

#[derive(Default)]
struct LinkState {
    breaks_at_a_failure: bool,
    is_cut: bool,
    exchanges: Vec<Exchange>,
}

#[derive(Clone)]
pub struct Exchange {
    pub sent: f64,
    pub pieces: Vec<Value>,
    pub reply: Value,
}

impl Link {
    pub fn open() -> Link {
        let (listener, state) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
        let address = listener.local_addr().unwrap().to_string();
        let link = Link { address, state: Arc::clone(&state) };
        std::thread::spawn(move || {
            for worker in listener.incoming().flatten() {
                let state = Arc::clone(&state);
                std::thread::spawn(move || relay(&worker, &state));
            }
        });
        link
    }

    /// Drops the first request that has a failure, and all later ones until `heal`.
    pub fn that_breaks_at_a_failure() -> Link {
        let link = Link::open();
        link.state().breaks_at_a_failure = true;
        link
    }

    fn state(&self) -> MutexGuard<'_, LinkState> {
        self.state.lock().unwrap()
    }

    pub fn await_cut(&self) {
        wait_until("the worker's report", 60, || self.state().is_cut);
    }

    pub fn heal(&self) {
        let mut state = self.state();
        (state.breaks_at_a_failure, state.is_cut) = (false, false);
    }

    /// Those that were answered.
    pub fn exchanges(&self) -> Vec<Exchange> {
        self.state().exchanges.clone()
    }

    /// Each lease that the worker was given, in order, with the time at which it `asked`.
    pub fn assignments(&self) -> Vec<Value> {
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        for Exchange { sent, reply, .. } in &self.state().exchanges {
            let new =
                reply["assignments"].list().iter().filter(|it| seen.insert(it["lease"].count()));
            all.extend(new.map(|it| with(it, &json!({ "asked": sent }))));
        }
        all
    }
}

fn relay(mut worker: &TcpStream, state: &Mutex<LinkState>) -> anyhow::Result<()> {
    let mut coordinator = &TcpStream::connect(ADDRESS)?;
    [worker, coordinator].iter().try_for_each(|it| it.set_nodelay(true))?;
    let [mut requests, mut answers] = [worker, coordinator].map(BufReader::new);
    loop {
        let request = Message::read(&mut requests)?;
        let said: Value = serde_json::from_slice(&request.body).unwrap_or_default();
        let pieces = said["pieces"].as_array().cloned().unwrap_or_default();
        let has_failure = pieces.iter().any(|it| !it["batch"]["failures"].list().is_empty());
        {
            let mut state = state.lock().unwrap();
            state.is_cut |= state.breaks_at_a_failure && has_failure;
            anyhow::ensure!(!state.is_cut);
        }
        let sent = now();
        request.write(&mut coordinator)?;
        let answer = Message::read(&mut answers)?;
        if request.opening()[1] == "/v1/exchange" && answer.opening()[1] == "200" {
            let reply = serde_json::from_slice(&answer.body)?;
            state.lock().unwrap().exchanges.push(Exchange { sent, pieces, reply });
        }
        answer.write(&mut worker)?;
    }
}
