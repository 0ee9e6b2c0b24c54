//! One machine: its process, a supervisor for that, and its clocks.

use super::*;
use acceptance::support::process::{Process, Signal};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::{MutexGuard, mpsc};

pub type Node = &'static Machine;

/// Places in the file that steers `shim.c`, in words of eight bytes.
pub(super) mod control {
    pub const DISK: u64 = 0;
    pub const SLOW_READS: u64 = 4;
    pub const CLOCK_CALLS: u64 = 5;
    pub const CURRENT: u64 = 6;
    pub const CLOCKS: u64 = 7;
    pub const STATE_SYNC: u64 = 15;
}

pub struct Machine {
    pub number: usize,
    /// Its configuration.
    pub file: String,
    pub data: String,
    pub(super) disk: String,
    pub(super) options: Options,
    control: File,
    state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    /// Whether a fault would explain an exit.
    pub may_exit: bool,
    /// Each time that it ended by itself.
    pub exits: Vec<Exit>,
    pub lines: Vec<(f64, String)>,
    pub(super) is_supervised: bool,
    /// When it was paused, booting or down, and so owed no answer.
    pub(super) not_running: Vec<(f64, f64)>,
    /// Gets each line that it logs.
    pub(super) listener: Option<mpsc::Sender<(Node, String)>>,
    pub(super) answered_at: f64,
    info: BTreeMap<String, String>,
    process: Option<(Process, BufReader<File>)>,
    unfinished_line: String,
    is_paused: bool,
    /// The offsets of the monotonic and wall clocks, since when they drift, and by how much.
    clocks: [i64; 4],
}

#[derive(Clone, Debug)]
pub struct Exit {
    at: f64,
    pub status: Option<i32>,
    pub last_line: String,
    pub is_explained: bool,
}

impl State {
    fn running(&self) -> Option<&Process> {
        self.process.as_ref().map(|(process, _)| process).filter(|it| it.is_running())
    }

    fn excuse(&mut self) {
        if self.not_running.last().is_none_or(|last| last.1 != NEVER) {
            self.not_running.push((now(), NEVER));
        }
    }

    /// Reads what the process has logged, and notes whether it has ended.
    fn catch_up(&mut self, node: Node) {
        let Some((process, log)) = &mut self.process else { return };
        let exit = process.exit();
        while log.read_line(&mut self.unfinished_line).is_ok()
            && self.unfinished_line.ends_with('\n')
        {
            let line = std::mem::take(&mut self.unfinished_line);
            self.listener.iter().for_each(|it| _ = it.send((node, line.clone())));
            self.lines.push((now(), line));
        }
        if let Some(exit) = exit.filter(|_| self.is_supervised) {
            let last_line = self.lines.last().map_or(String::new(), |it| it.1.clone());
            let (status, is_explained) = (exit.code(), self.may_exit);
            self.exits.push(Exit { at: now(), status, last_line, is_explained });
            self.process = None;
            self.excuse();
        }
    }
}

