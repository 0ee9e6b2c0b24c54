//! Sending, masking and waiting for signals. Signals of one number merge.

use super::posix_timers::PosixTimer;
use super::processes::End;
use super::signal_frames::{Info, info, sender};
use super::{Answer, Kernel, MAIN, ProcessId, Running, Stop, ThreadId, Wait, fail, unsupported};
use crate::Stack;
use crate::errno::{EAGAIN, EINVAL, ESRCH, Result};
use libc::{SIGABRT, SIGCHLD, SIGCONT, SIGKILL, SIGSTOP, SIGTERM, SIGURG, SIGWINCH};
use std::collections::BTreeMap;

/// A set of signals.
pub(super) type Set = u64;

pub(super) const fn bit(signal: i32) -> Set {
    1 << (signal - 1)
}

pub(super) const UNBLOCKABLE: Set = bit(SIGKILL) | bit(SIGSTOP);
const IGNORED_BY_DEFAULT: Set = bit(SIGCHLD) | bit(SIGURG) | bit(SIGWINCH) | bit(SIGCONT);
/// The signals that by default stop a process.
const STOPS: Set = 0xf << (SIGSTOP - 1);
/// The real-time signals that the C library leaves to programs. Linux queues these.
const QUEUED: Set = !0 << 33;
/// The signals by which an operator asks something of a process.
const REQUESTS: [i32; 6] =
    [SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT, libc::SIGUSR1, libc::SIGUSR2];
/// The signals of faults and of `abort`. Others, such as a pipe's SIGPIPE, are ordinary ways for a child to end.
const CRASHES: Set = bit(SIGABRT)
    | bit(libc::SIGBUS)
    | bit(libc::SIGFPE)
    | bit(libc::SIGILL)
    | bit(libc::SIGSEGV)
    | bit(libc::SIGTRAP);
pub(super) const DEFAULT: u64 = 0;
const IGNORE: u64 = 1;

/// A `struct sigaction`: the handler, flags, restorer and mask.
pub(super) type Action = [u64; 4];

#[derive(Clone)]
pub(super) struct ProcessSignals {
    pub actions: [Action; 65],
    pub pending: Set,
    /// Where a fault or an abort first happened. Crash handlers run elsewhere before the end.
    pub origin: Option<(i32, Stack)>,
    /// The signals that other processes have sent it.
    pub from_others: Set,
    /// Whether its latest SIGPIPE came from a TCP connection, whose peer may go away at any time.
    has_lost_a_peer: bool,
    /// Its timers, by their IDs.
    pub timers: Vec<Option<PosixTimer>>,
    /// The details of each pending signal. Those of any other are out of date.
    pub infos: BTreeMap<i32, Info>,
}

#[derive(Clone, Default)]
pub(super) struct ThreadSignals {
    pub mask: Set,
    pub pending: Set,
    /// As for a process.
    infos: BTreeMap<i32, Info>,
    /// The mask to return to, while a call such as `ppoll` has replaced it.
    pub saved_mask: Option<Set>,
    /// The start and size of its alternate stack.
    pub stack: Option<(u64, u64)>,
}

impl Default for ProcessSignals {
    fn default() -> Self {
        ProcessSignals {
            actions: [Action::default(); 65],
            pending: 0,
            origin: None,
            from_others: 0,
            has_lost_a_peer: false,
            timers: Vec::new(),
            infos: BTreeMap::new(),
        }
    }
}

impl ProcessSignals {
    pub fn inherited(&self) -> ProcessSignals {
        ProcessSignals { actions: self.actions, ..ProcessSignals::default() }
    }

    pub fn forget_handlers(&mut self) {
        self.actions.iter_mut().filter(|it| it[0] != IGNORE).for_each(|it| *it = Action::default());
    }

    /// Whether dying of this signal is the process's own doing, and a bug.
    pub fn is_crash(&self, signal: i32) -> bool {
        let crashes = CRASHES | if self.has_lost_a_peer { bit(libc::SIGPIPE) } else { 0 };
        crashes & !self.from_others & bit(signal) != 0
    }

