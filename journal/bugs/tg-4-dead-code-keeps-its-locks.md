# tg-4: code after `Host::exit` leaves a static locked, poisoned or borrowed (open)

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** A correct server had `unreachable!()` or `process::exit` after `host.exit`, under a static `Mutex` or a thread-local `RefCell`. Its next life failed.

**Cause.** Static variables outlive a simulated process. Unwinding poisons a lock, and jumping out of `process::exit` skips its guard.

**Why it is open.** No new fix was tried. Unwinding from `Host::exit` [had failed before](replay-7-dead-code-is-blamed.md). A fix needs static variables for each node, apart from the simulator's own.

**Test.** `known_issue_a_panic_after_exit_leaves_a_static_lock_usable` in `reprise/sim/tests/sim/real_host.rs`.
