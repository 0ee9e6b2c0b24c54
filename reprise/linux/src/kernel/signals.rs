//! Sending, masking and waiting for signals. Signals of one number merge, real-time ones too.

use super::processes::End;
use super::{Answer, Kernel, MAIN, ProcessId, Running, Stop, ThreadId, Wait, fail};
use crate::Stack;
use crate::errno::{EAGAIN, EINVAL, ESRCH, Result};
use libc::{SIGABRT, SIGCHLD, SIGCONT, SIGKILL, SIGSTOP, SIGTERM, SIGURG, SIGWINCH};

/// A set of signals.
pub(super) type Set = u64;

pub(super) const fn bit(signal: i32) -> Set {
    1 << (signal - 1)
}

pub(super) const UNBLOCKABLE: Set = bit(SIGKILL) | bit(SIGSTOP);
/// There is no job control, so the signals that stop a process are ignored too.
const IGNORED_BY_DEFAULT: Set =
    bit(SIGCHLD) | bit(SIGURG) | bit(SIGWINCH) | bit(SIGCONT) | 0xf << (SIGSTOP - 1);
/// The signals of faults and of `abort`. Others, such as SIGPIPE, are ordinary ways for a child to end.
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
}

#[derive(Clone, Default)]
pub(super) struct ThreadSignals {
    pub mask: Set,
    pub pending: Set,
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
        CRASHES & !self.from_others & bit(signal) != 0
    }

    pub fn ignores(&self, signal: i32) -> bool {
        match self.actions[signal as usize][0] {
            DEFAULT => IGNORED_BY_DEFAULT & bit(signal) != 0,
            handler => handler == IGNORE,
        }
    }
}

impl ThreadSignals {
    pub fn inherited(&self) -> ThreadSignals {
        ThreadSignals { mask: self.mask, ..ThreadSignals::default() }
    }
}

pub(super) fn signal_name(signal: i32) -> &'static str {
    const NAMES: &str = "SIGHUP SIGINT SIGQUIT SIGILL SIGTRAP SIGABRT SIGBUS SIGFPE SIGKILL \
        SIGUSR1 SIGSEGV SIGUSR2 SIGPIPE SIGALRM SIGTERM";
    NAMES.split(' ').nth(signal as usize - 1).unwrap_or("a signal")
}

impl Kernel {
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
    pub fn take_signal(&mut self, wanted: Set) -> Option<i32> {
        let Kernel { threads, processes, current, current_process, .. } = self;
        let (own, shared) = (
            &mut threads[*current].signals.pending,
            &mut processes[*current_process].signals.pending,
        );
        let signal =
            Some((*own | *shared) & wanted).filter(|&set| set != 0)?.trailing_zeros() as i32 + 1;
        *(if *own & bit(signal) != 0 { own } else { shared }) &= !bit(signal);
        Some(signal)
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

    pub fn signal_thread(&mut self, id: ThreadId, signal: i32) {
        let thread = &mut self.threads[id];
        let is_blocked = thread.signals.mask & bit(signal) != 0;
        if is_blocked || !self.processes[thread.process].signals.ignores(signal) {
            thread.signals.pending |= bit(signal);
            if !is_blocked || thread.wait == Some(Wait::Signal) {
                self.interrupt(id);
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

    pub fn has_pending_signal_in(&self, set: u64) -> bool {
        self.processes.iter().any(|(_, process)| process.signals.pending & set != 0)
    }
}

impl Running<'_> {
    /// The `terminate` fault.
    pub fn terminate(&mut self) {
        self.is_terminated = true;
        self.signal_process(MAIN, SIGTERM);
    }

    pub(super) fn signal_process(&mut self, id: ProcessId, signal: i32) {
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
        self.processes[id].signals.pending |= bit(signal);
        self.wake_all(|wait| wait == Wait::Signal);
        self.notify_signal_descriptors();
        threads.into_iter().find(|&thread| takes_it(self, thread) && self.interrupt(thread));
    }

    fn note_sender(&mut self, target: ProcessId, signal: i32) {
        if target != self.current_process {
            self.processes[target].signals.from_others |= bit(signal);
        }
    }

    /// A process group is taken to be the caller alone.
    pub(super) fn kill(&mut self, pid: i32, signal: i32) -> Answer {
        let named = self.processes.iter().find(|(_, process)| process.pid as i32 == pid);
        let target = if pid <= 0 { Some(self.current_process) } else { named.map(|(id, _)| id) };
        match (target, signal) {
            (_, ..=-1 | 65..) => return fail(EINVAL),
            (None, _) if !self.is_zombie(pid as u32) => return fail(ESRCH),
            (Some(target), 1..) => {
                self.note_sender(target, signal);
                self.signal_process(target, signal);
            }
            _ => {}
        }
        if self.threads.get(self.current).is_some() { Ok(0) } else { Err(Stop::NoReturn) }
    }

    pub(super) fn kill_thread(&mut self, tid: u32, signal: i32) -> Answer {
        let (target, _) = self.threads.iter().find(|(_, thread)| thread.tid == tid).ok_or(ESRCH)?;
        match signal {
            0 => {}
            1..=64 => {
                if signal == SIGABRT && self.process().signals.origin.is_none() {
                    self.process_mut().signals.origin =
                        Some((signal, self.detailed_stack(self.current)));
                }
                self.note_sender(self.threads[target].process, signal);
                self.signal_thread(target, signal);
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
        let Some(signal) = self.take_signal(set) else {
            return self.wait_or(Wait::Signal, fail(EAGAIN));
        };
        self.memory().write_if_asked(info, super::signal_frames::info(signal, libc::SI_USER, 0))?;
        Ok(signal as u64)
    }
}
