"""One check's run: it starts the real programs, records all that they say, and keeps the verdict."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PROGRAMS = ROOT / "target/release"
# Only a program that is stuck takes this long. No check judges speed.
PATIENCE = 400
CHECKS = []


def promise(check):
    """Marks a function as the check of the promise that its first sentence states."""
    CHECKS.append(check)
    return check


class Abandoned(Exception):
    """The check cannot go on, and has failed."""


class Trial:
    def __init__(self, directory, subjects=None):
        self.directory, self.subjects = directory, subjects
        self.cases, self.broken, self.notes = 0, [], []
        self.cleanup, self.lock = contextlib.ExitStack(), threading.Lock()
        directory.mkdir(parents=True)
        self.tape = self.cleanup.enter_context(open(directory / "record.jsonl", "w"))

    def record(self, **fields):
        with self.lock:
            print(json.dumps({"at": time.time(), **fields}, default=repr), file=self.tape)

    def require(self, holds, otherwise):
        with self.lock:
            self.cases += 1
            if not holds:
                self.broken.append(otherwise)
        return holds

    def same(self, what, got, wanted):
        return self.require(got == wanted, f"{what}: got {got!r:.300}, not {wanted!r:.300}")

    def note(self, measurement):
        self.notes.append(measurement)

    def file(self, name, content):
        path = self.directory / name
        path.write_text(content if isinstance(content, str) else json.dumps(content))
        return path

    def start(self, program, *words, **options):
        return Process(self, [program, *map(str, words)], **options)

    def start_reprise(self, *words, state="state", under=(), **options):
        command = [
            *under,
            PROGRAMS / "reprise",
            *words,
            "--json",
            "--state",
            self.directory / state,
        ]
        return self.start(*command, **options)

    def reprise(self, *words, status=None, **options):
        return self.start_reprise(*words, **options).answer(status)


class Process:
    """A program in a process group of its own, which does not outlive the trial."""

    def __init__(self, trial, command, cwd=None, env=None):
        self.trial, self.name = trial, " ".join(Path(it).name or it for it in command)
        with trial.lock:
            logs = trial.directory / "logs"
            logs.mkdir(exist_ok=True)
            stem = logs / str(time.monotonic_ns())
        self.out, self.err = stem.with_suffix(".out"), stem.with_suffix(".err")
        with open(self.out, "w") as out, open(self.err, "w") as err:
            self.child = subprocess.Popen(
                command,
                cwd=cwd or trial.directory,
                env=os.environ | (env or {}),
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                start_new_session=True,
            )
        self.pid = self.child.pid
        trial.record(started=list(map(str, command)), pid=self.pid, logs=stem.name)
        trial.cleanup.callback(self.kill_all)

    def stdout(self):
        return self.out.read_text(errors="replace")

    def stderr(self):
        return self.err.read_text(errors="replace")

    def is_running(self):
        return self.child.poll() is None

    def signal(self, number):
        self.trial.record(signalled=self.pid, signal=number)
        self.child.send_signal(number)

    def kill_all(self):
        if self.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGKILL)
            self.child.wait()

    def wait(self, patience=PATIENCE):
        try:
            status = self.child.wait(patience)
        except subprocess.TimeoutExpired:
            self.kill_all()
            raise Abandoned(f"{self.name}: still running after {patience} s") from None
        self.trial.record(ended=self.pid, status=status)
        return status

    def ready(self):
        """The line of JSON that a server prints once it is serving."""
        wait_for(
            f"{self.name} to be ready",
            lambda: self.stdout().endswith("}\n") or not self.is_running(),
        )
        if not self.is_running():
            raise Abandoned(f"{self.name}: {self.stdout()} {self.stderr()[-300:]}")
        return json.loads(self.stdout().splitlines()[-1])

    def answer(self, status=None, patience=PATIENCE):
        """The JSON of a `reprise` command, held to what they all promise, with `exit` added."""
        code = self.wait(patience)
        said = f"{self.name}: exit status {code}"
        try:
            answer = json.loads(self.stdout()) | {"exit": code}
        except (ValueError, TypeError):
            raise Abandoned(f"{said} and no JSON object; {self.stderr()[-300:]!r}") from None
        self.trial.require(code in (0, 1, 2, 125), said)
        self.trial.require(("error" in answer) == (code >= 2), f"{said}, with {list(answer)}")
        wrong = f"{said}, not {status}; {answer.get('error', '')[:300]}"
        if status is not None and not self.trial.require(code == status, wrong) and code >= 2:
            # With the reason, since a build is made in another trial than the check that needs it.
            raise Abandoned(wrong)
        return answer


def wait_for(what, condition, patience=PATIENCE):
    deadline = time.monotonic() + patience
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Abandoned(f"waited {patience} s for {what}")
        time.sleep(0.05)
    return result


def together(function, items, at_once=None):
    items = list(items)
    with ThreadPoolExecutor(at_once or len(items)) as pool:
        return list(pool.map(function, items))


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    return False


def descendants(pid):
    tasks, children = [], []
    # A process, or one of its threads, may end at any moment.
    with contextlib.suppress(OSError):
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
    for task in tasks:
        with contextlib.suppress(OSError):
            children += map(int, (task / "children").read_text().split())
    return children + [it for child in children for it in descendants(child)]


def send(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)