    /// Whether it has a handler for a signal that may come from outside at any time.
    pub fn awaits_requests(&self) -> bool {
        REQUESTS.iter().any(|&signal| self.actions[signal as usize][0] > IGNORE)
    }

    pub fn keeps_zombies(&self) -> bool {
        let [handler, flags, ..] = self.actions[SIGCHLD as usize];
        handler != IGNORE && flags & libc::SA_NOCLDWAIT as u64 == 0
    }

    pub fn ignores(&self, signal: i32) -> bool {
        match self.actions[signal as usize][0] {
            DEFAULT => IGNORED_BY_DEFAULT & bit(signal) != 0,
            handler => handler == IGNORE,
        }
    }
}

impl ThreadSignals {
    pub fn all_blocked() -> ThreadSignals {
        ThreadSignals { mask: !0, ..ThreadSignals::default() }
    }

    pub fn inherited(&self) -> ThreadSignals {
        ThreadSignals { mask: self.mask, ..ThreadSignals::default() }
    }
}

const NAMES: &str = "SIGHUP SIGINT SIGQUIT SIGILL SIGTRAP SIGABRT SIGBUS SIGFPE SIGKILL \
        SIGUSR1 SIGSEGV SIGUSR2 SIGPIPE SIGALRM SIGTERM";

/// The signal with this name or number, as Docker reads them: `SIGINT`, `int`, `2` or `RTMIN+3`.
pub fn signal_number(name: &str) -> Option<i32> {
    let name = name.to_ascii_uppercase();
    let name = name.strip_prefix("SIG").unwrap_or(&name);
    let mut named =
        NAMES.split(' ').zip(1..).chain([("SIGWINCH", SIGWINCH), ("SIGPWR", libc::SIGPWR)]);
    let number = match name.strip_prefix("RTMIN+") {
        Some(rest) => i32::from(rest.parse::<u8>().ok()?) + QUEUED.trailing_zeros() as i32 + 1,
        None => named.find(|it| it.0[3..] == *name).map(|it| it.1).or(name.parse().ok())?,
    };
    (1..=Set::BITS as i32).contains(&number).then_some(number)
}

pub(super) fn signal_name(signal: i32) -> &'static str {
    NAMES.split(' ').nth(signal as usize - 1).unwrap_or("a signal")
}

/// Makes a signal pending. One that is pending already keeps its own details.
fn raise(pending: &mut Set, infos: &mut BTreeMap<i32, Info>, info: Info) {
    let signal = info[0] as i32;
    if *pending & bit(signal) == 0 {
        infos.insert(signal, info);
    }
    *pending |= bit(signal);
}

impl Kernel {
    pub(super) fn as_sender(&self) -> u64 {
        sender(self.process().pid, &self.process().credentials)
    }

    /// Signals the thread that has written to a broken pipe or connection.
    pub fn raise_broken_pipe(&mut self, is_tcp: bool) {
        self.processes[self.current_process].signals.has_lost_a_peer = is_tcp;
        self.signal_thread(self.current, info(libc::SIGPIPE, libc::SI_USER, self.as_sender()));
    }

    /// The signals that a thread could take now.
    #[inline]
    fn deliverable(&self, id: ThreadId) -> Set {
        let thread = &self.threads[id];
        (thread.signals.pending | self.processes[thread.process].signals.pending)
            & !thread.signals.mask
    }

    #[inline]
    pub fn has_signal(&self) -> bool {
        self.deliverable(self.current) != 0
    }

    /// The signal that the current thread would take next.
    pub(super) fn next_signal(&self) -> i32 {
        self.deliverable(self.current).trailing_zeros() as i32 + 1
    }

    /// Takes the lowest pending signal of a set.
    pub(super) fn take_signal(&mut self, wanted: Set) -> Option<Info> {
        let own = &mut self.threads[self.current].signals;
        let shared = &mut self.processes[self.current_process].signals;
        let set = Some((own.pending | shared.pending) & wanted).filter(|&set| set != 0)?;
        let signal = set.trailing_zeros() as i32 + 1;
        let (pending, infos) = match own.pending & bit(signal) {
            0 => (&mut shared.pending, &mut shared.infos),
            _ => (&mut own.pending, &mut own.infos),
        };
        *pending &= !bit(signal);
        infos.remove(&signal)
    }

