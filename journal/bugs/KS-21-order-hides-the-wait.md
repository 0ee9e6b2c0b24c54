# `status` named no wait while a hopeless order stood

- **Found by:** a check of the store's copies.
- **Cause:** any proposer counted as a chain being formed. One with an order proposes for ten seconds, even if a process that it names is gone.
- **Fix:** it counts only once it is copying a log, or heads a chain. A proposal with no quorum ends with its order.
- **Cost:** the wait is still named for up to two seconds while a good order's proposer begins to copy.
- **Test:** `an_order_that_cannot_succeed_does_not_hide_the_wait`.
