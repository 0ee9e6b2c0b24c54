# exec-3: a program that never stops passed with a short `kill_after`

**Found by** the outside check of executables.

**How it showed.** With `kill_after = "1s"` its hunt passed. With the default it exited with 2.

**Cause.** A failed stop needs over 16 looks, and they came at most every 100 ms. And a run waited for a stop only within `recover_within`, so a long `kill_after` passed too.

**Fix.** There are 32 looks whatever the time, and a run waits for SIGKILL.

**Cost.** Up to 32 events for each stop.

**Test.** `that_holds_however_soon_or_late_sigkill_follows`.
