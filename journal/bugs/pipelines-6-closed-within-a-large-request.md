# A stall within a request over 1 MiB closed its connection

**Found by** the outside check of the store's fixes, at 82ae7e20.

**How it showed.** A client sent `INCR` and part of a 2 MiB `SET`, and stalled for 0.7 s. The node closed the connection with the rest of the pipeline unanswered, so a library would repeat the `INCR`.

**Cause.** Such a request is passed over as it arrives. With nothing left in the buffer, 200 ms of silence looked like the end of the pipeline.

**Fix.** A connection is not between pipelines while part of such a request has yet to arrive. A client that never sends it is still closed after 30 s.

**Left.** An inline command over 1 MiB, or a length of 4 GiB or more, still counts as malformed and closes the connection at once.

**Cost.** A client that abandons such a request keeps its connection for 30 s.

**Test.** `a_stall_within_a_request_that_is_too_large_does_not_end_its_pipeline`, in `chainkv/fuzz/tests/hostile/long_pipelines.rs`.
