# tester-22: a run that depended on the order of addresses passed its second run

## How it showed
With the testbed's `leak_address_order`, which acts in every run, a hunt passed 249 of 300 seeds.

## Cause
Processes differed only in how they cut up a new chunk. After some runs their free lists were alike. And three
processes took turns, so that even new ones could not all disagree about the order of two blocks.

## Fix
Each run starts with empty free lists, and chunks come from one reservation (`build/sys/arena.rs`). Even variants fill it upwards
and odd ones downwards, and a check always pairs an even with an odd one. The allocator's own blocks now go up to 16 KiB, from 1 KiB.

## Test
`an_order_of_addresses_is_caught_in_every_seed_however_old_the_processes_are`, in the driver's `supervision` tests.

## Cost
Each process reserves 256 MiB of addresses. A block that outlives its run keeps a chunk of 32 KiB from reuse. Traces are unchanged.
A block that does not fit in the reservation comes from the C library, in no chosen order.

**Review.** Two blocks of 20,000 bytes or more still had one order in both runs, and hunts passed 60 of 60 seeds. Large blocks now take whole chunks from the reservation's other end,
and the test has `leak_order_of_large_blocks` too.
Eight reference seeds of chainkv took no more CPU time, and had a peak of 64 MB against 63 MB.

**What earlier runs left behind.** With blocks of 1 MiB and 256 KiB, and a gap that only the lesser fitted, a hunt still passed 25 of 60 seeds. A run now puts all its large blocks in the
longest gap, and never reuses a block or chunk that is older than itself, even one that it frees. A process whose longest gap is under 128 MiB is replaced. Blocks whose size is no multiple of
their alignment now come from the reservation too. A seed that is traced also gets an untraced second run, since tracing allocates.
The tests are `an_order_of_addresses_is_caught_whatever_earlier_runs_left_behind`, and one of the same kind in `arena.rs`. Each `free` costs one more test of a bit, and a violation one more run.
No order is chosen for the C library's own blocks, or for those that are aligned to more than a page.

**Second review.** Two hunts of 4,000 seeds, whose runs allocated megabytes and in one of them leaked small blocks, had no finding, and no process was seen to hold over 180 MB.
Two blocks of 300 MiB still have one order, which `an_order_of_addresses_is_caught_in_a_heap_of_any_size` shows as an expected failure.

**A lazy static variable.** Filling one allocates, so if only one of the two processes had yet to do so, two blocks could have one order in both, and the seed passed. Found by the fix's author.
A run of handlers that changes a static variable for the first time is now repeated in its process, so the last run of each allocates alike. The test is
`an_order_of_addresses_is_caught_although_only_one_process_has_yet_to_fill_a_lazy_static`. That costs one more run for about the first eight seeds of each job, and for a plan that new processes check. Traces are unchanged.

**A larger reservation was tried,** of 2.25 GiB. It caught the two blocks of 300 MiB. But a correct handler that grew one block from 600 to 700 MiB then ran out of memory, since such a block is now copied,
where the C library remaps it. It would also take most of the 3 GiB of addresses that a farm's worker allows. So it was not kept. Replacing C's `malloc` was not tried.

**Review.** Of the lazy static variable: a system with a `LazyLock`, 4,096 `OnceLock`s that fill over many seeds, a cache in a static and a buffer in a thread-local had no false `nondeterminism` in 1,891 seeds and 16,815 short runs. Its planted panic had the same finding and count as with bba2e3ed's driver, and a static counter that changes a run was still named.

## C's blocks and large heaps
The arena is now 4 GiB of addresses, of which only the 32 MiB segments in use are mapped, so a farm's limit on addresses is no obstacle. A large block that grows is still copied, but counts once towards the limit on memory.
Mapping each block that did not fit by itself was considered, but would have cost two system calls for every block of a large heap.
During a run, `malloc` and its relatives are sent to the same allocator (`build/sys/c_heap.rs`). So C's blocks also get garbage, and count exactly towards the limit.
The tests are `an_order_of_addresses_is_caught_in_a_large_heap_and_in_blocks_from_c`, and its control `blocks_from_c_keep_their_contents_and_a_growing_block_counts_once`.

What is left is a limit of comparing two runs. They show every comparison of two heap blocks, but not every function of addresses: one that is true for one address in a million is false in both.
Static variables, and memory that a library maps for itself or aligns to more than a page, keep their order.
