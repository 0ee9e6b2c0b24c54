# security-7: a few silent connections stopped the database

Found by the audit of 3b9bb35, in its check of security.

**How it showed.** With 30 silent connections to each member's Patroni port, all three members stopped a healthy PostgreSQL.

**Cause.** Patroni serves five requests at a time, and waits seconds for each. Members judged Patroni, and each other, through that port.
The member's own status port gave each caller a thread, without limit.

**Fix.** Patroni listens on a loopback port of its own. The member serves both open ports from an event loop (`supervisor/server.py`), which holds
at most 128 callers, drops the oldest to make room, and passes on only whole `GET`s of a few paths, one at a time for each path.

**Test.** `deploy/database/check/test_server.py`, and the scenario `strangers_hold_silent_connections`. CI runs both.

**Cost.** One more hop on loopback for each request. A user of the member's own machine can still find and tie up Patroni's loopback port.

**Review.** Under load, the database outlasted 100 silent connections to each PostgreSQL, 1,200 to each port of etcd, and 12 unfinished logins of `replicator` while a standby restarted.
It failed over in 20 s with 1,500 unfinished requests on each HTTP port. No commit was lost.
