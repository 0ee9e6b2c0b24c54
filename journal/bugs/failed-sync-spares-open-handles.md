# A failed sync was forgotten in the background, and by other open handles

**Found by** a review of the zoo's patch `failed-sync-retried`. Reading the code for it showed the first half.

**How it showed.** The simulated host let two syncs succeed that the real one fails:

| After a sync has failed | Real host | Simulated |
|---|---|---|
| `Host::sync` or `write_and_sync` through that handle | Fails for good | Succeeded |
| Any sync through another handle that was open | Fails for good | Succeeded |
| A sync through a handle that is opened afterwards | Succeeds, and saves nothing that was dropped | The same |

So a node that wrote again and retried was live only in simulation, which is a false pass. One that trusted the later sync lost data only in simulation, which is a false alarm.

We checked Linux with ext4 on a loop device whose backing store was full. The descriptor that synced and those that were open each got the error once, and a new one got none. The real host's handles then keep it.

**Cause.** [replay-5](replay-5-sync-after-a-failed-sync.md) remembered only the handle that had synced. A background sync never learnt its handle's number, since four words were zipped into five cells, and that fix's test synced only in the foreground.

**Fix.** A failure notes, for its file, how many handles had been opened. All of those fail from then on. Executables were right already: their emulated kernel tells each open file once.

`failed-sync-retried` retried through a spare handle, which is harmless on Linux. It now opens the file again after the failure.

**Cost.** A run differs only if a process syncs a file again after a failure, or had a second sync of it under way.

**Test.** `a_failed_sync_fails_every_handle_that_had_the_file_open`. `a_handle_whose_sync_has_failed_fails_every_later_one` had pinned the wrong answer for its third handle.
