//! Kills that fall while a handler or job waits.
//!
//! A handler or job runs to its end at once, even if it waits for the disk or through a pause, so
//! its later effects are ahead of the world's time. They cannot be undone: the checks have seen
//! them. If a kill then falls within the wait, the run starts again, knowing of that kill. It is
//! the same run up to that handler, which is now cut off at its wait. A job is instead held back
//! until the kill and cut off then, because handlers go on meanwhile and may share its memory. If
//! the kill cuts a handler off too, that memory is spoilt, and the job never runs.
//!
//! Most kills have their time and nodes in the plan, so a job that would probably be waiting then
//! is put off until just afterwards. Unless the kill is withheld, the job counts as held back.
//!
//! What was cut off may have been what led to the kill. The run then starts once more, and lets
//! that kill wait until the handler or job is done.
//!
//! A power loss kills several nodes at once, and a start for each would be slow. So the jobs that
//! the other kills of that instant would fall in are held back too. That is a guess, since holding
//! one node's job may change what the others do. If it does, those kills are taken one at a time.

use super::{Due, QueuedEvent, World};
use reprise_host::NodeId;

/// The last job's wait may be that of a slow disk that has recovered since.
const PUT_OFF_MICROS_MAX: u64 = 5_000;

/// What the abandoned attempts at a run have shown.
#[derive(Clone, Default)]
pub(crate) struct Foresight {
    kills: Vec<ForeseenKill>,
    /// The instants for which a guess was wrong.
    misjudged: Vec<u64>,
    /// How many events no later attempt can change. They are not traced again.
    pub settled_events: u64,
}

#[derive(Clone)]
struct ForeseenKill {
    node: NodeId,
    at: u64,
    /// The jobs that it falls in. There are none if it falls in a handler.
    jobs: Vec<UnfinishedJob>,
    /// Whether this attempt has yet to reach it.
    is_ahead: bool,
    /// Whether it failed to come once it was foreseen.
    is_mistaken: bool,
    basis: Basis,
}

#[derive(Clone, Copy, PartialEq)]
enum Basis {
    /// An attempt has reached the kill.
    Seen,
    /// An attempt ended at another kill of the same instant.
    Guess,
    /// And in this attempt, its first job has come when it was expected.
    GoodGuess,
}

/// A job that has run, but whose last change to the disk lies in the future.
#[derive(Clone)]
pub(crate) struct UnfinishedJob {
    pub id: u32,
    pub began: u64,
    pub last_change: u64,
    pub set_off: Vec<TriggeredFault>,
}

/// A fault whose trigger a job reached.
#[derive(Clone, Copy)]
pub(crate) struct TriggeredFault {
    pub fault: usize,
    pub fires_at: u64,
    /// How long the job had waited for the disk by then.
    pub waited: u64,
}

impl UnfinishedJob {
    /// When this fault, which falls now, ends the job's waits. A job gets past its own trigger.
    pub fn killed_at(&self, fault: usize, now: u64) -> u64 {
        now + self.set_off.iter().find(|it| it.fault == fault).map_or(0, |it| it.waited + 1)
    }
}

