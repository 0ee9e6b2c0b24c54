# review-371: a rolling upgrade from bba2e3ed left replicas with different balances

## How it showed
Found by the auditor of the store, after review-310's fix. Four nodes were upgraded, and the last old one took a snapshot and became the tail. It skipped 22 of 20,000 transfers that the others paid, and answered retries with an error.

## Cause
The records of transfer IDs changed, and the protocol's number did not. Equal numbers tell an operator to upgrade one node at a time. The old program cannot decode the new records.

## Fix
The protocol is now 8, so old and new nodes ignore each other, and the steps say to stop all five. That also covers the fields that review-301 added.

**What is left.** A build of protocol 7, none of which was released, still opens a directory of this program, and misreads those records. The changelog says not to go back to one.

## Test
`a_node_of_protocol_7_is_ignored` in `chainkv/core/src/message.rs` fails without the fix.

## Cost
An upgrade from such a build stops service for a restart.

**Review.** A new node among four of bba2e3ed, or of 3b9bb35, stayed out and answered `UNAVAILABLE`. With all five restarted, the chain was whole within 3 s, and 500 transfers with IDs got their first answers from every replica that was asked. No existing test changed.
