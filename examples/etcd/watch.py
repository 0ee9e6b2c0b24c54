#!/usr/bin/python3
"""`publish` changes a key for ever. `watch` follows it, and resumes on any member. Both print their history."""

import json
import random
import sys
import time
from http.client import HTTPException, HTTPResponse
from urllib.request import urlopen

# etcd takes keys and values in base64, and any four or sixteen letters and digits are that.
KEY = "news"
revision = 1


def post(method: str, body: dict[str, object]) -> HTTPResponse:
    return urlopen(f"http://n{random.randrange(3)}:2379/v3/{method}", json.dumps(body).encode(), timeout=1)


def publish() -> None:
    value = f"{random.getrandbits(64):016x}"
    print(f"history: 1 publish {KEY} {value}", flush=True)
    with post("kv/put", {"key": KEY, "value": value}) as reply:
        json.load(reply)
    print("history: 1 ok", flush=True)


def watch() -> None:
    global revision
    with post("watch", {"create_request": {"key": KEY, "start_revision": revision}}) as stream:
        while True:
            print(f"history: 1 poll {KEY} reader", flush=True)
            try:
                changes = [it["kv"] for it in json.loads(stream.readline())["result"].get("events", [])]
            except Exception:
                print("history: 1 fail", flush=True)
                raise
            # The first message only confirms the watch, and does not say that nothing is to come.
            print("history: 1", "ok" if changes else "fail", *(it["value"] for it in changes), flush=True)
            revision = max([revision, *(int(it["mod_revision"]) + 1 for it in changes)])


while True:
    try:
        {"publish": publish, "watch": watch}[sys.argv[1]]()
    except (OSError, HTTPException, ValueError, KeyError) as error:
        print(f"failed: {error!r}")
    time.sleep(0.2)
