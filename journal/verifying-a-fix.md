# Verifying: breed variations on the old build

A shrunk plan has one-message windows and almost no load, so it proves little after an edit. We
planted four bugs, shrank seven of their seeds, and changed the store's tick from 250 to 241 ms.

| Check after that edit | Said "not fixed" |
|---|---|
| Replay the shrunk plan | 3 of 7 |
| The plan and its variations | 7 of 7: six within 64 variations, one within 192 |

A variation has fresh luck, and perhaps wider windows, shifted times, the dropped load back, added
bursts or rotated nodes. Those that catch the old build become parents of later ones, with fresh luck
again, so the test gets sharper without leaning on the old build's exact schedule. Breeding was not
measured against plain variation.

On the clean build no variation of the seven failed. Six were conclusive, the old build failing 26 to
147 times, for 3 to 19 core-seconds. For the seventh, none of 1,024 variations broke the plan's own
property on the old build, and `verify` said that the pass proves little.

Such a pass still exits 0. Calling it a failure would make every good commit look bad to
`git bisect`, and skipping would leave nothing good. Scripts that care read `conclusive`.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A remaining failure is set aside only if it differs from the bug in question, and the old build has it too. A recorded failure
is run past it, by ignoring a violation or by leaving out faults that came after the bug. A crash that cannot be avoided so
could hide a bug that the edit has only delayed, so `verify` names it and is `inconclusive` until it is fixed too. The new build is made
from the old one's package, and a build of another package or system is refused.

If the finding comes from a hunt with `--properties` or `--ignore`, `verify` also compares the two builds on the failures that
those left out. One that has become common counts against the fix, since it may keep runs from reaching the bug.
