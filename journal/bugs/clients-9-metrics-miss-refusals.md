# Metrics missed refused commands and clients that were cut off

**Found by** the outside check of the store's clients, at 38dd6d1f.

**How it showed.** A node gave 60,000 `UNAVAILABLE`, and counted no error and no eviction.

**Cause.** Only one of the ways to send a client away was counted, and the host did not say why it had closed a connection.

**Fix.** Each refusal is counted where it is written, and each eviction when its connection begins to be refused. `Host::why_cut_off` gives the host's own.

**Cost.** One more method for each host.

**Tests.** `metrics_count_refusals_and_each_client_that_is_sent_away_once`, in `chainkv/fuzz/tests/hostile/unread_replies.rs`.
