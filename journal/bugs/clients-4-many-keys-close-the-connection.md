# A command with over 16,384 words closed its connection

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** An `MGET` of 20,000 keys made redis-py run the `INCR` before it eleven times.

**Cause.** An undocumented limit on words counted as malformed input. A request over 1 MiB closed its connection within the pipeline too.

**Fix.** Only bytes are limited. A request over 1 MiB gets `ERR` and is skipped as it arrives. The rest of its pipeline is refused, and then the connection is closed.

**Cost.** Parsing one request may take 4 MiB for a moment.

**Tests.** `a_command_with_very_many_keys_gets_an_error_and_keeps_its_connection` and `a_request_that_is_too_large_closes_its_connection_only_after_its_pipeline`, in `chainkv/fuzz/tests/hostile/long_pipelines.rs`.
