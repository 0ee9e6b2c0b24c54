# A first system, from the documents alone

A first-time user wrote two-phase commit with only the documents and rustdoc, planted a bug, and
noted each stumble. The hunt found the bug in 94 of 500 seeds, and the explanation showed its cause.

## `verify` said "Fixed" of a longer timeout

The coordinator answered "abort" to a query while it was still collecting votes. Doubling the time
before a query made all 256 variations pass, though 6 of 1,000 seeds still failed. The plan held
messages up, and the bug now also needed the coordinator to be held up. Variations never add a fault.

| Tried on the new build once the variations pass | That edit |
|---|---|
| Nothing, as before | "Fixed" |
| Faults up to 16 times as long, or a node paused meanwhile | Caught in the first 32 |
| The finding's failing seeds, in turn with fresh ones | Caught within 160 |

Both stay. The first is cheap, and the second does not depend on our guess of how a bug moves. Either
may wake a different bug, so a failure counts only if it has the old symptom and, once shrunk, hits the
probes that all the old failures hit. The allowance is in simulated events and not in CPU time, so that
the verdict is the same on every machine. A true fix now costs more, in core-seconds on a busy machine:

| True fix of | Before | Now | Seeds tried |
|---|---|---|---|
| Two-phase commit | 0.6 | 4.8 | 2,048 |
| `restarted-node-votes` | 2.1 | 19.6 | 96 |
| `read-matched-by-number` | 4.7 | 25.7 | 96 |

Three more zoo bugs cost 16 to 19. All five are "Fixed" without their patches, and with them "not
fixed" after 64 variations.

## "Another bug", with no way to see it

Each kind of failure that is not counted now comes with a saved plan and a command. That showed this
one to be our fault. A variation may quadruple the load, and variations breed, so 8 operations a second
had become 512, against the profile's 20 at most. The nodes were working off a backlog at the deadline.
`verify` now stops at four times the plan's load, and gives a stretched plan a longer calm. The false
reports went from 41 to none, and the old build is caught as often (98 of 256, from 94).

## Smaller things

| Stumble | What was done |
|---|---|
| A story left out the sending of the wrong message, and showed digests of disk calls | It shows the one, and not the other |
| `Agreement`'s times matched no line of the story, and the tutorial did not name it | Mended with the [raft example](second-system.md) |
| "On 136 keys", in a system without keys | The story no longer counts keys |
| A setting that the user never declared | The tutorial says that it is the simulator's |
| Raw bytes, with no hint | The first such line names the method to write |
| No example for `announce!`; rustdoc drops what `booter`'s closure returns; 37 crates documented | Both comments say it; `--no-deps` |
| A test's explanation is shorter than `explain`'s | Documented. The missing part takes many more runs |
| Rows of zeros above a finding; `syncs 0` and `bursts 0` looked wrong | Hidden without `--full`; what the two count is documented |
| The template's system was called `Ids`; an absolute path in its workflow | It is `Service`; `init` says how to get a relative path |
| `target/` took 1.7 GB | Left; the tutorial warns of it |
