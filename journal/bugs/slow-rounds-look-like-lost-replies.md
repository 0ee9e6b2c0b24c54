# A tail whose rounds were slow left the chain

- **Found by:** seed 54000000602 of the clean store, as "the chain changes for no reason". It came with the rule that a tail leaves if two gateways get no answers.
- **Cause:** with a short `request_timeout_ms`, a few lost renewals made gateways complain. The tail did not count reads that waited for a round as its own backlog.
- **Fix:** a round that outlasts a tick counts. One that never ends has its own rule.
- **Test:** `a_tail_whose_rounds_are_slow_does_not_take_its_replies_for_lost`.
