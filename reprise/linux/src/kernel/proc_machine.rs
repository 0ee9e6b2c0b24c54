//! `/proc`, and its files about the whole machine.

use super::system_info::{RELEASE, TICK, VERSION};
use super::users::LAST_CAPABILITY;
use super::{Kernel, MEMORY_BYTES, PROCESSORS};
use crate::io::ObjectId;

/// Each file system's source, mount point and type, and the device that `stat` gives for it.
const MOUNTS: [(&str, &str, &str, u32); 3] = [
    ("/dev/sda", "/", "ext4", 1),
    ("proc", "/proc", "proc", 2),
    ("tmpfs", crate::io::MOUNT_POINT, "tmpfs", 3),
];

type Text = fn(&Kernel) -> String;

/// By their paths in `/proc`.
const FILES: &[(&str, Text)] = &[
    ("/cpuinfo", |_| {
        let one = |n| format!("processor\t: {n}\nphysical id\t: 0\ncore id\t\t: {n}\n");
        (0..PROCESSORS).map(|n| format!("{}cpu cores\t: {PROCESSORS}\n\n", one(n))).collect()
    }),
    ("/filesystems", |_| "nodev\ttmpfs\nnodev\tproc\n\text4\n".into()),
    ("/loadavg", |it| {
        format!("0.00 0.00 0.00 1/{} {}\n", it.threads.iter().count(), it.next_tid - 1)
    }),
    ("/meminfo", |_| {
        let (total, free) = (MEMORY_BYTES >> 10, MEMORY_BYTES >> 11);
        format!("MemTotal: {total} kB\nMemFree: {free} kB\nMemAvailable: {free} kB\n")
            + "Buffers: 0 kB\nCached: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\n"
    }),
    ("/mounts", |_| mounts()),
    ("/stat", Kernel::statistics),
    ("/sys/fs/file-max", |_| format!("{}\n", i64::MAX)),
    ("/sys/fs/nr_open", |_| "1048576\n".into()),
    ("/sys/fs/pipe-max-size", |_| "1048576\n".into()),
    ("/sys/kernel/cap_last_cap", |_| format!("{LAST_CAPABILITY}\n")),
    ("/sys/kernel/hostname", |it| format!("{}\n", it.hostname)),
    ("/sys/kernel/ngroups_max", |_| "65536\n".into()),
    ("/sys/kernel/osrelease", |_| format!("{RELEASE}\n")),
    ("/sys/kernel/ostype", |_| "Linux\n".into()),
    ("/sys/kernel/pid_max", |_| "4194304\n".into()),
    ("/sys/kernel/random/boot_id", |it| uuid(&[it.io.boot_id()])),
    ("/sys/kernel/random/uuid", |it| {
        uuid(&[it.listing_seed, it.clock.wall(), it.digest, it.current as u64])
    }),
    ("/sys/net/core/somaxconn", |_| "4096\n".into()),
    ("/sys/net/ipv4/ip_local_port_range", |_| "32768\t60999\n".into()),
    ("/sys/vm/max_map_count", |_| "1048576\n".into()),
    ("/sys/vm/overcommit_memory", |_| "1\n".into()),
    ("/uptime", |it| {
        let ticks = it.clock.on(libc::CLOCK_BOOTTIME) / TICK;
        format!("{0}.{1:02} {0}.{1:02}\n", ticks / 100, ticks % 100)
    }),
    ("/version", |_| format!("Linux version {RELEASE} {VERSION}\n")),
];

pub(crate) enum ProcEntry {
    Directory,
    File(Vec<u8>),
    Link(String),
    /// What one of a process's descriptors refers to.
    Object(ObjectId),
}

/// Whether every Linux has this path, which is not emulated. Those that runtimes and crash handlers
/// only try are left out, since a failure that followed would be put down to them.
pub(crate) fn is_missing_from_proc(path: &str) -> bool {
    const PATHS: &str = "1/cmdline 1/comm 1/environ 1/fd diskstats locks partitions vmstat net/dev net/route \
        net/snmp net/tcp net/udp net/unix sys/fs sys/net/ipv4";
    let rest = path.strip_prefix("/proc/").map(std::path::Path::new);
    rest.is_some_and(|rest| PATHS.split(' ').any(|it| rest.starts_with(it)))
}

pub(super) fn mounts() -> String {
    MOUNTS
        .map(|(source, path, kind, _)| format!("{source} {path} {kind} rw,relatime 0 0\n"))
        .concat()
}

pub(super) fn mount_details() -> String {
    let line = |(source, path, kind, device)| {
        format!("{device} 1 0:{device} / {path} rw,relatime - {kind} {source} rw\n")
    };
    MOUNTS.map(line).concat()
}

fn uuid(seed: &[u64]) -> String {
    let it = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(bytemuck::cast_slice(seed)));
    format!("{}-{}-4{}-8{}-{}\n", &it[..8], &it[8..12], &it[13..16], &it[17..20], &it[20..])
}

/// The names in one of the directories that hold [`FILES`]. Some may be repeated.
fn names_in(directory: &str) -> impl Iterator<Item = &'static str> {
    FILES.iter().filter_map(move |(path, _)| {
        path.strip_prefix(directory)?.strip_prefix('/')?.split('/').next()
    })
}

impl Kernel {
    /// What is at a resolved path, if that lies in `/proc`.
    pub fn proc_entry(&self, path: &str) -> Option<ProcEntry> {
        let path = path.strip_prefix("/proc")?;
        let pid = self.processes.get(self.current_process)?.pid;
        Some(match path {
            "/self" => ProcEntry::Link(pid.to_string()),
            "/thread-self" => {
                ProcEntry::Link(format!("{pid}/task/{}", self.threads.get(self.current)?.tid))
            }
            _ if let Some((_, text)) = FILES.iter().find(|it| it.0 == path) => {
                ProcEntry::File(text(self).into())
            }
            _ if names_in(path).next().is_some() => ProcEntry::Directory,
            _ => self.task_entry(path)?,
        })
    }

    /// The names in a directory, if that lies in `/proc`.
    pub fn proc_names(&self, directory: &str) -> Vec<String> {
        let Some(path) = directory.strip_prefix("/proc") else { return Vec::new() };
        let links = ["self", "thread-self"].into_iter().filter(|_| path.is_empty());
        names_in(path).chain(links).map(String::from).chain(self.task_names(path)).collect()
    }

    fn statistics(&self) -> String {
        let uptime = self.clock.on(libc::CLOCK_BOOTTIME);
        let line = |name: String, count| {
            format!("cpu{name} 0 0 0 {} 0 0 0 0 0 0\n", count * (uptime / TICK))
        };
        format!(
            "{}{}intr 0\nctxt 0\nbtime {}\nprocesses {}\nprocs_running 1\nprocs_blocked 0\n",
            line(" ".into(), PROCESSORS),
            String::from_iter((0..PROCESSORS).map(|it| line(it.to_string(), 1))),
            self.clock.wall().saturating_sub(uptime) / 1_000_000_000,
            self.threads_started,
        )
    }
}
