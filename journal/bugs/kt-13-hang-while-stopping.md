# KT-13: a program that hangs as it stops passes

**Found by** a reading of the project's own records.

**How it showed.** SIGKILL followed after 30 s, with no finding.

**Cause.** Nothing told a hang from a wait for clients.

**Fix.** If it has taken the signal, no timer is set, and all threads wait for futexes, children, pipes or signals, that is a `program_hang`. Otherwise a hunt is incomplete if the program outlasted `kill_after` with no client connected, and stopped in no run. A run goes on until such a stop is decided.

**Rejected.** A finding at each SIGKILL blames a slow stop, and one that waits for a peer that is cut off.

**Left.** A hang in only some stops passes if a timer keeps running or a thread waits on a socket. So does one while a client stays connected.

**Test.** `an_idle_pool_is_no_deadlock_but_one_that_sigterm_does_not_end_is_a_hang`, `a_hunt_in_which_a_program_never_stops_when_asked_fails`. For what is left, `a_hang_in_only_some_stops_is_a_finding_although_a_timer_runs`.

**Later.** [Proof of success](../proof-of-success.md) tells how what was left here was ended.
