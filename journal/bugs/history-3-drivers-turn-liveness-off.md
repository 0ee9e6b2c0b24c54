# history-3: drivers turn liveness off

**Found by** the outside check of the tester's clients.

**How it showed.** With only a tolerant `parallel_driver_`, a server that never listened again passed.

**Cause.** Liveness was left to a last command, without asking whether the run had one.

**Fix.** Without one, the repeated commands go on in the calm, and clients must get replies late in it if they did in that template's trial. Such runs cost up to twice as much. The ordinary check was not used, since it would fail a template that never uses the network.

A reply to a command now counts on any machine, so drivers on nodes are judged. A run that loses its `finally_` takes an `eventually_`, or is judged as one with no last command.
A singleton may end before the first fault, so at the very end it is run again until it gets a reply, if that worked in the trial run. It was written to run once, so nothing else is judged meanwhile.
Asking only that the server listens again would pass one that never answers.

**Test.** `with_no_last_command_the_drivers_must_be_served_again`, and the three tests after it.
