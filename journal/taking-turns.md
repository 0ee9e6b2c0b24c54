# Taking turns

## The problem

With ten users for each core, 73% of the cores' time went on runs, and a campaign could wait 158 s for its next.

- A lease was half a second by plan, but went on until its seeds' short runs were made, which took up to 15 s.
- The next lease was another user's, so each began in a new process, which loaded its build and its corpus, and forgot what it had learnt.
- The user with the least CPU time came first. One long lease put a user behind all the others for many rounds.

## The decision

This applies only while searching users outnumber cores.

- **A lease has a turn:** 20 s times the cores for each user, and at least a second. It starts no run after that, and its remaining short runs go to the campaign's next lease.
- **A worker parks the search's process** until its next turn, and tells the coordinator which it has. It parks at most 16 processes and 2 GiB for each core, and none unless a third of the machine's memory is free. If there is no room the newcomer is dropped, since turns come round in order, and the oldest is needed first.
- **A user whose turn is 20 s overdue comes first.** One whose run took several turns waits as many rounds, so slow runs buy no larger share.

Longer leases would have raised the useful share alone, and the wait with it. Stopping a process in mid-run would bound the wait even with slow runs, but a run's time limit would then have to leave out the stops.

`reprise/farm/bench.py crowd` measures both figures. With 40 users on four cores the longest wait fell from 57 to 79 s to 22 s. Useful work is 80 to 82%, which misses the goal of 85%; where the rest goes has not been traced.

## Idle cores on a followed branch

`bench.py follow` showed a quarter of the cores idle in the first minutes on chainkv with three bugs, and more the more shrinks were under way. A shrink borrows seven cores, which wait between its rounds. That is worth it to a user who is waiting, but not to a standing hunt, so a background hunt that is still searching now borrows none.
