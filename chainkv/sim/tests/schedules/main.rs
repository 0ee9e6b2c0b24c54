//! Stories that judge the store by themselves, since they go beyond its fault budget or demand more
//! than its checks do.

mod after_unknown;
mod backlogs;
mod chain_changes;
mod clients;
mod dead_ends;
mod deletions;
mod emptied_disks;
mod eras;
mod failover;
mod full_disks;
mod lab;
mod lasting_faults;
mod lease_wait;
mod lineages;
mod lossy;
mod lost_entries;
mod member_ahead;
mod narrow_links;
mod nemesis;
mod network;
mod overtaken_recoveries;
mod overwrites;
mod random;
mod read_once;
mod replacements;
mod returning_originals;
mod scans;
mod short_of_cpu;
mod slow_links;
mod slow_reads;
mod waits;
