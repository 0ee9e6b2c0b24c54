"""The builds that the checks hunt in, and the bugs and leaks that the audit plants in them."""

import difflib
import shutil
import threading
from collections import defaultdict

from trial import ROOT, Abandoned

NODE = "src/node.rs"
UNSYNCED_RENAME = (NODE, "disk.sync()\n", "Ok(())\n")
TICKETS = {
    "clean": [],
    "common": [UNSYNCED_RENAME],
    # The second bug needs a node's ninth life, and breaks another property.
    "two": [
        UNSYNCED_RENAME,
        (NODE, "+ u64::from(self.me.0)", "+ u64::from(self.me.0) + self.boots / 9"),
    ],
    # A fix that covers only the first two blocks, which is all that a shrunk plan uses.
    "half-fixed": [(NODE, "disk.sync()\n", "if number <= 16 { disk.sync() } else { Ok(()) }\n")],
    "answered": [
        (
            "src/system.rs",
            "    type Node = Counter;\n",
            "    type Node = Counter;\n"
            "    const REACHES: reprise::Reaches = reprise::Reaches::Answered;\n",
        )
    ],
    "hostile": [
        (
            "src/main.rs",
            "fn main() {\n",
            'fn main() {\n    let _ = std::fs::write("/tmp/reprise-audit-escape", "");\n',
        )
    ],
}
CHAINKV = {
    "clean": [],
    # The lease is made longer, and the new head's wait is not.
    "long-lease": [
        (
            "chainkv/core/src/protocol/lease.rs",
            "const LEASE: Span = Span::secs(1);",
            "const LEASE: Span = Span::secs(4);",
        )
    ],
    # A high-water mark that outlives a run. It soon settles, and then all processes agree.
    "high-water": [
        (
            "chainkv/core/src/protocol/lease.rs",
            "        self.number += 1;\n",
            """\
        use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
        static HIGHEST: AtomicU64 = AtomicU64::new(0);
        self.number += 1 + u64::from(HIGHEST.fetch_max(self.number.min(50), Relaxed) == 50);
""",
        )
    ],
}


class Subjects:
    """Makes each build once, when a check first asks for it."""

    def __init__(self, trial, packages):
        self.trial, self.packages = trial, packages
        self.made, self.locks = {}, defaultdict(threading.RLock)

    def package(self, name="tickets"):
        """A package from `reprise init`, with the audit's own system laid over it."""
        path = self.packages / name / "tickets"
        with self.locks[path]:
            if path not in self.made:
                if not path.exists():
                    self.trial.reprise("init", path, "--checkout", ROOT, status=0)
                shutil.rmtree(path / "src")
                self.made[path] = shutil.copytree(ROOT / "audit/subject/src", path / "src")
        return path

    def patch(self, name, system="tickets"):
        tree, plants = (ROOT, CHAINKV) if system == "chainkv" else (self.package(), TICKETS)
        with self.locks[system, name]:
            path = self.trial.directory / f"{system}-{name}.patch"
            if not path.exists():
                path.write_text(diff(tree, plants[name]))
        return path

    def build(self, name, system="tickets"):
        """The words that choose this build on a command line."""
        tree = ROOT if system == "chainkv" else self.package()
        with self.locks[system, name == "clean", "compiler"]:
            if (system, name) not in self.made:
                patch = [] if name == "clean" else ["--patch", self.patch(name, system)]
                self.made[system, name] = self.trial.reprise("build", *patch, cwd=tree, status=0)
        return ["--build", self.made[system, name]["path"]]


def diff(tree, edits):
    texts = {file: (tree / file).read_text() for file, _, _ in edits}
    edited = dict(texts)
    for file, old, new in edits:
        if edited[file].count(old) != 1:
            raise Abandoned(f"{file} no longer has {old!r} once; mend audit/subjects.py")
        edited[file] = edited[file].replace(old, new)
    return "".join(
        line
        for file in texts
        for line in difflib.unified_diff(
            texts[file].splitlines(True), edited[file].splitlines(True), f"a/{file}", f"b/{file}"
        )
    )
