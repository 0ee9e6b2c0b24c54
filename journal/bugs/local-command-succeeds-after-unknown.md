# `PING` succeeded while an unknown write could still take effect

**Found by** a later outside check of the store.

**How it showed.** With no chain, a write got `UNKNOWN`, and `PING`, `READMODE` and an empty transaction then succeeded. The write took effect later.

**Cause.** Only commands for the chain waited for that write.

**Fix.** A *probe*, which is a batch with no commands, goes ahead of any command that the node would answer by itself. It waits as a write does. If it times out, the command gets `UNAVAILABLE`.

**Rejected.** Failing `MULTI` too. The rest of a pipelined transaction would run bare, so a transaction waits at its end.

**Cost.** After `UNKNOWN`, that connection answers no `PING`, `INFO` or operator's command until there is a chain. A new connection does.

**Tests.** `no_command_succeeds_until_an_unknown_write_is_settled`, in `chainkv/fuzz/tests/hostile/preconditions.rs`.
