# outside-7: an image's stop signal is ignored

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** An image that names SIGINT got SIGTERM.

**Cause.** The field was not read.

**Fix.** Each machine has a `stop_signal`, from its table, its compose service or its image. Traces still call the fault's signal SIGTERM.

**Test.** `a_node_is_stopped_with_the_signal_that_its_image_or_its_table_names`.
