# KT-60: a `spin` had another name on another machine

**Found by** a reading of the project's own records.

**How it showed.** A handler makes a long call that returns just after the limit on work, and then loops for ever. Here the `spin` named the caller, and under QEMU the callee.

**Cause.** The limit went by work, but the search for the loop then ran for a fifth of that in CPU time. The name is that of the innermost call that has not returned by then.

**Fix.** Between its single steps, the search runs from the counting copies too, and ends after a fifth more work. If the whole handler returns meanwhile, the symptom names only the handler, since no loop of the system's is left to name.

**Left.** CPU time is still a backstop, of a minute. And a run that was given up as too slow, which is `unsupported`, still gets its name by time.

**Cost.** A `spin` takes a fifth longer than its count, where the search took one second.

**Test.** `a_spin_has_one_name_on_every_machine_though_its_inner_loop_ends_soon_after_the_limit`.
