//! Threads and processes starting and ending.

use super::futex::ANY_BITS;
use super::signals::{ThreadSignals, signal_name};
use super::{
    Answer, GuestProcess, Kernel, MAIN, NEVER, ProcessId, Running, Stop, Thread, ThreadId, Timer,
    Wait, fail, unsupported,
};
use crate::errno::{EAGAIN, ECHILD, EINVAL, EPERM, Result};
use crate::sys::switch::Registers;
use crate::{Report, Stack};
use libc::{
    CLONE_CHILD_CLEARTID, CLONE_CHILD_SETTID, CLONE_FILES, CLONE_PARENT_SETTID, CLONE_PIDFD,
    CLONE_SETTLS, CLONE_THREAD, CLONE_VFORK, CLONE_VM,
};

const THREADS_MAX: usize = 4_096;
/// A process that fails this soon after a refusal, in nanoseconds, could not do without the feature.
const BLAMED_ON_REFUSAL: u64 = 1_000_000;

pub(super) struct Zombie {
    pid: u32,
    parent: ProcessId,
    /// As `wait4` encodes it.
    status: i32,
}

/// How a process ends.
pub(super) enum End {
    Exited(u8),
    Killed(i32, Stack),
}

impl Kernel {
    pub(super) fn add_thread(
        &mut self,
        process: ProcessId,
        registers: Registers,
        name: String,
        signals: ThreadSignals,
    ) -> ThreadId {
        let id = self.threads.insert(Box::new(Thread {
            registers,
            process,
            tid: self.next_tid,
            ordinal: self.threads_started,
            name,
            wait: Some(Wait::Descheduled),
            wakes_at: NEVER,
            call: None,
            clear_on_exit: 0,
            signals,
            busy_slices: 0,
            yields: 0,
            looping_nanos: 0,
        }));
        (self.next_tid, self.threads_started) = (self.next_tid + 1, self.threads_started + 1);
        self.wake(id);
        id
    }

    /// The signal handlers tell a guest from the host by this pointer.
    pub(super) fn set_thread_pointer(&mut self, thread: ThreadId, address: u64) -> Result<()> {
        if !crate::sys::is_guest_address(address) {
            return Err(EPERM);
        }
        self.threads[thread].registers.fs = address;
        Ok(())
    }

    pub(super) fn parent_pid(&self) -> u64 {
        self.process().parent.map_or(1, |parent| self.processes[parent].pid.into())
    }

    pub(super) fn is_zombie(&self, pid: u32) -> bool {
        self.zombies.iter().any(|zombie| zombie.pid == pid)
    }

    fn copy_process(&mut self) -> std::result::Result<ProcessId, Stop> {
        let (memory, parent) = (self.process_mut().memory.fork()?, self.process());
        let mut child = GuestProcess {
            pid: self.next_tid,
            parent: Some(self.current_process),
            memory,
            descriptors: parent.descriptors.clone(),
            directory: parent.directory.clone(),
            program: parent.program.clone(),
            arguments: parent.arguments.clone(),
            shared_mappings: Vec::new(),
            signals: parent.signals.inherited(),
            alarm: Timer::default(),
            ..*parent
        };
        parent.share_mappings_with(&mut child);
        child.descriptors.iter().for_each(|(_, it)| self.io.objects[it.object].references += 1);
        Ok(self.processes.insert(child))
    }
}

