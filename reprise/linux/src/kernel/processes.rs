//! Threads and processes starting and ending.

use super::futex::ANY_BITS;
use super::signal_frames::{Info, info, sender};
use super::signals::{ThreadSignals, signal_name};
use super::users::Credentials;
use super::{
    Answer, GuestProcess, Kernel, MAIN, NEVER, ProcessId, Running, Stop, Thread, ThreadId, Timer,
    Wait, fail, unsupported,
};
use crate::errno::{EAGAIN, ECHILD, EINVAL, EPERM, ESRCH, Result};
use crate::sys::switch::Registers;
use crate::{Report, Spawn, Stack};
use libc::{
    CLONE_CHILD_CLEARTID, CLONE_CHILD_SETTID, CLONE_PARENT_SETTID, CLONE_SETTLS, CLONE_THREAD,
    CLONE_VFORK, CLONE_VM,
};

const THREADS_MAX: usize = 4_096;
/// A process that crashes or exits this soon after a refusal, in nanoseconds, and has done nothing
/// else of note, may not have been able to do without the feature. An orderly exit takes longer.
const CRASH_BLAMED_ON_REFUSAL: u64 = 1_000_000;
const EXIT_BLAMED_ON_REFUSAL: u64 = 1_000_000_000;

/// A feature that was refused in the hope that the program does without.
pub(super) struct Refusal {
    pub call: String,
    pub stack: Stack,
    pub at: u64,
}

#[derive(Clone)]
pub(super) struct Zombie {
    pub pid: u32,
    pub group: u32,
    pub session: u32,
    pub parent: ProcessId,
    pub name: String,
    pub credentials: Credentials,
    pub started_at: u64,
    /// As `wait4` encodes it.
    status: i32,
}

/// How a process ends.
pub(super) enum End {
    Exited(u8),
    Killed(i32, Stack),
}

impl Zombie {
    /// How it ended.
    fn info(&self) -> Info {
        let (code, value) = match self.status & 0x7f {
            0 => (libc::CLD_EXITED, self.status >> 8),
            signal => (libc::CLD_KILLED, signal),
        };
        let mut info = info(libc::SIGCHLD, code, sender(self.pid, &self.credentials));
        info[3] = value as u64;
        info
    }
}

impl GuestProcess {
    pub(super) fn living_parent(&self) -> Option<ProcessId> {
        self.parent.filter(|_| !self.is_orphan)
    }
}

impl Kernel {
    pub(super) fn add_thread(
        &mut self,
        process: ProcessId,
        registers: Registers,
        name: String,
        signals: ThreadSignals,
    ) -> ThreadId {
        let id = self.add_sleeping_thread(process, registers, name, signals);
        self.wake(id);
        id
    }

