# Steps that never succeed

Three ordinary mistakes in an executable's runbook got the wrong verdict. Each was tried with 12 seeds.

| The runbook | Verdict then |
|---|---|
| A backup with a wrong address, on a store whose backups are stale | Passed. No backup succeeded, so no restore began. |
| A step that must finish, whose tool always fails, on one of two nodes | Passed, although such a step holds its node down to the end. |
| A step that keeps the server down for 9 s, and a final command that connects | 4 seeds failed `final_check`, since the command ran during the step. |

For the first:

| Option | Result |
|---|---|
| Carry out each step in the trial run | Not built. A step such as a forced recovery can succeed only after faults. |
| Make each step a required assertion | Not built. Every short hunt would be incomplete, and a `--first` hunt that hit only a step would be excused its real assertions. |
| **A hunt is incomplete if a step failed in five runs and succeeded in none** | Chosen. A fault may fail any one attempt. Five is a guess, and was not tuned. |

The check for a client that does not flush first asked for three batches. Python's buffer of 8 KiB filled only once in the trial run of our own PostgreSQL example, which did not flush,
and a second client then gave a false `dirty read` in 4 seeds of 4. Now one batch is enough.

An interruption is no failure, since a step may rightly wait for an outage that never comes. [KT-14](bugs/kt-14-tool-that-hangs.md) tells such a tool from one that hangs.

For the other two, the calm is lengthened as it is for slow clients. Only a run with final or test commands, or with a step that has had to begin again, pays for that.
