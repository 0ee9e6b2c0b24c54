//! Input that is malformed, slow or too much.

mod clients;
mod formats;
mod mutations;
mod stopping;
