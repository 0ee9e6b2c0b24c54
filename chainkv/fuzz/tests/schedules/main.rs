//! Schedules that the simulator does not make: forced recovery over data, directories that come
//! back from an earlier life, and two processes of one node.

mod after_unknown;
mod backlogs;
mod deletions;
mod emptied_disks;
mod full_disks;
mod lab;
mod lease_wait;
mod lineages;
mod lossy;
mod lost_entries;
mod member_ahead;
mod narrow_links;
mod nemesis;
mod random;
mod replacements;
mod scans;
mod short_of_cpu;
mod slow_links;
mod slow_reads;
mod waits;
