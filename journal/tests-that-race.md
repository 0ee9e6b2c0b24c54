# Tests that race

CI once failed a test that had always passed: a guided hunt was killed, and `hunt --resume` said that no campaign was
waiting. Either the hunt had finished before the kill, or it still looked alive after it.

## A lock that outlived its process

The hunt lasts under two seconds, so we first blamed the test. But in CI's log it had failed *before* the end of a test
that needs less than half its CPU time, and that began with it. And in 1,500 repeats no hunt finished first. So we killed
hunts that had no end, 32 at a time on 8 cores, and resumed each at once: **2 of 3,000 were refused**, with the same words,
and a moment later were listed as stopped.

A campaign was claimed with `flock`, which belongs to an open file, and so to each child until that has started its own
program. A guided hunt starts builds all the time. A worker's claim on its spool had the same flaw: its successor would have
taken another folder, and left the failures undelivered.

| Option | Against it |
|---|---|
| Ask again for a while before calling a campaign running | Every listing of a hunt that does run would wait, and the wait is a guess |
| Write the process's number into the file | Numbers are reused, and mean nothing in another container |
| **A record lock (`fcntl`)**, which no child shares | A process loses it on closing any descriptor of the file, so it must remember which it holds |

With record locks, 9,000 of 9,000 resumed. Asking about one does not take it, so a hunter's retries could go too.

## Statistics that depended on who came first

Then we ran the tests that use processes while stopping those at random, for up to 1.5 s. One farm campaign had the right
failing seeds, but statistics for 2,498 of its 2,500. A worker had woken after its lease and reported two failures, before
another had run those seeds again. They became the seeds' results, and a piece has only one sum for all its statistics.

| Option | Against it |
|---|---|
| Say so in the documents, and loosen the test | A fault would change an answer |
| Send statistics with each failure | A flood's reports would grow many times |
| Hold the failure back until the seed has been run again | It is hidden meanwhile, and its plan needs somewhere to wait |
| A job for each such seed | Every turn reads every job, and a flood could make thousands |
| **Record the failure at once, and let the seed be run again** | For a while a seed has failed and is not checked, which the audit must know |

None but the last was built. It also ends a cascade: the seed's new holder used to lose its lease, which made its own failures late.

## Two more, with three or four threads to a core

**`farm up` could end before its builds had.** They are killed when their parents die, which takes a moment. Having the test wait would have
loosened it, so `farm up` now adopts them as it stops, and waits.

**A story of the farm's audit said that a late failure was lost,** once in five runs. The tap showed that it had never been sent. The story
waited for any failure from the worker, and got one from a request that was made before the crash and delivered when the network healed.
It then cancelled the campaign. It now waits until those very seeds have been acknowledged.

**A test froze a worker that held no lease, and waited 90 s for one to expire.** It failed CI once, after passing in every earlier run. The statuses that it kept
show the worker reporting both its leases as it woke from the first freeze, and being frozen again before it had another. The test still needs two
expiries, within the same limit; a freeze that finds no lease is now made again. CI's log had been cut to its last 190 lines, which did not name the
test, so `scripts/test` now repeats the end of each failed step last.

## Tests that could have raced

These were found by reading. None was seen to fail unaided.

- **Five tests struck a finite hunt, and trusted that it was still going.** A pause of 4 s before the guided test's kill let it finish, 3 times
  of 3. A larger range would only have moved the limit. Local hunts now have no end until they are dead, and are then given one in
  their record. On a farm, the worker is frozen and the audit consulted, and a hunt that has slipped by is followed by another. They pass
  with 6 s before each kill, and with the first farm hunt left to finish.
- **With `--first` on two cores, timing chooses the seed,** and about one in fifty does not shrink to two faults. That limit is now judged on one core.
- **A coordinator came back on a port that the kernel might have given to another test.** Each now has a loopback address of its own.
- **A build that a test has just written may still be open in another test's starting child,** and then cannot be run. The runner
  waits for that, but the sandbox does not, so its tests have another process make the copy.

Three tests hunt in the clean testbed with fresh seeds. We left them, after 475,148 such seeds and 163 short guided hunts had passed.

## Wrong leads

Stopping processes at random has faults of its own. It left some stopped for good, which looked like hangs. It also woke a worker
that a test had frozen, so that its lease never expired: 3 times in 30, and in none of 102 once that worker was left alone.
One early hang, in `verify`, came before we kept the states of processes. We take it for the first kind; it did not come back.

We also feared that a hostile build's threads would use up the limit that all confined builds share. In 274 runs beside
the sandbox's other tests, they did not.

## A ratio that four cores decided

`no_core_replays_what_another_has_run_or_adds_its_features_again` passed in one run of CI and failed in the next, on the same tree. It demanded that a second hunt add
under a quarter as many plans as the first. Which core finishes first decides what each searches next, so that ratio is a random variable. In 120 repeats it ranged from
0.075 to 0.286, with a median of 0.169, and three were over the limit. The product was right each time: the saved corpus had exactly the plans that the two hunts had added.

A wider limit would only have made the failure rarer, and one core would have left out what the test is for. So it now checks the property itself, which holds in any order:
the saved corpus has exactly the plans of both hunts, and no feature belongs to two of them. It fails when the corpus keeps features that it already knows.
