# Hunting published storage engines

**Problem.** Every bug that reprise had found was in code that we wrote or planted. We wanted to know what it finds
in other people's releases, and what gets in a new user's way. [The results](../examples/published/README.md) are
beside the adapters.

**A first try, from the documents alone** (at `6c12ccd`, on a busy machine). A tokio key-value server and its client,
written for the occasion, were being hunted 4 minutes after the start, most of which was compiling. That hunt found a
bug that we had not meant to write: after a kill between the rename and the directory's sync, the server served the
new state without syncing it. With the directory's sync removed, a hunt found and explained the lost write in 6 s.
The documents did not say how to install the command or that the checkout must be kept. They now do.

**Which systems.** Debian's etcd, Redis and NATS are years old, so a defect in them would say little about the current
release. We took engines from crates.io instead. So no consensus system is among the eight.

**Reads of writes that are not yet durable.** Many engines allow them, and a power loss then makes the history
non-linearizable although no promise is broken.

| Option | Why, or why not |
|---|---|
| Use one thread, and sync after every open | It would hide races. Two of the six defects are races between a reader and a commit. |
| A weaker checker for engines | One more model to trust, and to explain. |
| Print a read's result only after a later durable write (chosen) | The checker stays as it is. A stale read is still caught, because the call's start is unchanged. |

**What the hunts changed in reprise.**

- Tracing changed the hash of a run that stores to a shared mapping. SQLite showed it in 8 of its first 56 short runs.
- A failed read of 48 keys was printed whole, and nobody could tell which key was wrong. The check now tries each
  key by itself, and shows only that key's calls if they fail alone.
- A line of history that an exit cut short was parsed, once in 3.7 million runs. It is now ignored.

**Wrong guesses.** We expected missing syncs, but the two defects that users are most likely to meet need no crash at all.
Our first reproduction of Persy's corruption mixed pages from before and after a sync, which no power loss can do. It
failed, and so looked like proof. `strace` showed the mistake, and the test now copies the file at each sync.

**Left open.** One defect makes many findings: fjall's half batch has three symptoms, and Persy's hunts list 25. The disk
model can stop part way through an `ftruncate` that grows a file, which gave a finding in redb that we do not believe.

## The versions that were used

The hunts used commit `a40431d`; SQLite and the controls used `91b84e1`. The earlier
one had a bug, which these hunts exposed: tracing changed the hash of a run that stores to a shared
mapping. So 185 of LMDB's seeds were listed as mismatches. The first 1,000 seeds of one of those hunts
were checked again at `863f8dc`, with no mismatch.
