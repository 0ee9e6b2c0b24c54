# KT-45: RabbitMQ fills the simulator's heap

**Found by** the check of [real servers](../real-servers-checked.md).

**How it showed.** One seed in five was `unsupported`.

**Cause.** We took a backtrace whenever the heap reached a new peak, and most were at stores to a shared mapping. Erlang's compiler writes its code through a mapping of a `memfd`.
That was a file on the simulated disk, which remembers every change until it is synced, and nothing syncs it.

**Fix.** A `memfd` is a file in memory. With only that change, the saved plan peaks at 316 MiB, and not 592. It had stopped filling the heap before this, as had seeds 0 to 7, so the first failure was not seen again.

**Left.** A program that overwrites 1 GiB of a real file and never syncs it, or that writes files without end, is still `unsupported`.

**Test.** `stores_to_a_file_in_memory_do_not_pile_up_in_the_simulators_heap`.
