# operator-16: pipelined `INFO` froze a node

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

With 24 clients that each pipelined a megabyte of `INFO`, another client's `PING` waited 6 to 15 s, and the chain changed.

## Cause

One handler answered every buffered command that needs no chain, for every connection that a reply released.

## Fix

A connection's turn ends after 32 KiB of such commands and their replies. It then waits in a queue, which a timer serves 16 at a time.

## Test

`clients::a_long_pipeline_of_local_commands_takes_turns_and_is_answered_in_order`, in `chainkv-fuzz`. In the audit's script the `PING` now
waited 0.1 s.

## Cost

A long pipeline of such commands, or a long transaction, takes several turns of the event loop.

**Review.** 4,000 connections each pipelined 32 KB of `COMMAND`, blank lines, unknown commands or `AUTH` behind a write. On an overloaded machine another client's `PING` waited up to 1.5 s, and the chain stayed.
An earlier trial with 2,000 connections, which also tried `INFO`, `HELLO` and `CHAINKV STATUS`, reached 2.9 s.