    pub(super) fn add_sleeping_thread(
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
            is_before_call: false,
            held: None,
            work: None,
            robust_list: 0,
            clear_on_exit: 0,
            signals,
            priorities: Default::default(),
            cpu_time: 0,
            busy_slices: 0,
            yields: 0,
            slice_of_last_reading: 0,
            looping_nanos: 0,
            early_load: None,
            computation: Default::default(),
        }));
        (self.next_tid, self.threads_started) = (self.next_tid + 1, self.threads_started + 1);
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

    pub(super) fn parent_pid(&self, process: &GuestProcess) -> u32 {
        process.living_parent().map_or(1, |parent| self.processes[parent].pid)
    }

    /// The process with this ID, or for zero the caller.
    pub(super) fn process_named(&self, pid: i32) -> Result<ProcessId> {
        let named = self.processes.iter().find(|(_, it)| it.pid as i32 == pid).map(|(id, _)| id);
        named.or((pid == 0).then_some(self.current_process)).ok_or(ESRCH)
    }

    pub(super) fn setpgid(&mut self, pid: i32, group: i32) -> Answer {
        let (id, group) = (self.process_named(pid)?, u32::try_from(group).or(Err(EINVAL))?);
        let GuestProcess { pid, session, .. } = self.processes[id];
        let group = if group == 0 { pid } else { group };
        if id != self.current_process
            && self.processes[id].living_parent() != Some(self.current_process)
        {
            return fail(ESRCH);
        }
        let exists =
            self.processes.iter().any(|(_, it)| (it.group, it.session) == (group, session))
                || self.zombies.iter().any(|it| it.group == group);
        if session == pid || group != pid && !exists {
            return fail(EPERM);
        }
        self.processes[id].group = group;
        Ok(0)
    }

    pub(super) fn setsid(&mut self) -> Answer {
        let process = self.process_mut();
        if process.group == process.pid {
            return fail(EPERM);
        }
        (process.group, process.session) = (process.pid, process.pid);
        Ok(process.pid.into())
    }

    pub(super) fn is_zombie(&self, pid: u32) -> bool {
        self.zombies.iter().any(|zombie| zombie.pid == pid)
    }

    fn copy_process(&mut self, keeps_all_memory: bool) -> std::result::Result<ProcessId, Stop> {
        self.check_mappings(1)?;
        let (memory, parent) = (self.process_mut().memory.fork()?, self.process());
        let mut child = GuestProcess {
            pid: self.next_tid,
            parent: Some(self.current_process),
            is_orphan: false,
            parent_thread: Some(self.threads[self.current].ordinal),
            parent_death_signal: 0,
            started_at: self.clock.on(libc::CLOCK_BOOTTIME),
            cpu_time: 0,
            borrower: None,
            memory,
            descriptors: parent.descriptors.clone(),
            directory: parent.directory.clone(),
            program: parent.program.clone(),
            credentials: parent.credentials.clone(),
            arguments: parent.arguments.clone(),
            shared_mappings: Vec::new(),
            signals: parent.signals.inherited(),
            alarm: Timer::default(),
            preferences: parent.preferences.clone(),
            ..*parent
        };
        parent.share_mappings_with(&mut child);
        for range in parent.memory.marks.not_inherited.iter().filter(|_| !keeps_all_memory) {
            child.take_shared_mappings(&range);
            child.memory.unmap(range);
        }
        child.descriptors.iter().for_each(|(_, it)| self.io.objects[it.object].references += 1);
        Ok(self.processes.insert(child))
    }
}

