# A pipeline was refused well within its limit

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** With 25 MiB of replies unread, 24 MiB of writes got `UNAVAILABLE`. The limit is 32 MiB.

**Cause.** The limit was compared with the capacity of all clients' buffers, which doubled as they grew.

**Fix.** It is compared with the length of that client's own commands. Capacity still counts towards `client_bytes`, so long buffers grow by an eighth, and shrink as they drain.

**Cost.** More copying while a buffer grows beyond 1 MiB.

**Tests.** `pipelines_whose_replies_wait_are_not_refused_within_their_quota`, in `chainkv/fuzz/tests/hostile/long_pipelines.rs`.
