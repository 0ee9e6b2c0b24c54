"""A store of text over HTTP, with one file for each key. Its argument names a mistake."""

import json
import os
import socket
import sys
import time

MISTAKE = sys.argv[1]


def load(key: str) -> str | None:
    if MISTAKE == "empty_at_start" and time.monotonic() < STARTED_AT + 0.15:
        return None
    return open(key).read() if os.path.exists(key) else None


def store(key: str, value: str) -> None:
    with open("new", "w") as file:
        file.write(value)
        file.flush()
        os.fsync(file.fileno())
    os.rename("new", key)
    if MISTAKE != "no_sync":
        os.fsync(DIRECTORY)


def answer(method: str, key: str, body: str) -> tuple[int, object]:
    old = load(key)
    if method == "GET":
        return (404, {}) if old is None else (200, {"items": [old]})
    fields = json.loads(body)
    if fields.get("if", old) != old and MISTAKE != "blind_swap":
        return 200, {"swapped": False}
    store(key, fields["value"])
    return 200, {"swapped": True}


DIRECTORY = os.open(".", os.O_RDONLY)
os.fsync(DIRECTORY)
listener = socket.create_server(("", 8080))
print(f"2020-01-01T00:00:00Z \x1b[32mlistening\x1b[0m, {os.getenv('LEVEL', 'quietly')}", flush=True)
STARTED_AT = time.monotonic() if os.listdir() else -1
while True:
    with listener.accept()[0] as connection, connection.makefile() as stream:
        try:
            connection.settimeout(0.2)
            method, path, _ = stream.readline().split()
            headers = dict(line.strip().split(": ") for line in iter(stream.readline, "\n"))
            body = stream.read(int(headers["content-length"]))
            status, fields = answer(method, path.removeprefix("/"), body)
            connection.sendall(f"HTTP/1.0 {status} X\r\n\r\n{json.dumps(fields)}".encode())
        except (OSError, ValueError):
            pass
