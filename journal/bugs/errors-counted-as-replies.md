# A server that only gave errors passed without a history

**Found by** a review of the check of liveness.

**How it showed.** After a restart a server refused every request. Its client only had assertions, which an SDK reports once, and the hunt passed.

**Cause.** Any input showed that the system serves.

**Fix.** The start of each reply is compared with the errors of HTTP/1, Redis, PostgreSQL, MySQL and plain text (`io/replies.rs`). A client or a template that gets other replies without faults must get one late in the calm.

**Rejected.** Asking for a reply that looks like one without faults would blame `leader=n1` after `leader=n0`, or a counter. Our first version judged whatever had arrived, and so took the first piece of a split error for an answer.

**Left.** Errors in any other protocol, or under TLS, still count, and so does a greeting on each new connection. No rule can tell in general: a client for which `E` is an error and one for which it is a value make the same calls and write the same records. A history tells.

**Cost.** Not measured.

**Test.** `a_server_that_only_gives_errors_after_a_fault_is_not_live_without_a_history`, `errors_do_not_show_that_drivers_are_served_again`, and `errors_in_an_unknown_protocol_do_not_pass_without_a_history`.

**Later.** [Proof of success](../proof-of-success.md) tells how what was left here was ended.
