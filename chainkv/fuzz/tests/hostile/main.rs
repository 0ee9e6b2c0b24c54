//! Input that is malformed, slow or too much.

mod backups;
mod clients;
mod first_seats;
mod formats;
mod long_pipelines;
mod long_values;
mod mutations;
mod old_formats;
mod peers;
mod preconditions;
mod retries;
mod rot;
mod scans;
mod space;
mod stopping;
mod transfer_ids;
mod unread_replies;
