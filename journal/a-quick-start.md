# Compiling less before the first hunt

From a fresh clone, `cargo reprise hunt` compiled for about 30 core-minutes before it searched, and the driver was 238 MB. The goal is 12 core-minutes, with a hunt that is no slower.

Most of that was the driver, fully optimised and with line tables. Over half of its crates come only with the farm, and runs happen in its children anyway.

| Option | Result |
|---|---|
| Move the coordinator into a second program | Not built. The documented commands must keep their names, so the driver would have to find or compile that program. |
| **A profile for `cargo reprise` that optimises only a few crates** | Chosen. The driver takes 5.9 core-minutes, and the store's simulation 7.0, both on a machine with twice as many busy threads as cores. |

The driver's own CPU time, apart from its children's, in one trial each on that machine:

| | Release profile | `driver` profile |
|---|--:|--:|
| `build`, with nothing to compile | 0.32 s | 0.59 s |
| `hunt --budget 60` | 0.62 s | 0.98 s |

So the driver takes 1.6% of a hunt, and not 1%. A farm's coordinator should still come from `cargo build --release`, which now leaves out the driver's line tables.

## The whole first command

In a fresh clone, with the crates already downloaded, `cargo reprise build` took 16.9 core-minutes. That is one trial, on a machine with three busy threads for each core, which makes every instruction dearer.
So the goal of 12 is not shown to be met. It has not been measured on a quiet machine.

A second fresh clone, of f2d39f97, took 16.4 core-minutes and 145 s, while other work rose from a load of 16 to about 70. Its `cargo reprise hunt` then exited with 1, after 8,191 short runs:
writes stopped for 10.7 s after two faults, one a throttled disk, where the limit is 8 s. [That plan](bugs/undiagnosed/throttled-disk-beside-a-second-fault.json) was not traced.
