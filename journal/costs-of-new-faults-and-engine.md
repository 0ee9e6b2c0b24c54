# What the new faults and the LSM tree cost

aa1cdfea and 31497d50 were run alternately on a machine of 32 cores, with optimised builds:

    reprise hunt --build B --seeds 8410271000..8410271600 --jobs 16 --no-shrink
    reprise hunt --build B --guided --budget 1600 --jobs 32

| | aa1cdfea | 31497d50 |
|---|--:|--:|
| CPU for a checked seed | 1.39, 1.36, 1.28 s | 1.73, 1.75, 1.40 s |
| The slowest run | 3.24, 3.53, 2.97 s | 4.62, 4.70, 3.48 s |
| Failed seeds | 0 | 0 |
| Guided runs | 50,814; 51,637; 53,248 | 54,393; 52,663; 63,673 |
| Guided findings | 0, 0, 0 | 1, 0, 0 |

The machine's host had other work in every run but the last of 31497d50, so that one is flattered. A seed costs about 1.27 times as much.
The seeds expand to other plans too, and the shares of the faults, the engine and the required IDs were not measured apart.

## One failure that is not explained
One short run failed `liveness`, as "writes fail through every node, and no whole chain forms". Its summary went on: "the current chain is n0>n1>n2>n4, of epoch e18.cd20".
The command did not print the plan, which was lost with the machine. The symptom is that of [review-493](bugs/review-493-one-recovered-disk-is-left.md), whose own plan passes.

A later hunt of 77,876 short runs had one like it, in which a chain of four serves while `status` names the wait `split`.
[Its plan](../chainkv/sim/regressions/replaced-machine-begins-a-lineage.json) has four faults. The store was right: a machine that a spare had replaced began a second lineage, and two unrelated
lineages wait for a person. The checks heard nothing of replaced machines, so the simulated operator took that wait for an undocumented one, and withheld `recover --keep`.
