# A prompt half-close lost its replies if the node was paused

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** Under 100 of 1,500 transactions were answered after a pause of 300 ms.

**Cause.** The end of input was timed by when the node read it.

**Fix.** Both hosts time it by the silence that [clients-6](clients-6-paused-stop-cuts-a-pipeline.md) defines.

**Cost.** The commands of a client that gave up during a pause may still run. Their outcome was unknown to it anyway.

**Tests.** `a_half_close_is_not_late_because_the_node_was_paused`, in `chainkv/server/tests/processes/pipelines.rs`.
