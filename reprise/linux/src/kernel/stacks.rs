//! Describes threads: their call stacks, and what they wait for.

use super::{Kernel, ThreadId, Wait};
use crate::Stack;
use crate::loader::Frame;
use crate::memory::Module;

const FRAMES_MAX: usize = 48;

impl Kernel {
    /// Each frame of a thread's stack, innermost first, as an address in an executable.
    pub fn frames(&self, id: ThreadId) -> impl Iterator<Item = (&Module, u64)> {
        let (registers, memory) =
            (&self.threads[id].registers, &self.processes[self.threads[id].process].memory);
        // A return address is that of the instruction after the call, which may be in another
        // function. The innermost address is exact, so it is adjusted to match.
        let rip = registers.rip.wrapping_add(1);
        let mut next = Some(Frame { rip, rsp: registers.rsp, rbp: registers.rbp });
        std::iter::from_fn(move || {
            let frame = next.take()?;
            let module = memory.module_at(frame.rip.wrapping_sub(1))?;
            let address = module.executable.original_address(frame.rip - 1 - module.base);
            next = module.executable.caller(address, frame, &|at| memory.read(at).ok());
            Some((module, address))
        })
        .take(FRAMES_MAX)
    }

    pub fn thread_name(&self, id: ThreadId) -> String {
        format!("{} ({})", self.threads[id].name, self.threads[id].ordinal)
    }

    pub fn stack(&self, id: ThreadId) -> Stack {
        let frames =
            self.frames(id).map(|(module, address)| module.executable.function_name(address));
        Stack { thread: self.thread_name(id), frames: frames.collect() }
    }

    pub fn describe(&self) -> String {
        let count = |test: fn(Wait) -> bool| {
            self.threads.iter().filter(|(_, thread)| thread.wait.is_some_and(test)).count()
        };
        format!(
            "processes: {}\nthreads: {}\nthreads syncing: {}\nopen descriptors: {}",
            self.processes.iter().count(),
            self.threads.iter().count(),
            count(|wait| wait == Wait::Sync),
            self.processes.iter().map(|(_, it)| it.descriptors.iter().count()).sum::<usize>(),
        )
    }
}
