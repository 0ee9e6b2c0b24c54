//! The settings that the farm's promises rest on. A server, a database, a role or a URL may give any
//! of them another value. So those that a session can set are set, and the others are checked.

use crate::database::Error;

/// Run once for each connection.
///
/// The farm has its own limits on waiting, and an upgrade may take long. Tables can grow a
/// thousandfold within a minute, so no query plan may assume that one is small.
pub(super) const SESSION: &str = "SET client_encoding = 'UTF8'; SET statement_timeout = 0;
    SELECT set_config(name, '0', false) FROM pg_settings
        WHERE name IN ('idle_session_timeout', 'transaction_timeout');
    SET idle_in_transaction_session_timeout = '60s'; SET lock_timeout = '5s';
    SET default_transaction_isolation = 'read committed';
    SET tcp_keepalives_idle = 3; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 3;
    SET tcp_user_timeout = 6000; SET enable_seqscan = off; SET jit = off";

/// Run in each write transaction, since a reload or a pool of connections can change what holds for
/// a session. Its first column is the name of a setting that puts results at risk, if one does.
///
/// A server that gives up waiting for its standby calls the commit a success, and only warns. A
/// coordinator that freezes or loses power while it holds the lock blocks the others for 3 s.
pub(super) const WRITING: &str = "SELECT CASE
        WHEN current_setting('server_encoding') NOT IN ('UTF8', 'SQL_ASCII') THEN 'server_encoding'
        WHEN $1 = 1 THEN ''
        WHEN current_setting('fsync') = 'off' THEN 'fsync = off'
        WHEN current_setting('full_page_writes') = 'off' THEN 'full_page_writes = off'
        WHEN current_setting('data_sync_retry') = 'on' THEN 'data_sync_retry = on'
        WHEN current_setting('zero_damaged_pages') = 'on' THEN 'zero_damaged_pages = on'
        WHEN current_setting('ignore_checksum_failure') = 'on' THEN 'ignore_checksum_failure = on'
        WHEN $2 = 0 THEN ''
        WHEN current_setting('synchronous_standby_names') <> '' THEN
            CASE WHEN pg_has_role('pg_read_all_stats', 'USAGE') THEN '' ELSE 'pg_read_all_stats' END
        WHEN EXISTS (SELECT FROM pg_stat_replication) THEN 'a standby, and no synchronous_standby_names'
        ELSE '' END,
    set_config('synchronous_commit', 'on', true),
    set_config('client_min_messages', 'warning', true),
    set_config('idle_in_transaction_session_timeout', '3s', true)";

/// Judges the first column of [`WRITING`].
pub(super) fn judge(risk: &str) -> Result<(), Error> {
    match risk {
        "" => Ok(()),
        "server_encoding" => Err(Error::Setup(
            "its encoding cannot hold every failure's text; load a `pg_dump` of it into a database \
             that is made with `createdb --encoding UTF8 --template template0`"
                .into(),
        )),
        "pg_read_all_stats" => Err(Error::Setup(
            "the farm's role cannot see whether a standby or another receiver has confirmed a \
             commit; run `GRANT pg_read_all_stats TO` that role"
                .into(),
        )),
        risk => Err(Error::Setup(format!(
            "the server has {risk}, so a crash or a failover could lose results that were \
             acknowledged; change that or, if its storage makes up for it, pass --trust-database"
        ))),
    }
}
