# history-1: sibling hides stuck writer

**Found by** the outside check of the tester's clients.

**How it showed.** A writer that hung for ever passed `liveness` while a sibling process read under the same ID.

**Cause.** Using an ID again gave up on the machine's latest call with that ID, whichever process had made it.

**Fix.** Only a process's own call is given up. Another process may still print a call's result, as scripts need.

**Test.** `only_its_own_process_gives_up_on_a_call`.
