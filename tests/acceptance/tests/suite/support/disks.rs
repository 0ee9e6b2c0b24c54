//! Real file systems that misbehave on request.

use super::*;
use std::io::Write;

/// A disk in memory, which can be filled.
pub struct SmallDisk(String);

impl SmallDisk {
    pub fn mount(t: &Case, path: &str, mebibytes: u32) -> SmallDisk {
        fs::create_dir_all(path).unwrap();
        t.run(format!("mount -t tmpfs -o size={mebibytes}m none {path}"));
        SmallDisk(format!("{path}/filler"))
    }

    pub fn fill(&self, leaving: u64) {
        let mut filler = fs::File::options().create(true).append(true).open(&self.0).unwrap();
        while filler.write_all(&[0; 1 << 16]).is_ok() {}
        filler.set_len(filler.metadata().unwrap().len().saturating_sub(leaving)).unwrap();
    }

    pub fn free(&self) {
        fs::remove_file(&self.0).unwrap();
    }
}

/// A disk in memory, whose speed is set by `slow_disk.c`, a library that a node preloads.
pub struct SlowDisk(String);

impl SlowDisk {
    pub fn mount(t: &Case, path: &str) -> SlowDisk {
        SmallDisk::mount(t, path, 128);
        let source = "\"$ROOT/tests/acceptance/tests/suite/support/slow_disk.c\"";
        t.run(format!("cc -shared -fPIC -o {path}.so {source}"));
        let disk = SlowDisk(t.directory.join(path).display().to_string());
        disk.take_blocked_calls();
        disk.sync_in(0);
        disk
    }

    pub fn environment(&self) -> String {
        format!("LD_PRELOAD={0}.so SLOW_DISK_DELAY={0}.delay SLOW_DISK_BLOCKED={0}.blocked", self.0)
    }

    pub fn sync_in(&self, millis: i64) {
        replace_file(&format!("{}.delay", self.0), &millis.to_string());
    }

    /// Until the next `sync_in`, every read, write and sync waits.
    pub fn hang(&self) {
        self.sync_in(-1);
    }

    /// The names of the calls that met a hung disk since this was last asked.
    pub fn take_blocked_calls(&self) -> String {
        let path = format!("{}.blocked", self.0);
        let calls = fs::read_to_string(&path).unwrap_or_default();
        replace_file(&path, "");
        calls
    }
}

/// A reader sees the old content or the new, and never an empty file.
pub fn replace_file(path: &str, content: &str) {
    fs::write(format!("{path}.new"), content).unwrap();
    fs::rename(format!("{path}.new"), path).unwrap();
}

/// An ext4 file system, which can freeze, or lose all that was not synced.
pub struct Ext4Disk<'a>(&'a Case, String);

impl<'a> Ext4Disk<'a> {
    pub fn mount(t: &'a Case, path: &str) -> Ext4Disk<'a> {
        fs::create_dir_all(path).unwrap();
        t.run(format!("mkfs.ext4 -q {path}.image 128M"));
        t.run(format!("mount -o loop {path}.image {path}"));
        Ext4Disk(t, path.into())
    }

    /// Until `thaw`, every write, sync and rename waits.
    pub fn freeze(&self) {
        // A process that waits for a frozen disk cannot be killed, so a failed test must thaw it.
        let mut cleanup = fs::File::options().create(true).append(true).open("cleanup").unwrap();
        writeln!(cleanup, "fsfreeze --unfreeze {} 2>/dev/null", self.1).unwrap();
        self.0.run(format!("fsfreeze --freeze {}", self.1));
    }

    pub fn thaw(&self) {
        self.0.run(format!("fsfreeze --unfreeze {}", self.1));
    }

    pub fn lose_power(&self) {
        self.lose_power_and(|| ());
    }

    /// `kill` is to end the disk's users, which are still running when it fails.
    pub fn lose_power_and(&self, kill: impl FnOnce()) {
        let unsynced = format!("{}/unsynced", self.1);
        fs::write(&unsynced, "lost").unwrap();
        self.remount_unflushed(kill);
        assert_eq!(fs::read(&unsynced).unwrap_or_default(), b"", "the power cut lost nothing");
        let _ = fs::remove_file(unsynced);
    }

    /// The same while a process is using it, which dies of that.
    pub fn lose_power_under(&self, process: Option<Process>) {
        self.remount_unflushed(|| drop(process));
    }

    fn remount_unflushed(&self, kill: impl FnOnce()) {
        let (t, path) = (self.0, &self.1);
        // Without `-f`, this shuts the file system down and flushes nothing. ext4 obeys it too.
        t.run(format!("xfs_io -x -c shutdown {path}"));
        kill();
        // The threads of a killed process hold their files for a little longer.
        wait_until("the disk to be free", 30, || t.start(format!("umount {path}")).wait() == 0);
        t.run(format!("mount -o loop {path}.image {path}"));
    }
}
