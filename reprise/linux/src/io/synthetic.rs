//! The files that are not on the simulated disk: the image's, devices, and a little of `/proc`.

use super::Kind;
use crate::Stream;
use crate::errno::Result;
use crate::kernel::{Kernel, MEMORY_BYTES, PROCESSORS};
use crate::loader::Executable;
use crate::memory::STACK_BYTES;
use std::borrow::Cow;
use std::sync::Arc;

/// Each file system's source, mount point and type, and the device that `stat` gives for it.
const MOUNTS: [(&str, &str, &str, u32); 3] = [
    ("/dev/sda", "/", "ext4", 1),
    ("proc", "/proc", "proc", 2),
    ("tmpfs", super::tmpfs::MOUNT_POINT, "tmpfs", 3),
];

pub(super) enum Synthetic {
    File(ReadOnlyFile),
    Device(Kind),
    /// The disk may have the same directory.
    Directory,
}

pub(super) struct ReadOnlyFile {
    pub path: String,
    pub offset: u64,
    bytes: Cow<'static, [u8]>,
    executable: Option<Arc<Executable>>,
}

impl ReadOnlyFile {
    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn read(&mut self, at: Option<u64>, most: usize, bytes: &mut Vec<u8>) {
        let start = at.unwrap_or(self.offset) as usize;
        let rest = self.bytes.get(start..).unwrap_or_default();
        bytes.extend(&rest[..most.min(rest.len())]);
        let header = self.executable.as_ref().and_then(|it| it.header.get(start..));
        bytes.iter_mut().zip(header.unwrap_or_default()).for_each(|(byte, new)| *byte = *new);
        self.offset += if at.is_none() { bytes.len() as u64 } else { 0 };
    }
}

impl Kernel {
    pub(super) fn synthetic(&self, path: &str) -> Option<Synthetic> {
        let file = |bytes, executable| {
            Synthetic::File(ReadOnlyFile { path: path.into(), offset: 0, bytes, executable })
        };
        let own = path
            .strip_prefix("/proc/")
            .and_then(|it| it.strip_prefix(&self.process().pid.to_string()));
        let alias = own.map(|rest| format!("/proc/self{rest}"));
        let path = alias.as_deref().unwrap_or(path);
        if let Some(found) =
            self.image.file(if path == "/proc/self/exe" { &self.process().program } else { path })
        {
            return Some(file(found.bytes.into(), found.executable.clone()));
        }
        Some(match path {
            "/dev/null" | "/dev/stdin" => Synthetic::Device(Kind::Null),
            "/dev/zero" => Synthetic::Device(Kind::Zero),
            "/dev/random" | "/dev/urandom" => Synthetic::Device(Kind::Random),
            "/dev/stdout" => Synthetic::Device(Kind::Output(Stream::Stdout)),
            "/dev/stderr" => Synthetic::Device(Kind::Output(Stream::Stderr)),
            "/dev/antithesis" => Synthetic::Device(Kind::Output(Stream::Sdk)),
            "/dev" | "/proc" | "/proc/self" | "/proc/self/fd" | "/proc/self/task" => {
                Synthetic::Directory
            }
            _ if self.image.list(path).next().is_some() => Synthetic::Directory,
            _ => file(self.kernel_file(path)?.into_bytes().into(), None),
        })
    }

    pub(super) fn synthetic_entries(&self, directory: &str) -> Vec<String> {
        match directory {
            "/proc/self/fd" => {
                self.process().descriptors.iter().map(|(number, _)| number.to_string()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The files of `/proc` and `/sys` that runtimes and servers commonly read.
    fn kernel_file(&self, path: &str) -> Option<String> {
        const RESIDENT_PAGES: u64 = 16_384;
        let (process, kilobytes) = (self.process(), MEMORY_BYTES >> 10);
        let threads =
            || self.threads.iter().filter(|(_, it)| it.process == self.current_process).count();
        Some(match path {
            "/proc/self/cmdline" => process.arguments.iter().map(|it| format!("{it}\0")).collect(),
            "/proc/self/stat" => format!(
                "{0} (program) R 1 {0} {0} 0 -1 0 0 0 0 0 0 0 0 0 20 0 {1} 0 0 {2} {RESIDENT_PAGES}{3}\n",
                process.pid,
                threads(),
                RESIDENT_PAGES << 13,
                " 0".repeat(28),
            ),
            "/proc/self/statm" => format!("{} {RESIDENT_PAGES} 0 0 0 0 0\n", 2 * RESIDENT_PAGES),
            "/proc/self/status" => {
                format!("Name:\tprogram\nPid:\t{}\nVmRSS:\t{} kB\nThreads:\t{}\n", process.pid, RESIDENT_PAGES * 4, threads())
            }
            // glibc reads this to find the main thread's stack.
            "/proc/self/maps" => {
                let top = process.memory.stack_top();
                format!("{:x}-{top:x} rw-p 00000000 00:00 0 [stack]\n", top - STACK_BYTES)
            }
            "/proc/mounts" | "/proc/self/mounts" | "/etc/mtab" => {
                MOUNTS.map(|(source, path, kind, _)| format!("{source} {path} {kind} rw,relatime 0 0\n")).concat()
            }
            "/proc/self/mountinfo" => MOUNTS
                .map(|(source, path, kind, device)| format!("{device} 1 0:{device} / {path} rw,relatime - {kind} {source} rw\n"))
                .concat(),
            "/proc/meminfo" => format!(
                "MemTotal: {kilobytes} kB\nMemFree: {0} kB\nMemAvailable: {0} kB\nBuffers: 0 kB\nCached: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\n",
                kilobytes / 2
            ),
            "/proc/cpuinfo" => (0..PROCESSORS)
                .map(|n| format!("processor\t: {n}\nphysical id\t: 0\ncore id\t\t: {n}\ncpu cores\t: {PROCESSORS}\n\n"))
                .collect(),
            "/proc/sys/kernel/hostname" => format!("{}\n", self.hostname),
            "/proc/sys/net/core/somaxconn" => "4096\n".into(),
            "/proc/sys/vm/overcommit_memory" => "1\n".into(),
            "/sys/devices/system/cpu/online" | "/sys/devices/system/cpu/possible" => format!("0-{}\n", PROCESSORS - 1),
            _ => return None,
        })
    }

    /// The library behind a descriptor, if it is the dynamic linker that maps it. Any other caller
    /// wants the file's own bytes, as a backtrace printer does.
    pub fn library_to_load(&self, descriptor: i32) -> Result<Option<Arc<Executable>>> {
        let Kind::ReadOnly(file) = &self.io.objects[self.object_of(descriptor)?].kind else {
            return Ok(None);
        };
        Ok(file.executable.clone().filter(|_| self.is_called_by_linker()))
    }

    pub fn is_called_by_linker(&self) -> bool {
        let (memory, caller) = (self.memory(), self.frames(self.current).next());
        let linker =
            memory.modules.get(1).filter(|_| memory.modules[0].executable.interpreter.is_some());
        caller.zip(linker).is_some_and(|((caller, _), linker)| caller.base == linker.base)
    }
}
