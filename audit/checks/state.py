"""The state directory under kill -9, many drivers and a full disk (docs/commands.md)."""

import random
import signal
import time
from pathlib import Path

from disks import FragileDisk, SmallDisk
from trial import descendants, is_alive, promise, together, wait_for


def results(t, campaign, *words, **options):
    """All of a campaign that must not depend on how it was run."""
    report = t.reprise("report", campaign, *words, status=0, **options)
    for found in report["findings"]:
        t.require(Path(found["plan"]).is_file(), f"{found['id']} has no plan")
        t.reprise("replay", found["id"], status=1, **options)
    return {
        "failing": t.reprise("seeds", campaign, *words, status=0, **options)["failing"],
        "findings": sorted(
            (it["property"], it["seeds"], it["shrunk"]) for it in report["findings"]
        ),
        **{it: report[it] for it in ("seeds_checked", "seeds_failed", "stats", "coverage")},
    }


def undisturbed(t, *words):
    hunt = t.reprise("hunt", *words, "--jobs=2", state="undisturbed", status=1)
    return results(t, hunt["campaign"], state="undisturbed")


def same_results(t, got, wanted):
    for name in wanted:
        t.same(name, got[name], wanted[name])


def guided_results_hold(t, got, seen_earlier, **options):
    """A guided hunt does not repeat run for run, so its failures are held against its own past."""
    failing = got["failing"]
    t.require(set(seen_earlier) <= set(failing), "a failure that was listed has been lost")
    t.same("distinct failures", len(set(failing)), len(failing))
    t.same("failures", got["seeds_failed"], len(failing))
    t.same("failures in findings", sum(seeds for _, seeds, _ in got["findings"]), len(failing))
    t.require(all(shrunk for *_, shrunk in got["findings"]), "a finding was not shrunk")
    for failure in random.Random(1).sample(failing, min(len(failing), 20)):
        t.reprise("replay", failure, *t.subjects.build("half-fixed"), status=1, **options)


def killed_again_and_again(t, words):
    is_guided, seen = "--guided" in words, set()
    wanted, dice = None if is_guided else undisturbed(t, *words), random.Random(1)
    hunt, kills, recorded = t.start_reprise("hunt", *words, "--jobs=2"), 0, 0
    wait_for("the campaign", lambda: t.reprise("campaigns")["campaigns"])
    while kills < 30:
        time.sleep(dice.uniform(0, 0.6))
        orphans = descendants(hunt.pid)
        hunt.signal(signal.SIGKILL)
        hunt.wait()
        wait_for("its builds to end", lambda: not any(map(is_alive, orphans)), patience=30)
        report = t.reprise("report", "hunt-1", status=0)
        t.require(report["seeds_checked"] >= recorded, f"fewer than {recorded} seeds are left")
        recorded = report["seeds_checked"]
        seen |= set(t.reprise("seeds", "hunt-1", status=0)["failing"])
        if report["status"] == "finished":
            break
        kills += 1
        hunt = t.start_reprise("hunt", "--resume", "--jobs=2")
    else:
        hunt.answer(1)
    t.require(kills >= 3, f"it was killed only {kills} times")
    if is_guided:
        return guided_results_hold(t, results(t, "hunt-1"), seen)
    t.note(
        f"killed {kills} times; {wanted['seeds_failed']} of {wanted['seeds_checked']} seeds fail"
    )
    same_results(t, results(t, "hunt-1"), wanted)


@promise
def kill_9(t):
    """After `kill -9`, `--resume` counts every seed once, in the statistics too."""
    killed_again_and_again(t, [*t.subjects.build("two"), "--seeds=0..5000"])


@promise
def kill_9_guided(t):
    """In a guided hunt, no failure that was listed is lost, and each is listed once."""
    killed_again_and_again(t, [*t.subjects.build("half-fixed"), "--guided", "--seeds=0..200"])


