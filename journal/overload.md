# When checkpoints cannot keep up

**Problem.** Three reports had one cause: a node whose memory for changes was full took no entries until
its checkpoint had ended, and nothing else knew why.

- On real machines, a head with checkpoints of 41 and 53 s stopped writes for 13 and 35 s. It held no
  uncommitted entries, so the chain looked idle, and nobody replaced it.
- One reference seed in 100,000 had the opposite trouble. Every node was full, the members took that for a
  stall, and each new chain waited for the same checkpoints. It made 16 proposals in a minute.
- A returning node [could not catch up](rejoining-under-load.md) on disks that the load nearly filled.

**What we built.**

1. *The slack is given out slice by slice.* A node may hold one checkpoint's worth of changes, and a second
   in proportion as the running checkpoint gets on. If checkpoints keep up at an even pace, that holds back
   no write that the old rule let through. If they do not, writes slow down, where they used to stop.
2. *Heartbeats say who is congested.* A chain that commits nothing for `stall_ms` drops its congested members if
   three other nodes have room. If they have not, it is overload, and the chain waits: a new one could do no better.
3. *A change of chain does not wait for a checkpoint.* START is always admitted, and a node that is awaited may
   hold one more checkpoint's worth of log unapplied.
4. *A copier has the members' slack.* It used to keep half for when it had joined, which (1) makes needless.

We measured on a profile of 60 s with slow jobs, small caches and always sliced checkpoints, from seed 0.

| Build | Seeds that fail `liveness` |
|---|--:|
| Before (`94d4e64`) | 4 of 1,000 |
| The four changes (`2117d89`) | 8 of 2,000 |
| A chain keeps its members when it grows (`8e6b682`) | 6 of 2,000 |
| That, and refusing overdue commands (`4a02745`) | 4 of 2,000 |
| Without that, and with slices of at least 64 keys (`532a483`) | 0 of 2,000 |

**The wrong guess** was that the protocol was the whole of it. The four changes cured the seed that was reported, but
hardly moved the rate. In the failures that we then read, the chain was calm and the nodes were simply too slow: a
small cache made slices of 8 keys, each with nine jobs, so a node saved 30 keys a second. No protocol works off a burst at that
pace. The least slice of 64 keys did the rest, and makes an eighth of the jobs. It changes nothing with a cache of 2 MiB or more.

Because that floor could hide the first four changes, the stories in `chainkv/sim/tests/checks/overload.rs` were run on
the old protocol *with* the floor. All three fail there: 1,185 writes time out behind a stuck head, a congested chain is changed,
and 484 writes time out behind slow checkpoints. The simulator could not slow one node's jobs alone, which is why only
real machines showed the stuck head. It now has a fault for that, `job_stall`, in 30% of seeds.

**Built and removed: refusing overdue commands** (`4a02745`). When a run of commands timed out, all that had waited behind it was
refused unsent. The gain above is within noise. It also refused commands that would have succeeded a moment later: the median
reference seed completed 31,500 operations instead of 32,300.

**Not built.**

- *Dropping a member that is slow but moving.* Under overload the slowest member always looks like that, and then the next
  slowest does, so the chain would shrink to three just when nobody can rejoin. Such a member sets the pace instead.
- *Slowing clients for a node that is catching up.* One bad disk outside the chain would then hold back all writes.
- *Pausing a loan while the lender's checkpoint is late.* The borrower gives up on a source that is mute for three seconds.

## Retries

Later a guided run failed with the same look: tiny checkpoints, slow jobs, and writes that still timed out after 40 s. We took
it for plain overload and put the refusal of overdue commands back. That changed nothing: 2 of 60 lucks failed either way. The
trace's probes gave the cause. Of some 165 entries, 122 repeated a request that was already in the log, and each counted
toward the next checkpoint. Now the head drops a retry whose request is still on its way (`01ede06`). The plan makes 77
checkpoints instead of 271, and 60 lucks of 60 pass.

That has a price for the tester. Three planted bugs' plans relied on retries to lengthen a deposed head's log, and sessions
now meet fewer repeats. The buggify site `head.log_again` keeps the old path in use. Those bugs' blind rates were not measured again.

## The stories

**One story was wrong twice.** As first written it demanded no change of chain, with jobs that could take 2.4 s against a
`stall_ms` of 2 s, and a member was rightly dropped. Its replacement (`f2014d5`) had more and shorter jobs. An independent check
found that it passed with the pacing removed, since memory no longer filled for long. The third form writes half as fast again.
It passes under 40 seeds of 40, and fails under 25 of them without the pacing.
