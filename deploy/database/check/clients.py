"""Writers that remember what they were told, and a comparison of that with what is stored."""

import itertools
import select
import threading
import time

import psycopg2
from psycopg2.extensions import POLL_OK, POLL_READ

from cluster import PASSWORD, wait_for

WRITERS_PER_MEMBER = 3
TIMEOUT_SECONDS = 5


class Session:
    """A connection that gives up on a frozen server."""

    def __init__(self, member):
        self.connection = psycopg2.connect(
            host=member.host, port=member.port, user="farm", password=PASSWORD, dbname="farm",
            sslmode="disable", gssencmode="disable", target_session_attrs="read-write", async_=True)
        self.finish()

    def run(self, statement, *values):
        cursor = self.connection.cursor()
        cursor.execute(statement, values)
        self.finish()
        return cursor

    def finish(self):
        while (state := self.connection.poll()) != POLL_OK:
            socket = select.poll()
            socket.register(self.connection, select.POLLIN if state == POLL_READ else select.POLLOUT)
            if not socket.poll(TIMEOUT_SECONDS * 1000):
                self.connection.close()
                raise psycopg2.OperationalError("no answer")


def accepts_writes(member):
    try:
        Session(member).connection.close()
    except psycopg2.Error:
        return False
    return True


class Clients:
    """Each writer keeps to one member, so a deposed primary is still offered writes."""

    def __init__(self, members):
        self.numbers = itertools.count()
        self.acknowledged = []
        self.stopping = threading.Event()
        self.writers = [threading.Thread(target=self.write, args=[member], daemon=True)
                        for member in members * WRITERS_PER_MEMBER]

    def start(self, primary):
        Session(primary).run("CREATE TABLE writes (number bigint PRIMARY KEY, padding text)")
        for writer in self.writers:
            writer.start()

    def write(self, member):
        while not self.stopping.wait(0.5):
            try:
                session = Session(member)
                while not self.stopping.is_set():
                    number = next(self.numbers)
                    session.run("INSERT INTO writes VALUES (%s, repeat('x', 200))", number)
                    self.acknowledged.append((time.monotonic(), number))
            except psycopg2.Error:
                continue

    def progress(self):
        target = len(self.acknowledged) + 2000
        wait_for("2,000 more commits", lambda: len(self.acknowledged) >= target)

    def stop(self):
        self.stopping.set()
        for writer in filter(threading.Thread.is_alive, self.writers):
            writer.join()

    def lost(self, primary):
        stored = {row[0] for row in Session(primary).run("SELECT number FROM writes")}
        return sum(number not in stored for _, number in self.acknowledged)

    def longest_pause(self):
        times = sorted(at for at, _ in self.acknowledged)
        return max(later - earlier for earlier, later in zip(times, times[1:]))
