# A fault, a check and a command, from the documents

**Problem.** The code has grown since [the first trial](first-contributions.md) of CONTRIBUTING.md, which added no check.
A model that was new to the code followed the documents again, and kept none of the features. The trial is model-labelled.

| Change | How it showed |
|---|---|
| The fault `disk_lag`, which slows reads and syncs | As the only fault, it took effect 2,693 times, in 10 of 12 seeds. |
| The check `counts`: `EXISTS` counts no more keys than it names | It failed 8 of 12 seeds on a store that counts one too many. |
| The command `STRLEN` | Five real nodes answered it, in a transaction too. The broken store also capped it at 20, and 3 more of those seeds failed `linearizability`. |

With all three and the store unbroken, 40 reference seeds passed.

**Stumbles.** The steps now cover these.

1. No steps said how to add a check. `PROPERTIES`, `defer`, the second list in `check_disks` and the folder of tests came from reading the code.
2. The command's steps named the store's `is_read`, but not the model's. So a correct `STRLEN` failed `durability` in 9 of 12 seeds.
3. They left out `COMMAND_NAMES`, so `COMMAND LIST` lacked the command.
4. They left out the arm in `Generator::command`, which matches on text and so compiles without it.
5. "If it is logged" suggested that a read is not. Every read but a scan can be. The trial left the disk's version alone.
6. Nothing said where `WIRE_VERSION` is. Raising it broke `later-command.patch` and `later-records.patch`
   in `examples/chainkv/versions`, while `zoo --apply-only` passed.
7. The fault's steps listed the code that the compiler does not point at, and the list was incomplete. A search for `ReadSlow` also found
   `strength`, `set_strength`, `strengthen`, `soften`, a profile's clamp, `needs_load`, `Cause::of` and two specialists.
   The fault fires without them. A longer list would go out of date, so the step now gives the search.
8. Two of the 130 existing tests in `chainkv/sim/tests/checks` failed with the trial's code, and pass without it.
   In `resource_limits_catches_checkpoints_of_the_wrong_size` the check did not fire, and in
   `resource_limits_catches_a_batch_that_overfills_a_log_file` it gave another symptom. The likely cause, which was not isolated,
   is that their plans mix every operation equally, so one more read means fewer writes.

**A mistake of the trial's own.** The first injected bug for `counts` also edited a node's status, so `replies` fired first.
Limited to integer replies, it made `counts` fire.

**Not changed,** since each needs new code: those two tests depend on the list of operations, the model's `is_read` is not an
exhaustive match, and `COMMAND_NAMES` repeats the parser.

**Not run:** `zoo --check`, the hunts of `chainkv/sim/profiles`, shrinking, and all other tests.