impl Machine {
    pub(super) fn new(root: &str, number: usize, options: &Options) -> Node {
        let disk = format!("{root}/disk{number}");
        let control = File::create_new(format!("{disk}.control")).unwrap();
        control.set_len(4096).unwrap();
        let (file, data) = (format!("{root}/node{number}.toml"), format!("{disk}/data"));
        let (options, state) = (options.clone(), Mutex::default());
        Box::leak(Box::new(Machine { number, file, data, disk, options, control, state }))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn is_up(&self) -> bool {
        self.state().running().is_some()
    }

    pub fn start(&self) {
        self.start_locked(&mut self.state());
    }

    fn start_locked(&self, state: &mut State) {
        state.is_supervised = true;
        if state.process.is_some() {
            return;
        }
        // Without a session of its own, a paused node may get SIGHUP when another process ends.
        let mut command = Command::new("setsid");
        command.args([
            "nsenter",
            &format!("--net=/run/netns/{self:?}"),
            "env",
            "LD_PRELOAD=./shim.so",
        ]);
        command.args(["chainkv", "serve", &self.file]);
        command.env("SHIM_CONTROL", format!("{}.control", self.disk));
        command.envs(self.options.false_clocks.then_some(("SHIM_CLOCKS", "1")));
        state.excuse();
        let logs = format!("logs/{self:?}-at-{:07.0}ms", now() * 1e3);
        let process = Process::start(&mut command, logs.as_ref()).unwrap();
        state.process = Some((process, BufReader::new(File::open(logs + ".log").unwrap())));
        state.unfinished_line.clear();
        state.is_paused = false;
    }

    /// Restarts it half a second after it has ended by itself.
    pub(super) fn supervise(&'static self) {
        let state = &mut self.state();
        state.catch_up(self);
        if state.is_supervised && state.exits.last().is_some_and(|it| now() > it.at + 0.5) {
            self.start_locked(state);
        }
    }

    pub fn kill(&'static self) {
        let state = &mut self.state();
        state.catch_up(self);
        state.is_supervised = false;
        state.excuse();
        state.running().map(Process::kill);
        state.catch_up(self);
        state.process = None;
    }

    pub fn crash(&'static self) -> Undo {
        self.kill();
        Box::new(|| self.start())
    }

    /// A planned stop. Gives the exit status, unless it had to be killed, and the time taken.
    pub fn terminate(&'static self, seconds: f64) -> (Option<i32>, f64) {
        let began = now();
        self.supervise();
        self.state().is_supervised = false;
        self.signal(Signal::TERM);
        let exit = poll(seconds, || match &self.state().process {
            Some((process, _)) => process.exit().map(|it| it.code()),
            None => Some(None),
        });
        let took = now() - began;
        self.kill();
        (exit.flatten(), took)
    }

    pub(super) fn signal(&self, signal: Signal) {
        self.state().running().inspect(|it| it.signal(signal));
    }

    pub fn pause(&'static self) -> Undo {
        let state = &mut self.state();
        state.excuse();
        state.is_paused = true;
        state.running().inspect(|it| it.pause().unwrap());
        Box::new(|| {
            self.signal(Signal::CONT);
            self.state().is_paused = false;
        })
    }

    /// Pauses it together with its monotonic clocks, and perhaps its wall clock.
    pub fn freeze(&'static self, wall_too: bool) -> Undo {
        let (resume, began) = (self.pause(), now());
        Box::new(move || {
            let step = began - now();
            self.set_clocks(step, if wall_too { step } else { 0.0 }, None);
            resume();
        })
    }

    /// Steps the clocks by so many seconds. Both then drift by `drift`, a fraction.
    fn set_clocks(&self, monotonic: f64, wall: f64, drift: Option<f64>) {
        let state = &mut self.state();
        let [old_monotonic, old_wall, since, ppm] = state.clocks;
        let at = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        let at = at.tv_sec * 1_000_000_000 + at.tv_nsec;
        let moved = |old, step: f64| old + (at - since) * ppm / 1_000_000 + (step * 1e9) as i64;
        let ppm = drift.map_or(ppm, |it| (it * 1e6) as i64);
        state.clocks = [moved(old_monotonic, monotonic), moved(old_wall, wall), at, ppm];
        let version = self.read_control(control::CURRENT) + 1;
        self.write_control(control::CLOCKS + 4 * (version as u64 & 1), &state.clocks);
        self.write_control(control::CURRENT, &[version]);
    }

    pub fn step_wall_clock(&self, seconds: f64) {
        self.set_clocks(0.0, seconds, None);
    }

    pub fn drift(&self, fraction: f64) {
        self.set_clocks(0.0, 0.0, Some(fraction));
    }

    pub fn correct_wall_clock(&self) {
        self.drift(0.0);
        let offset = self.state().clocks[1];
        self.step_wall_clock(-offset as f64 / 1e9);
    }

    pub(super) fn read_control(&self, place: u64) -> i64 {
        let mut word = [0; 8];
        self.control.read_exact_at(&mut word, 8 * place).unwrap();
        i64::from_ne_bytes(word)
    }

    pub(super) fn write_control(&self, place: u64, words: &[i64]) {
        let bytes = Vec::from_iter(words.iter().flat_map(|it| it.to_ne_bytes()));
        self.control.write_all_at(&bytes, 8 * place).unwrap();
    }

    /// A field of `INFO`, if it has answered that of late.
    pub fn field(&self, name: &str) -> Option<String> {
        let state = self.state();
        let is_fresh = now() - state.answered_at < 0.6 && state.running().is_some();
        state.info.get(name).filter(|_| is_fresh).cloned()
    }

    pub fn says(&self, flag: &str) -> bool {
        self.field(flag).is_some_and(|it| it == "1")
    }

    /// How much of a snapshot it has copied.
    pub fn copied_bytes(&self) -> u64 {
        self.field("rebuild_bytes").map_or(0, |it| it.parse().unwrap())
    }

    /// Asks for `INFO`, and gives the connection back if it still works.
    pub(super) fn refresh(&self, client: Option<Client>) -> Option<Client> {
        let (mut client, asked_at) = (client.or_else(|| Client::open(self, 0.5)), now());
        let reply = client.as_mut().map(|it| it.ask("INFO"));
        let state = &mut self.state();
        let Some(Reply::Bulk(Some(text))) = reply else {
            state.answered_at = -NEVER;
            return None;
        };
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        state.info = fields.map(|(name, value)| (name.into(), value.into())).collect();
        state.answered_at = now();
        let runs = !state.is_paused && state.running().is_some();
        if let Some((from, to)) = state.not_running.last_mut().filter(|_| runs)
            && *from < asked_at
        {
            *to = to.min(now());
        }
        client
    }
}

impl PartialEq for Machine {
    fn eq(&self, other: &Machine) -> bool {
        self.number == other.number
    }
}

impl std::fmt::Debug for Machine {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "n{}", self.number)
    }
}
