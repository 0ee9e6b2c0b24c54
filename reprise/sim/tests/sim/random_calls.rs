//! Random sequences of calls on the real host and the simulated one. Whatever the real one
//! answers, the simulated one must answer under some luck.

use crate::lab::{Toy, plan, tell};
use crate::say;
use reprise::Rng;
use reprise_host::os::{Addresses, Setup, run_tool};
use reprise_host::{Disk, DiskError, Event, File, Host, Job, Node, NodeId, Span, TimerId};
use reprise_plan::{Plan, Seed};
use serde_json::json;
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SEQUENCES: u64 = 200;
const STEPS: u32 = 40;
const LUCKS: u64 = 64;

/// The seed of the sequence that a node makes, since a toy is given nothing when it boots.
static SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// Draws disk calls, and keeps the handles that they open.
#[derive(Clone)]
struct Calls {
    rng: Rng,
    files: Vec<Arc<dyn File>>,
}

/// The wording of a device's error is the host's own.
fn answer<T: Debug>(call: &str, result: Result<T, DiskError>) -> String {
    match result {
        Err(DiskError::Io(_)) => format!("{call}: fails"),
        other => format!("{call}: {other:?}"),
    }
}

impl Calls {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.below(choices.len() as u64) as usize].clone()
    }

    fn name(&mut self) -> String {
        let (longest, too_long) = ("k".repeat(255), "k".repeat(256));
        match self.rng.below(5) {
            0 => self.pick(&["", ".", "..", "a/b", "a\0", "é b", "A", &longest, &too_long]).into(),
            _ => self.pick(&["a", "b", "c"]).into(),
        }
    }

    fn file(&mut self) -> Arc<dyn File> {
        self.pick(&self.files.clone())
    }

    fn offset(&mut self) -> u64 {
        self.pick(&[0, 0, 1, 2, 3, 511, 4_095, 4_096, 9_000])
    }

    fn make(&mut self, disk: &dyn Disk) -> String {
        let (name, other, file, at) = (self.name(), self.name(), self.file(), self.offset());
        let mut bytes = vec![self.rng.next_u64() as u8; self.pick(&[0, 1, 2, 3])];
        let said = match self.rng.below(14) {
            0 => answer("create", disk.create(&name).map(|it| self.files.push(it))),
            1 => answer("open", disk.open(&name).map(|it| self.files.push(it))),
            2 => answer("rename", disk.rename(&name, &other)),
            3 => answer("remove", disk.remove(&name)),
            4 => answer("list", disk.list()),
            5 => answer("sync of names", disk.sync()),
            6 | 7 => answer("write", file.write(at, &bytes)),
            8 => answer("write_some", file.write_some(at, &bytes)),
            9 => answer("read", file.read(at, &mut bytes).map(|()| &bytes)),
            10 => answer("resize", file.resize(at)),
            11 => answer("sync", file.sync()),
            12 => answer("drop_cache", file.drop_cache()),
            _ => answer("size", file.size()),
        };
        format!("{said} ({name:.9}, {other:.9}, {} bytes at {at})", bytes.len())
    }

    /// Each open file's size, and its bytes other than zero.
    fn contents(&self) -> impl Iterator<Item = String> {
        self.files.iter().map(|file| {
            let mut bytes = vec![0; file.size().unwrap() as usize];
            file.read(0, &mut bytes).unwrap();
            let written = Vec::from_iter(bytes.iter().enumerate().filter(|it| *it.1 != 0));
            format!("{} bytes, with {written:?}", bytes.len())
        })
    }
}

/// Makes its calls from handlers, jobs and IO tasks. Its last races with a write in the background.
struct Caller {
    calls: Calls,
    steps: u32,
    answers: Vec<String>,
    is_over: bool,
}

impl Caller {
    fn begin(host: &mut dyn Host) -> Result<Caller, DiskError> {
        let calls =
            Calls { rng: Rng::new(SEQUENCE.load(Relaxed)), files: vec![host.disk().create("a")?] };
        host.set_timer(TimerId(0), Span::ZERO);
        Ok(Caller { calls, steps: 0, answers: Vec::new(), is_over: false })
    }

    /// Whether an event must come before the next step.
    fn step(&mut self, host: &mut dyn Host) -> bool {
        self.steps += 1;
        let (file, at, token) = (self.calls.file(), self.calls.offset(), self.steps.into());
        if self.steps == STEPS {
            host.write_and_sync(&file, at, b"x", token);
            self.answers.push(self.calls.make(&*host.disk()));
            return true;
        }
        let kind = self.calls.rng.below(20);
        let mut calls = self.calls.clone();
        let job: Job = Box::new(move |host| Box::new((calls.make(&*host.disk()), calls)));
        match kind {
            0 => host.spawn(job),
            1 => host.spawn_io(job),
            2 => host.sync(&file, token),
            3 => host.write_and_sync(&file, at, self.calls.pick(&[&b""[..], b"yz"]), token),
            4 => {
                let timer = TimerId(self.calls.pick(&[0, 1, 255]));
                host.set_timer(timer, Span::ZERO);
                host.set_timer(timer, Span::millis(1));
            }
            _ => {
                self.answers.push(self.calls.make(&*host.disk()));
                return false;
            }
        }
        true
    }
}

impl Node for Caller {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let answer;
        match event {
            Event::JobDone(output) => (answer, self.calls) = *output.downcast().unwrap(),
            other => answer = format!("{other:?}"),
        }
        self.answers.push(answer);
        if self.steps < STEPS {
            while !self.step(host) {}
            return;
        }
        self.answers.extend(self.calls.contents());
        self.answers.push(format!("{:?}", host.disk().list()));
        self.answers.iter().for_each(|it| say!(host, "answer {it}"));
        self.is_over = true;
    }
}

impl Toy for Caller {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Self> {
        Caller::begin(host).ok()
    }
}

fn real_answers() -> Vec<String> {
    let (folder, unused) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
    let setup = Setup {
        node: NodeId(0),
        cluster: 1,
        peers: Addresses::new([None]),
        peer_listen: unused,
        listen: unused,
        directory: folder.path().into(),
        tls: None,
    };
    run_tool(&setup, Caller::begin, |it| it.is_over).unwrap().unwrap().answers
}

fn simulated_answers(luck: u64) -> Vec<String> {
    let story = tell::<Caller>(&Plan { luck: Seed(luck), ..plan(json!([])) });
    story.said(0, "answer").into_iter().map(|it| it.1).collect()
}

#[test]
fn the_simulated_host_can_answer_random_calls_as_the_real_one_does() {
    for sequence in 0..SEQUENCES {
        SEQUENCE.store(sequence, Relaxed);
        let real = real_answers();
        if !(0..LUCKS).any(|luck| simulated_answers(luck) == real) {
            let difference = real.iter().zip(simulated_answers(0)).find(|(a, b)| *a != b);
            panic!("sequence {sequence}: the real and simulated answers are {difference:?}");
        }
    }
}
