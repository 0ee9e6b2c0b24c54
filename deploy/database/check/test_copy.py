"""How a copy is ranked, on files that PostgreSQL really wrote. It needs root, to become `postgres`."""

import os
import pwd
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from supervisor import copy
from supervisor.settings import Settings

PROGRAMS = Path("/usr/lib/postgresql/15/bin")
ROWS = 20_000


class CopyTest(unittest.TestCase):
    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            os.chown(self.root, pwd.getpwnam(self.user).pw_uid, -1)

    def run_program(self, *command):
        return subprocess.run(command, user=self.user, cwd=self.root, check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def member(self, name):
        self.run_program("mkdir", name)
        return Settings(None, [], "", self.root / name, PROGRAMS, 0, "", "")

    def session(self, member, statement, promote=False):
        """Starts PostgreSQL, runs one statement, and cuts it off."""
        control = [PROGRAMS / "pg_ctl", "-D", member.data, "-t", "600"]
        if promote:
            self.run_program("touch", member.data / "standby.signal")
        self.run_program(*control, "-l", "log", "-o", f"-h '' -k {self.root} -F", "start")
        try:
            if promote:
                self.run_program(*control, "promote")
            return self.run_program(PROGRAMS / "psql", "-h", self.root, "-qAtc", statement, "postgres")
        finally:
            self.run_program(*control, "-m", "immediate", "stop")

    def test_a_timeline_counts_only_once_the_copy_has_reached_its_beginning(self):
        follower, promoted = self.member("follower"), self.member("promoted")
        self.run_program(PROGRAMS / "initdb", "-D", follower.data, "--no-sync", "--auth=trust")
        (follower.data / copy.GENERATION).write_text("7")
        self.session(follower, f"CREATE TABLE t AS SELECT generate_series(1, {ROWS})")
        whole = copy.position(follower)
        self.run_program("cp", "-a", follower.data, promoted.data)
        self.session(promoted, "SELECT 1", promote=True)
        self.assertEqual(copy.position(promoted)[:2], [7, 2])

        # The follower has begun to fetch the new timeline's first file, and lacks its last rows.
        for file in (promoted.data / "pg_wal").glob("00000002*"):
            self.run_program("cp", file, follower.data / "pg_wal")
        first = min((follower.data / "pg_wal").glob("00000002" + "?" * 16))
        os.truncate(first, whole[2] % copy.SEGMENT_BYTES - (256 << 10))
        os.truncate(first, copy.SEGMENT_BYTES)

        self.assertEqual(copy.position(follower), whole)
        copy.begin_generation(follower, 8)
        if self.user:
            shutil.chown(follower.data / copy.GENERATION, self.user)
        self.assertEqual(int(self.session(follower, "SELECT count(*) FROM t", promote=True)), ROWS)
