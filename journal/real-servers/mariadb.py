#!/usr/bin/python3
"""Two ways in which MariaDB never starts again. Both run on a disk whose syncs are slow.

- `shutdown`: it is killed during a shutdown, once it has marked its binary log as closed.
- `checkpoint`: its writes and syncs are traced. Pages that were written before a checkpoint, and that no later sync covers,
  are then torn, as a drive's cache may leave them.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pymysql

PAGE, IN_USE_FLAG = 16384, 21
scratch = tempfile.TemporaryDirectory()
home = Path(scratch.name)
pages, trace, log, pid = home / "db/ibdata1", home / "trace", home / "errors.log", home / "pid"
OPTIONS = ["--no-defaults", f"--datadir={home}/db", "--innodb-log-file-size=4M", "--innodb-buffer-pool-size=8M"]
SERVER = ["/usr/sbin/mariadbd", *OPTIONS, "--user=root", "--skip-networking", "--skip-grant-tables", f"--socket={home}/socket"]
SERVER += [f"--pid-file={pid}", f"--log-error={log}", "--log-bin=binlog", "--innodb-use-native-aio=0"]
STRACE = ["strace", "--seccomp-bpf", "-fy", "-s0", "-o", str(trace), "-e", "trace=pwrite64,fdatasync,fsync"]
SLOW = ["env", f"LD_PRELOAD={home}/slow_sync.so"]


def live(wrapper: list[str], *statements: str, shuts_down: bool = False) -> bool:
    """Starts a server, and kills it. Says whether it served."""
    server = subprocess.Popen([*wrapper, *SERVER], stderr=subprocess.DEVNULL)
    while server.poll() is None:
        try:
            cursor = pymysql.connect(unix_socket=f"{home}/socket", autocommit=True).cursor()
        except pymysql.OperationalError:
            time.sleep(0.1)
            continue
        for statement in statements:
            cursor.execute(statement)
        process = int(pid.read_text())
        if shuts_down:
            os.kill(process, signal.SIGTERM)
            while max(home.glob("db/binlog.0*[0-9]")).read_bytes()[IN_USE_FLAG] & 1:
                time.sleep(0.001)
        else:
            time.sleep(1)
        os.kill(process, signal.SIGKILL)
        server.wait()
        return True
    return False


def unsynced_before_checkpoint() -> set[int]:
    """Only the offsets that were written once, so that the disk's earlier bytes are known."""
    unsynced, synced, checkpointed = set[int](), set[int](), set[int]()
    for line in trace.read_text().splitlines():
        if write := re.search(rf"pwrite64\(.*ibdata1>.*, {PAGE}, (\d+)", line):
            unsynced.add(int(write[1]))
        elif re.search(r"sync\(.*ibdata1>", line):
            synced, unsynced = synced | unsynced, set()
        elif re.search(r"pwrite64\(.*ib_logfile0>.*, \d+, (4096|8192)\b", line):
            checkpointed |= unsynced
    return checkpointed - synced


def tear_unsynced_pages(writes: list[str]) -> None:
    before = pages.read_bytes()
    # New undo pages skip the doublewrite buffer, so two threads then sync the file at once.
    update = "update test.kv set v = repeat(md5(rand()), 125) limit 20"
    live([*STRACE, *SLOW], *writes, update, "set global innodb_max_dirty_pages_pct = 0", "do sleep(2)")
    with pages.open("r+b") as file:
        for offset in unsynced_before_checkpoint():
            print("tearing page", offset // PAGE)
            file.seek(offset)
            file.write(before[offset : offset + PAGE // 2])


subprocess.run(["cc", "-shared", "-fpic", "-o", home / "slow_sync.so", Path(__file__).with_name("slow_sync.c")], check=True)
subprocess.run(["mariadb-install-db", *OPTIONS], check=True, capture_output=True)
live([], "create table test.kv (k int primary key, v text)")
for number in range(1, 41):
    writes = [f"insert into test.kv values ({number * 10 + it}, repeat('x', 4000))" for it in range(10)]
    if sys.argv[1] == "shutdown":
        live(SLOW, *writes, shuts_down=True)
    else:
        tear_unsynced_pages(writes)
    if not live([]):
        sys.exit(f"round {number}: " + next(line for line in log.read_text().splitlines() if "[ERROR]" in line))
print("it survived")
