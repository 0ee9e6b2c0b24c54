//! A machine's file system, and its faults.

use super::*;
use acceptance::support::process::Signal;

/// In microseconds.
pub const FOREVER: i64 = 1_000_000_000_000;

/// How many microseconds each kind of call takes.
#[derive(Default)]
pub struct DiskFault {
    pub read: i64,
    pub write: i64,
    /// Zero is the cluster's usual time.
    pub sync: i64,
    /// The sync that ends a checkpoint.
    pub state_sync: i64,
    /// The `errno` of every call.
    pub error: i64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    Flip,
    Zero,
    Truncate,
    Remove,
}

impl Machine {
    pub(super) fn make_disk(&'static self) {
        let (disk, size) = (&self.disk, self.options.disk_mib);
        fs::create_dir(disk).unwrap();
        sh(match self.options.power_cuts {
            true => format!("mkfs.ext4 -q {disk}.image {size}M; mount -o loop {disk}.image {disk}"),
            false => format!("mount -t tmpfs -o size={size}m disk {disk}"),
        });
        self.set_disk(DiskFault::default());
    }

    pub fn set_disk(&self, DiskFault { read, write, sync, state_sync, error }: DiskFault) {
        let sync = if sync == 0 { self.options.sync_micros } else { sync };
        self.write_control(control::DISK, &[read, write, sync, error]);
        self.write_control(control::STATE_SYNC, &[state_sync]);
    }

    pub fn spoil_disk(&'static self, fault: DiskFault) -> Undo {
        self.set_disk(fault);
        Box::new(|| self.set_disk(DiskFault::default()))
    }

    pub fn sync_in(&'static self, millis: i64) -> Undo {
        self.spoil_disk(DiskFault { sync: 1000 * millis, ..DiskFault::default() })
    }

    pub fn freeze_disk(&'static self) -> Undo {
        let [read, write, sync] = [FOREVER; 3];
        self.spoil_disk(DiskFault { read, write, sync, ..DiskFault::default() })
    }

    pub fn fail_disk(&'static self) -> Undo {
        self.state().may_exit = true;
        self.spoil_disk(DiskFault { error: 5, ..DiskFault::default() })
    }

    /// How many reads have been slowed.
    pub fn slow_reads(&self) -> i64 {
        self.read_control(control::SLOW_READS)
    }

    pub fn used_bytes(&self) -> u64 {
        let usage = rustix::fs::statvfs(&self.disk).unwrap();
        (usage.f_blocks - usage.f_bfree) * usage.f_frsize
    }

    pub fn resize_disk(&self, bytes: u64) -> Result<String, String> {
        try_sh(format!("mount -o remount,size={bytes} {}", self.disk))
    }

    pub fn leave_room(&'static self, bytes: u64) -> Undo {
        self.state().may_exit = true;
        // It may grow meanwhile.
        let shrinks =
            |nth: u64| self.resize_disk(self.used_bytes() + bytes + 4096 * nth * nth).is_ok();
        assert!((0..50).any(shrinks), "the disk cannot be shrunk");
        Box::new(|| drop(self.resize_disk(self.options.disk_mib << 20).unwrap()))
    }

    pub fn fill_disk(&'static self) -> Undo {
        self.leave_room(4096)
    }

    /// Kills it, and deletes its data.
    pub fn wipe(&'static self) {
        self.kill();
        sh(format!("rm -rf {}", self.data));
    }

    /// Copies its data as it is at one instant. That fails if the node restarts meanwhile.
    pub fn save_disk(&'static self) -> Result<String, String> {
        let (resume, Machine { disk, data, .. }) = (self.pause(), self);
        let copy = try_sh(format!(
            "rm -rf {disk}.old; if [ -d {data} ]; then cp -a {data} {disk}.old; else mkdir {disk}.old; fi"
        ));
        resume();
        copy
    }

    /// Kills it, and gives it the data that was saved.
    pub fn roll_back(&'static self) {
        self.wipe();
        sh(format!("cp -a {}.old {}", self.disk, self.data));
    }

    /// Its files that are called `KIND`, or begin with `KIND.NUMBER`, oldest first.
    pub fn files(&self, kind: &str) -> Vec<String> {
        let entries = fs::read_dir(&self.data).into_iter().flatten().flatten();
        let numbered = entries.filter_map(|entry| {
            let name = entry.file_name().into_string().ok().filter(|it| it.starts_with(kind))?;
            Some((name.split('.').nth(1).unwrap_or("0").parse::<u64>().ok()?, name))
        });
        BTreeSet::from_iter(numbered).into_iter().map(|(_, name)| name).collect()
    }

    pub fn damage_any_file(&self) {
        let kinds = ["state", "log", "table"].map(|kind| self.files(kind));
        let kinds = Vec::from_iter(kinds.iter().filter(|names| !names.is_empty()));
        if let Some(names) = fastrand::choice(kinds) {
            use Damage::*;
            self.damage(pick(&[Flip, Flip, Zero, Truncate, Remove]), &pick(names), None);
        }
    }

    pub fn damage(&self, how: Damage, name: &str, at: Option<usize>) {
        self.state().may_exit = true;
        how.strike(&format!("{}/{name}", self.data), at);
    }
}

impl Damage {
    /// Without `at`, it strikes at up to fifty random places.
    pub fn strike(self, path: &str, at: Option<usize>) {
        note(format_args!("{self:?} {path}"));
        let mut bytes = fs::read(path).unwrap();
        let size = bytes.len();
        let count = if at.is_some() { 1 } else { pick(&[1, 5, 50]).min(size) };
        let places = (0..count).map(|_| at.unwrap_or_else(|| fastrand::usize(..size)));
        match self {
            Damage::Remove => return fs::remove_file(path).unwrap(),
            Damage::Truncate => bytes.truncate(at.unwrap_or_else(|| fastrand::usize(..=size))),
            Damage::Flip => places.for_each(|at| bytes[at] ^= 16),
            Damage::Zero => places.for_each(|at| bytes[at..size.min(at + 512)].fill(0)),
        }
        fs::write(path, bytes).unwrap();
    }
}

/// The file systems stop at once, and lose what was not synced.
pub fn cut_power(nodes: &[Node]) {
    let unsynced = |node: &Node| format!("{}/unsynced", node.disk);
    nodes.iter().for_each(|node| fs::write(unsynced(node), "lost").unwrap());
    nodes.iter().for_each(|node| node.signal(Signal::STOP));
    nodes.iter().for_each(|node| drop(node.pause()));
    nodes.iter().for_each(|node| drop(sh(format!("xfs_io -x -c shutdown {}", node.disk))));
    for node in nodes {
        node.kill();
        sh(format!("umount {0}; mount -o loop {0}.image {0}", node.disk));
        assert_eq!(fs::read(unsynced(node)).unwrap_or_default(), b"", "the power cut lost nothing");
        let _ = fs::remove_file(unsynced(node));
    }
}
