//! The table of system calls, and what happens around each one.

use super::memory_limits::OVER_CAPACITY;
use super::priorities::priority_bound;
use super::processes::Refusal;
use super::signals::DEFAULT;
use super::users::Ids::{OfGroup, OfUser};
use super::{Answer, NEVER, Running, Stop, Wait, fail, unsupported};
use crate::errno::{EAGAIN, EFAULT, EINTR, EINVAL, ENOSYS, EOPNOTSUPP, Errno};
use crate::io::{Buffers, Transfer};
use crate::sys::PAGE;
use libc::{
    AT_EMPTY_PATH, AT_FDCWD, AT_REMOVEDIR, AT_SYMLINK_NOFOLLOW, O_CREAT, O_TRUNC, O_WRONLY,
};
use syscalls::x86_64::Sysno;

impl Running<'_> {
    /// Makes the current thread's system call, or tries it again. Says whether the thread runs on.
    #[inline]
    pub(super) fn system_call(&mut self) -> bool {
        let thread = self.thread();
        thread.wakes_at = NEVER;
        let registers = &thread.registers;
        let number = registers.rax as u32;
        let arguments = [
            registers.rdi,
            registers.rsi,
            registers.rdx,
            registers.r10,
            registers.r8,
            registers.r9,
        ];
        let call = Sysno::new(number as usize);
        let decided = thread.call.as_mut().and_then(|call| call.answer.take());
        self.write_back_mappings();
        if self.clock.monotonic >= self.process().usage.next_count && !self.check_memory() {
            return false;
        }
        let answer = match (decided, call) {
            (Some(decided), _) => decided.map_err(Stop::Error),
            (None, Some(Sysno::futex)) => {
                let answer = self.futex(arguments);
                if self.scheduler.interest.system_calls {
                    self.trace_call(self.describe_call(Sysno::futex, arguments), &answer);
                }
                answer
            }
            (None, Some(call)) => {
                if self.thread().call.is_none() {
                    if self.stall_before_call(call) {
                        return false;
                    }
                    self.observe_call(call);
                }
                if self.watching.is_some() {
                    self.forget_early_loads_if_interrupted(call);
                }
                let traced = self.effects_before_call();
                let words = self
                    .scheduler
                    .interest
                    .system_calls
                    .then(|| self.describe_call(call, arguments));
                let answer = self.dispatch(call, arguments);
                if let Some(words) = words {
                    self.trace_call(words, &answer);
                }
                // A call that found nothing to do has taken no time, and most calls are such.
                if !matches!(answer, Err(Stop::Wait(_) | Stop::Error(EAGAIN)))
                    && call != Sysno::epoll_wait
                {
                    self.read_clocks();
                }
                if let Some(earlier) = traced {
                    self.trace_callers(earlier);
                }
                answer
            }
            (None, None) => self.tester_call(number, arguments),
        };
        if self.is_halted {
            return false;
        }
        // The call may have put its results in a shared mapping.
        if self
            .processes
            .get(self.current_process)
            .is_some_and(|it| !it.memory.tracked_writes.borrow().is_empty())
        {
            self.write_back_mappings();
        }
        if answer.is_ok()
            && self.processes.get(self.current_process).is_some()
            && let Some(limit) = self.passed_limit()
        {
            return self.cannot_run(limit);
        }
        let name = || call.map_or(super::tester_calls::name_of(number), |call| call.name());
        let result = match answer {
            Ok(value) => {
                if (self.refused.is_some() || self.missed_hint.is_some())
                    && self.is_progress(call, arguments, value)
                {
                    (self.refused, self.missed_hint) = (None, None);
                }
                value
            }
            Err(Stop::Error(EFAULT)) if !self.memory().marks.dropped.is_empty() => {
                return self.cannot_run(OVER_CAPACITY);
            }
            Err(Stop::Error(Errno(error))) => {
                self.report_left_out();
                -i64::from(error) as u64
            }
            Err(Stop::Wait(wait)) => {
                if let (Wait::Object(object), None) = (wait, &self.thread().work) {
                    self.hold(object, arguments);
                }
                return self.wait_or_interrupt(wait, call);
            }
            Err(Stop::NoReturn) => {
                let current = self.current;
                return self.threads.get_mut(current).map(|thread| thread.call = None).is_some();
            }
            Err(Stop::Unsupported(argument)) => {
                let call = if argument.is_empty() {
                    name().into()
                } else {
                    format!("{} with {argument}", name())
                };
                self.halt_as_unsupported(call, self.detailed_stack(self.current));
                return false;
            }
            Err(Stop::Refused(Errno(error))) => {
                // A missing file explains a failure better than the name of the call does.
                if !self.report_left_out() {
                    let (call, stack) = (name().into(), self.stack(self.current));
                    self.refused = Some(Refusal { call, stack, at: self.clock.monotonic });
                }
                -i64::from(error) as u64
            }
        };
        self.hash(u64::from(number) << 48 ^ result);
        if self.thread().work.is_some() {
            self.complete(self.current, result as i32);
            return false;
        }
        self.release_held(self.current);
        let thread = self.thread();
        (thread.registers.rax, thread.call) = (result, None);
        if let Some(mask) = thread.signals.saved_mask.take() {
            thread.signals.mask = mask;
        }
        true
    }

    /// Says whether the call that has failed looked for something that the root leaves out.
    fn report_left_out(&mut self) -> bool {
        let Some(path) = self.io.left_out.take() else { return false };
        self.host.emit(&crate::Report::LeftOut { path });
        true
    }

    /// Whether a call's success shows that the program has carried on after a refusal.
    #[cold]
    fn is_progress(&self, call: Option<Sysno>, arguments: [u64; 6], result: u64) -> bool {
        // A file that it cannot read, or that must be empty, may be for an error report.
        let reads_disk = |flags: u64| {
            flags as i32 & (O_WRONLY | O_TRUNC | libc::O_EXCL) == 0
                && self.is_on_disk(result as i32)
        };
        match call {
            Some(Sysno::open) => reads_disk(arguments[1]),
            Some(Sysno::openat) => reads_disk(arguments[2]),
            call => matches!(
                call,
                Some(Sysno::listen | Sysno::connect | Sysno::fsync | Sysno::fdatasync)
            ),
        }
    }

    /// Says whether the thread runs on, to handle a signal.
    #[inline]
    fn wait_or_interrupt(&mut self, wait: Wait, call: Option<Sysno>) -> bool {
        if !self.has_signal() || matches!(wait, Wait::Sync | Wait::Vfork(_) | Wait::Descheduled) {
            self.begin_waiting(wait);
            return false;
        }
        let [handler, flags, ..] = self.process().signals.actions[self.next_signal() as usize];
        self.release_held(self.current);
        let unfinished = self.thread().call.take().unwrap_or_default();
        let is_poll =
            matches!(call, Some(Sysno::epoll_wait | Sysno::epoll_pwait | Sysno::epoll_pwait2))
                || call == Some(Sysno::io_uring_enter)
                || matches!(wait, Wait::AnyObject | Wait::Signal | Wait::Sleep);
        let may_restart = !is_poll && unfinished.deadline.is_none_or(|deadline| deadline == NEVER);
        if unfinished.progress > 0 {
            self.thread().registers.rax = unfinished.progress as u64;
        } else if may_restart && (handler == DEFAULT || flags as i32 & libc::SA_RESTART != 0) {
            // Back to the `syscall` instruction, or to the two that replaced it.
            let rip = self.thread().registers.rip;
            let is_original = self.memory().read(rip - 2) == Ok([0x0f_u8, 0x05]);
            self.thread().registers.rip -= if is_original { 2 } else { 14 };
        } else {
            self.thread().registers.rax = -i64::from(EINTR.0) as u64;
        }
        true
    }

    fn dispatch(&mut self, call: Sysno, arguments: [u64; 6]) -> Answer {
        use Sysno::*;
        let [a, b, c, d, e, f] = arguments;
        // The first four again, for parameters that are C `int`s.
        let [i, j, k, l] = [a, b, c, d].map(|it| it as i32);
        let (one, many) = (Buffers::One(b, c), Buffers::Many(b, c));
        super::arguments::check(call, arguments)?;
        self.reserve_descriptor(call)?;
        match call {
            // Descriptors.
            read => self.read(i, one, Transfer::default()),
            readv => self.read(i, many, Transfer::default()),
            pread64 => self.read(i, one, Transfer::at(d)?),
            preadv => self.read(i, many, Transfer::at(d)?),
            preadv2 => self.read(i, many, Transfer::with_file_flags(d, f as i32)?),
            write => self.write(i, one, Transfer::default()),
            writev => self.write(i, many, Transfer::default()),
            pwrite64 => self.write(i, one, Transfer::at(d)?),
            pwritev => self.write(i, many, Transfer::at(d)?),
            pwritev2 => self.write(i, many, Transfer::with_file_flags(d, f as i32)?),
            sendfile => self.copy_between(j, c, i, 0, d, EINVAL),
            copy_file_range => self.copy_file_range(i, b, k, d, e),
            close => self.close(i),
            close_range => self.close_range(a as u32, b as u32, c as u32),
            dup => self.duplicate(i, 0, false),
            dup2 if i == j => self.fcntl(i, libc::F_GETFD, 0).map(|_| a),
            dup2 => self.duplicate_onto(i, j, 0),
            dup3 => self.duplicate_onto(i, j, k),
            fcntl => self.fcntl(i, j, c),
            ioctl => self.ioctl(i, b as u32, c),
            pipe => self.pipe(a, 0),
            pipe2 => self.pipe(a, j),
            eventfd => self.eventfd(a as u32, 0),
            eventfd2 => self.eventfd(a as u32, j),
            timerfd_create => self.timerfd_create(i, j),
            timerfd_settime => self.timerfd_settime(i, j, c, d),
            timerfd_gettime => self.timerfd_settime(i, 0, 0, b),
            signalfd => self.signalfd(i, b, 0),
            signalfd4 => self.signalfd(i, b, l),

            // Polling.
            epoll_create => self.epoll_create(0),
            epoll_create1 => self.epoll_create(i),
            epoll_ctl => self.epoll_ctl(i, j, k, d),
            epoll_wait | epoll_pwait | epoll_pwait2 => {
                if call == epoll_pwait2 {
                    self.set_timeout(d, 1)
                } else {
                    self.set_timeout_in_millis(l)
                }?;
                self.mask_during_call(if call == epoll_wait { 0 } else { e })?;
                self.epoll_wait(i, b, k)
            }
            poll => {
                self.set_timeout_in_millis(k)?;
                self.poll(a, b)
            }
            ppoll => {
                self.set_timeout(c, 1)?;
                self.mask_during_call(d)?;
                self.poll(a, b)
            }
            select => self.select(i, [b, c, d], e, 1_000),
            pselect6 => {
                let mask = if f == 0 { 0 } else { self.memory().read(f)? };
                self.mask_during_call(mask)?;
                self.select(i, [b, c, d], e, 1)
            }

            io_uring_setup => self.io_uring_setup(a as u32, b),
            io_uring_enter if self.thread().work.is_some() => self.carry_out(),
            io_uring_enter => self.io_uring_enter(arguments),
            io_uring_register => self.io_uring_register(i, b as u32, c, d as u32),

            // Sockets.
            socket => self.socket(i, j, k),
            socketpair => self.socketpair(i, j, d),
            bind => {
                self.end_time_waits_of_reset_connections();
                self.bind(i, b, c)
            }
            listen => self.listen(i, b as u32),
            accept => self.accept(i, b, c, 0),
            accept4 => self.accept(i, b, c, l),
            connect => self.connect(i, b, c),
            shutdown => self.shutdown(i, j),
            sendto => self.send_to(i, one, l, e, f),
            recvfrom => self.check_receiving(i, l).and_then(|_| self.receive_from(i, one, l, e, f)),
            sendmsg => self.sendmsg(i, b, k),
            recvmsg => self.recvmsg(i, b, k),
            sendmmsg => self.many_messages(b, c as u32, |it, header, _| it.sendmsg(i, header, l)),
            recvmmsg => self.recvmmsg(i, b, c as u32, l),
            getsockname => self.socket_name(i, b, c, false),
            getpeername => self.socket_name(i, b, c, true),
            setsockopt => self.setsockopt(i, j, k, d, e as u32),
            getsockopt => self.getsockopt(i, j, k, d, e),

            // Open files.
            lseek => self.lseek(i, b as i64, k),
            fsync | fdatasync => self.fsync(i),
            sync => self.sync_everything().or(Ok(0)),
            syncfs => {
                self.opened_object(i)?;
                self.sync_everything()
            }
            ftruncate => self.ftruncate(i, b),
            fadvise64 => self.fadvise(i, d as i32),
            fallocate => self.fallocate(i, j, c, d),
            flock => self.flock(i, j),
            getdents64 => self.getdents(i, b, c as u32),
            fstat => self.stat(i, 0, b, AT_EMPTY_PATH),
            fchmod => {
                self.opened_object(i)?;
                self.chmod(i, 0, b as u32)
            }
            fchown => self.chown(i, 0, [b, c], AT_EMPTY_PATH),
            fchdir => self.chdir(i, 0),
            // `sync_file_range` flushes neither metadata nor the device's cache, so it promises nothing.
            sync_file_range | readahead => self.fadvise(i, libc::POSIX_FADV_NORMAL),

            // Paths.
            open => self.open(AT_FDCWD, a, j, c as u32),
            openat => self.open(i, b, k, d as u32),
            creat => self.open(AT_FDCWD, a, O_CREAT | O_WRONLY | O_TRUNC, b as u32),
            memfd_create => self.memfd_create(a, b as u32),
            stat => self.stat(AT_FDCWD, a, b, 0),
            lstat => self.stat(AT_FDCWD, a, b, AT_SYMLINK_NOFOLLOW),
            newfstatat => self.stat(i, b, c, l),
            statx => self.statx(i, b, k, e),
            statfs => self.statfs(AT_FDCWD, a, b),
            fstatfs => self.statfs(i, 0, b),
            access => self.access(AT_FDCWD, a, j, 0),
            chown => self.chown(AT_FDCWD, a, [b, c], 0),
            lchown => self.chown(AT_FDCWD, a, [b, c], AT_SYMLINK_NOFOLLOW),
            utime => self.set_times(AT_FDCWD, a, b, None, 0),
            utimes => self.set_times(AT_FDCWD, a, b, Some(1_000), 0),
            futimesat => self.set_times(i, b, c, Some(1_000), 0),
            utimensat => self.set_times(i, b, c, Some(1), l),
            faccessat => self.access(i, b, k, 0),
            faccessat2 => self.access(i, b, k, l),
            fchownat => self.chown(i, b, [c, d], e as i32),
            chmod => self.chmod(AT_FDCWD, a, b as u32),
            fchmodat => self.chmod(i, b, c as u32),
            truncate => self.truncate(a, b),
            mkdir => self.mkdir(AT_FDCWD, a, b as u32),
            mkdirat => self.mkdir(i, b, c as u32),
            rmdir => self.unlink(AT_FDCWD, a, AT_REMOVEDIR),
            unlink => self.unlink(AT_FDCWD, a, 0),
            unlinkat => self.unlink(i, b, k),
            rename => self.rename((AT_FDCWD, a), (AT_FDCWD, b), 0),
            renameat => self.rename((i, b), (k, d), 0),
            renameat2 => self.rename((i, b), (k, d), e as u32),
            link => self.link((AT_FDCWD, a), (AT_FDCWD, b), 0),
            linkat => self.link((i, b), (k, d), e as i32),
            symlink => self.symlink(a, AT_FDCWD, b),
            symlinkat => self.symlink(a, j, c),
            readlink => self.readlink(AT_FDCWD, a, b, c),
            readlinkat => self.readlink(i, b, c, d),
            chdir => self.chdir(AT_FDCWD, a),
            getcwd => self.getcwd(a, b),
            umask => Ok(std::mem::replace(&mut self.process_mut().umask, a as u32 & 0o777).into()),
            getxattr | lgetxattr | fgetxattr | listxattr | llistxattr | flistxattr => {
                fail(EOPNOTSUPP)
            }
            setxattr | lsetxattr | fsetxattr => Err(Stop::Refused(EOPNOTSUPP)),

            // Memory.
            brk => self.change_mappings(|it| it.brk(a)),
            mmap => self.change_mappings(|it| it.mmap(arguments)),
            munmap => self.change_mappings(|it| it.munmap(a, b)),
            mremap => self.change_mappings(|it| it.mremap(arguments)),
            mprotect => self.change_mappings(|it| it.mprotect(a, b, c)),
            shmget => self.shmget(i, b, k),
            shmat => self.change_mappings(|it| it.shmat(i, b, k)),
            shmdt => self.change_mappings(|it| it.shmdt(a)),
            shmctl => self.shmctl(i, j, c),
            madvise => self.madvise(a, b, k),
            msync => self.msync(super::mmap::pages(a, b)?, k),
            mincore => self.mincore(a, b, c),
            // Nothing is swapped out, and all threads run on one real processor.
            mlock | mlock2 | munlock => self.madvise(a / PAGE * PAGE, b, libc::MADV_NORMAL),
            mlockall | munlockall | membarrier => Ok(0),

            // Threads and processes.
            clone => self.clone(arguments),
            fork => self.clone([0; 6]),
            vfork => self.clone([(libc::CLONE_VM | libc::CLONE_VFORK) as u64, 0, 0, 0, 0, 0]),
            execve => self.execve(a, b, c),
            exit => self.exit_thread(a as u8),
            exit_group => self.exit_process(a as u8),
            wait4 => self.wait4(i, b, k, d),
            waitid => self.waitid(a as u32, j, c, l),
            sched_yield => self.sched_yield(),
            set_tid_address => {
                self.thread().clear_on_exit = a;
                Ok(self.thread().tid.into())
            }
            gettid => Ok(self.thread().tid.into()),
            set_robust_list => {
                self.thread().robust_list = a;
                Ok(0)
            }
            getpid => Ok(self.process().pid.into()),
            getsid => Ok(self.processes[self.process_named(i)?].session.into()),
            getpgrp => Ok(self.process().group.into()),
            getpgid => Ok(self.processes[self.process_named(i)?].group.into()),
            setpgid => self.setpgid(i, j),
            setsid => self.setsid(),
            getppid => Ok(self.parent_pid(self.process()).into()),
            prctl => self.prctl(i, b),
            arch_prctl => self.arch_prctl(a, b),

            // Signals.
            rt_sigaction => self.sigaction(i, b, c),
            rt_sigprocmask => self.sigprocmask(i, b, c),
            rt_sigreturn => self.sigreturn(),
            rt_sigpending => self.sigpending(a),
            rt_sigsuspend => self.sigsuspend(a),
            rt_sigtimedwait => self.sigtimedwait(a, b, c),
            sigaltstack => self.sigaltstack(a, b),
            pause => self.sigsuspend(0),
            kill => self.kill(i, j),
            tkill => self.kill_thread(None, a as u32, j),
            tgkill => self.kill_thread(Some(a as u32), b as u32, k),

            // Time and randomness.
            clock_gettime => self.clock_gettime(i, b),
            clock_getres => self.answer_with(b, [0u64, 1]),
            gettimeofday => self.gettimeofday(a, b),
            time => self.time(a),
            nanosleep => self.sleep(libc::CLOCK_MONOTONIC, 0, a, b),
            clock_nanosleep => self.sleep(i, j, c, d),
            setitimer => self.setitimer(i, b, c),
            getitimer => self.setitimer(i, 0, b),
            timer_create => self.timer_create(i, b, c),
            timer_settime if c == 0 => fail(EINVAL),
            timer_settime => self.timer_settime(i, j, c, d),
            timer_gettime => self.timer_settime(i, 0, 0, b),
            timer_getoverrun => self.timer_getoverrun(i),
            timer_delete => self.timer_delete(i),
            alarm => self.alarm(a as u32),
            getrandom => {
                let mut bytes = vec![0; b.min((32 << 20) - 1) as usize];
                self.fill_with_random(&mut bytes);
                self.memory().write_bytes(a, &bytes)?;
                Ok(bytes.len() as u64)
            }

            // Facts about the machine, and settings that make no difference to it.
            uname => self.uname(a),
            sysinfo => self.sysinfo(a),
            prlimit64 => self.prlimit(i, b as u32, c, d),
            getrlimit => self.prlimit(0, a as u32, 0, b),
            setrlimit => self.prlimit(0, a as u32, b, 0),
            getrusage => self.getrusage(i, b),
            times => self.times(a),
            getcpu => {
                let number = self.processor_number();
                self.answer_with(a, number).and_then(|_| self.answer_with(b, 0u32))
            }
            sched_getaffinity => self.sched_getaffinity(i, b, c),
            sched_setaffinity => self.sched_setaffinity(i, b, c),
            sched_getscheduler => self.sched_getscheduler(i),
            sched_setscheduler => self.sched_setscheduler(i, Some(j), c),
            sched_getparam => self.answer_with(b, 0u32),
            sched_setparam => self.sched_setscheduler(i, None, b),
            sched_get_priority_min => priority_bound(i, 1),
            sched_get_priority_max => priority_bound(i, 99),
            getpriority | setpriority => self.nice(i, j, (call == setpriority).then_some(k)),
            ioprio_get | ioprio_set => self.io_priority(i, j, (call == ioprio_set).then_some(k)),

            // Users.
            getuid => Ok(self.ids(OfUser)[0].into()),
            getgid => Ok(self.ids(OfGroup)[0].into()),
            geteuid => Ok(self.user().id.into()),
            getegid => Ok(self.user().group.into()),
            getresuid | getresgid => {
                let ids = self.ids(if call == getresuid { OfUser } else { OfGroup });
                [a, b, c].into_iter().zip(ids).try_fold(0, |_, (at, id)| self.answer_with(at, id))
            }
            setuid => self.set_id(OfUser, a as u32),
            setgid => self.set_id(OfGroup, a as u32),
            setreuid => self.set_two_ids(OfUser, a as u32, b as u32),
            setregid => self.set_two_ids(OfGroup, a as u32, b as u32),
            setresuid => self.set_ids(OfUser, [a as u32, b as u32, c as u32]),
            setresgid => self.set_ids(OfGroup, [a as u32, b as u32, c as u32]),
            capget => self.capget(a, b),
            capset => self.capset(a, b),
            getgroups => self.getgroups(i, b),
            setgroups => self.setgroups(a as u32, b),

            // The C library tries these in every program, so a later failure is not blamed on them.
            clone3 | rseq => fail(ENOSYS),
            // A real Linux 5.10 without NUMA lacks these too.
            futex_waitv | get_mempolicy | set_mempolicy | mbind => fail(ENOSYS),
            splice => Err(Stop::Refused(EINVAL)),
            io_setup | inotify_init | inotify_init1 | perf_event_open | userfaultfd | bpf
            | seccomp | openat2 | pidfd_open => Err(Stop::Refused(ENOSYS)),
            _ => unsupported(""),
        }
    }

    /// Succeeds, with a value written through a pointer that may be null.
    fn answer_with<T: bytemuck::Pod>(&mut self, address: u64, value: T) -> Answer {
        self.memory().write_if_asked(address, value)?;
        Ok(0)
    }
}
