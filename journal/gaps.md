# Reporting what a hunt left out

## The problem
The five newest real bugs of the store were invisible to the simulation of their day. The fault budget withheld the faults of three, and no check covered two. A hunt said only that it had passed.

## Options
| Option | Cost |
|---|---|
| Have `survives_now` return a reason | It changes the released API, and each system must write the reasons. |
| **Name the damage that was refused, and the kinds that came before it** | Chosen. It needs nothing from a system. It cannot tell two rules apart that refuse the same damage. |
| Let one run in twenty ignore the budget, in the search's own process | A panic there loses all that the process has learnt, and such runs are new by nature, so they would fill the corpus. |
| **Run a plan again, in another process, only if something was withheld** | Chosen, for at most one step in 50. The search neither learns from it nor pays for runs that would be the same. |

An excuse has to be named by its check, with `note_excuse`. The store names four, and the simulator one. Those that only shorten the time in which a check applies are not counted.
