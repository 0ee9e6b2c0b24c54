# Two blank nodes name no wait, while the others wait for an order

- **Found by:** a hunt of forced recoveries.
- **How it showed:** a spare came and went, a recovery started, and two of its three members restarted. The three said `replaced_process`. The two blank nodes said `none`, and fetched entries that they never took. The simulated operator acts only if all five agree.
- **Cause:** a node learned of other places only in a chain change, so the two saw a quorum. They held a request that the others' log would cut off, never caught up, and so left proposing to the others.
- **Fix:** [all five now judge by the same seats](six-plans-around-spares.md). An earlier fix had such a node propose after three seconds, only to learn the others' table.
- **Test:** `chainkv/sim/regressions/blank-nodes-name-no-wait.json`.
