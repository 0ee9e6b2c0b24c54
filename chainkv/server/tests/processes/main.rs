//! The real program, in real processes, used through the real `redis-cli`.

mod backups;
mod full_disk;
mod harness;
mod killing;
mod machines;
mod open_files;
mod operating;
mod pipelines;
mod recovery;
mod secured;
mod serving;
mod stopping;
mod strangers;
mod stuck_log;
mod upgrades;
