# Two blank nodes name no wait, while the others wait for an order

- **Found by:** a hunt of forced recoveries.
- **How it showed:** a spare came and went, a recovery started, and two of its three members restarted. The three said `replaced_process`. The two blank nodes said `none`, and fetched entries that they never took. The simulated operator acts only if all five agree.
- **Likely cause:** a node learns of other places only in a chain change, and none is proposed.
- **Still open:** `known-bugs/undeclared/blank-nodes-name-no-wait.json`.
