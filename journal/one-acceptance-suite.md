# One acceptance suite, and all of it in CI

## The problem

There were three audits: `audit/` in Python, `chainkv/audit` in Rust, and `farm/audit` in both. They had four ways to
start and kill a process and two Redis clients. CI only linted the largest, so nobody learned when one of its 72 checks
went out of date. Several had, as the table below shows.

## Options

| Option | For | Against |
|---|---|---|
| Run the Python audit in CI as it is | No porting | Two languages and four harnesses stay. |
| Port only the checks that no crate's tests touch | Fewest lines | Most crates' tests cover a part of a check, such as a killed hunt but not a power cut. Strictness would go unnoticed. |
| Port every check that is not wholly covered (chosen) | Each promise keeps a test from outside. | Some overlap with the crates' own tests |

## The harness

The old harnesses spent most of their lines on finding free ports, unmounting disks and killing stray processes. Now
`isolated` runs each test again in its own process, mount and network namespaces. A test may use fixed ports and
firewall rules, and the kernel cleans up after it. So all tests run at once. The one exception is a frozen file
system: a process that waits for it cannot be killed, so the harness thaws it after a failure.

## Checks that were out of date

In each case the product had changed on purpose, and its documents said so.

| Old check | What changed | New check |
|---|---|---|
| With all disks slow, a write takes five syncs. | The members' syncs now overlap. It took 0.9 s with syncs of 450 ms. | The write succeeds, and waits for the sync of each member: each in turn is made the slowest. |
| In simulation, such a write takes five to ten syncs. | The same: syncs of 100 ms cost 104 ms. | It takes one sync or two. |
| One disk with syncs of 600 ms stays in the chain, and a node with 200 ms rejoins. | A node far slower than the others is now dropped until it recovers. | It is dropped at 600 ms, stays out at 3 s, and rejoins under load once it has recovered. |
| A disk that slows by steps is dropped at 2.3 s. | The same | It is dropped by 600 ms, from steps that begin at 5 ms. |
| Any build has the same ID in any directory. | Only an optimised build does. | The tests ask for `--optimised`. |
| The README's example breaks `durability`. | It now plants a bug in Raft. | It breaks a property that its patch lists. |
| `verify` prints `conclusive`. | It prints `verdict`. | That field |

## What the first run found

The system that `reprise init` writes panicked in 215 of 1,000 seeds. Its profile had gained read errors, and it still
expected every read to succeed. It now exits and is restarted, as it does when a write fails. The tutorial's system and the
suite's own had the same line.

That also showed a limit of the check for leaked static state. A seed's second run follows another seed in the same process.
If that other seed crashes, the process is replaced, and a hunt of a single seed can then miss a cached value.

## Checks that were dropped

These are covered by a crate's own tests: simulated clock and entropy calls, old dates on a build's other inputs, `init`
in a workspace, two farms' campaigns of one name, cancelling and following on a farm, a hostile build on a worker, and
the three real Redis clients. Six tests of the database recipe ran only in the Python audit. They stay in
`deploy/database/check/run`, which CI does not run.

## What was left

`tests/acceptance/many-machines` is still Python. It only runs on a real cluster, so a port could not have been tested.
`scripts/measure`, `speed` and `drawing` were deleted: they needed a tag and a reference program that no clone has.
