//! Starting a program: the first one, and `execve`.

use super::programs::Program;
use super::signals::{ProcessSignals, ThreadSignals};
use super::system_info::FIRST_LIMITS;
use super::users::Credentials;
use super::{Answer, GuestProcess, MAIN, Running, Stop, Timer, Wait, unsupported};
use crate::errno::{E2BIG, ENOMEM, Result};
use crate::memory::{AddressSpace, STACK_BYTES, raw_bytes};
use crate::slab::Slab;
use crate::sys::PAGE;
use crate::sys::switch::Registers;
use crate::{Command, Spawn, Stack, Stream};

/// Settings that a program gets unless its command has its own.
const DEFAULT_ENVIRONMENT: [(&str, &str); 2] = [
    // One arena, and few requests to the kernel, since mapping memory is the most expensive part of a run.
    (
        "GLIBC_TUNABLES",
        "glibc.malloc.arena_max=1:glibc.malloc.trim_threshold=0x4000000:glibc.malloc.mmap_threshold=0x400000",
    ),
    ("PATH", "/usr/local/bin:/usr/bin:/bin"),
];

impl Running<'_> {
    /// Starts the node's main process, or a further command beside it.
    pub fn start(&mut self, command: &Command, spawn: Option<Spawn>) {
        let mut environment = command.environment.clone();
        for (name, value) in DEFAULT_ENVIRONMENT {
            environment.entry(name.into()).or_insert_with(|| value.into());
        }
        let environment: Vec<_> =
            environment.iter().map(|(name, value)| format!("{name}={value}")).collect();
        let arguments = [std::slice::from_ref(&command.program), &command.arguments].concat();
        let find = |path: &str| self.find_program(&command.directory, path, arguments.clone());
        let search_path =
            command.environment.get("PATH").filter(|_| !command.program.contains('/'));
        let mut folders = search_path.into_iter().flat_map(|it| it.split(':'));
        let found = folders.find_map(|folder| find(&format!("{folder}/{}", command.program)).ok());
        let found = found.map_or_else(|| find(&command.program), Ok);
        let loaded = found.and_then(|it| Ok((self.load(&command.program, &it, &environment)?, it)));
        let ((memory, registers), program) = match loaded {
            Ok(loaded) => loaded,
            Err(stop) => {
                let reason = match stop {
                    Stop::Error(error) | Stop::Refused(error) => {
                        std::io::Error::from_raw_os_error(error.0).to_string()
                    }
                    Stop::Unsupported(reason) => reason,
                    Stop::Wait(_) | Stop::NoReturn => unreachable!("no thread has started"),
                };
                let call = format!("execve of {}: {reason}", command.program);
                return self.halt_as_unsupported(call, Stack::default());
            }
        };
        let pid = self.next_tid;
        let id = self.kernel.processes.insert(GuestProcess {
            pid,
            parent: spawn.map(|_| MAIN),
            is_orphan: spawn.is_some(),
            parent_thread: None,
            parent_death_signal: 0,
            started_at: self.clock.on(libc::CLOCK_BOOTTIME),
            cpu_time: 0,
            group: pid,
            session: if spawn.is_some() { pid } else { 1 },
            borrower: None,
            memory,
            descriptors: Slab::default(),
            directory: command.directory.clone(),
            program: program.path,
            arguments: program.arguments,
            credentials: Credentials::of(command.user),
            umask: 0o022,
            shared_mappings: Vec::new(),
            usage: Default::default(),
            signals: ProcessSignals::default(),
            alarm: Timer::default(),
            limits: FIRST_LIMITS,
            preferences: Default::default(),
        });
        self.current_process = id;
        self.note_sdk_files(&environment);
        self.open_standard_streams(match spawn {
            Some(Spawn { output: Some(stream), .. }) => [stream; 2],
            _ => [Stream::Stdout, Stream::Stderr],
        });
        match spawn {
            Some(spawn) => _ = self.spawned.insert(id, spawn),
            None => self.inherit_time_waits(),
        }
        self.add_thread(id, registers, file_name(&command.program), ThreadSignals::default());
    }

    /// Lays out a new address space as Linux does, and returns it with its first thread's registers.
    fn load(
        &mut self,
        path: &str,
        Program { executable: program, linker, arguments, .. }: &Program,
        environment: &[String],
    ) -> Result<(AddressSpace, Registers)> {
        let (interpreter, user) = (linker.as_ref(), self.user());
        let mut memory = AddressSpace::new(self.node.index())?;
        self.read_watch.renew();
        let base = memory.load(program, self.patches)?;
        let interpreter_base = interpreter.map(|it| memory.load(it, self.patches)).transpose()?;

        let mut random = [0; 16];
        self.fill_with_random(&mut random);
        let mut top = memory.stack_top() - 16;
        let mut push = |bytes: &[u8]| {
            top -= bytes.len() as u64 + 1;
            if memory.stack_top() - top > STACK_BYTES / 4 {
                return Err(E2BIG);
            }
            memory.write_bytes(top, bytes).map(|()| top)
        };
        let (path, platform, random) = (push(path.as_bytes())?, push(b"x86_64")?, push(&random)?);
        // The strings lie in order, since some programs overwrite them with a title.
        let strings = arguments.iter().chain(environment).rev().map(|it| push(&raw_bytes(it)));
        let mut words = strings.collect::<Result<Vec<u64>>>()?;
        let start_of_last = |count: usize| count.checked_sub(1).map_or(random, |it| words[it]);
        memory.strings = [words.len(), environment.len(), 0].map(start_of_last);
        words.push(arguments.len() as u64);
        words.reverse();
        words.insert(1 + arguments.len(), 0);
        words.push(0);
        // No vDSO is offered, so that the clocks are read through system calls.
        let auxiliary = [
            [libc::AT_PHDR, base + program.program_headers.0],
            [libc::AT_PHENT, 56],
            [libc::AT_PHNUM, program.program_headers.1],
            [libc::AT_PAGESZ, PAGE],
            [libc::AT_BASE, interpreter_base.unwrap_or(0)],
            [libc::AT_ENTRY, base + program.entry],
            [libc::AT_UID, user.id.into()],
            [libc::AT_EUID, user.id.into()],
            [libc::AT_GID, user.group.into()],
            [libc::AT_EGID, user.group.into()],
            [libc::AT_SECURE, 0],
            [libc::AT_CLKTCK, 100],
            [libc::AT_PLATFORM, platform],
            [libc::AT_RANDOM, random],
            [libc::AT_EXECFN, path],
            [libc::AT_NULL, 0],
        ];
        words.extend(auxiliary.as_flattened());
        let stack = (top - 8 * words.len() as u64) & !63;
        memory.write_bytes(stack, bytemuck::cast_slice(&words))?;
        let entry = interpreter
            .zip(interpreter_base)
            .map_or(base + program.entry, |(it, base)| base + it.entry);
        Ok((memory, Registers::at(entry, stack)))
    }

    pub(super) fn execve(&mut self, path: u64, arguments: u64, environment: u64) -> Answer {
        let path = self.memory().string(path)?;
        let (arguments, environment) = (self.strings(arguments)?, self.strings(environment)?);
        let program = self.find_program(&self.process().directory, &path, arguments)?;
        let (memory, registers) = match self.load(&path, &program, &environment) {
            Err(ENOMEM) => return unsupported("too many programs running on one machine"),
            loaded => loaded?,
        };

        (self.refused, self.missed_hint) = (None, None);
        self.note_sdk_files(&environment);
        let (current, id) = (self.current, self.current_process);
        self.write_back_mappings();
        self.return_loan(id);
        let others = self.threads.find_all(|thread| thread.process == id).into_iter();
        others.filter(|&other| other != current).for_each(|other| self.forget_thread(other));
        for descriptor in self.process().descriptors.find_all(|it| it.closes_on_exec) {
            self.close(descriptor as i32)?;
        }
        let process = self.process_mut();
        process.credentials.begin_program();
        process.preferences.remove(&libc::PR_SET_KEEPCAPS);
        process.signals.forget_handlers();
        process.signals.timers.clear();
        (process.memory, process.shared_mappings) = (memory, Vec::new());
        (process.program, process.arguments) = (program.path, program.arguments);
        let (pid, thread) = (process.pid, self.thread());
        (thread.registers, thread.name, thread.tid) = (registers, file_name(&path), pid);
        (thread.clear_on_exit, thread.signals) = (0, thread.signals.inherited());
        thread.robust_list = 0;
        self.wake_all(|wait| wait == Wait::Vfork(id));
        Err(Stop::NoReturn)
    }

    /// Reads a null-terminated array of strings.
    fn strings(&self, array: u64) -> Result<Vec<String>> {
        let mut strings = Vec::new();
        for entry in (array..).step_by(8).take_while(|_| array != 0) {
            match self.memory().read::<u64>(entry)? {
                0 => break,
                address => strings.push(self.memory().string(address)?),
            }
        }
        Ok(strings)
    }
}

fn file_name(path: &str) -> String {
    crate::image::file_name(path).chars().take(15).collect()
}
