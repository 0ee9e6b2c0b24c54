# A coordinator under 2,000 failing workers

## The problem

With 2,000 workers all reporting failures, a coordinator must stay under one core and 512 MiB, and
answer a status within a second at p99. `farm/coordinator/examples/load` measures that from outside,
over TLS. Each stand-in reports two failures a second, with statistics for 200 probes, and 40 users each
poll a campaign of their own.

Every run shared a 32-core machine with compilers and hunts. The load average is given for each, and the
latencies follow it as much as they follow our changes, so neighbouring rows do not compare cleanly.

| Change | Database | Load | Failures/s | Cores (worst 5 s) | MiB | Status p99 |
|---|---|--:|--:|--:|--:|--:|
| First version | PostgreSQL | 112 | 1,916 | 0.74 (0.85) | 225 | 2.4 s |
| Fewer turns and statements | PostgreSQL | 116 | 3,582 | 0.64 (0.70) | 214 | 0.92 s |
| Tallies added up less often | PostgreSQL | 147 | 2,966 | 0.56 (0.68) | 203 | 2.1 s |
| Six threads for HTTP, not two | PostgreSQL | 115 | 3,162 | 0.71 (0.84) | 235 | 1.2 s |
| The same | PostgreSQL | 65 | 3,402 | 0.82 (0.91) | 219 | 0.29 s |
| The same | SQLite | 31 | 3,369 | 1.01 (1.09) | 207 | 0.18 s |
| Two again, parsing in the turn's thread | SQLite | 115 | 3,405 | 0.74 (0.85) | 224 | 0.04 s |
| The same | PostgreSQL | 211 | 2,689 | 0.46 (0.59) | 224 | 1.6 s |
| The same, for 200 s | PostgreSQL | 120 | 3,145 | 0.59 (1.15) | 399 | 2.0 s |
| Rationed reading and 16 connections, 150 s | PostgreSQL | 204 | 2,550 | 0.45 (0.63) | 339 | 3.1 s |
| The same, 60 s | PostgreSQL | 187 | 2,933 | 0.51 (0.67) | 255 | 1.9 s |
| The same, 30 s | PostgreSQL | 117 | 3,617 | 0.65 (0.70) | 247 | 0.49 s |

No lease expired in any run, and every audit was clean. **On PostgreSQL a status met its second in only
three runs.** We put that down to the machine, at four to seven times as many runnable threads as cores,
but have no run on a quiet one to prove it.

## What each step was

**The first version could not keep up**: half the offered failures, and 1,082 exchanges given up. Each
row was its own statement, and each turn wrote a tally for each of 40 campaigns. Grouping was paced to
1% of a core for each campaign, which is 40 times that. Now rows go 64 to a statement, a busy
coordinator takes about five turns a second, and the pace is shared.

**More threads was a wrong guess.** The two that served HTTP were parsing reports, and a status queued
behind them. With six (`a1f98ab`), a quarter of the CPU time was the kernel's and another quarter the C
library's, mostly in the allocator: each report is some hundreds of small allocations, made on one
thread and freed on another. Parsing where reports are recorded cut both the cost and the queue. We
considered another allocator, and did not try it, since it would also be the driver's and the worker's.

**The long run** passed 400,000 failures, where floods take turns in memory, and reloading them all at
once took more than a core. Reading is now rationed. Statuses on PostgreSQL also queued for six
connections whose server processes were themselves waiting for a core, or so we guessed. There are now
16, and the runs since do not show that it helped.

On the same machine when it was quiet, three runs on PostgreSQL gave statuses a p99 of 133, 169 and 80 ms, with
a peak of 259 to 263 MiB and 185 to 187 bytes a failure. So the slow statuses were the crowded machine's.

A new build of 6 MiB reached 1,000 stand-ins at once in 17.6, 7.0 and 12.4 s. Each time it cost about 7
core-seconds, and raised the coordinator's peak memory by 7 MiB or less.

## With real workers

These used `farm up`, on SQLite, on the same busy machine.

**A flood.** Four workers ran the testbed with a bug that failed 50,045 of 59,341 seeds, in 247 s. A
finding was visible 0.2 s after the first failure, and shrunk 0.2 s after that; the testbed shrinks far
faster than chainkv. Storage was 29 bytes a failing seed. Another user kept 107% of an equal share. The
one bug made two findings, one for each property that it breaks. On PostgreSQL, one campaign of 500
stand-ins stored 52,926 failures in 158 bytes each. With 40 campaigns of 4,000 failures it was up to
247, since each has its own statistics and dead rows.

**Forty users** submitted chainkv hunts to eight workers that were busy with a soak, and one of them
submitted five. The first result took 1.6 s at the median, and 2.7 s at worst. The soak got nothing
until all 44 were cancelled, which was final in 0.5 s. Shares were from 84% to 106% of equal over two
minutes, but **from 65% to 110% over the first**. The low one was the user with five campaigns. A second
run, at a load of 190, was worse: 37% for that user in the first minute, and from 64% to 130% for the
rest. That user had had 7.3 core-seconds before the minute began, against a mean of 3.2, from five first
seeds and their comparisons, and was paying it back; counted from the start, the share was 106%. For the
rest we suspected that we charged for the time that a core was held, which on a crowded machine is not
CPU time. We now charge CPU time, or a quarter of the time held if that is more. In one run since, at a
load of 100 to 190, the rest had from 90% to 107% in the first minute, and from 96% to 104% over two.
The user with five had 44% and 78%, or 109% counted from the start. The first result took 5.3 s at
worst.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A free core goes first to a new campaign's first seed, then to those tasks, and then to the user who has had the least CPU time.
Background campaigns come last. Nothing is pre-empted, so a newcomer may have to wait for a run to end. With two cores or more, these rules keep one user's slow runs from the last core:

- A user who holds three quarters of the cores, rounded down, gets no more seeds while another has seeds to check, not even a new campaign's first.
  Nor do that user's tasks go first, if a campaign that holds cores has no result yet, takes over 4 s a seed, or has had a lease for over 15 s.
- Until their first seeds have results, a user's campaigns get no more than one user's share of the cores for seeds, or three quarters of an idle farm.
  A user whose only rivals are background campaigns may have them all.

Each user's requests to a coordinator take turns with other users', however many there are. It makes one answer of over 4 MiB of findings or plans at a time.
Each user may store 8 GiB of builds, of up to 4 GiB each; a build is deleted a week after its last campaign ends, unless a finding needs it.
It waits up to 90 days for a worker that fell silent while running it, unless its owner needs the room.
