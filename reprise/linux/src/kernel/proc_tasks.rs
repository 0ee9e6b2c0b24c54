//! The directories of processes and threads in `/proc`. Paths here start after `/proc`.

use super::proc_machine::{ProcEntry, mount_details, mounts};
use super::system_info::TICK;
use super::users::{Credentials, Ids};
use super::{GuestProcess, Kernel, ProcessId, Thread, Wait};
use crate::memory::STACK_BYTES;

const RESIDENT_PAGES: u64 = 16_384;
const NAMES: &str =
    "cmdline comm cwd environ exe fd limits maps mountinfo mounts root stat statm status task";
/// Each resource's name and unit, by its number.
const LIMITS: &str = "cpu time:seconds,file size:bytes,data size:bytes,stack size:bytes,\
    core file size:bytes,resident set:bytes,processes:processes,open files:files,\
    locked memory:bytes,address space:bytes,file locks:locks,pending signals:signals,\
    msgqueue size:bytes,nice priority:,realtime priority:,realtime timeout:us";

/// A thread, or a process that may have ended.
struct Task<'a> {
    tid: u32,
    pid: u32,
    parent_pid: u32,
    group: u32,
    session: u32,
    started_at: u64,
    name: &'a str,
    state: &'static str,
    credentials: &'a Credentials,
    /// A zombie has none.
    process: Option<ProcessId>,
}

