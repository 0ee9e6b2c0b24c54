#!/usr/bin/python3
"""beanstalkd removes a log before it has synced the jobs that it moved out of it. The argument is `xfs` or `ext4`."""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from disks import Disk, run

# It stops just after its first removal.
STRACE = ["strace", "-o", "/dev/null", "-e", "inject=unlink:delay_exit=60s"]


def start(disk: Disk, *wrapper: str) -> tuple[subprocess.Popen[bytes], socket.socket]:
    command = [*wrapper, "beanstalkd", "-l", "127.0.0.1", "-b", str(disk.path), "-s", "8192", "-z", "64", "-f0"]
    server = subprocess.Popen(command, start_new_session=True)
    time.sleep(3)
    return server, socket.create_connection(("127.0.0.1", 11300), timeout=5)


def ask(connection: socket.socket, request: str) -> list[str]:
    connection.sendall(f"{request}\r\n".encode())
    return connection.recv(4096).decode().split()


run("ip", "link", "set", "lo", "up")
with tempfile.TemporaryDirectory() as scratch:
    disk = Disk(Path(scratch, "disk"), sys.argv[1])
    server, connection = start(disk, *STRACE)
    print("the first job:", ask(connection, "put 0 0 9 4\r\nkept"))
    try:
        while True:
            ask(connection, "delete " + ask(connection, "put 0 0 9 4\r\ngone")[1])
    except TimeoutError:
        os.killpg(server.pid, signal.SIGKILL)
    # This commits the journal, as the file system does by itself every few seconds.
    run("sync", disk.path)
    time.sleep(1)
    disk.lose_power()
    server, connection = start(disk)
    print("after the power loss:", ask(connection, "peek 1"))
    server.kill()
    server.wait()
    disk.close()
