# Choices are steered by bias, and shrunk by holding the client back

A client program made its own requests, so the search could only change its luck, and a shrunk finding kept all of its load.
Antithesis's SDKs fix the interface: a call that returns 64 opaque bits. We do not learn the range, or where a request ends.

## Steering

| Mutation | Result |
|---|---|
| New uniform values from some time on | Kept, but it is little more than a change of luck. |
| Repeat whole earlier values | It skews every choice, but workloads use these values as unique IDs, so a correct system would fail. |
| **Repeat only the remainder by 720,720 and seven leading bits** | Chosen. That fixes `% n` for every n up to 16, and mostly fixes scaling by the top bits. About 37 bits stay random. |

Favourites belong to a place in the turn, so that the operation can be skewed while the key is not. A bias never takes all draws, since `while b == a` must end.
Choices are keyed by their count, and not by time as other luck is. A client waits for each reply, so removing a fault moves all its later requests.

The test was a stack that aborts at depth 20, with a client that pushes one time in four. It is our own, and is the kind of bug that this is for. No other was measured.

| | Reference seeds that fail | Short runs that fail |
|---|--:|--:|
| Uniform | 0 of 1,000 | 0 of 1,803 |
| Steered | 44 of 1,000 | 24 of 653 |

## Shrinking

| How to drop a request | Result |
|---|---|
| A value that means "skip" | Every client must be written for it, and no Antithesis test is. |
| Delete values, as Hypothesis does | A client that loops for ever makes as many requests as before. |
| **Make the thread wait for the next turn that is kept** | Chosen. To the program, the call is only slow. |

A client that is held back cannot show liveness, so such a plan is not checked for it. A `liveness` finding therefore never keeps a list of turns, and about half of `verify`'s variations drop the list.
The stack's finding shrinks to exactly its 20 pushes.

**A wrong guess.** The pass first ran last, with the other thinning. On PostgreSQL every earlier candidate then paid for 15 s of calm under full load, and the shrink had not ended after six minutes.
Turns after the failure are now dropped before anything else. With the default profile, on an overloaded machine, 568 s were still not enough: three quarters of a run is the kernel's time.

**A false success.** With 3 s of faults and 4 s of calm, PostgreSQL's lost update then shrank to no turns at all. A history with nothing to check had its calm lengthened, which let the clients go,
and they made 48 transactions. A plan that lists its turns is now never given more time for that reason.

| PostgreSQL 15, two clients, three keys, that short profile, seed 0 | Turns left | Runs | CPU |
|---|--:|--:|--:|
| Write skew at `REPEATABLE READ` | 2 | 27 | 63 s |
| Lost update at `READ COMMITTED` | 2 | 17 | 33 s |

Each history also has one unanswered call beyond its turns, since turns before readiness are not shrunk.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

| reprise then | How |
|---|---|
| Steers the requests | Many plans give each choice a few favourite outcomes, so one run mostly appends and another mostly uses one key. The guided search keeps the requests that led to a rare state, and changes those after it. |
| Shrinks them | A finding's plan lists the *turns* that it needs, in `workload.choices.only`. A turn is the choices that one thread takes at one instant. A client that asks for any other waits. |

- Choices are not uniform. Steering is strongest on a choice among 16 things or fewer. A whole choice can still serve as a unique ID.
- Do not seed a generator with a choice, or hold a lock or an open transaction while you take one.
- A node's choices, and those taken before readiness, are steered but not shrunk.
- A plan that lists its turns is not checked for `liveness`.
- `workload.steered_percent` in the profile is the share of plans that are steered. It is 60 if any program takes a choice in the run without faults.