/// Splits a path that starts with a number.
fn numbered(path: &str) -> Option<(u32, &str)> {
    let path = path.strip_prefix('/')?;
    let (number, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
    Some((number.parse().ok()?, rest))
}

impl GuestProcess {
    fn bytes_between(&self, start: u64, end: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.memory.append(start, (end - start) as usize, &mut bytes).map_or(Vec::new(), |()| bytes)
    }

    /// A title that has replaced the arguments may run on into the environment.
    fn command_line(&self) -> Vec<u8> {
        let [start, environment, end] = self.memory.strings;
        let arguments = self.bytes_between(start, environment);
        if arguments.last().is_none_or(|&it| it == 0) {
            return arguments;
        }
        self.bytes_between(start, end).into_iter().take_while(|&it| it != 0).chain([0]).collect()
    }

    fn table_of_limits(&self) -> String {
        let row = |name: &str, [soft, hard]: [String; 2], unit: &str| {
            format!("{name:25} {soft:20} {hard:20} {unit:10}\n")
        };
        let amount = |it: u64| if it == u64::MAX { "unlimited".into() } else { it.to_string() };
        let mut table = row("Limit", ["Soft Limit".into(), "Hard Limit".into()], "Units");
        for ((name, unit), limits) in
            LIMITS.split(',').filter_map(|it| it.split_once(':')).zip(self.limits)
        {
            table += &row(&format!("Max {name}"), limits.map(amount), unit);
        }
        table
    }

    fn entry(&self, path: &str) -> Option<ProcEntry> {
        let file = |text: String| ProcEntry::File(text.into());
        Some(match path {
            "/fd" | "/task" => ProcEntry::Directory,
            "/exe" => ProcEntry::Link(self.program.clone()),
            "/cwd" => ProcEntry::Link(self.directory.clone()),
            "/root" => ProcEntry::Link("/".into()),
            "/cmdline" => ProcEntry::File(self.command_line()),
            "/environ" => {
                ProcEntry::File(self.bytes_between(self.memory.strings[1], self.memory.strings[2]))
            }
            "/limits" => file(self.table_of_limits()),
            // glibc reads this to find the main thread's stack.
            "/maps" => {
                let top = self.memory.stack_top();
                file(format!("{:x}-{top:x} rw-p 00000000 00:00 0 [stack]\n", top - STACK_BYTES))
            }
            "/mounts" => file(mounts()),
            "/mountinfo" => file(mount_details()),
            "/statm" => file(format!("{} {RESIDENT_PAGES} 0 0 0 0 0\n", 2 * RESIDENT_PAGES)),
            _ => {
                let descriptor = path.strip_prefix("/fd/")?.parse().ok()?;
                ProcEntry::Object(self.descriptors.get(descriptor)?.object)
            }
        })
    }
}

impl Kernel {
    /// A process's own threads, without the kernel's workers.
    pub(super) fn threads_of(&self, process: ProcessId) -> impl Iterator<Item = &Thread> {
        let threads = self.threads.iter().map(|(_, it)| &**it);
        threads.filter(move |it| it.process == process && it.work.is_none())
    }

    /// Its main thread, or the oldest if that has ended.
    pub(super) fn first_thread_of(&self, process: ProcessId) -> Option<&Thread> {
        self.threads_of(process).min_by_key(|it| it.ordinal)
    }

    fn task(&self, tid: u32) -> Option<Task<'_>> {
        if let Some(it) = self.zombies.iter().find(|it| it.pid == tid) {
            return Some(Task {
                tid,
                pid: tid,
                parent_pid: self.processes[it.parent].pid,
                group: it.group,
                session: it.session,
                started_at: it.started_at,
                name: &it.name,
                state: "Z (zombie)",
                credentials: &it.credentials,
                process: None,
            });
        }
        let thread = match self.processes.iter().find(|(_, it)| it.pid == tid) {
            Some((id, _)) => self.first_thread_of(id)?,
            None => self.threads.iter().find(|(_, it)| it.tid == tid)?.1,
        };
        let it = &self.processes[thread.process];
        let state = match thread.wait {
            None | Some(Wait::Descheduled) => "R (running)",
            Some(Wait::Sync | Wait::Vfork(_)) => "D (disk sleep)",
            Some(_) => "S (sleeping)",
        };
        Some(Task {
            tid,
            pid: it.pid,
            parent_pid: self.parent_pid(it),
            group: it.group,
            session: it.session,
            started_at: it.started_at,
            name: &thread.name,
            state,
            credentials: &it.credentials,
            process: Some(thread.process),
        })
    }

    /// The task in whose directory a path lies, and the rest of that path.
    fn task_at<'a>(&self, path: &'a str) -> Option<(Task<'_>, &'a str)> {
        let (number, rest) = numbered(path)?;
        let outer = self.task(number)?;
        match rest.strip_prefix("/task").and_then(numbered) {
            Some((_, "/task")) => None,
            Some((tid, rest)) => Some((self.task(tid).filter(|it| it.pid == outer.pid)?, rest)),
            None => Some((outer, rest)),
        }
    }

    pub(super) fn task_entry(&self, path: &str) -> Option<ProcEntry> {
        let (task, rest) = self.task_at(path)?;
        let Task { tid, pid, parent_pid, group, session, name, state, .. } = task;
        let threads = || task.process.map_or(1, |it| self.threads_of(it).count());
        let text = match rest {
            "" => return Some(ProcEntry::Directory),
            "/comm" => format!("{name}\n"),
            "/cmdline" if task.process.is_none() => String::new(),
            "/stat" => format!(
                "{tid} ({name}) {state:.1} {parent_pid} {group} {session} 0 -1 0 0 0 0 0 {} 0 0 0 \
                 20 0 {} 0 {} {} {RESIDENT_PAGES}{}\n",
                task.process.map_or(0, |it| self.processes[it].cpu_time / TICK),
                threads(),
                task.started_at / TICK,
                RESIDENT_PAGES << 13,
                " 0".repeat(28),
            ),
            "/status" => {
                let [users, groups] = [Ids::OfUser, Ids::OfGroup].map(|which| {
                    let [real, effective, saved] = task.credentials.ids(which);
                    format!("{real}\t{effective}\t{saved}\t{effective}")
                });
                format!(
                    "Name:\t{name}\nState:\t{state}\nTgid:\t{pid}\nPid:\t{tid}\nPPid:\t{parent_pid}\n\
                     TracerPid:\t0\nUid:\t{users}\nGid:\t{groups}\nVmRSS:\t{} kB\nThreads:\t{}\n",
                    RESIDENT_PAGES * 4,
                    threads(),
                )
            }
            _ => return self.processes[task.process?].entry(rest),
        };
        Some(ProcEntry::File(text.into()))
    }

    pub(super) fn task_names(&self, directory: &str) -> Vec<String> {
        match self.task_at(directory).map(|(task, rest)| (task.process, rest)) {
            None if directory.is_empty() => {
                let living = self.processes.iter().map(|(_, it)| it.pid);
                living
                    .chain(self.zombies.iter().map(|it| it.pid))
                    .map(|it| it.to_string())
                    .collect()
            }
            Some((_, "")) => {
                let exists =
                    |name: &&str| self.task_entry(&format!("{directory}/{name}")).is_some();
                NAMES.split(' ').filter(exists).map(String::from).collect()
            }
            Some((Some(id), "/task")) => self.threads_of(id).map(|it| it.tid.to_string()).collect(),
            Some((Some(id), "/fd")) => {
                self.processes[id].descriptors.iter().map(|it| it.0.to_string()).collect()
            }
            _ => Vec::new(),
        }
    }
}
