# The shape of a worker

A worker must never idle, must not lose a failure, and must survive whatever a build says.

## A process between the worker and the build

The sandbox stops a build from acting, but something still has to read its answers, its trace and its
debugging information, with code that was written for honest builds and has overflow checks on.

- **Threads in the worker**, catching panics and bounding each input. I started on this. It needs a bound for
  every field that triage or the page might keep, it cannot catch a failed allocation, and cancelling
  needs a flag that every loop checks.
- **A process, the hand.** Chosen. One limit on its address space bounds everything, a panic costs one
  lease, cancelling is a kill, and the token is not in it.

## A wrong guess: a hand for each lease

Starting a process takes milliseconds and a lease takes up to four seconds, so I first started a hand
for each lease (`e1969fe`). But a build's first runs in a process are its slowest, most likely for the page faults
of a new heap, and each lease started three such processes. Now a hand stays for as long as its leases are of one build.

The same 160 reference seeds of a planted bug, on two cores each, all three at the same moment:

| | Real time | CPU time of the runs | Seeds a second, against local |
|---|--:|--:|--:|
| Local hunt | 135.8 s | 122.2 s | |
| Farm, a hand for each lease | 156.0 s | 160.3 s | 87% |
| Farm, hands kept | 139.5 s | 120.6 s | 97% |

An earlier run of the first design gave 89%. The machine had a load of 90 on 32 cores, so only the ratios mean
anything. A worker that changes builds at every lease, as it may with more users than cores, still pays for cold starts.

## Short jobs

The testbed's seeds take a millisecond, which shows up fixed costs. On 60,000 of them a farm made 82% of a local
hunt's rate. Sampled passes come back as leases of one check each, and a worker that had one in line asked for
nothing more, so it idled for a round trip after each. Not counting them as work in hand gave 88%, and a log of
each wait showed none between a campaign's first and last half second. I did not find what the rest is.

On 300 reference seeds of the correct store, with a load of 25 to 50, a local hunt then took 62.7 s and a farm 62.6 s.

## The spool

The obvious design is that a restarted worker keeps its key and takes up its leases. With an old disk it
would then number new results as pieces that the farm has had already. Instead each life has its own key, and
the spool is what that life would have said last: its unacknowledged pieces, and one that ends each lease. A
successor only delivers that. Any age of spool is then a repeat, which the farm ignores, and leases come back
without waiting to expire. It is synced only when it has failures or a shrunk plan in it.

An exchange has a thread of its own, so that failures are still spooled while a coordinator hangs.

## Builds run from memory

A build is verified and copied into an anonymous file before it runs. That one step covers a cache that rots or
is evicted mid-run, a full disk, and a disk mounted without the right to execute. It costs the build's size,
30 MB for chainkv.

## Ctrl-C

On a farm, Ctrl-C could detach or cancel. It cancels, because it does locally, and because an endless range
left behind by `timeout` would use its owner's share for ever. Someone who only came to watch, with
`--resume`, detaches.
