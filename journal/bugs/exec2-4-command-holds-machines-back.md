# exec2-4: machines with `after` did not start during `--exec-at`

**Found by** the second outside check of executables.

**How it showed.** The command could not reach a node that was up in the replayed run.

**Cause.** [To judge nothing](kt-55-failure-ends-the-users-command.md), it read nothing, so readiness, roles and the ends of commands were lost.

**Fix.** Everything is read as usual, and only the verdicts are dropped.

**Left.** Nothing known.

**Cost.** None.

**Test.** `a_machine_that_waits_for_another_starts_while_a_command_runs`.
