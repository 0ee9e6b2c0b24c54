# operator-19 and STORE-13: a planned stop with no chain took 10.5 s

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

With three nodes down and a client waiting, a stop took over 10 s, where 5 s was promised.

## Cause

After 5 s the node went on beginning each client's further commands, each with a new timeout, until a second limit of 10 s. It then waited two more ticks.

## Fix

If no chain has taken over, the node begins to close connections after 4 s. At 4.5 s it fails what is left: `UNKNOWN` for writes that were sent, and
`UNAVAILABLE` for the rest. It exits at the next tick. After a handover the same happens at 9 s.

## Test

`stopping::a_stop_without_a_chain_answers_what_waits_and_is_over_after_five_seconds`, in `chainkv-fuzz`, where time is simulated.

## Cost

A handover has 4.5 s, where it had 5 s.

**Review.** Commands that are held after `UNKNOWN` are failed too, as the test's pipeline shows. The audit's script measured 4.8 s.
