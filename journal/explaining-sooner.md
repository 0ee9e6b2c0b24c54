# Explaining sooner

**The problem.** On 32 idle cores, the median from a failure of chainkv to its shrunk explanation was 5.65 s, against a goal of 5. Shrinking took 0.95 s of that, and `explain` 4.45. For etcd, `explain` alone took 20 s or more.

**The first guess was mostly wrong.** `explain` ran three reference seeds and up to 48 variations one after another, whatever `--jobs` said. They now run eight at a time.
That is for systems whose runs are dear. In the case below it gained nothing, since the planted bug ends those runs early.

**The cause.** A trace of its processes showed that the driver worked alone for three seconds after the last run. For each stack that had a new address, it read the whole build and parsed its debugging information again.
All stacks' addresses are now looked up in one call.

One finding of `start-on-majority`, three times, alternately, on a busy machine at raised priority. Every report was the same.

| Seconds | One job | Eight |
|---|--:|--:|
| A lookup for each stack | 3.47, 3.38, 2.90 | 3.54, 3.33, 2.98 |
| One lookup | 0.96, 1.17, 0.81 | 0.80, 0.96, 0.98 |

**Not built.** Keeping the parsed information would spare later lookups too, but it borrows from the file's bytes, and would hold the whole build in memory in every hunt.
The shrinker's pool of processes could have run the variations, but it stops at `--budget`, and a plan whose budget has ended must still be explained. The four traced runs still follow one another.