@promise
def power_cut(t):
    """So it does after a power cut, and what a finished hunt reported is still there."""
    words = [*t.subjects.build("two"), "--seeds=0..3000"]
    wanted, disk = undisturbed(t, *words), FragileDisk(t, t.directory / "state")
    hunt = t.start_reprise("hunt", *words, "--jobs=1")
    for enough in 1, 500, 1000:
        wait_for("results", lambda: t.reprise("report").get("seeds_checked", 0) >= enough)
        t.require(hunt.is_running(), "the hunt ended before the power cut")
        everyone = descendants(hunt.pid)
        hunt.kill_all()
        wait_for("its builds to end", lambda: not any(map(is_alive, everyone)))
        t.require(disk.lose_power(), "the power cut lost nothing")
        t.reprise("report", "hunt-1", status=0)
        hunt = t.start_reprise("hunt", "--resume", "--jobs=1")
    hunt.answer(1)
    t.require(disk.lose_power(), "the power cut lost nothing")
    same_results(t, results(t, "hunt-1"), wanted)


@promise
def many_drivers(t):
    """Any number of drivers may use one state directory at once, from its first moment."""
    words = [*t.subjects.build("common"), "--seeds=0..150"]
    wanted = undisturbed(t, *words)

    def work(_):
        hunt = t.reprise("hunt", *words, "--jobs=1", status=1)
        found = hunt["findings"][0]
        t.reprise("shrink", found["id"], "--jobs=1", status=1)
        t.reprise("findings", status=0)
        same_results(t, results(t, hunt["campaign"]), wanted)
        return hunt["campaign"], found["id"]

    campaigns, findings = zip(*together(work, range(16)))
    t.same("campaigns", len(set(campaigns)), 16)
    t.same("IDs for the one bug", len(set(findings)), 1)

    words = [*t.subjects.build("two"), "--seeds=0..3000"]
    hunt = t.start_reprise("hunt", *words, "--jobs=1", state="shared")
    wait_for("results", lambda: t.reprise("report", state="shared").get("seeds_checked"))
    t.reprise("hunt", "--resume", "hunt-1", state="shared", status=2)
    hunt.signal(signal.SIGKILL)
    hunt.wait()
    rivals = together(
        lambda _: t.reprise("hunt", "--resume", "hunt-1", "--jobs=2", state="shared"), range(6)
    )
    t.require(any(it["exit"] == 1 for it in rivals), "none of six drivers resumed it")
    same_results(t, results(t, "hunt-1", state="shared"), undisturbed(t, *words))


@promise
def full_disk(t):
    """A full disk gives exit status 2 and loses nothing; with room again, the hunt resumes."""
    words = [*t.subjects.build("two"), "--seeds=0..3000"]
    wanted, disk = undisturbed(t, *words), SmallDisk(t, "state", 64)
    disk.fill(leaving=100_000)
    t.reprise("hunt", *words, "--jobs=2", status=2)
    disk.free()
    hunt = t.start_reprise("hunt", *words, "--jobs=1")
    wait_for("results", lambda: t.reprise("report").get("seeds_checked"))
    disk.fill()
    campaign, stops = None, 0
    for room in 0, 4, 16, 40, 64, 100, 200:
        if hunt.answer()["exit"] != 2:
            break
        stops += 1
        disk.free()
        campaign = t.reprise("report", status=0)["campaign"]
        disk.fill(leaving=room << 10)
        hunt = t.start_reprise("hunt", "--resume", campaign, "--jobs=2")
    else:
        if hunt.answer()["exit"] == 2:
            disk.free()
            t.reprise("hunt", "--resume", campaign, "--jobs=2", status=1)
    t.require(stops, "the hunt never met the full disk")
    t.note(f"stopped by the disk {stops} times")
    disk.fill()
    disk.free()
    same_results(t, results(t, campaign), wanted)

    finding = t.reprise("findings")["findings"][0]
    mine = disk.path / "mine.json"
    mine.write_text(Path(finding["plan"]).read_text())
    disk.fill()
    build = ["--build", t.subjects.build("two")[1]]
    t.reprise("shrink", mine, "--out", mine, *build, "--jobs=2", state="undisturbed")
    t.reprise("replay", mine, *build, state="undisturbed", status=1)
    t.reprise("shrink", mine, "--out", disk.path / "new", *build, state="undisturbed", status=2)
    t.reprise("replay", 1, *build, "--trace", disk.path / "trace", state="undisturbed", status=2)
    t.reprise(
        "explain",
        1,
        *build,
        "--html",
        disk.path / "page",
        "--jobs=2",
        state="undisturbed",
        status=2,
    )
