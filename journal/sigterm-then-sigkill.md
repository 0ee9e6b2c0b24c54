# SIGKILL after SIGTERM

PostgreSQL answers SIGTERM by refusing new clients and waiting for the old ones to leave. Nothing followed the `terminate` fault, so a client that kept its
connection kept the server half stopped for ever, and a client that had to connect again failed `liveness`. No real supervisor waits for ever.

On real PostgreSQL with two clients, and only partitions, pauses and `terminate`, that failed 4 seeds of 10. Now none of those fails.

| Option | Result |
|---|---|
| Tell users to turn `terminate` off | A false alarm under the default profile. |
| Kill when the calm begins | A SIGTERM just before the calm would be a crash, which a system that is tested with `terminate` alone need not survive. |
| A timer in the node | Quiet periods, `converge_within` and final commands would not know that a kill is still to come. |
| **The fault stays in force until the process has ended, and SIGKILL follows after `kill_after`** | Chosen. Those three already wait for faults that are in force. An operator's `stop` gets the same SIGKILL. |

The default of 30 s is that of Kubernetes. Docker's 10 s could be used up by a pause and a stalled disk together. A program that hangs as it stops then passed, until [KT-13](bugs/kt-13-hang-while-stopping.md).
