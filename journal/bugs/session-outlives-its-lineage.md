# A gateway took its session into another lineage

Found by reading, and then shown by a story.

## How it showed
`SET key late` was acknowledged, and a later read gave the value before it.

## Cause
A session's ID is the index of the entry that registered it. A node that lags can have a session beyond the end of its own log, and so can follow a recovery in place that dropped that entry.
If the recovered log gives the same index to another process of the node, such as a spare, the two share their lanes. Both count requests from 1, so one's write passes for a retry of the other's, and gets its reply.

## Fix
A gateway registers again whenever its node enters a lineage. That gives the same ID if the session is still its own. Only writes of the present session are sent again, and the others end in `UNKNOWN`.

An ID that is unique across lineages would do too, but every stored log names sessions by index.

## Test
`a_gateway_takes_no_session_into_another_lineage`, in `chainkv/sim/tests/schedules/lineages.rs`.

No hunt has found it, and the zoo has no plan for it: a plan's own clients would move the two indexes apart.
It needs a lagging node, a spare and a recovery that drops entries, and then two registrations at the same index.

The first fix let an answer of any session end a hold after `UNKNOWN`. That was wrong for a late answer to an earlier process, and a hunt showed it: see `zoo/old-answer-ends-a-hold`.

## Cost
One more entry for each gateway after a forced recovery.
