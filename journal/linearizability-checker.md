# Checking linearizability with hundreds of operations in flight

**Problem.** Every seed's history, about 35,000 operations, must be checked in a few milliseconds.
Bursts at 60,000 a second put hundreds in flight, and a crash in a burst leaves thousands of unknown
outcomes (median 4,505 in the first 400 seeds). A failing run must be decided too, well within 2 s,
with a few operations as evidence.

**Options.**

1. *Search alone* (Wing and Gong, with Lowe's memo), as porcupine-rs does. We met its limit by
   accident. A test gave it 200 real histories of about 250 operations, at 25 a second on skewed
   keys with one outage, and the test file took 148 s. With 20 a second on even keys it took 13 s.
   It was not tried at full size.
2. *Trust the store's log order.* Fast, but a wrong hint would then hide or invent a violation.
3. *Verify the hinted order, and decide by other means only if that fails.* Chosen.

**The fast path.** Each operation's position is its hint, raised to that of everything that must
precede it. The order then respects real time by construction, and only the model can object. A
read whose hint is stale, of a key that had not changed, passes with no search. Median 5 ms a
history on a busy machine.

**When it fails**, search is hopeless at this width, so two cheaper proofs come first.

- Per key, with no search: which write can a read have got its value from, and do two writes'
  reigns overlap? With unique values this settles registers at any concurrency. In the tests it
  proves a stale read among 400 operations in flight, with no hints and a budget of zero.
- A window that opens at an operation which settles all of a group's keys, so that earlier bursts
  need not be ruled out.

Counters and transfers with unknown outcomes are subset-sum, and remain hard. With bugs put in by
hand and the other checks switched off, 60 seeds each:

| Bug | Proved | Undecided | Slowest check |
|---|---|---|---|
| Timed-out writes reported as refused | 31 | 7 | 0.22 s |
| One stored value in 3,000 dropped | 32 | 14 | 0.31 s |
| Retries executed again | 52 | 8 | 0.42 s |

Undecided is reported as a violation with the same symptom as a proof. A symptom of its own would
split each bug in two, and stop the shrinker at the moment that it made the history decidable.

**Connection order** is not local: two keys can each be in order while no single order serves both.
It is therefore enforced only among operations linked by keys, which keeps the verdict independent
of the hints. The workload's multi-key operations stay within groups of four for the same reason.

**Wrong guesses.**

- Symptoms first named who saw the fault ("seen by a lease read"). The first bug above then showed
  as 9 symptoms, and the second as 6. Who notices is luck. Dropping that, and asking first whether
  the refused writes that the hints place explain the reply, gave 1 and 2. Retries executed again
  still show as 5, but `agreement` reports those before this check runs.
- Short values were meant to be an edge case, but the size distribution made most values of some
  seeds too short to be unique. They are now one in 32.
