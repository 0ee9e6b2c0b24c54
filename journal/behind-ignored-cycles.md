# Seeing behind an ignored anomaly of transactions

## The problem
To get past an ignored cycle, the check took out every dependency in that cycle's strongly connected component. Any other cycle through one of those was lost, and the run still counted as checked.
A read skew and a long fork have one class of cycle, so ignoring either hid the other anywhere in the history.

## Options
| Option | Verdict |
|---|---|
| Count every such run as unchecked, as for linearizability | Sound. But a database with frequent write skew could then pass no hunt. It is the fallback. |
| Take out one edge of each ignored cycle | A cycle that needs this edge is still lost. |
| One polynomial search for each name | There is none for a long fork: a simple cycle through two given edges is NP-complete. A closed walk is no proof, since two read skews that share a transaction form one. |
| **Keep all edges, and try every simple cycle, the short ones first** | Chosen. It is one search for all names, and says so if it gives up after two million steps. |

Two transactions may have several dependencies. A cycle is named by the most basic of each, so that one anomaly does not come back under every wider name.

A lost update or a non-repeatable read of a list now loses only the edge that says what its outdated read missed. Reads that fit no version at all are still set aside whole, and their runs count as unchecked.
So does a run whose check, behind an ignored anomaly of any promise, found that it had nothing to check. That was dropped in silence.

## Not measured
How often a real database's histories are too tangled. The test's history of 30 transactions, each of which reads from all before it, is.
