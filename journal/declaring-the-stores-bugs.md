# Declaring the store's open bugs

## The problem

The reference profile ignored eight symptoms, so a new bug with one of them passed too. Declared bugs would have been told apart, but each was studied before every hunt,
at 4 to 10 core-seconds, and the zoo did not honour them. Better [plans for service](real-bugs-of-service.md) then showed the clean store to lapse in more ways: 50 of 17,671 such runs, with 15 symptoms.

## Fixing them instead

All but one are the health rules' ambiguity between a queue and a slow part. No simpler rule was found by reading, and none was tried. Two that looked easy are not:

- A tail excuses a slow read by its own queue of lookups. Without that, a rate limit on all disks would drop one tail after another.
- The head slows writes to half of a copier's rate, so the copier gains, but slowly. The stated 12 s is what it misses.

## The options

| Option | Outcome |
|---|---|
| Study a bug when a failure first has its symptom | Written, and never run. A study on the hunted build learns a second bug's failures as the first's. And it would not have separated the pairs below, whose probes in common belong to the outage. |
| Cache the study by build | Not built. Every edit and every zoo patch is a new build. |
| Coarse symptoms, and few declarations | Five real bugs would have had a declared symptom: STORE-4, -7, -8, -10 and review-30. |
| **Study nothing. A declaration gives the plan, the symptoms and, if need be, probes; and symptoms name their cause more finely** | Chosen. Eleven declarations cost a hunt about 2 core-seconds, of which one plan takes half. |

The cause now tells one link from a node, erratic from steady, input from output, and reads from syncs. That separates STORE-4, STORE-8 and review-30 from what is open.
STORE-7 and STORE-10 differ from their open remainders only inside the store, so it has two new probes: one where a slow read is excused, and one where writes are slowed.
A failure that lacks the probe is reported, and hunts found both bugs in that way.

A symptom used to name the subtlest fault that was present. A harmless `cpu_slow` beside a wrong MTU then gave a known bug an undeclared symptom. One more twin for each cause now shows which is needed.

Two false alarms followed. A late stop and a late slowdown had one symptom but other words, so one was set apart from the other. And a partition that cut four nodes off from their clients was put down to the fifth.

## What it cannot do

A new bug is still put down to a declared one if it has its symptom, its kinds of fault and its probes. review-74 and review-300 are such. Only `hunt --base` tells those apart.
A declared bug may also show a symptom that nobody has seen yet, and then fails a hunt of the clean store.

| Declared as | Earlier name |
|---|---|
| `narrow-node-stays` | review-71 |
| `failure-on-a-thin-network` | review-191 |
| `erratic-link-stays` | audit-2, and what is left of STORE-4 |
| `slow-processor-sets-the-pace`, `slow-processors-change-the-chain`, `slow-reads-change-the-chain` | Known before |
| `node-that-gets-no-long-messages`, `slow-link-is-dropped-late`, `throttled-disk-sets-the-pace`, `busy-tail-excuses-its-slow-reads`, `node-catches-up-slowly` | New |

## Two guided core-hours of the clean store

`reprise hunt --guided --budget 7200 --no-shrink` made 282,839 short runs. Declared bugs explained 126 failures. Five others failed once each, and none lost data or gave a wrong answer.
[They have since been diagnosed](cleaning-the-store.md).
