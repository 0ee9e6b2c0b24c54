# io_uring on the kernel's own threads

## Problem

`io_uring_setup` failed, so a program either could not run or was tested on its fallback path. The bugs that are special to io_uring come from
order, such as a sync that is submitted with a write but not linked to it.

## Options

Only the last was built.

1. **Run each request inside `io_uring_enter`, and shuffle the completions.** Effects would still be in the order of submission, which hides those bugs.
2. **A list of pending requests, polled at each event.** Waiting, deadlines, syncs and keeping a closed descriptor's object would each be written a second time.
3. **A thread for each request,** which makes one call and runs no program code. The scheduler already wakes, stalls and orders threads at random.

Half of the workers also start up to 400 µs late, so a request can overtake one of an earlier submission. A test sees all six orders of three appends in 60 runs.

Linux reads vectors, paths, addresses and times before `io_uring_enter` returns, and programs reuse them at once. A late worker would read garbage, so they are
copied to a page of the process. That costs a few real calls for each such request.
