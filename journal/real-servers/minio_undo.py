#!/usr/bin/python3
"""Undoing a refused PUT deletes a healthy node's part of the earlier object. One node of four is down, and another starts.

Run it with `unshare --net`, since it gives the loopback device four more addresses.
"""

import os
import subprocess
import tempfile
import time

from disks import run

SIGNED = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "minioadmin:minioadmin", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
scratch = tempfile.TemporaryDirectory()
bystanders_part = f"{scratch.name}/d1/bucket/key/xl.meta"
addresses = [f"10.0.0.{it + 1}:900{it}" for it in range(4)]


def ask(method: str, path: str, *options: str) -> str:
    command = ["curl", "-s", "-m", "3", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "-X", method, *SIGNED, *options]
    return subprocess.run([*command, f"http://{addresses[2]}{path}"], capture_output=True, text=True).stdout


def start(node: int) -> subprocess.Popen[bytes]:
    environment = os.environ | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on", "HOME": scratch.name}
    drives = [f"http://{address}{scratch.name}/d{number}" for number, address in enumerate(addresses)]
    return subprocess.Popen(["minio", "server", f"--address={addresses[node]}", *drives], env=environment, stderr=subprocess.DEVNULL)


run("ip", "link", "set", "lo", "up")
for address in addresses:
    run("ip", "address", "add", address.split(":")[0], "dev", "lo")
servers = [start(it) for it in range(4)]
while ask("PUT", "/bucket/key", "-d", "first") != "200":
    ask("PUT", "/bucket")
    time.sleep(0.5)
time.sleep(5)
for number in range(1, 31):
    servers[0].kill()
    while ask("PUT", "/bucket/key", "-d", "confirmed") != "200":
        time.sleep(0.2)
    servers[3].kill()
    servers[0] = start(0)
    while (put := ask("PUT", "/bucket/key", "-d", "later")) != "200" and os.path.exists(bystanders_part):
        pass
    if put != "200":
        time.sleep(3)
        print(f"round {number}: a PUT gave {put}, and a GET then gave", ask("GET", "/bucket/key"))
        break
    servers[3] = start(3)
for server in servers:
    server.kill()
    server.wait()
