# Dropping is safe, and was wrong three times

**The guess.** Every message may be lost anyway, so the first version of the store dropped whatever
it could not use at once: early appends, requests beyond the window, probe answers from an older
round. Resending would cover it, and the protocol stayed short.

**How we knew.** The first 1,000 seeds found no lost write or stale read, but four failures of
liveness, and a run of 3,000 one more. All were in the calm, with no fault active. The shrinker took
one from 40 faults to none: reordering and a burst were enough. `docs/bugs-found.md` lists them.

**Options.**

- *Negative acknowledgements.* They shorten the wait, but a reordering network still turns each
  resend into another gap. Not built.
- *Require ordered links.* The real host's TCP gives that between reconnections, so this would only
  have hidden the case from the simulator. Not built.
- *Hold what cannot be used yet* (chosen). The head's window already bounds a member's early entries,
  and one place for each lane bounds the head's queue. It also removed a half-second stall whenever
  a checkpoint held up a member. Failures went from 4 in 1,000 seeds to 1 in 3,000, and that one had
  another cause.

**A second lesson.** Two more bugs came from treating *an answer* as *progress*: a proposer waiting
on a wiped source, and a duplicate chunk asking for the next. Both now ask whether the copy advanced.

**What the simulator could not see.** A reader found that reads stop for good on links slower than a
tick, which is the same mistake again. Seeds did stall reads that way during faults, but progress is
only demanded in the calm. A check of progress under mild, lasting faults would close that gap.
