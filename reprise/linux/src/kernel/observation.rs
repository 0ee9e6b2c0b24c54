//! What traces and the guided search learn from system calls.

use super::{Answer, Running, Stop, machine};
use syscalls::x86_64::Sysno;

/// A call site is so many frames, which reaches past a standard library's wrappers.
const SITE_FRAMES: usize = 10;

impl Running<'_> {
    /// How many effects have been traced, if the trace is to say where the next call was made.
    #[inline]
    pub(super) fn effects_before_call(&mut self) -> Option<usize> {
        self.scheduler.interest.callers.then(|| self.machine().traced_effects())
    }

    #[cold]
    pub(super) fn trace_callers(&mut self, earlier: usize) {
        let kernel = &*self.kernel;
        let callers = || {
            let mut callers = kernel.callers(kernel.current);
            if let Some(outermost) = callers.last_mut().filter(|_| kernel.threads_started > 1) {
                *outermost += &format!(", on thread {}", kernel.thread_name(kernel.current));
            }
            callers
        };
        // The call may have ended the thread.
        if kernel.threads.get(kernel.current).is_some() {
            machine(self.host).trace_callers(earlier, &callers);
        }
    }

    /// A system call with its first arguments, much as `strace` prints it.
    #[cold]
    pub(super) fn describe_call(&self, call: Sysno, arguments: [u64; 6]) -> String {
        use Sysno::*;
        let paths: &[usize] = match call {
            open | creat | stat | lstat | statfs | access | execve | mkdir | rmdir | unlink
            | chdir | readlink | chmod | truncate => &[0],
            openat | newfstatat | statx | faccessat | faccessat2 | mkdirat | unlinkat
            | readlinkat | fchmodat => &[1],
            rename | link | symlink => &[0, 1],
            renameat | renameat2 | linkat => &[1, 3],
            _ => &[],
        };
        let describe = |(place, &word): (usize, &u64)| match word {
            _ if paths.contains(&place)
                && let Ok(path) = self.memory().string(word) =>
            {
                format!("{path:?}")
            }
            0..0x10_0000 | 0xffff_f000..=0xffff_ffff | 0xffff_ffff_ffff_f000.. => {
                (word as i32).to_string()
            }
            _ => format!("{word:#x}"),
        };
        let arguments = Vec::from_iter(arguments[..4].iter().enumerate().map(describe)).join(", ");
        format!("thread {}: {}({arguments})", self.thread_name(self.current), call.name())
    }

    #[cold]
    pub(super) fn trace_call(&mut self, call: String, answer: &Answer) {
        let result = match answer {
            Ok(value @ 0..0x10_0000) => format!("= {value}"),
            Ok(value) => format!("= {value:#x}"),
            Err(Stop::Error(error) | Stop::Refused(error)) => {
                format!("= {}", syscalls::Errno::new(error.0).name().unwrap_or("an error"))
            }
            Err(Stop::Wait(_)) => "waits".into(),
            Err(Stop::NoReturn) => "does not return".into(),
            Err(Stop::Unsupported(_)) => "is unsupported".into(),
        };
        self.machine().trace(format!("{call} {result}"));
    }

    /// Called before the first try of a system call.
    #[inline]
    pub(super) fn observe_call(&mut self, call: Sysno) {
        use Sysno::*;
        let interest = self.scheduler.interest;
        if !interest.trace && !interest.features {
            return;
        }
        self.count_call(call);
        // Each of these is a step of some protocol: of recovery, say, or of a checkpoint.
        let is_rare_call = matches!(
            call,
            fsync
                | fdatasync
                | msync
                | rename
                | renameat
                | renameat2
                | unlink
                | unlinkat
                | link
                | linkat
                | mkdir
                | mkdirat
                | ftruncate
                | connect
                | shutdown
                | clone
                | fork
        );
        let current = self.current;
        if is_rare_call && interest.features {
            // Names, unlike addresses, mean the same in the next build.
            let site = self
                .unwind(current)
                .take(SITE_FRAMES)
                .fold(call as u64, |hash, (_, place, _)| place.function_hash(hash));
            self.machine().reached_call_site(site);
        }
        let is_visible = matches!(
            call,
            write | writev | pwrite64 | pwritev | sendto | sendmsg | openat | close | accept4
        );
        let line = if is_rare_call && interest.trace {
            let stack = self.stack(current);
            format!("thread {} calls {} in {}", stack.thread, call.name(), stack.culprit())
        } else if is_visible
            && interest.trace
            && self.scheduler.traced != Some(current)
            && self.threads_started > 1
        {
            format!("thread {} runs", self.thread_name(current))
        } else {
            return;
        };
        self.scheduler.traced = Some(current);
        self.machine().trace(line);
    }
}
