# Replies to one client excused all the others

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** A node never listened after a restart, and 30 of 30 seeds passed.

**Cause.** Without a history, late input to any client was enough.

**Fix.** Each client that judged replies and kept getting them in the trial run must get them again.

A server that only gives errors still passes. Its bytes are opaque and an SDK reports nothing after the first success, so no fix was tried. A history or a final command finds it.

**Cost.** Such a client must reconnect, as one with a history must.

**Test.** `replies_to_one_client_do_not_excuse_*` and `known_issue_a_server_that_only_gives_errors_*` in `reprise/cli/tests/executables/verdicts.rs`.
