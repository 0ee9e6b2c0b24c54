//! Threads for syncs and jobs. Each task gets a thread to itself, so that a log's sync never waits
//! behind a checkpoint. Idle threads are reused.

use crate::Event;
use crate::os::{EXIT_TO_RESTART, clock};
use mio::Waker;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

/// A thread exits after a job this long. Allocators cache memory for the thread that allocated it,
/// and release it only when that thread runs again or exits. One that has mostly waited for the disk
/// stays, or a slow disk would cost a new thread for every read.
const LONG_JOB: Duration = Duration::from_millis(2);

type Task = Box<dyn FnOnce() -> Event<'static> + Send>;

pub struct Workers {
    waker: Arc<Waker>,
    threads: Vec<Sender<Task>>,
    idle: Vec<usize>,
    finish: Sender<(usize, Event<'static>)>,
    finished: Receiver<(usize, Event<'static>)>,
}

impl Workers {
    pub fn new(waker: Waker) -> Workers {
        let (finish, finished) = channel();
        Workers { waker: Arc::new(waker), threads: Vec::new(), idle: Vec::new(), finish, finished }
    }

    /// Runs `task`, and wakes the event loop to collect its answer.
    pub fn start(&mut self, task: impl FnOnce() -> Event<'static> + Send + 'static) {
        let thread = self.idle.pop().unwrap_or_else(|| self.add_thread());
        self.threads[thread].send(Box::new(task)).expect("workers live as long as the process");
    }

    pub fn next_answer(&mut self) -> Option<Event<'static>> {
        let (thread, answer) = self.finished.try_recv().ok()?;
        self.idle.push(thread);
        Some(answer)
    }

    /// Waits for every task to end, and drops the answers.
    pub fn drain(&mut self) {
        while self.idle.len() < self.threads.len() {
            self.idle.push(self.finished.recv().expect("this holds a sender").0);
        }
    }

    fn add_thread(&mut self) -> usize {
        let (assign, tasks) = channel::<Task>();
        let (thread, finish, waker) = (self.threads.len(), self.finish.clone(), self.waker.clone());
        self.threads.push(assign);
        Worker { thread, tasks, finish, waker }.start();
        thread
    }
}

struct Worker {
    thread: usize,
    tasks: Receiver<Task>,
    finish: Sender<(usize, Event<'static>)>,
    waker: Arc<Waker>,
}

impl Worker {
    fn start(self) {
        std::thread::spawn(move || {
            while let Ok(task) = self.tasks.recv() {
                let began = Instant::now();
                // A node that outlived its job would wait for the answer forever.
                let answer = catch_unwind(AssertUnwindSafe(task))
                    .unwrap_or_else(|_| std::process::exit(EXIT_TO_RESTART));
                let is_spent = matches!(answer, Event::JobDone(_))
                    && began.elapsed() >= LONG_JOB
                    && clock::used_by_thread() >= LONG_JOB;
                // Sending fails only while the process ends, and the loop also wakes by itself.
                let _ = self.finish.send((self.thread, answer));
                let _ = self.waker.wake();
                if is_spent {
                    return self.start();
                }
            }
        });
    }
}
