# A story's kills and pauses struck late

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** In about half of all seeds a crashed node answered the next request, and a restarted one did not.

**Cause.** A timed fault without a crash point may wait for a handler.

**Fix.** Every fault of a story that has no trigger gets a crash point, in the one place where faults begin.

**Cost.** A timed kill in a story is no longer moved into a handler. `when` still aims one there.

**Test.** `a_storys_fault_strikes_before_its_next_step` in `reprise/driver/tests/harness.rs`.