    /// Wakes a thread, unless its wait is of a kind that signals do not end.
    fn interrupt(&mut self, id: ThreadId) -> bool {
        let can =
            !matches!(self.threads[id].wait, Some(Wait::Descheduled | Wait::Sync | Wait::Vfork(_)));
        if can {
            self.wake(id);
        }
        can
    }

    fn signal_thread(&mut self, id: ThreadId, info: Info) {
        let (thread, signal) = (&mut self.threads[id], info[0] as i32);
        let is_blocked = thread.signals.mask & bit(signal) != 0;
        if is_blocked || !self.processes[thread.process].signals.ignores(signal) {
            raise(&mut thread.signals.pending, &mut thread.signals.infos, info);
            if !is_blocked || thread.wait == Some(Wait::Signal) {
                self.interrupt(id);
            }
            if is_blocked {
                self.notify_signal_descriptors();
            }
        }
    }

    pub(super) fn sigaction(&mut self, signal: i32, new: u64, old: u64) -> Answer {
        if !(1..=64).contains(&signal) || new != 0 && UNBLOCKABLE & bit(signal) != 0 {
            return fail(EINVAL);
        }
        let earlier = self.process().signals.actions[signal as usize];
        if new != 0 {
            self.process_mut().signals.actions[signal as usize] = self.memory().read(new)?;
            if self.process().signals.ignores(signal) {
                let process = self.current_process;
                let threads = self.threads.iter_mut().filter(|(_, it)| it.process == process);
                threads.for_each(|(_, it)| it.signals.pending &= !bit(signal));
                self.process_mut().signals.pending &= !bit(signal);
            }
        }
        self.memory().write_if_asked(old, earlier)?;
        Ok(0)
    }

    pub(super) fn sigprocmask(&mut self, how: i32, new: u64, old: u64) -> Answer {
        let earlier = self.thread().signals.mask;
        if new != 0 {
            let set = self.memory().read::<Set>(new)? & !UNBLOCKABLE;
            self.thread().signals.mask = match how {
                libc::SIG_BLOCK => earlier | set,
                libc::SIG_UNBLOCK => earlier & !set,
                libc::SIG_SETMASK => set,
                _ => return fail(EINVAL),
            };
        }
        self.memory().write_if_asked(old, earlier)?;
        Ok(0)
    }

    /// Replaces the thread's mask until the present call returns. A null pointer changes nothing.
    #[inline]
    pub fn mask_during_call(&mut self, address: u64) -> Result<()> {
        if address != 0 && self.thread().signals.saved_mask.is_none() {
            let mask = self.memory().read::<Set>(address)? & !UNBLOCKABLE;
            let signals = &mut self.thread().signals;
            signals.saved_mask = Some(std::mem::replace(&mut signals.mask, mask));
        }
        Ok(())
    }

    pub(super) fn sigpending(&mut self, out: u64) -> Answer {
        let pending = self.thread().signals.pending | self.process().signals.pending;
        self.memory().write(out, pending)?;
        Ok(0)
    }

    /// Takes the lowest pending signal of a set, as the first words of a `signalfd_siginfo`.
    pub fn take_signal_record(&mut self, set: u64) -> Option<[u32; 14]> {
        let info: [u32; 32] = bytemuck::cast(self.take_signal(set)?);
        let [signal, _, code, _, id, user_or_overruns, low, high, ..] = info;
        Some(match code as i32 {
            libc::SI_TIMER => {
                [signal, 0, code, 0, 0, 0, id, 0, user_or_overruns, 0, 0, low, low, high]
            }
            _ => [signal, 0, code, id, user_or_overruns, 0, 0, 0, 0, 0, low, 0, 0, 0],
        })
    }

    pub fn has_pending_signal_in(&self, set: u64) -> bool {
        (self.threads[self.current].signals.pending | self.process().signals.pending) & set != 0
    }
}

