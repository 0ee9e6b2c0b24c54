//! Shows gdb a node's program. gdb knows nothing of code that this crate has loaded, and the files
//! may not be on this machine, so it copies each one out of the build and is told its address.

use super::Kernel;
use std::fmt::Write;

impl Kernel {
    /// Makes gdb load the current process's symbols, and stop as the current thread resumes.
    #[cold]
    pub(super) fn stop_in_debugger(&self) {
        let (mut commands, thread) = (String::new(), self.thread_name(self.current));
        let mut say =
            |line: std::fmt::Arguments<'_>| writeln!(commands, "{line}").expect("strings grow");
        for (index, module) in self.memory().modules.iter().enumerate() {
            let name = module
                .executable
                .name
                .replace(|it: char| !it.is_ascii_alphanumeric() && it != '.', "-");
            let (file, bytes) =
                (format!("%s/{index}-{name}"), module.executable.original.as_ptr_range());
            say(format_args!(
                "eval \"dump binary memory {file} {:p} {:p}\", $directory",
                bytes.start, bytes.end
            ));
            say(format_args!("eval \"add-symbol-file {file} -o {:#x}\", $directory", module.base));
        }
        // A stub has no symbols or unwinding tables, so the stop is in the function that it returns to.
        let (rip, frames) = (self.threads[self.current].registers.rip, self.frames(self.current));
        let addresses: Vec<u64> =
            frames.take(2).map(|(module, address)| module.base + address).collect();
        let stop = match addresses[..] {
            [own, caller] if own != rip => caller + 1,
            _ => rip,
        };
        say(format_args!(
            "echo Stopping in {}, as thread {} resumes.\\n",
            self.node,
            thread.escape_default()
        ));
        say(format_args!("tbreak *{stop:#x}"));
        say(format_args!("handle SIGSEGV nostop noprint pass\ncatch signal SIGSEGV"));
        say(format_args!("set language c\ncondition $bpnum *(char *)&REPRISE_LINUX_FAULT_IS_REAL"));
        crate::sys::debugger::stop(&commands);
        self.arena.forget_what_is_in_place();
    }
}