impl Running<'_> {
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
        } else if !self.memory().can_share_all() && !has(CLONE_VFORK) {
            return unsupported("shared anonymous memory that holds code or lies at a far address");
        } else if !self.memory().marks.dropped.is_empty() {
            return unsupported(super::memory_limits::OVER_CAPACITY);
        } else {
            self.copy_process(has(CLONE_VM))?
        };

        let parent = self.thread();
        let rsp = if stack == 0 { parent.registers.rsp } else { stack };
        let registers = Registers { rax: 0, rsp, ..parent.registers.clone() };
        let (name, mut signals) = (parent.name.clone(), parent.signals.inherited());
        signals.stack = parent.signals.stack.filter(|_| !has(CLONE_VM) || has(CLONE_VFORK));
        let child = self.add_thread(process, registers, name, signals);
        self.threads[child].priorities = self.thread().priorities;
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
        if has(CLONE_VM) && has(CLONE_VFORK) {
            self.lend_memory_to(process);
        }
        if has(CLONE_VFORK) {
            self.call().answer = Some(Ok(tid.into()));
            return Err(Stop::Wait(Wait::Vfork(process)));
        }
        Ok(tid.into())
    }

    pub(super) fn exit_thread(&mut self, code: u8) -> Answer {
        let process = self.current_process;
        if self.threads_of(process).count() == 1 {
            return self.exit_process(code);
        }
        self.abandon_robust_mutexes(self.current);
        let futex = self.thread().clear_on_exit;
        if futex != 0 && self.memory().write(futex, 0u32).is_ok() {
            self.futex_wake(futex, 1, ANY_BITS);
        }
        let ordinal = self.thread().ordinal;
        self.forget_thread(self.current);
        let children = self.processes.find_all(|it| it.parent_thread == Some(ordinal));
        let heir = self.first_thread_of(process).map(|it| it.ordinal);
        self.pass_on(children, heir, self.as_sender());
        Err(Stop::NoReturn)
    }

    /// Gives children another thread for a parent, and signals those that have asked to be told.
    fn pass_on(&mut self, children: Vec<ProcessId>, heir: Option<u32>, sender: u64) {
        for id in children {
            let Some(child) = self.processes.get_mut(id) else { continue };
            child.parent_thread = heir;
            if let signal @ 1.. = child.parent_death_signal {
                child.signals.from_others |= super::signals::bit(signal);
                self.signal_process(id, info(signal, libc::SI_USER, sender));
            }
        }
    }

    pub(super) fn exit_process(&mut self, code: u8) -> Answer {
        self.end_process(self.current_process, End::Exited(code));
        Err(Stop::NoReturn)
    }

    pub(super) fn end_process(&mut self, id: ProcessId, end: End) {
        self.write_back_mappings();
        self.refuse_missed_hint(id);
        let Some(parent) = self.processes[id].parent else { return self.end_node(end) };
        self.flush_history_of(id);
        self.return_loan(id);
        let name = self.first_thread_of(id).map(|it| it.name.clone()).unwrap_or_default();
        let threads = self.threads.find_all(|it| it.process == id);
        threads.iter().for_each(|&it| self.abandon_robust_mutexes(it));
        threads.into_iter().for_each(|it| self.forget_thread(it));
        let process = self.processes.remove(id).expect("the process exists");
        process.descriptors.iter().for_each(|(_, descriptor)| self.release(descriptor.object));
        self.io.drop_process_locks(id, None);
        self.zombies.retain(|zombie| zombie.parent != id);
        let orphans = self.processes.find_all(|it| it.parent == Some(id));
        for &orphan in &orphans {
            (self.processes[orphan].parent, self.processes[orphan].is_orphan) = (Some(MAIN), true);
        }
        self.pass_on(orphans, None, sender(process.pid, &process.credentials));

        let status = match end {
            End::Exited(code) => i32::from(code) << 8,
            End::Killed(signal, stack) => {
                if process.signals.is_crash(signal) {
                    self.report_crash_of_child(signal, stack);
                }
                signal
            }
        };
        let GuestProcess { pid, group, session, credentials, started_at, is_orphan, .. } = process;
        self.wake_all(|wait| matches!(wait, Wait::Child | Wait::Lock) || wait == Wait::Vfork(id));
        if let Some(spawn) = self.spawned.remove(&id) {
            self.report_end_of_command(spawn, status);
        }
        if is_orphan {
            return;
        }
        let zombie = Zombie { pid, group, session, parent, name, credentials, started_at, status };
        let info = zombie.info();
        if self.processes[parent].signals.keeps_zombies() {
            self.zombies.push(zombie);
        }
        self.signal_process(parent, info);
    }

    /// Ends the run as unsupported, if a recent refusal may explain this failure. Says whether so.
    fn blame_refusal(&mut self, failure: &Report) -> bool {
        let within = match failure {
            Report::Exited { code: 0, .. }
            | Report::Exited { terminated: true, .. }
            | Report::Killed { terminated: true, .. } => return false,
            Report::Exited { .. } => EXIT_BLAMED_ON_REFUSAL,
            _ => CRASH_BLAMED_ON_REFUSAL,
        };
        let refusal = self.refused.take().filter(|it| self.clock.monotonic < it.at + within);
        let Some(Refusal { call, stack, .. }) = refusal else { return false };
        self.halt(&Report::Unsupported { call, stack, then: Some(Box::new(failure.clone())) });
        true
    }

    /// The spawned command that the current process is part of.
    pub fn own_spawn(&self) -> Option<Spawn> {
        let is_own = |id: ProcessId| {
            self.processes.get(id).is_some_and(|it| it.session == self.process().session)
        };
        self.spawned.iter().find(|it| is_own(*it.0)).map(|it| *it.1)
    }

    pub fn kill_spawned(&mut self, tag: u32) {
        for (id, _) in Vec::from_iter(self.spawned.extract_if(.., |_, it| it.tag == tag)) {
            let session = self.processes[id].session;
            while let Some(&member) = self.processes.find_all(|it| it.session == session).last() {
                self.end_process(member, End::Exited(0));
            }
        }
    }

    fn report_end_of_command(&mut self, Spawn { tag, output }: Spawn, status: i32) {
        let code = if status & 0x7f == 0 { status >> 8 } else { 128 + status } as u8;
        output.into_iter().for_each(|stream| self.flush(stream));
        if !self.blame_refusal(&Report::Exited { code, terminated: false }) {
            self.host.emit(&Report::CommandEnded { tag, code });
        }
    }

    fn report_crash_of_child(&mut self, signal: i32, stack: Stack) {
        let report = Report::ChildCrashed { signal: signal_name(signal), stack };
        if !self.blame_refusal(&report) {
            self.host.emit(&report);
        }
    }

    fn end_node(&mut self, end: End) {
        let terminated = self.stop_signal.is_some();
        let (reason, report) = match end {
            End::Exited(code) => (format!("status {code}"), Report::Exited { code, terminated }),
            End::Killed(signal, stack) => {
                let (terminated, signal) = (self.stop_signal == Some(signal), signal_name(signal));
                (signal.into(), Report::Killed { signal, terminated, stack })
            }
        };
        if !self.blame_refusal(&report) {
            if matches!(report, Report::Exited { code: 1, .. }) && self.is_ended_by_exception() {
                self.flush_output();
                self.host.emit(&Report::EndedByException);
            }
            self.halt(&report);
            self.host.exit(format_args!("{reason}"));
        }
    }

    /// Finds a child that has ended, among those that `pid` names for `wait4`. `None` means that none has yet.
    fn reap(&mut self, pid: i32, options: i32) -> std::result::Result<Option<Zombie>, Stop> {
        let (parent, own_group) = (self.current_process, self.process().group);
        let is_wanted = |child: u32, group: u32| match pid {
            -1 => true,
            0 => group == own_group,
            _ => pid.unsigned_abs() == if pid < 0 { group } else { child },
        };
        if let Some(place) =
            self.zombies.iter().position(|it| it.parent == parent && is_wanted(it.pid, it.group))
        {
            let zombie = self.zombies[place].clone();
            if options & libc::WNOWAIT == 0 {
                self.zombies.remove(place);
            }
            return Ok(Some(zombie));
        }
        match self
            .processes
            .iter()
            .any(|(_, it)| it.living_parent() == Some(parent) && is_wanted(it.pid, it.group))
        {
            false => fail(ECHILD),
            true if options & libc::WNOHANG != 0 => Ok(None),
            true => Err(Stop::Wait(Wait::Child)),
        }
    }

    pub(super) fn wait4(&mut self, pid: i32, status_out: u64, options: i32, usage: u64) -> Answer {
        let Some(Zombie { pid, status, .. }) = self.reap(pid, options)? else { return Ok(0) };
        self.memory().write_if_asked(status_out, status)?;
        self.memory().write_if_asked(usage, [0u64; 18])?;
        Ok(pid.into())
    }

    pub(super) fn waitid(&mut self, kind: u32, id: i32, out: u64, options: i32) -> Answer {
        if kind > libc::P_PGID {
            return fail(EINVAL);
        }
        let pid = match kind {
            libc::P_PID => id,
            libc::P_PGID => id.wrapping_neg(),
            _ => -1,
        };
        let info = self.reap(pid, options)?.map_or([0; 16], |it| it.info());
        self.memory().write_if_asked(out, info)?;
        Ok(0)
    }
}
