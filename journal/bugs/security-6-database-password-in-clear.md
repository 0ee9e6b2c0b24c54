# security-6: the database's superuser password crossed the network in the clear

Found by the audit of 3b9bb35, in its check of security.

**How it showed.** At each change of primary, members sent each other `FARM_ADMIN_PASSWORD` in an HTTP header.

**Cause.** Patroni's API had that password, and Patroni sends its API's password with every request to a peer. The same mistake was in PostgreSQL's own connections:
whoever listened on a dead member's port could ask a standby for the password in the clear, and libpq would give it.

**Fix.** Patroni's API has a random password that never leaves its machine, and requests to peers carry none. The port that peers see only reads (see
[security-7](security-7-silent-connections-stop-the-database.md)). Members reach PostgreSQL only over TLS, and verify a certificate whose authority is derived from the password.

**Test.** The scenario `a_stranger_listens_on_the_ports_of_a_dead_primary` in `deploy/database/check`, which CI runs, tries both ways.

**Cost.** Replication is encrypted; the cost in CPU was not measured. All three members must be upgraded together. `patronictl` can no longer change anything through the API.

**Review.** After an upgrade from 3b9bb35's recipe both standbys used TLS, and libpq's `verify-full` accepted the primary with another member's `authority.crt`.
With that file in `PGSSLROOTCERT`, `reprise farm token create` worked; with an authority made from another password, it refused the server.
