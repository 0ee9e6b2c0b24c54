# An assertion that is never hit is no pass

Twenty seeds passed although their only check, an SDK's `always`, was never reached. The SDKs define that as a failure, as they do for `sometimes` and `reachable`.

No one run is at fault, so there is nothing to replay or shrink. The hunt is therefore `incomplete`, and has no finding. The catalog names the required probes, and the
verdict compares them with the hits that are already summed, so a farm and JUnit needed no change.

Two faults would have made it wrong:

- A probe that a process hit just before it exited was never counted. It now waits for the machine's next boot.
- The catalog holds only what the run without faults declared. Other assertions are counted as statistics. Short runs report those too.

## One program, several workloads

Two of the cases that we were given conflict under the SDKs' rule. One demands no pass when the only assertion is unreached. The other demands that a `--first` hunt pass
with a program that holds the assertions of three workloads and runs one.

| Rule | Result |
|---|---|
| Any unreached assertion is no pass | It is the SDKs' rule, but the second case needs `may_not_reach`. |
| No pass only if none is reached | One trivial assertion would hide all the others. |
| **The first, except that a `--first` hunt needs only one** | Chosen, as the narrowest that meets both. |

So a `--first` hunt could pass with an assertion unreached. That was a false pass, and [the first rule has replaced it](bugs/kt-4-first-needs-one-assertion.md).

## No rule meets both

The cases `quiet-period` and `set-up-complete` ask for exit status 0. Their program declares `numbers rise` as an assertion that must be hit, and none of their runs hits it.
So any rule that passes them passes a required assertion that was never hit. That one would even fail if it were reached, since the server repeats its numbers after a restart.

Nor can a rule tell that it is another workload's. A user who meant to run `assert-and-panic` as well, and forgot its `[[client]]`, has the same files, byte for byte, and must not get a pass.
Only the description can say which is meant. Both cases have no finding, and exit with 2 until they list the other workloads' assertions in `may_not_reach`.
