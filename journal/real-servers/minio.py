#!/usr/bin/python3
"""MinIO syncs no directory after a rename. The first argument is `xfs`, `ext4` or `btrfs`.

With `object` after it, a power loss undoes a confirmed PUT. With `format`, it strikes three drives of a new server.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from disks import Disk, run


def ask(method: str, path: str, *options: str) -> str:
    signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "minioadmin:minioadmin", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command = ["curl", "-s", "--noproxy", "*", "-w", " %{http_code}", "-X", method, *signed, *options, f"http://127.0.0.1:9000{path}"]
    return subprocess.run(command, capture_output=True, text=True).stdout


def start(disks: list[Disk]) -> subprocess.Popen[bytes]:
    environment = os.environ | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(disks[0].path.parent)}
    command = ["minio", "server", "--address=127.0.0.1:9000", *(str(it.path) for it in disks)]
    server = subprocess.Popen(command, env=environment)
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline and not ask("GET", "/minio/health/cluster").endswith("200"):
        time.sleep(0.2)
    time.sleep(3)
    return server


run("ip", "link", "set", "lo", "up")
with tempfile.TemporaryDirectory() as scratch:
    disks = [Disk(Path(scratch, f"d{number}"), sys.argv[1]) for number in range(4)]
    server = start(disks)
    print("bucket:", ask("PUT", "/bucket"), "first PUT:", ask("PUT", "/bucket/key", "-d", "first"))
    run("sync", "--file-system", *(it.path for it in (disks if sys.argv[2] == "object" else disks[:1])))
    print("second PUT:", ask("PUT", "/bucket/key", "-d", "second"))
    server.kill()
    server.wait()
    for disk in disks:
        disk.lose_power()
    server = start(disks)
    print("GET after the power loss:", ask("GET", "/bucket/key"))
    server.kill()
    server.wait()
    for disk in disks:
        disk.close()
