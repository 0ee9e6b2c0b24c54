//! What traces and the guided search learn from system calls.

use super::Running;
use syscalls::x86_64::Sysno;

impl Running<'_> {
    /// Called before each try of a system call.
    #[inline]
    pub(super) fn observe_call(&mut self, call: Sysno) {
        use Sysno::*;
        // These are rare, and each is a step of some protocol: of recovery, say, or of a checkpoint.
        let is_milestone = matches!(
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
                | clone
                | fork
        );
        if !self.scheduler.is_traced {
            return;
        }
        let is_visible = matches!(
            call,
            write | writev | pwrite64 | pwritev | sendto | sendmsg | openat | close | accept4
        );
        let current = self.current;
        let line = if is_milestone {
            let stack = self.stack(current);
            format!("thread {} calls {} in {}", stack.thread, call.name(), stack.culprit())
        } else if is_visible && self.scheduler.traced != Some(current) && self.threads_started > 1 {
            format!("thread {} runs", self.thread_name(current))
        } else {
            return;
        };
        self.scheduler.traced = Some(current);
        self.machine().trace(line);
    }
}
