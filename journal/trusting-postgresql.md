# What the farm trusted PostgreSQL with, and where it sent clear text

## Problem

A cancelled wait for a standby is a successful commit with a warning. The farm looked for the warning, but with `client_min_messages = error`
none is sent, and `farm token create` exited with 0 for a commit that only the primary had. It also ignored `sslmode=prefer`, refused `verify-full`,
dropped `channel_binding=require` without a word, and only warned when it took tokens in clear text from other machines.

## Settings

| Setting | What another value did | Now |
|---|---|---|
| `client_min_messages`, `synchronous_commit` | Acknowledged a commit that no standby had (the second was set already, for the session) | Set in each write transaction |
| `fsync`, `full_page_writes`, `data_sync_retry`, `zero_damaged_pages`, `ignore_checksum_failure` | Lost or changed results after a crash | Checked in each write transaction, since a reload changes them |
| `synchronous_standby_names` empty, with a standby attached and several hosts in the URL | A failover lost acknowledged results | The same |
| The database's encoding | A failure with a letter outside it could never be recorded | Refused, unless UTF8 or SQL_ASCII |
| `search_path` | A schema that came to its front later, such as the role's own, got a new, empty farm | The farm is looked for along the whole path |
| `statement_timeout`, `transaction_timeout`, `idle_session_timeout`, `client_encoding`, `default_transaction_isolation` | Cut upgrades short, or changed text | Set for the session |
| `default_transaction_read_only` | Nothing: no host counts as the primary | Unchanged |

The check travels with `BEGIN`, before the lock is taken, so it costs no round trip.

- **Comparing the standbys' flush positions after each commit** would need no warning at all. It needs `pg_read_all_stats`, a second round trip, and our own reading of
  `synchronous_standby_names`. Not built.
- **Only warning of `fsync = off`** would weaken a promise. Some storage does make up for these settings (ZFS, for `full_page_writes`), so `--trust-database` lifts the check.
- An asynchronous standby that is not attached at the time, or that is behind one address, cannot be seen. That is a limit.

## TLS

libpq's own library would give exactly its behaviour, but needs OpenSSL wherever `reprise` is built or run. The driver's URL parser knows three of the six modes and no
variable. So the farm reads the options itself, and `tests/database/tls.rs` tries each case with both the farm and `psql`.

- rustls refuses the certificates that PostgreSQL's manual makes: one that is its own authority, and one with its host only in the common name. The verifier takes both.
  A chain whose leaf is of X.509's first version still cannot be verified, and a key with a passphrase cannot be read. Both are refused.
- **One difference is deliberate.** `sslrootcert` with no `sslmode` means `verify-full`. Our manual had told operators to set only `PGSSLROOTCERT`, and libpq's
  `prefer` would have taken their check of the name away.
- Beyond this machine, `allow` and `prefer` act as `require`, and `disable` is refused, as is `http://`. "This machine" is decided from the URL's text and not by a
  lookup, whose answer could change before the connection. `--encrypted-network` lifts all of it.
