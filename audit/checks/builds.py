"""A build is the source that it was asked for, and its ID says so (docs/determinism.md)."""

import os
import shutil
import time
from pathlib import Path

from subjects import UNSYNCED_RENAME
from trial import promise, together, wait_for


def id_of(build):
    return Path(build[1]).name


@promise
def follow_the_source(t):
    """The same source gives the same ID in any directory; other source never gives a stale one."""
    clean, common = id_of(t.subjects.build("clean")), id_of(t.subjects.build("common"))
    package = t.subjects.package("another place")

    def build(*words):
        return t.reprise("build", *words, cwd=package, status=0, env={"TZ": "Asia/Tokyo"})

    built = build()
    t.same("the ID elsewhere", built["build_id"], clean)
    program = t.start("ldd", built["path"])
    program.wait()
    t.require("=>" not in program.stdout(), f"it is not static: {program.stdout()}")

    file, old, new = UNSYNCED_RENAME
    source = (package / file).read_text()
    (package / file).write_text(source.replace(old, new))
    doomed = t.start_reprise("build", cwd=package)
    wait_for("the compiler", lambda: "Compiling" in doomed.stderr())
    time.sleep(1)
    doomed.kill_all()
    t.same("the ID of the edit, after a killed build", build()["build_id"], common)
    (package / file).write_text("broken")
    t.reprise("hunt", "--seeds=0..1", cwd=package, status=2)
    (package / file).write_text(source)
    t.same("the ID with the edit undone", build()["build_id"], clean)


@promise
def whatever_the_dates(t):
    """A file that is put back with an older date is noticed, so `verify` judges the real source."""
    clean, common = id_of(t.subjects.build("clean")), id_of(t.subjects.build("common"))
    package = t.subjects.package("old dates")
    file, old, new = UNSYNCED_RENAME
    source = (package / file).read_text()

    def put_back(text):
        (package / file).write_text(text)
        os.utime(package / file, (1e9, 1e9))
        return t.reprise("build", cwd=package, status=0)["build_id"]

    hunt = t.reprise("hunt", *t.subjects.build("common"), "--first", "--jobs=2", status=1)
    verify = "verify", hunt["findings"][0]["id"], "--jobs=2"
    t.same("the ID at first", put_back(source), clean)
    t.same("the ID with the bug put back", put_back(source.replace(old, new)), common)
    t.same("fixed, with the bug", t.reprise(*verify, cwd=package, status=1)["fixed"], False)
    t.same("the ID with the fix put back", put_back(source), clean)
    t.same("fixed, with the fix", t.reprise(*verify, cwd=package, status=0)["fixed"], True)


@promise
def whatever_the_input(t):
    """So is an included file, a dependency's source, and what a build script depends on."""
    package = t.subjects.package("old inputs")
    (package / "words").mkdir(exist_ok=True)
    manifest = (package / "Cargo.toml").read_text()
    t.cleanup.callback((package / "Cargo.toml").write_text, manifest)
    profile = (package / "reference.toml").read_text()
    t.cleanup.callback((package / "reference.toml").write_text, profile)
    main, use = (package / "src/main.rs").read_text(), "std::hint::black_box(words::WORDS);"
    files = {
        "Cargo.toml": manifest.replace("[dependencies]", '[dependencies]\nwords.path = "words"'),
        "src/main.rs": main.replace("fn main() {", "fn main() {" + use),
        "words/Cargo.toml": 'package = { name = "words", edition = "2024" }\nlib.path = "lib.rs"',
        "words/build.rs": """fn main() {
            println!("cargo::rerun-if-changed=input");
            println!("cargo::rustc-env=INPUT={}", std::fs::read_to_string("input").unwrap());
        }""",
    }
    inputs = {
        "reference.toml": profile + "# MARK\n",
        "words/lib.rs": 'pub const WORDS: &str = concat!("MARK", env!("INPUT"));',
        "words/input": "MARK",
    }
    marks = {name: f"{name} as it was" for name in inputs}
    for name, text in files.items():
        (package / name).write_text(text)
    for edited in None, *inputs:
        if edited:
            marks[edited] = f"{edited} as it is"
        for name in [edited] if edited else inputs:
            (package / name).write_text(inputs[name].replace("MARK", marks[name]))
            os.utime(package / name, (1e9, 1e9))
        program = Path(t.reprise("build", cwd=package, status=0)["path"]).read_bytes()
        t.same("what the build lacks", [it for it in marks.values() if it.encode() not in program], [])


@promise
def patches_leave_the_tree_alone(t):
    """Patches are applied to a copy, each to its own, even by several drivers at once."""
    names = ["common", "half-fixed", "two"]
    wanted = [id_of(t.subjects.build(it)) for it in names]
    package = t.subjects.package()
    before = {it: (it.read_bytes(), os.stat(it).st_mtime_ns) for it in package.glob("src/*")}

    def build(name):
        # One name for all, so that nothing but their contents tells them apart.
        (t.directory / name).mkdir()
        patch = shutil.copy(t.subjects.patch(name), t.directory / name / "bug.patch")
        return t.reprise("build", "--patch", patch, cwd=package, status=0)["build_id"]

    t.same("IDs", together(build, names, at_once=2), wanted)
    t.same("distinct IDs", len(set(wanted)), len(names))
    clash = [word for it in names[:2] for word in ("--patch", t.subjects.patch(it))]
    for words in clash, ["--patch", t.file("empty.patch", "")], ["--patch", "missing.patch"]:
        t.reprise("build", *words, cwd=package, status=2)
    t.same("the tree", {it: (it.read_bytes(), os.stat(it).st_mtime_ns) for it in before}, before)
