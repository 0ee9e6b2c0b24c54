"""Real file systems that misbehave on request."""

import contextlib
import fcntl
import os
import struct
import subprocess

from trial import ROOT, wait_for

EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


class SmallDisk:
    """One that can be filled."""

    def __init__(self, t, name, mebibytes):
        self.path = path = t.directory / name
        t.cleanup.callback(subprocess.run, ["umount", "--lazy", path])
        path.mkdir(parents=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "audit", path], check=True
        )

    def fill(self, leaving=0):
        with open(self.path / "ballast", "ab", buffering=0) as ballast:
            with contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(1 << 20))
            ballast.truncate(max(0, ballast.tell() - leaving))

    def free(self):
        (self.path / "ballast").unlink()


class SluggishDisk:
    """One in memory, whose pace is set by a library that a program with `environment` preloads."""

    def __init__(self, t, path):
        SmallDisk(t, path, 128)
        self.t, self.order, self.held = t, path.with_suffix(".order"), path.with_suffix(".held")
        library = path.with_suffix(".so")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "audit/sluggish.c"], check=True)
        self.environment = {
            "LD_PRELOAD": library,
            "SLUGGISH_ORDER": self.order,
            "SLUGGISH_HELD": self.held,
        }
        self.held.touch()
        self.sync_in(0)

    def sync_in(self, millis):
        self.t.record(disk=self.order.parent.name, sync_ms=millis)
        self.t.file("order", str(millis)).replace(self.order)

    @contextlib.contextmanager
    def hung(self):
        """Meanwhile every read, write and sync waits, and is listed in `held`."""
        self.sync_in(-1)
        try:
            yield
        finally:
            self.sync_in(0)


class FragileDisk:
    """A real file system, which can freeze, or lose all that was not synced."""

    def __init__(self, t, path):
        self.path, self.image = path, path.with_suffix(".image")
        path.mkdir()
        subprocess.run(
            ["/usr/sbin/mkfs.ext4", "-q", self.image, "128M"], check=True, capture_output=True
        )
        self.mount()
        t.cleanup.callback(self.image.unlink)
        t.cleanup.callback(subprocess.run, ["umount", "--lazy", path])

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    @contextlib.contextmanager
    def frozen(self):
        """Meanwhile every write, sync and change of a name waits."""
        subprocess.run(["/usr/sbin/fsfreeze", "--freeze", self.path], check=True)
        try:
            yield
        finally:
            subprocess.run(["/usr/sbin/fsfreeze", "--unfreeze", self.path], check=True)

    def lose_power(self):
        """Whether that really lost an unsynced file."""
        (self.path / "unsynced").write_text("lost")
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(folder)
        # The threads of a killed process hold their files for a little longer.
        umount = ["umount", "--quiet", self.path]
        wait_for("the disk to be let go", lambda: not subprocess.run(umount).returncode, 30)
        self.mount()
        is_lost = not (self.path / "unsynced").exists() or not (self.path / "unsynced").read_text()
        (self.path / "unsynced").unlink(missing_ok=True)
        return is_lost
