//! Fixed facts about the machine.

use super::time::timeval;
use super::{Answer, Kernel, fail, unsupported};
use crate::errno::EINVAL;
use crate::memory::STACK_BYTES;

/// Runtimes start a worker thread for each processor. Two are enough for races, and cheap.
pub(crate) const PROCESSORS: u64 = 2;
pub(crate) const MEMORY_BYTES: u64 = 8 << 30;
pub(super) const USER_ID: u64 = 1000;
pub(super) const OPEN_FILES_MAX: u64 = 65_536;

impl Kernel {
    pub(super) fn uname(&mut self, out: u64) -> Answer {
        let mut fields = [[0u8; 65]; 6];
        let texts = ["Linux", &self.hostname, "5.10.0", "#1 SMP reprise", "x86_64", "(none)"];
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

    pub(super) fn prlimit(&mut self, resource: u32, new: u64, old: u64) -> Answer {
        let limits = match resource {
            libc::RLIMIT_STACK => [STACK_BYTES, u64::MAX],
            libc::RLIMIT_NOFILE => [self.process().open_files_limit, OPEN_FILES_MAX],
            libc::RLIMIT_CORE => [0, u64::MAX],
            16.. => return fail(EINVAL),
            _ => [u64::MAX; 2],
        };
        if new != 0 && resource == libc::RLIMIT_FSIZE && self.memory().read::<u64>(new)? != u64::MAX
        {
            return unsupported("RLIMIT_FSIZE");
        }
        if new != 0 && resource == libc::RLIMIT_NOFILE {
            self.process_mut().open_files_limit =
                self.memory().read::<u64>(new)?.min(OPEN_FILES_MAX);
        }
        self.memory().write_if_asked(old, limits)?;
        Ok(0)
    }

    pub(super) fn getrusage(&mut self, out: u64) -> Answer {
        let mut usage = [0u64; 18];
        usage[..2].copy_from_slice(&timeval(self.clock.cpu_time));
        usage[4] = 64 << 10;
        self.memory().write(out, usage)?;
        Ok(0)
    }

    pub(super) fn times(&mut self, out: u64) -> Answer {
        const TICK: u64 = 10_000_000;
        self.memory().write_if_asked(out, [self.clock.cpu_time / TICK, 0, 0, 0])?;
        Ok(self.clock.monotonic / TICK)
    }

    pub(super) fn sched_getaffinity(&mut self, size: u64, out: u64) -> Answer {
        if size < 8 {
            return fail(EINVAL);
        }
        self.memory().write(out, (1u64 << PROCESSORS) - 1)?;
        Ok(8)
    }

    pub(super) fn prctl(&mut self, option: i32, argument: u64) -> Answer {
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
            libc::PR_SET_SECCOMP | libc::PR_GET_SECCOMP | 0x4155_5856 => return fail(EINVAL),
            // The rest tune things that the simulator does not have.
            _ => {}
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
