# Final commands, and the user's own checker

## The problem

Nothing could run after the faults had ended, and a promise outside the built-in checks could not be tested at all. Users asked for two things: a command that gets the
history, and final commands whose exit status is a verdict. A verdict must replay on any machine, and be reached inside a farm's sandbox.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| The driver runs a program of the host after each run. | The program is not in the build, so a colleague or a worker may lack it, or have another version. It cannot query the nodes. |
| A further process on a node. | A history file there would change the disk under test, and the node may be down. |
| An operator's step. | Steps are faults, so shrinking would remove the check. |
| A client machine whose program starts late. | It is packed, sandboxed, traced and hashed as any client is, and can reach the nodes. A checker is then only a final command that reads a file. |

## Details

- Client programs are stopped first. Otherwise a command that compares replicas would race with writes, and the file would lack the latest calls. Liveness is judged before that.
- A built-in anomaly ends the run before the commands start, since it says more than an exit status does.
- Checks cannot wake a machine. So the command's machine sleeps until the planned end, and then looks every 100 ms whether it is its turn. The time comes from lengthening the calm,
  so every such run counts in `lengthened_calms`.
- A command that does not end has given no verdict, so the run is `unsupported` and not a finding.
- The file pairs each call with its result, so that no checker has to repeat the rules for reused IDs and restarts.
