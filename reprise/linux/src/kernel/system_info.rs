//! Fixed facts about the machine.

use super::time::timeval;
use super::users::LAST_CAPABILITY;
use super::{Answer, Kernel, Stop, fail, unsupported};
use crate::errno::{EINVAL, EPERM};
use crate::io::FILE_BYTES_MAX;
use crate::memory::STACK_BYTES;

/// Runtimes start a worker thread for each processor. Two are enough for races, and cheap.
pub(crate) const PROCESSORS: u64 = 2;
pub(crate) const MEMORY_BYTES: u64 = 8 << 30;
pub(super) const RELEASE: &str = "5.10.0";
/// The hooks for Go know the simulator by this.
pub(super) const VERSION: &str = "#1 SMP reprise";
/// The unit of `times` and of `/proc`, in nanoseconds.
pub(super) const TICK: u64 = 10_000_000;
pub(super) const FIRST_LIMITS: [[u64; 2]; 16] = {
    let mut limits = [[u64::MAX; 2]; 16];
    limits[libc::RLIMIT_STACK as usize] = [STACK_BYTES; 2];
    limits[libc::RLIMIT_NOFILE as usize] = [65_536; 2];
    limits[libc::RLIMIT_CORE as usize][0] = 0;
    limits[libc::RLIMIT_NICE as usize] = [0; 2];
    limits[libc::RLIMIT_RTPRIO as usize] = [0; 2];
    limits
};

impl Kernel {
    pub(super) fn uname(&mut self, out: u64) -> Answer {
        let mut fields = [[0u8; 65]; 6];
        let texts = ["Linux", &self.hostname, RELEASE, VERSION, "x86_64", "(none)"];
        for (field, text) in fields.iter_mut().zip(texts) {
            let length = text.len().min(64);
            field[..length].copy_from_slice(&text.as_bytes()[..length]);
        }
        self.memory().write(out, fields)?;
        Ok(0)
    }

    pub(super) fn sysinfo(&mut self, out: u64) -> Answer {
        let mut info = [0u64; 14];
        (info[0], info[4], info[5]) =
            (self.clock.monotonic / 1_000_000_000, MEMORY_BYTES, MEMORY_BYTES / 2);
        // The number of processes, and the unit of the sizes.
        (info[10], info[13]) = (1, 1);
        self.memory().write(out, info)?;
        Ok(0)
    }

    pub(super) fn prlimit(&mut self, pid: i32, resource: u32, new: u64, old: u64) -> Answer {
        let id = self.process_named(pid)?;
        let earlier = *self.processes[id].limits.get(resource as usize).ok_or(EINVAL)?;
        if new != 0 {
            let [soft, hard]: [u64; 2] = self.memory().read(new)?;
            match resource {
                _ if soft > hard => return fail(EINVAL),
                _ if hard > earlier[1] => return Err(Stop::Refused(EPERM)),
                libc::RLIMIT_FSIZE if soft < FILE_BYTES_MAX => return unsupported("RLIMIT_FSIZE"),
                _ => self.processes[id].limits[resource as usize] = [soft, hard],
            }
        }
        self.memory().write_if_asked(old, earlier)?;
        Ok(0)
    }

