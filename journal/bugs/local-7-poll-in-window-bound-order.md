# A poll within a window of loss bound a log's order

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** An item was seen, lost, and sent again after another. That was called `reordered items`.

**Cause.** Such a poll's items took their places like any others.

**Fix.** They excuse the reader from getting them again, but take no place, and leave a possible gap. Dropping the poll would have called them lost whenever they survive.

**Cost.** Unless `at_most_once` is promised, such an item that comes again out of turn binds nothing.

**Test.** `a_poll_within_a_window_of_loss_binds_no_order` in `reprise/history/tests/checks/logs.rs`.
