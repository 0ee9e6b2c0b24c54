# A planned stop dropped replies that its kernel still held

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** A client that was 256 KiB behind sent a `PING` during a stop, and got 8 of 17 replies. ioredis then counted an `INCR` twice.

**Cause.** The host took output for delivered once the kernel had it. Input for a socket that is gone draws a reset, which discards that output.

**Fix.** The host keeps a closed socket, and a stop keeps the process, until the kernel has nothing unacknowledged and the client has closed or sent nothing for 2 s. The limits stay: 30 s without progress, and 9.25 s in a stop.

**Rejected.** Going by the kernel's queue alone. A client that still sends has not read to the end, and a failed write makes a library drop what it has not read.

**Cost.** A stop may last 2 s longer for a client that was behind. The `ioctl` is the host's one `unsafe` call. The simulated kernel still discards nothing on a reset, so only real processes show this bug.

**Tests.** `a_planned_stop_waits_for_replies_that_its_kernel_holds`, in `chainkv/server/tests/processes/stopping.rs`.
