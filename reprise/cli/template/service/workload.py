"""Reads and writes keys on the nodes that its arguments name, and prints its history.

Make `read` and `write` call your service. An exception means that the request may or may not have
taken effect, so let every timeout and every doubtful answer raise one.
"""

import http.client
import os
import random
import sys
import threading
import time
from contextlib import closing
from http import HTTPStatus

# Sessions race on these. The next write soon hides a lost one, though, so others are written once.
BUSY_KEYS = ["k0", "k1", "k2", "k3"]
KEPT_KEYS: list[str] = []
SESSIONS = 3


def read(node: str, key: str) -> str | None:
    """Gives the key's value, or None if it has never been written."""
    status, body = send(node, "GET", f"/items/{key}")
    if status == HTTPStatus.NOT_FOUND:
        return None
    check_success(status, body)
    return body.strip()


def write(node: str, key: str, value: str) -> None:
    """Returns only once the service has promised to keep the value."""
    check_success(*send(node, "PUT", f"/items/{key}", value))


def send(node: str, method: str, path: str, body: str | None = None) -> tuple[int, str]:
    with closing(http.client.HTTPConnection(node, timeout=2)) as connection:
        connection.request(method, path, body)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()


def check_success(status: int, body: str) -> None:
    if not HTTPStatus.OK <= status < HTTPStatus.MULTIPLE_CHOICES:
        raise OSError(f"status {status}: {body!r:.200}")


def say(line: str) -> None:
    """Prints a whole line at once, so that those of two sessions never mix."""
    os.write(1, f"{line}\n".encode())


def make_one_call(session: int, node: str) -> None:
    key = random.choice(BUSY_KEYS)
    is_kept = random.choice(["busy", "kept"]) == "kept"
    if random.choice(["read", "write"]) == "read":
        if is_kept and KEPT_KEYS:
            key = random.choice(KEPT_KEYS)
        say(f"history: {session} read {key}")
        say(f"history: {session} ok {read(node, key) or 'nil'}")
    else:
        # No value is written twice, so a read shows which write it saw.
        value = f"{random.getrandbits(64):016x}"
        if is_kept:
            key = f"k{int(value, 16)}"
            KEPT_KEYS.append(key)
        say(f"history: {session} write {key} {value}")
        write(node, key, value)
        say(f"history: {session} ok")


def run_session(session: int, nodes: list[str]) -> None:
    while True:
        # Simulated computing takes almost no time, so this sets the pace.
        time.sleep(random.uniform(0.05, 0.4))
        try:
            make_one_call(session, random.choice(nodes))
        except (OSError, http.client.HTTPException) as error:
            say(f"no answer: {error}")


for number in range(SESSIONS):
    threading.Thread(target=run_session, args=(number, sys.argv[1:])).start()
