# Faulty workers held every hunt up, while the sound machine idled

**Found by** the outside check of the farm's fixes. The script of fleet-13 also ran out of time now and then.

**How it showed.** Beside six workers that could start no process, a hunt of 8 seeds on one sound machine had no verdict after 100 s. 38dd6d1f took 5 s.

**Cause.** [The fix of fleet-13](fleet-13-faulty-workers-use-up-tries.md) kept a job's wish to avoid the machine whose run it repeats. So only faulty workers suited it, and each that took it began its 30 s of waiting again.

**Fix.** When a worker cannot begin a job, the job stops avoiding that machine if it has already waited, or if as many workers have failed at it as there are other machines.

**What failed.** Our first fix always stopped avoiding it. An outside check then saw 7 of 105 plans repeated on their own machine, beside two other sound ones.

**Rejected.** Keeping the time at which it began to wait. A faulty worker would then get the job back in the exchange in which it reported its failure.

**Cost.** A job may still wait its 30 s, while faulty workers sit out their errors. If several of them share a machine, it may be repeated on its own machine though another is sound. A confirmation names both machines.

**Rerun.** At 6796d50b its script held three times, in 34 to 36 s, and that of fleet-13 twice. None of 24 plans was repeated on its own machine.

**Tests.** `nor_do_they_keep_a_repetition_from_the_only_sound_machine` and the next, in `reprise/farm/tests/database/undone.rs`.
