"""Real file systems whose power can be cut. Run a script that uses this with `unshare --mount --net`, as root."""

import subprocess
from pathlib import Path


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True)


class Disk:
    """A file system in an image. The image holds only what the kernel has sent to the device."""

    def __init__(self, path: Path, kind: str) -> None:
        self.path, self.image = path, path.with_suffix(".image")
        path.mkdir()
        run("truncate", "--size=1G", self.image)
        run(f"mkfs.{kind}", "-q", self.image)
        run("mount", "-o", "loop", self.image, path)

    def lose_power(self) -> None:
        """Its programs must have been killed first."""
        survivor = self.path.with_suffix(".survivor")
        run("cp", "--sparse=always", self.image, survivor)
        self.close()
        survivor.replace(self.image)
        run("mount", "-o", "loop", self.image, self.path)

    def close(self) -> None:
        run("umount", self.path)