impl World<'_> {
    /// Puts off a job that is due, if a planned kill is likely to fall in its waits, and gives that
    /// kill's time. They are taken to be as long as those of the last such job.
    pub fn put_off_until_kill(&mut self, node: NodeId, job: u32) -> Option<u64> {
        let now = self.now;
        let known = self.machine(node).threatened_at.filter(|&at| at >= now);
        let kill = known.unwrap_or_else(|| self.next_planned_kill(node));
        let machine = self.machine(node);
        machine.threatened_at = Some(kill);
        let job = machine.jobs.iter_mut().find(|it| it.id == job)?;
        let is_likely = kill - now < PUT_OFF_MICROS_MAX.min(*machine.job_waits.get(&job.kind())?);
        (is_likely && job.put_off_at.is_none()).then(|| {
            job.put_off_at = Some(now);
            kill
        })
    }

    pub(super) fn schedule_foreseen_kills(&mut self) {
        for kill in &mut self.foresight.kills {
            kill.is_ahead = !kill.is_mistaken;
            if kill.basis == Basis::GoodGuess {
                kill.basis = Basis::Guess;
            }
            self.queue.push(kill.at, Due::Foreseen(kill.node), 0);
        }
        if let Some(last) = self.foresight.kills.iter().map(|kill| kill.at).max() {
            self.recorder.resume_trace(self.foresight.settled_events, last);
        }
    }

    fn kills_ahead(&self, node: NodeId) -> impl Iterator<Item = &ForeseenKill> {
        self.foresight.kills.iter().filter(move |kill| kill.is_ahead && kill.node == node)
    }

    /// When a kill is next foreseen to fall in one of this node's handlers.
    pub(super) fn next_foreseen_kill(&self, node: NodeId) -> Option<u64> {
        self.kills_ahead(node).filter(|kill| kill.jobs.is_empty()).map(|kill| kill.at).min()
    }

    /// Returns whether a job that is due must wait for a kill. The faults that it would have set
    /// off still fire on time, or at once if holding an earlier job has made this one later than that.
    pub fn hold_back(&mut self, node: NodeId, job: u32) -> bool {
        let is_first = |it: &&mut ForeseenKill| {
            it.basis == Basis::Guess && it.node == node && it.jobs[0].id == job
        };
        if let Some(kill) = self.foresight.kills.iter_mut().find(is_first)
            && kill.jobs[0].began == self.now
        {
            kill.basis = Basis::GoodGuess;
        }
        let held = self.kills_ahead(node).flat_map(|kill| &kill.jobs).find(|held| held.id == job);
        let Some(set_off) = held.map(|held| held.set_off.clone()) else { return false };
        for TriggeredFault { fault, fires_at, .. } in set_off {
            self.disarm(fault, node);
            self.schedule(fires_at.max(self.now), Due::Fire { fault });
        }
        true
    }

    /// Meets a kill that falls now. Returns the jobs that were held back for it, or `None` if the
    /// run must start again.
    pub fn meet_kill(&mut self, node: NodeId) -> Option<Vec<UnfinishedJob>> {
        let now = self.now;
        let is_this = |kill: &ForeseenKill| (kill.node, kill.at) == (node, now);
        let in_wait = self.kill_in_wait(node, Basis::Seen);
        let is_new = |kill: &ForeseenKill| {
            let is_alike = |it: &ForeseenKill| it.jobs.is_empty() == kill.jobs.is_empty();
            !self.foresight.kills.iter().any(|it| is_this(it) && is_alike(it))
        };
        if self.has_guesses() && (in_wait.is_some() || self.has_now(Basis::Guess)) {
            self.give_up_guesses();
            return None;
        }
        if let Some(kill) = in_wait.filter(is_new) {
            self.foresight.kills.push(kill);
            self.guess_other_kills();
            self.start_again();
            return None;
        }

        let mut held = Vec::new();
        for kill in self.foresight.kills.iter_mut().filter(|it| it.is_ahead && is_this(it)) {
            kill.is_ahead = false;
            held.extend_from_slice(&kill.jobs);
        }
        self.predict_kills();
        Some(held)
    }

    /// The kill that would fall in a wait of this node now, if there is such a wait.
    fn kill_in_wait(&self, node: NodeId, basis: Basis) -> Option<ForeseenKill> {
        let (at, machine) = (self.now, &self.machines[node.index()]);
        let in_handler = at < machine.local_time;
        let unfinished = |job: &&UnfinishedJob| !in_handler && at < job.last_change;
        let jobs: Vec<_> = machine.unfinished_jobs.iter().filter(unfinished).cloned().collect();
        (in_handler || !jobs.is_empty()).then_some(ForeseenKill {
            node,
            at,
            jobs,
            is_ahead: true,
            is_mistaken: false,
            basis,
        })
    }

    /// Uses up the rest of this instant's events, so the attempt must end.
    fn guess_other_kills(&mut self) {
        let mut queued = QueuedEvent::new(Due::End);
        while !self.foresight.misjudged.contains(&self.now)
            && self.queue.pop(&mut queued) == self.now
            && !matches!(queued.due, Due::End)
        {
            if let Due::Kill { node, fault: Some(_) } = queued.due
                && !self.foresight.kills.iter().any(|it| (it.node, it.at) == (node, self.now))
            {
                let guess = self.kill_in_wait(node, Basis::Guess);
                self.foresight.kills.extend(guess.filter(|it| !it.jobs.is_empty()));
            }
        }
    }

    fn has_now(&self, basis: Basis) -> bool {
        self.foresight.kills.iter().any(|it| it.at == self.now && it.basis == basis)
    }

    fn has_guesses(&self) -> bool {
        self.has_now(Basis::Guess) || self.has_now(Basis::GoodGuess)
    }

    fn give_up_guesses(&mut self) {
        self.foresight.kills.retain(|it| it.at != self.now || it.basis == Basis::Seen);
        self.foresight.misjudged.push(self.now);
        self.start_again();
    }

    /// Comes after all else that happens at the time of a foreseen kill.
    pub fn confirm_foreseen_kill(&mut self, node: NodeId) {
        let now = self.now;
        if self.has_guesses() && self.foresight.kills.iter().any(|it| it.at == now && it.is_ahead) {
            return self.give_up_guesses();
        }
        for kill in self.foresight.kills.iter_mut().filter(|it| it.at == now) {
            kill.basis = Basis::Seen;
        }
        let is_missing = |kill: &ForeseenKill| kill.is_ahead && kill.node == node;
        let missing =
            self.foresight.kills.iter_mut().find(|it| it.at == self.now && is_missing(it));
        if let Some(kill) = missing {
            kill.is_mistaken = true;
            self.start_again();
        }
    }

    fn start_again(&mut self) {
        self.foresight.settled_events = self.recorder.settled_events;
        (self.stopped, self.must_restart) = (true, true);
    }
}
