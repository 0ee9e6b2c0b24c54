//! Input that is malformed, slow or too much.

mod backups;
mod clients;
mod formats;
mod long_values;
mod mutations;
mod old_formats;
mod retries;
mod stopping;
mod transfer_ids;
mod unread_replies;
