# Telling a fix from a looser check, and from a window that has moved

## A looser check

An edit that raises a limit inside a function that an assertion calls passed every run, and `verify` said `fixed`. A pinned test showed that no run can tell it from a fix. Only the source can.

`verify` now compares the check's source with all that it names. There is no type information, so names are resolved by their form: `self.name(`, `Type::name`, `module::name`, a bare name, or a method of another value that takes `&self`.
The risk is the opposite mistake: a whole fix that is `inconclusive` because the search has wandered into the code under test. To measure that, each of the 167 patches in the zoos was taken back as if it were a fix.
Their symptoms are not on record, so every function that names the property counted as the check, which is the widest case.

| Rule | Whole fixes that are `inconclusive`, of 167 |
|---|--:|
| Follow functions anywhere | 23 |
| Follow constants anywhere, and functions only in the same crate | 0 |
| **The same, and fields that are given a constant and never assigned to** | **0** |

The 23 were checks that really call the store's code to read a disk or a quorum, and common method names such as `recover`, `wait` and `write`.
All 152 of the store's patches are in another crate than its checks, so the 15 of the examples are the only evidence for systems in one crate.

| Not chosen | Why |
|---|---|
| Compare the check's whole file | An `always!` stands in the very file that a fix edits. |
| Follow every `let` | A fix often changes how the asserted value is computed. Only a variable that serves nothing but the assertion is followed. |
| Follow every field, and parameters | They hold the state that a fix changes. So a limit that is computed or passed on still goes unnoticed. |

### Limits that the check's source does not show

A limit could still come from a parameter, a computed field, another crate or a client program. Following those always gives the 23 above, so runs were asked for a second piece of evidence: a fix changes what the system sends or writes, and a looser check does not.
`same_conduct.rs` traces up to 20 runs that showed the bug on both builds, and stops at the first that differs. A true fix therefore costs about two traced runs.

| Rule | Result |
|---|---|
| Same conduct alone | Refused fixes of state that only an assertion reads. The testbed's lottery and the SDK tests' servers are of that kind, and so is any in-memory invariant whose breach has no effect yet. |
| **Same conduct, and either a client program is the judge or the edit touches a possible limit** | Chosen. Both signs are needed, and neither is common in a true fix. |

What stays undecidable is `count <= most` in a server whose source is unknown, or where both are assigned to. An edit of either looks the same from outside.

### The gate

A change could add a bug and loosen its check at once, and no run would fail on either build. The gate now compares the source of every check of the base, by the narrow rule, and a difference must be named with `--removed`.
Of the 166 patches in `zoo` and `zoo/harmless`, none is taken for a change of a check, over the store's 19 properties and assertions.

`--trust-check` is off by default. It gains a `fixed` for an edit that touches the check without loosening it, on the user's word.

A bisection used to call a commit good if it lacked the check. Such a commit may have the bug, so it is now skipped, as is one whose check differs.

## A window that has moved

A fault may wait for a number of calls, and `verify` tried counts within 256 of that. An edit that added more calls hid the bug.

It now finds, by doubling and halving, the first count at which the run is the same as without the fault, and tries every count below it. That needs no knowledge of what a fault does, or of what it counts.
The plan gets one more second before its calm, since added calls take time. A long plan is shrunk first. If the sweep would still take over 600 million events, the answer is `inconclusive`.

The passes over near counts remain. A sweep tries each count under one luck, and a torn write needs luck too.
The first version ran them after the kills at crash points, which used up the allowance of long runs: moves of 2, 12 and 30 calls were then `fixed`, and an existing test caught that.
