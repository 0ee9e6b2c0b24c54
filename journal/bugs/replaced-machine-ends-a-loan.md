# A replaced machine's heartbeats ended the loan to its replacement

- **Found by:** The outside check of the store's record, by reading.
- **How it showed:** In simulation a spare was told of 94 loans in one short rebuild. A rebuild that never ends was not shown.
- **Cause:** A lender ended a node's loan, and moved its pin on the log, by any heartbeat of that node.
- **Fix:** While a node copies, only the process that is furthest behind, of those heard in the last 10 s, speaks for it.
- **Cost:** A loan may last 10 s longer after its borrower restarts. On real sockets the two machines can still cut each other's connections.
- **Test:** `a_replaced_machines_heartbeats_do_not_end_the_loan_to_its_replacement`.
