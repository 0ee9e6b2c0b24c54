# history-3: drivers turn liveness off

**Found by** the outside check of the tester's clients.

**How it showed.** With only a tolerant `parallel_driver_`, a server that never listened again passed.

**Cause.** Liveness was left to a last command, without asking whether the run had one.

**Fix.** Without one, the repeated commands go on in the calm, and clients must get replies late in it if they did in that template's trial. Such runs cost up to twice as much. The ordinary check was not used, since it would fail a template that never uses the network. Still open: a singleton with no last command, drivers that run only on nodes, and a `finally_` that was dropped because a driver died.

**Test.** `with_no_last_command_the_drivers_must_be_served_again`.
