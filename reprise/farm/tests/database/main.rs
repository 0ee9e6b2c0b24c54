//! The database's decisions, on both databases, with fake workers for workers and a clock that
//! jumps.

mod branches;
mod bucket;
mod colleagues;
mod failover;
mod farm;
mod findings;
mod flood;
mod forgetting;
mod gates;
mod guided;
mod history;
mod late;
mod late_answers;
mod leases;
mod limits;
mod maintenance;
mod many_findings;
mod named_failures;
mod old_rechecks;
mod server_settings;
mod shares;
mod store;
mod tls;
mod undone;
mod upgrade;
