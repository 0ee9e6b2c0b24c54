# Many pipelines of large writes were refused, where they used to be slowed

**Found by** the outside check of the store's fixes, at 82ae7e20. The fix of clients-3 caused it.

**How it showed.** 200 clients each streamed 4 MB of 60 KB writes while another node paused twice. 7 to 17% of the writes got `UNAVAILABLE`, for overload.

**Cause.** The node reads ahead until clients hold three quarters of `client_bytes`. Three things could then use up the last quarter. Commands counted twice, in their batch and in the input buffer that kept its size. The buffers of input, batches and transactions doubled. And each client got one more read before it was pushed back.

**Fix.** All three buffers grow by an eighth, and input shrinks once about a fifth of it is unused. All clients are pushed back as soon as room is scarce.

**Not chosen.** Reading ahead only up to half would leave no room for two pipelines within their quota.

**Left.** If slow pipelines hold three quarters, and other clients then begin requests that need more than the last quarter, the largest pipeline is refused. The node could make the newcomers wait, but a slow pipeline may take minutes to drain, and after five seconds redis-py would send everything again. A refusal repeats nothing, so that was not built.

**Cost.** A byte of a deep pipeline may be moved about ten times in its buffer, where it was moved about once. This was not timed.

**Tests,** in `chainkv/fuzz/tests/hostile/long_pipelines.rs`: `many_pipelines_of_large_writes_are_slowed_and_not_refused`, the same for transactions, `very_many_pipelines_are_all_stopped_before_their_next_read`, and `known_issue_a_burst_of_large_requests_displaces_a_pipeline_that_was_read_ahead`.