    /// A limit that is not enforced, and that the current process may have passed. Each use is
    /// counted generously, so Linux would have let a process go on that passes none.
    pub(super) fn passed_limit(&self) -> Option<&'static str> {
        let passes = |resource: u32, used: &dyn Fn() -> u64| {
            let limit = self.process().limits[resource as usize][0];
            limit != u64::MAX && used() > limit
        };
        let bytes = |with_reserved| self.memory().mapped_bytes(with_reserved);
        // A program may forbid itself any more, and then only a second thread passes the limit.
        let threads = || Some(self.threads.iter().count() as u64).filter(|&it| it > 1).unwrap_or(0);
        if passes(libc::RLIMIT_AS, &|| bytes(true)) {
            Some("RLIMIT_AS")
        } else if passes(libc::RLIMIT_DATA, &|| bytes(false)) {
            Some("RLIMIT_DATA")
        } else if passes(libc::RLIMIT_NPROC, &threads) {
            Some("RLIMIT_NPROC")
        } else {
            let seconds = || self.process().cpu_time.div_ceil(1_000_000_000);
            passes(libc::RLIMIT_CPU, &seconds).then_some("RLIMIT_CPU")
        }
    }

    pub(super) fn getrusage(&mut self, who: i32, out: u64) -> Answer {
        let mut usage = [0u64; 18];
        if who != libc::RUSAGE_CHILDREN {
            let spent = if who == libc::RUSAGE_THREAD {
                self.thread().cpu_time
            } else {
                self.process().cpu_time
            };
            usage[..2].copy_from_slice(&timeval(spent));
            usage[4] = 64 << 10;
        }
        self.memory().write(out, usage)?;
        Ok(0)
    }

    pub(super) fn times(&mut self, out: u64) -> Answer {
        self.memory().write_if_asked(out, [self.process().cpu_time / TICK, 0, 0, 0])?;
        Ok(self.clock.monotonic / TICK)
    }

    pub(super) fn prctl(&mut self, option: i32, argument: u64) -> Answer {
        /// The options that set and get a number which makes no difference here, and its first value.
        const PREFERENCES: [(i32, i32, u64); 5] = [
            (libc::PR_SET_DUMPABLE, libc::PR_GET_DUMPABLE, 1),
            (libc::PR_SET_KEEPCAPS, libc::PR_GET_KEEPCAPS, 0),
            (libc::PR_SET_NO_NEW_PRIVS, libc::PR_GET_NO_NEW_PRIVS, 0),
            (libc::PR_SET_THP_DISABLE, libc::PR_GET_THP_DISABLE, 0),
            (libc::PR_SET_TIMERSLACK, libc::PR_GET_TIMERSLACK, 50_000),
        ];
        const LAST_OPTION: i32 = 58;
        match option {
            libc::PR_SET_NAME => {
                let name = self.memory().string(argument)?;
                self.thread().name = name[..name.floor_char_boundary(15)].into();
            }
            libc::PR_GET_NAME => {
                let (name, mut field) = (self.thread().name.as_bytes(), [0u8; 16]);
                field.iter_mut().take(15).zip(name).for_each(|(to, from)| *to = *from);
                self.memory().write(argument, field)?;
            }
            libc::PR_SET_PDEATHSIG if argument > 64 => return fail(EINVAL),
            libc::PR_SET_PDEATHSIG => self.process_mut().parent_death_signal = argument as i32,
            libc::PR_GET_PDEATHSIG => {
                self.memory().write(argument, self.process().parent_death_signal)?
            }
            libc::PR_SET_CHILD_SUBREAPER if argument != 0 => {
                return unsupported("PR_SET_CHILD_SUBREAPER");
            }
            libc::PR_SET_CHILD_SUBREAPER | libc::PR_SET_PTRACER => {}
            libc::PR_GET_CHILD_SUBREAPER => self.memory().write(argument, 0)?,
            libc::PR_CAPBSET_READ if argument <= LAST_CAPABILITY => return Ok(1),
            libc::PR_CAPBSET_DROP if !self.is_privileged() => return fail(EPERM),
            libc::PR_CAPBSET_DROP if argument <= LAST_CAPABILITY => {}
            libc::PR_CAPBSET_READ
            | libc::PR_CAPBSET_DROP
            | libc::PR_SET_SECCOMP
            | libc::PR_GET_SECCOMP => {
                return fail(EINVAL);
            }
            // The process has no ambient capabilities to ask about or to clear.
            libc::PR_GET_SECUREBITS => {}
            libc::PR_CAP_AMBIENT if argument != libc::PR_CAP_AMBIENT_RAISE as u64 => {}
            _ if PREFERENCES.iter().any(|it| it.0 == option) => {
                self.process_mut().preferences.insert(option, argument);
            }
            _ if let Some((set, _, first)) = PREFERENCES.iter().find(|it| it.1 == option) => {
                return Ok(*self.process().preferences.get(set).unwrap_or(first));
            }
            _ if (1..=LAST_OPTION).contains(&option) => {
                return unsupported(format_args!("option {option}"));
            }
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    pub(super) fn arch_prctl(&mut self, operation: u64, argument: u64) -> Answer {
        match operation {
            0x1002 => self.set_thread_pointer(self.current, argument)?,
            0x1003 => self.memory().write(argument, self.threads[self.current].registers.fs)?,
            0x1001 => return unsupported("ARCH_SET_GS"),
            _ => return fail(EINVAL),
        }
        Ok(0)
    }
}
