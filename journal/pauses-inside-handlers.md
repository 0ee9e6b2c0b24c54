# Pausing a handler that cannot be paused

**Problem.** A lease read is only as safe as the gap between reading the clock and replying, so a
pause must be able to fall between two host calls. But a handler is a plain function call. Once it
has begun it runs to its end, while the world is still at the time when it began. If the power then
fails during the pause, the rest of the handler must never have happened. A blocking sync is the
same problem in small.

**Options.** Only the last was built, so there are no timings.

1. *Run each node on its own stack.* Exact, but it needs threads or `unsafe`, and a switch for each
   of some 300,000 events in a run.
2. *Run the event loop from inside the paused call.* Two overlapping pauses would have to end in
   the reverse order of their starts, and a disk handle cannot reach the world at all.
3. *Record the later effects, and take them back on a kill.* This works for sends, and for the disk
   at the price of a copy at every blocking sync. It cannot work for `announce!`, whose fact is
   borrowed and has already been shown to the checks.
4. *Settle at the pause whether the process will survive it.* If the plan holds a timed crash or
   power loss for that node before it wakes, the handler is cut off there. Otherwise it runs on with
   its clock ahead of the world's, its sends leave at that later time, and any kill that could not
   be foreseen, one that depends on a role or a probe, waits until then.

**Choice.** Option 4 (`world/machine.rs`). Every run that it gives is one that could really happen,
and little is lost: to everyone else, "paused, then killed" looks like "cut off at the same call",
which is injected anyway. The price is that checks can hear an announcement before the world has
reached its time, and that such a kill comes later than its plan entry says.

**A wrong guess.** A pause between two disk calls was first left for the next host call to apply,
on the argument that nobody could tell. The test `what_a_paused_handler_would_have_done_dies_with_it`
could: the write and the sync after the pause reached the disk, and survived a power loss that came
before the node woke. The drive is now told in advance of any pause from which the process will not wake.

**After a cut** the handler runs on against a copy of the disk, so that it reads back what it
writes and an embedded engine sees no false corruption. A broken invariant is different: the
handler is left by unwinding, since a later panic would turn a named violation into a crash.
