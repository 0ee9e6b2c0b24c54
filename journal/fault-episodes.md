# Where a seed puts its faults

**Problem.** Forty faults spread evenly over 600 s lie 15 s apart, and a chain change takes a second
or two. Nearly every fault would meet a cluster at rest, while the bugs worth finding need a second
fault during the reaction to the first. At 25 operations a second, a crash would also rarely meet
an operation in flight.

**Options.** More faults (the store is then down too much to do the seed's work), or the same
number placed better. Only the second was built, and its shares are judgement, not yet tuned by how
fast they find bugs. All are fields of the profile or named constants in `expand/`.

**Choice.** Two faults in three follow the start or the end of an earlier one, often on the same
node. Three in ten wait for a probe, and a follower is armed at its leader's moment, so that it can
catch the probes that only the reaction hits. Bursts begin just before timed faults, and spells of
modest load follow each departure and return.

**Measured**, on the first 60 chainkv seeds and before its profile was tuned: the median plan has 39
entries and 24 bursts. The median seed has 11 crashes, of which 10 meet operations in flight and 3
land inside a handler or job, and 15 chain changes, of which 13 meet operations. Each kind of fault
made a difference in 45% (clogs) to 86% (drift, broken connections) of its entries. The others
waited for a probe that never came, picked a kind of message that was not sent, or were withheld.
