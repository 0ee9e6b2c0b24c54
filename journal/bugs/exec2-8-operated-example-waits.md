# The operated example failed `liveness` in a sixth of its seeds

`examples/chainkv/operated.toml` failed 5 of its first 30 seeds with "writes stuck". Seed 8 shrank to two faults.
`replay --exec-at` ran `chainkv status` in the stuck cluster, which printed `WAITING (replaced_process)`.

The store was right. Since [the roll](../the-roll.md), five nodes that have fewer than three voters need the machines that served last.
A spare is a new machine, and so is a wiped one here, whose seat shares the disk with its data. The manual then has a person run `chainkv recover`.
The example's operator did that only in seeds that happened to draw the step.

| Option | Result |
|---|---|
| Turn off spares and wipes | It would test less. |
| Have reprise call a step with `"accept_loss"` whenever a system is stuck after damage | It would excuse lost writes, and the stalls of every other system with such a step. |
| **A client that recovers after that one wait has lasted 20 s** | Chosen. No loss is accepted, and any other wait still fails the run. |

The cost is that this example would not notice a store that waits with `replaced_process` for no reason. The checks of `chainkv/sim` judge each wait's cause.
