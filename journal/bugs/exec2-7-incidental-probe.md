# exec2-7: a declaration learnt an incidental probe

**Found by** the second outside check of executables.

**How it showed.** The declared plan crashed before the first snapshot, so the same bug after a later crash was reported.

**Cause.** [Probes were learnt](kt-5-declaration-without-a-probe.md) only from variations that move faults by a few seconds.

**Fix.** Eight more runs have the faults up to 64 s later, 30 times earlier or four times further apart.

**Left.** A probe that is incidental for another reason, such as a setting, is still learnt. Name the probes then.

**Cost.** Eight longer runs for each such declaration in each hunt. If they meet a twin, the declaration loses the probes that tell it apart.

**Test.** `a_probe_that_only_tells_how_early_the_declared_plan_fails_is_not_needed`.
