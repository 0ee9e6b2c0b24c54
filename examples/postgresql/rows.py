#!/usr/bin/python3
"""`add` inserts rows for ever, `read` prints them all, and `promote` makes n1 the primary."""

import random
import sys
import time
from contextlib import closing

import psycopg2
from psycopg2.extensions import cursor as Cursor

PRIMARY = "host=n0,n1 target_session_attrs=read-write"
TIMEOUTS = "connect_timeout=2 tcp_user_timeout=2000 keepalives_idle=1 keepalives_interval=1"


def add(cursor: Cursor) -> None:
    while True:
        key = f"{random.getrandbits(64):x}"
        print(f"history: 1 add rows {key}", flush=True)
        cursor.execute("insert into kv values (%s)", [key])
        print("history: 1 ok", flush=True)
        time.sleep(0.1)


def read(cursor: Cursor) -> None:
    print("history: 1 members rows", flush=True)
    cursor.execute("select k from kv")
    print("history: 1 ok", *(key for (key,) in cursor), flush=True)


def promote(cursor: Cursor) -> None:
    cursor.execute("select pg_promote() where pg_is_in_recovery()")


work, server = {"add": (add, PRIMARY), "read": (read, PRIMARY), "promote": (promote, "host=n1")}[sys.argv[1]]
while True:
    try:
        with closing(psycopg2.connect(f"{server} user=postgres {TIMEOUTS}")) as connection:
            connection.autocommit = True
            work(connection.cursor())
            break
    except psycopg2.Error as error:
        print(f"failed: {error!r}")
        time.sleep(0.3)
