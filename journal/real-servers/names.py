#!/usr/bin/python3
"""Does a rename that nobody synced survive, once a new file elsewhere has been synced?"""

import os
import tempfile
from pathlib import Path

from disks import Disk, run

for kind in ["ext4", "xfs", "btrfs"]:
    with tempfile.TemporaryDirectory() as scratch:
        disk = Disk(Path(scratch, "disk"), kind)
        (disk.path / "other").mkdir()
        (disk.path / "old").write_text("data")
        run("sync", "--file-system", disk.path)
        (disk.path / "old").rename(disk.path / "new")
        with open(disk.path / "other/file", "wb", buffering=0) as file:
            file.write(b"data")
            os.fdatasync(file.fileno())
        disk.lose_power()
        print(kind, sorted(it.name for it in disk.path.rglob("*")))
        disk.close()