impl Running<'_> {
    /// The `terminate` fault.
    pub fn terminate(&mut self, signal: i32) {
        self.stop_signal = Some(signal);
        self.has_taken_stop_signal |=
            self.processes.get(MAIN).is_some_and(|main| !main.signals.ignores(signal));
        // As in a container, a sender outside has no ID.
        self.signal_process(MAIN, info(signal, libc::SI_USER, 0));
    }

    pub(super) fn signal_process(&mut self, id: ProcessId, info: Info) {
        let signal = info[0] as i32;
        if signal == SIGKILL {
            return self.end_process(id, End::Killed(signal, Stack::default()));
        }
        let threads = self.threads.find_all(|thread| thread.process == id);
        let takes_it = |kernel: &Kernel, thread: ThreadId| {
            kernel.threads[thread].signals.mask & bit(signal) == 0
        };
        if self.processes[id].signals.ignores(signal)
            && threads.iter().any(|&it| takes_it(self, it))
        {
            return;
        }
        let ProcessSignals { pending, infos, .. } = &mut self.processes[id].signals;
        raise(pending, infos, info);
        self.wake_all(|wait| wait == Wait::Signal);
        self.notify_signal_descriptors();
        threads.into_iter().find(|&thread| takes_it(self, thread) && self.interrupt(thread));
    }

    /// `pending` are the signals that this one would merge with.
    fn prepare_to_send(&mut self, target: ProcessId, pending: Set, signal: i32) -> Answer {
        let signals = &self.processes[target].signals;
        if STOPS & bit(signal) != 0 && signals.actions[signal as usize][0] == DEFAULT {
            return unsupported("a signal that stops a process");
        }
        if QUEUED & pending & bit(signal) != 0 {
            return unsupported("a real-time signal that is already pending");
        }
        if target != self.current_process {
            self.processes[target].signals.from_others |= bit(signal);
        }
        Ok(0)
    }

    pub(super) fn kill(&mut self, pid: i32, signal: i32) -> Answer {
        let (own_pid, own_group) = (self.process().pid, self.process().group);
        let targets = self.processes.find_all(|it| match pid {
            -1 => it.pid != own_pid,
            0 => it.group == own_group,
            _ => pid.unsigned_abs() == if pid < 0 { it.group } else { it.pid },
        });
        if !(0..=64).contains(&signal) {
            return fail(EINVAL);
        }
        if targets.is_empty() && !self.is_zombie(pid.unsigned_abs()) {
            return fail(ESRCH);
        }
        let info = info(signal, libc::SI_USER, self.as_sender());
        for target in targets.into_iter().filter(|_| signal != 0) {
            // An earlier target may have taken this one, or the whole node, with it.
            if let Some(process) = self.processes.get(target).filter(|_| !self.is_halted) {
                self.prepare_to_send(target, process.signals.pending, signal)?;
                self.signal_process(target, info);
            }
        }
        if self.threads.get(self.current).is_some() { Ok(0) } else { Err(Stop::NoReturn) }
    }

    pub(super) fn kill_thread(&mut self, pid: Option<u32>, tid: u32, signal: i32) -> Answer {
        let is_in_process = |id: ProcessId| pid.is_none_or(|pid| pid == self.processes[id].pid);
        let named = self.threads.iter().find(|(_, it)| it.tid == tid && is_in_process(it.process));
        let (target, _) = named.ok_or(ESRCH)?;
        match signal {
            0 => {}
            1..=64 => {
                if signal == SIGABRT && self.process().signals.origin.is_none() {
                    self.process_mut().signals.origin =
                        Some((signal, self.detailed_stack(self.current)));
                }
                let thread = &self.threads[target];
                self.prepare_to_send(thread.process, thread.signals.pending, signal)?;
                let info = info(signal, libc::SI_TKILL, self.as_sender());
                self.signal_thread(target, info);
            }
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    pub(super) fn sigsuspend(&mut self, mask: u64) -> Answer {
        self.mask_during_call(mask)?;
        Err(Stop::Wait(Wait::Signal))
    }

    pub(super) fn sigtimedwait(&mut self, set: u64, info: u64, timeout: u64) -> Answer {
        self.set_timeout(timeout, 1)?;
        let set = self.memory().read(set)?;
        let Some(details) = self.take_signal(set) else {
            return self.wait_or(Wait::Signal, fail(EAGAIN));
        };
        self.memory().write_if_asked(info, details)?;
        Ok(details[0])
    }
}
