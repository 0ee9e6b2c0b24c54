"""Three members on this machine, and the things that can happen to them."""

import contextlib
import ctypes
import os
import pwd
import queue
import shutil
import signal
import subprocess
import threading
import time

import psutil

from supervisor import web
from supervisor.settings import Member

PASSWORD = "only for this check"
DISK_MIB = 1500
CLONE_NEWNET = 0x40000000
PR_SET_CHILD_SUBREAPER = 36
PTRACE_ATTACH = 16
TIMEOUT_SECONDS = 240


def wait_for(what, condition, seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.2)
    return result


class Machine:
    """A member with a disk of its own, which is in memory so that it can be filled."""

    def __init__(self, member, command, directory):
        self.member = member
        self.command = command
        self.disk = directory / member.name
        self.backup = directory / f"{member.name}.old"
        self.log = directory / f"{member.name}.log"
        self.process = None
        # The firewall tells the members apart by their groups.
        self.group = member.port
        self.disk.mkdir(parents=True)
        options = f"size={DISK_MIB}m,uid={pwd.getpwnam('postgres').pw_uid},mode=700"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "none", self.disk], check=True)

    def start(self, **environment):
        secrets = {"FARM_PASSWORD": PASSWORD, "FARM_ADMIN_PASSWORD": PASSWORD, "HOME": str(self.disk)}
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                [*self.command, "--name", self.member.name, "--dir", self.disk], cwd=self.disk,
                user="postgres", group=self.group, extra_groups=[], env=os.environ | secrets | environment,
                stdout=log, stderr=log)

    def processes(self):
        """PostgreSQL is nobody's child, but everything of a member's runs on its disk."""
        # Not `process_iter`: it caches by PID, and so takes a process for a dead one whose PID it got.
        for pid in psutil.pids():
            try:
                process = psutil.Process(pid)
                process.info = process.as_dict(["cwd", "name", "username"])
            except psutil.NoSuchProcess:
                continue
            directory = (process.info["cwd"] or "") + "/"
            if process.info["username"] == "postgres" and directory.startswith(f"{self.disk}/"):
                yield process

    def send(self, number):
        signalled = set()
        while fresh := set(self.processes()) - signalled:
            for process in fresh:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
            signalled |= fresh

    def freeze(self):
        self.send(signal.SIGSTOP)

    def thaw(self):
        self.send(signal.SIGCONT)

    def kill(self):
        self.freeze()
        self.send(signal.SIGKILL)
        wait_for("the processes to end", lambda: not any(self.processes()))
        if self.process:
            self.process.wait()

    def cut_off_from(self, *others):
        """Clients can still reach it."""
        pairs = [pair for other in others for pair in [(self, other), (other, self)]]
        rules = "".join(
            f"meta skgid {sender.group} tcp {end} {to.member.port}-{to.member.port + 4} drop;"
            for sender, to in pairs for end in ("sport", "dport"))
        table = f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
        subprocess.run(["nft", table], check=True)

    def reconnect(self):
        subprocess.run(["nft", "delete table ip cut"], check=True)

    def running(self, name):
        """The processes of one program, oldest first."""
        named = [process for process in self.processes() if process.info["name"] == name]
        return sorted(named, key=lambda process: (process.create_time(), process.pid))

    def kill_only(self, name):
        for process in self.running(name):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()

    def hang_main_thread(self, name):
        """Its other threads run on. Only a tracer can do that, and it must then hear of the end."""
        pid = self.running(name)[0].pid
        attached = queue.Queue()

        def trace():
            attached.put(ctypes.CDLL(None).ptrace(PTRACE_ATTACH, pid, None, None))
            with contextlib.suppress(ChildProcessError):
                while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
                    pass

        threading.Thread(target=trace, daemon=True).start()
        assert attached.get() == 0, f"cannot trace {name}"

    def stall_a_fresh_copy(self):
        """Has it copy the database again, and stops that midway, with the log still streaming."""
        self.kill_only("patroni")
        supervisor = psutil.Process(self.process.pid)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(psutil.NoSuchProcess):
                for fetch in supervisor.children():
                    if fetch.name() == "pg_basebackup" and fetch.children():
                        fetch.suspend()
                        return fetch
        raise AssertionError("timed out waiting for a copy to begin")

    def photograph_disk(self):
        self.freeze()
        subprocess.run(["cp", "-a", self.disk, self.backup], check=True)
        self.thaw()

    def empty_disk(self):
        subprocess.run(["find", self.disk, "-mindepth", "1", "-delete"], check=True)

    def put_back_old_disk(self):
        self.empty_disk()
        subprocess.run(["cp", "-a", f"{self.backup}/.", self.disk], check=True)

    def fill_disk(self):
        with open(self.disk / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(4 << 20))

    def free_disk(self):
        (self.disk / "filler").unlink()

    def dismantle(self):
        self.kill()
        subprocess.run(["umount", "--lazy", self.disk], check=True)
        shutil.rmtree(self.backup, ignore_errors=True)


def assemble(program, directory):
    """Three machines, on a new network to which this process moves."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot make a network; is this root?"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    members = [Member(name, "127.0.0.1", 21000 + 5 * i) for i, name in enumerate("abc")]
    names = ",".join(f"{member.name}={member.postgres}" for member in members)
    return [Machine(member, [program, "--members", names], directory) for member in members]


@contextlib.contextmanager
def nobody_reaps():
    """Orphans that end stay in the process table, as in a container with no init."""
    prctl = ctypes.CDLL(None).prctl
    assert prctl(PR_SET_CHILD_SUBREAPER, 1) == 0
    try:
        yield
    finally:
        prctl(PR_SET_CHILD_SUBREAPER, 0)


def settle(machines):
    """Waits for a primary with two synchronous standbys, and returns them, primary first."""

    def settled():
        for machine in machines:
            if web.ask(machine.member.patroni, "/primary"):
                others = [other for other in machines if other is not machine]
                if all(web.ask(other.member.patroni, "/synchronous") for other in others):
                    return [machine, *others]
        return None

    return wait_for("a primary and two synchronous standbys", settled)
