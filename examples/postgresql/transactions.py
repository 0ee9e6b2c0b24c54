#!/usr/bin/python3
"""Reads one list and appends to one, in transactions of the given level, and prints its history.

Its choices come from reprise, so a finding shrinks to the transactions that it needs.
"""

import os
import sys
import time
from contextlib import closing

import psycopg2
from psycopg2.extensions import TransactionRollbackError
from psycopg2.extensions import cursor as Cursor

CHOICES = os.open("/dev/choice", os.O_RDONLY)
TIMEOUTS = "connect_timeout=2 tcp_user_timeout=2000 keepalives_idle=1 keepalives_interval=1"


def choose() -> int:
    return int.from_bytes(os.read(CHOICES, 8), "little")


def transact(cursor: Cursor) -> None:
    read, written, value = f"k{choose() % 3}", f"k{choose() % 3}", f"{choose():x}"
    print(f"history: 1 txn read {read} append {written} {value}", flush=True)
    cursor.execute("select coalesce(max(v), 'nil') from kv where k = %s", [read])
    seen = cursor.fetchone()[0]
    time.sleep(0.1)
    cursor.execute("insert into kv values (%s, %s) on conflict (k) do update set v = kv.v || ',' || excluded.v", [written, value])
    cursor.connection.commit()
    print(f"history: 1 ok {seen}", flush=True)


while True:
    try:
        with closing(psycopg2.connect(f"host=n0 user=postgres {TIMEOUTS}")) as connection:
            connection.set_session(isolation_level=sys.argv[1])
            while True:
                try:
                    transact(connection.cursor())
                except TransactionRollbackError:
                    print("history: 1 fail", flush=True)
                    connection.rollback()
    except psycopg2.Error as error:
        print(f"failed: {error!r}")
        time.sleep(0.3)
