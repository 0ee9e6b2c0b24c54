# Reviewing the checks that changed

Many checks and fault tests were removed, replaced or loosened after `355af21`. Their authors cannot judge
whether the checks now ask too much or too little, so an engineer who wrote none of them tested both.

## Do the checks ask too much?

Ten edits in `zoo/harmless/` were written from the documents and the store's source, before reading the checks.
Four more are the timing edits that `355af21` failed within 44 seeds. Two of those had lost their constants, so
`longer-memory-of-delays` and `higher-slow-threshold` change the nearest ones by the same factor.

At `af8afbb`, all 14 passed reference seeds 0 to 999. Each then had 600 core-seconds of guided search from an empty
corpus, which is about 40,000 short runs. **Thirteen passed, and one failed once.** None was replaced, and only the reference profile was tried.

With `acknowledge-at-every-tick`, the search found "the chain changes for no reason". The edit is not the cause: the same plan
fails on the clean store. Heartbeats of two crashed processes arrive six seconds late. Only heartbeats of one process are
compared by age, so each late one is believed, and the chain changes four times. No answer is wrong. The check is also a little
too eager, because it allows for each delaying fault alone, and here several delay one message. Neither is fixed; the bug is listed as [open](bugs/early-bugs.md#open).

## Do they ask too little?

These verdicts come from reading the differences, except where a run is named. The four main promises are checked as strictly as before.

| Change | Verdict |
|---|---|
| The checks that copied the store were deleted. | Three of them also guarded documented settings: `chunk_bytes` for entries, `join_lag_entries`, and not giving up before `request_timeout_ms`. **Restored** as scenarios in `chainkv/sim/tests/checks/settings.rs`, each with a control that must fail. Hunts still do not check them. |
| The same, for memory during a rebuild | **Weaker.** No check or assertion bounds the unapplied log or a receiver's snapshot buffer. |
| `space.rs` lost its control, with the code that the control used. | It could have passed on a short rebuild. It now **requires 20 checkpoints** during the copy. |
| Heartbeat gap, latency at rest, pinned log | Looser, but each now matches what the documents promise. |
| The recovery deadline follows progress. | Looser on purpose. A slow copy now passes, so two old fixes are [unguarded](bugs/early-bugs.md#bugs-that-have-no-patch). |
| `read.short_lookup` excuses an unanswered command. | **Slightly weaker.** A command sent within 5 s of that site's firing may wait for ever. Later commands are checked. |
| A planned stop turns off two new checks. | It does so for the rest of the run, which is longer than needed. |
| A waiver for crashes in `slow_disks.rs`; longer timeouts in `slow-links` | Both had weakened a test after it failed. `0eecbd9` fixed the store and undid both. That profile still finds an [open bug](bugs/early-bugs.md#open). |
| The load of `cold-read-cut-too-little` was lightened. | **Weakened after it failed** on the clean store. The store has since been [fixed](deadlines-at-the-head.md), and the plan has its heavy load back. |
| The new test of the watchdog used `for (;;) {}`, and now counts. | **Changed after it failed.** An empty loop was reported as `liveness` and not `program_hang`. That has since been [fixed](empty-loops.md), and the test restored. |
| 25 saved plans were deleted or moved, and two rewritten. | None hid a failure: all 27 old plans pass on the store of `0eecbd9`, under their own luck and three others. |
| Killed guided hunts are not compared with undisturbed ones. | They no longer repeat, so they cannot be. Local tests check that no listed failure is lost. **The farm's guided test checks only that counts agree and failures replay.** The smaller seed ranges still outlast the kills, which the tests assert. |
| The Python audit became `tests/acceptance`. | Its tests of power cuts, full, frozen and slow disks, clocks, killed drivers and farms were compared line by line, and keep their faults and assertions. The slow-disk expectations follow the new promise. The dropped tests have counterparts. Tests of commands, bad input, replay and access were compared only by name. |
| Timeouts in that suite | Some are longer, but they only end a test that hangs. |
| The database's six hang tests | They still exist, and CI ran them neither before nor now. |
| A leak's name may be in the symptom or the summary. | Looser, but the finding still has to name it. |
| The audit's traffic mixes reads and writes. | Reads behind a write skip the lease, but the audit still has clients that only read. |
| Two endless loops agree if their traces do. | Sound for the trace. The symptom names a sampled function, so **a replay may word it differently**. |
| A wide read is cut down to one key (`42c733a`). | Only the report changes, and never the verdict. |
| A history line with no line break is ignored (`94489a4`). | Sound: the call counts as unanswered, as if the process had died a moment sooner. |
| `verify`, findings, the search's signals, keepalive, Redis's calm, reworded messages | As strict, or the old expectation was wrong. Redis may wait 10 s by design, which a calm of 8 s could not allow. |