impl Running<'_> {
    /// A child made by `vfork` gets a copy of its parent's memory, not a share of it. So a failed
    /// `posix_spawn` shows as a child that exits with 127.
    pub(super) fn clone(
        &mut self,
        [flags, stack, parent_tid, child_tid, tls, _]: [u64; 6],
    ) -> Answer {
        let has = |flag: i32| flags & flag as u64 != 0;
        if self.threads.iter().count() >= THREADS_MAX {
            return fail(EAGAIN);
        }
        let process = if has(CLONE_THREAD) {
            self.process_mut().memory.guard_stack(stack);
            self.current_process
        } else if has(CLONE_PIDFD) {
            return fail(EINVAL);
        } else if has(CLONE_FILES) || has(CLONE_VM) && !has(CLONE_VFORK) {
            return unsupported(format_args!("flags {flags:#x}"));
        } else if self.process().has_shared_memory && !has(CLONE_VFORK) {
            return unsupported("a process that has shared anonymous memory");
        } else {
            self.copy_process()?
        };

        let parent = self.thread();
        let rsp = if stack == 0 { parent.registers.rsp } else { stack };
        let registers = Registers { rax: 0, rsp, ..parent.registers.clone() };
        let (name, signals) = (parent.name.clone(), parent.signals.inherited());
        let child = self.add_thread(process, registers, name, signals);
        let tid = self.threads[child].tid;
        if has(CLONE_SETTLS) {
            self.set_thread_pointer(child, tls)?;
        }
        if has(CLONE_CHILD_CLEARTID) {
            self.threads[child].clear_on_exit = child_tid;
        }
        if has(CLONE_CHILD_SETTID) {
            self.processes[process].memory.write(child_tid, tid)?;
        }
        if has(CLONE_PARENT_SETTID) {
            self.memory().write(parent_tid, tid)?;
        }
        if has(CLONE_VFORK) {
            self.call().answer = Some(Ok(tid.into()));
            return Err(Stop::Wait(Wait::Vfork(process)));
        }
        Ok(tid.into())
    }

    pub(super) fn exit_thread(&mut self, code: u8) -> Answer {
        let process = self.current_process;
        if self.threads.iter().filter(|(_, thread)| thread.process == process).count() == 1 {
            return self.exit_process(code);
        }
        let futex = self.thread().clear_on_exit;
        if futex != 0 && self.memory().write(futex, 0u32).is_ok() {
            self.futex_wake(futex, 1, ANY_BITS);
        }
        self.kernel.forget_thread(self.kernel.current);
        Err(Stop::NoReturn)
    }

    pub(super) fn exit_process(&mut self, code: u8) -> Answer {
        self.end_process(self.current_process, End::Exited(code));
        Err(Stop::NoReturn)
    }

    pub(super) fn end_process(&mut self, id: ProcessId, end: End) {
        self.write_back_mappings();
        let Some(parent) = self.processes[id].parent else { return self.end_node(end) };
        self.threads
            .find_all(|it| it.process == id)
            .into_iter()
            .for_each(|it| self.forget_thread(it));
        self.processes[id].memory.activate();
        let process = self.processes.remove(id).expect("the process exists");
        process.descriptors.iter().for_each(|(_, descriptor)| self.release(descriptor.object));
        self.io.drop_process_locks(id, None);
        self.zombies.retain(|zombie| zombie.parent != id);
        let orphans = self.processes.iter_mut().filter(|(_, it)| it.parent == Some(id));
        orphans.for_each(|(_, orphan)| orphan.parent = Some(MAIN));

        let status = match end {
            End::Exited(code) => i32::from(code) << 8,
            End::Killed(signal, stack) => {
                if process.signals.is_crash(signal) {
                    self.report_crash_of_child(signal, stack);
                }
                signal
            }
        };
        self.zombies.push(Zombie { pid: process.pid, parent, status });
        self.wake_all(|wait| matches!(wait, Wait::Child | Wait::Lock) || wait == Wait::Vfork(id));
        self.signal_process(parent, libc::SIGCHLD);
    }

    /// The refusal that a failure at this moment is put down to, if there is one.
    fn take_recent_refusal(&mut self) -> Option<Report> {
        let (report, at) = self.refused.take()?;
        (self.clock.monotonic < at + BLAMED_ON_REFUSAL).then_some(report)
    }

    fn report_crash_of_child(&mut self, signal: i32, stack: Stack) {
        match self.take_recent_refusal() {
            Some(report) => self.halt(&report),
            None => self.host.emit(&Report::ChildCrashed { signal: signal_name(signal), stack }),
        }
    }

    fn end_node(&mut self, end: End) {
        let terminated = self.is_terminated;
        match (end, self.take_recent_refusal()) {
            (End::Exited(1..) | End::Killed(..), Some(report)) => self.halt(&report),
            (End::Exited(code), _) => {
                self.halt(&Report::Exited { code, terminated });
                self.host.exit(format_args!("status {code}"));
            }
            (End::Killed(signal, stack), _) => {
                let (terminated, signal) =
                    (terminated && signal == libc::SIGTERM, signal_name(signal));
                self.halt(&Report::Killed { signal, terminated, stack });
                self.host.exit(format_args!("{signal}"));
            }
        }
    }

    /// Finds a child that has ended, by its ID or else any. `None` means that none has yet.
    fn reap(&mut self, pid: i32, options: i32) -> std::result::Result<Option<(u32, i32)>, Stop> {
        let (parent, is_wanted) =
            (self.current_process, |child: u32| pid <= 0 || pid as u32 == child);
        if let Some(place) =
            self.zombies.iter().position(|it| it.parent == parent && is_wanted(it.pid))
        {
            let Zombie { pid, status, .. } = self.zombies[place];
            if options & libc::WNOWAIT == 0 {
                self.zombies.remove(place);
            }
            return Ok(Some((pid, status)));
        }
        match self.processes.iter().any(|(_, it)| it.parent == Some(parent) && is_wanted(it.pid)) {
            false => fail(ECHILD),
            true if options & libc::WNOHANG != 0 => Ok(None),
            true => Err(Stop::Wait(Wait::Child)),
        }
    }

    pub(super) fn wait4(&mut self, pid: i32, status_out: u64, options: i32, usage: u64) -> Answer {
        let Some((pid, status)) = self.reap(pid, options)? else { return Ok(0) };
        self.memory().write_if_asked(status_out, status)?;
        self.memory().write_if_asked(usage, [0u64; 18])?;
        Ok(pid.into())
    }

    pub(super) fn waitid(&mut self, kind: u32, id: i32, out: u64, options: i32) -> Answer {
        if kind > libc::P_PGID {
            return fail(EINVAL);
        }
        let mut info = [0i32; 32];
        if let Some((pid, status)) =
            self.reap(if kind == libc::P_PID { id } else { -1 }, options)?
        {
            let (code, value) = match status & 0x7f {
                0 => (libc::CLD_EXITED, status >> 8),
                signal => (libc::CLD_KILLED, signal),
            };
            (info[0], info[2], info[4], info[6]) = (libc::SIGCHLD, code, pid as i32, value);
        }
        self.memory().write_if_asked(out, info)?;
        Ok(0)
    }
}
