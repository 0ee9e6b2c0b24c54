#!/usr/bin/python3
"""A follower of a new ZooKeeper ensemble that loses power never starts again. The argument is `xfs`, `ext4` or `btrfs`."""

import subprocess
import sys
import tempfile
from pathlib import Path

from disks import Disk, run
from kazoo.client import KazooClient

JAVA = ["java", "-cp", "/usr/share/java/zookeeper.jar:/usr/share/java/slf4j-simple.jar"]
COMMAND = [*JAVA, "org.apache.zookeeper.server.quorum.QuorumPeerMain", "zoo.cfg"]
SETTINGS = ["initLimit=10", "syncLimit=5", "admin.enableServer=false", "clientPortAddress=127.0.0.1"]
SETTINGS += [f"server.{it}=127.0.0.1:288{it}:388{it}" for it in range(3)]

run("ip", "link", "set", "lo", "up")
with tempfile.TemporaryDirectory() as scratch:
    disk = Disk(Path(scratch, "disk"), sys.argv[1])
    homes = [disk.path / str(it) for it in range(3)]
    for home in homes:
        home.mkdir()
        (home / "myid").write_text(home.name)
        (home / "zoo.cfg").write_text("\n".join([*SETTINGS, f"dataDir={home}", f"clientPort=218{home.name}"]))
    run("sync", "--file-system", disk.path)
    servers = [subprocess.Popen(COMMAND, cwd=it, stderr=subprocess.DEVNULL) for it in homes]
    client = KazooClient("127.0.0.1:2180", connection_retry={"max_tries": -1, "max_delay": 0.2})
    client.start(timeout=60)
    print("created", client.create("/key"))
    for server in servers:
        server.kill()
        server.wait()
    disk.lose_power()
    servers = [subprocess.Popen(["timeout", "20", *COMMAND], cwd=it, stderr=subprocess.PIPE) for it in homes]
    for server in servers:
        print("refuses to start" if b"No snapshot found, but there are log entries" in server.communicate()[1] else "has its snapshot")
    disk.close()
