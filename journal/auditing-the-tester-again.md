# Auditing the tester's new features from outside

The list of symptoms, labels, `verify`'s verdicts, the mixed hunt, the corpus and `--system` were all new. Someone who wrote
none of them drove the release command from scripts, on the Raft example with `reply-before-sync`, on Redis, and on two small C programs.

| Promise | What was tried | Result |
|---|---|---|
| No symptom is hidden | All 30 failures of a hunt were replayed | Each symptom was listed, and the counts add up |
| `minimal`, and exact replay | Each of 11 faults was removed from 5 plans; each plan was traced in two state directories | Each fault is needed, and the traces are equal |
| `verify` | The buggy build; the fixed one; the fixed one without the old build at hand | `not_fixed`, `fixed` and `inconclusive`, with statuses 1, 0 and 3 |
| The corpus costs only time | Damaged, overwritten, deleted during a hunt, unwritable, shared by two hunts | Every hunt finished |
| A killed hunt resumes | Four `kill -9`s | 56 failures, each listed once |
| A program cannot reach the real disk | `..`, `/proc/1/root`, raw and generated system calls, `int 0x80` | Nothing was read or changed |
| A farm loses nothing | Two mixed hunts and 1,000 fixed seeds at once, through 16 `kill -9`s; again after the fix below, through 17 | `farm audit` is sound, and the 271 and 273 failing seeds are those of a local hunt |

**Changed.** An executable's deadlock or endless loop is now explained under a promise of its own. The reference said that `--budget` stops
a hunt, but it stops only the search: a budget of 12 core-seconds cost 63 with five findings to shrink. The README now says that its Redis example has findings.

**Left.**

- "Not reached" names fault kinds that the profile turns off. Only the build knows the whole profile, so a fix must change what
  builds tell the driver and the farm. The page of limits says so instead.
- A misspelt placeholder such as `{nope}` reaches the program unchanged. It has since become an error.
- `int 0x80` is reported as a crash by SIGSYS, where `unsupported` would be right. That has since been fixed, except in generated code.
- If a farm's budget ends before a killed worker's seed is issued again, that seed stays unissued. `farm audit` shows the gap.

**Not tried.** A second machine, PostgreSQL, two bugs with one symptom, the label `gone`, and chainkv.
