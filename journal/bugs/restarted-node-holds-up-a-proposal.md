# A proposer waited for ever for a process that had ended

Found by guided hunts of the clean store. 9fe8da5a has it too.

## How it showed
No chain formed after all five had crashed, and `status` named no wait. The plan has a forced recovery, but crashes alone will do.

## Cause
A member restarted between its report and its confirmation, which only the same process may give. The proposer needed it, and gives up only after 2 s without progress.
Each part of its log that it sent to that node counted as progress, unless it was the same part as before.
The new process had an entry that only a quorum may cut off. So it fetched up to where the logs part, stopped, and began again from its checkpoint at each tick. With two chunks or more, no part was the same as the one before.
Nobody else proposes while a proposer is heard.

## Fix
At each tick the proposer notes which nodes of its quorum it hears as another process. What it sends to those is no progress, so the proposal times out. Giving one up is always safe.

Two other remedies were rejected, by reasoning. To count only ever later parts would still wait out a wiped node's whole rebuild. To give up at once would let one heartbeat of a replaced machine end a sound proposal.

## Cost
While a replaced machine with as high a promise is heard beside the one that copies, a proposal may time out and begin again. The copy goes on meanwhile.

## Test
`five_form_a_chain_though_one_with_a_dead_end_restarts_before_it_confirms`, and the plan `restarted-node-holds-up-a-recovery` in `chainkv/sim/regressions`.
