# A healthy node stopped reading a pipeline for over five seconds

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** redis-py timed out while sending 120,000 short transactions, and sent them again until the first counters held 9.

**Cause.** The node read only 1 MiB ahead unless replies were stuck. TCP reopens a window in large steps, and slow commands took over 5 s for one.

**Fix.** A client that is pushed back, and gets under 4 MiB through in a second, is read up to its quota, a quarter of `client_bytes`. That ends once all clients hold three quarters.

**Left.** Beyond the quota a slow pipeline still stands still. Its short replies fit in the client's kernel, so within 5 s the node cannot tell a client that sends all first from one that streams and reads. Refusing both would break bulk loads, and reading on would unbound memory. Neither was built.

**Cost.** Slow bulk loads hold up to 32 MiB each, where they held 1 MiB.

**Tests.** `slow_pipelines_are_each_taken_in_up_to_their_quota` and `known_issue_a_slow_pipeline_beyond_its_quota_stands_still`, in `chainkv/fuzz/tests/hostile/long_pipelines.rs`.
