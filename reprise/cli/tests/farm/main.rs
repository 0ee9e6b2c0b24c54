//! The farm as its users and operators meet it, against real builds of the testbed.

/// Makes two tests of each function, one for each database.
macro_rules! on_both_databases {
    ($($story:ident),* $(,)?) => {
        mod sqlite {
            $(#[test] fn $story() { super::$story(crate::cluster::Cluster::on_sqlite()) })*
        }
        mod postgres {
            $(#[test] fn $story() { super::$story(crate::cluster::Cluster::on_postgres()) })*
        }
    };
}

mod blocked;
mod borrowing;
mod branches;
mod cluster;
mod dashboard;
mod evidence;
mod gates;
mod hostile;
mod hunting;
mod ignoring;
mod load;
mod mirrors;
mod one_machine;
mod outages;
mod releases;
mod restoring;
mod sandbox;
mod security;
mod sequences;
mod spool;
mod stopping;
mod troubles;
#[path = "../driver/workdir.rs"]
#[expect(dead_code, reason = "it also serves the driver's tests")]
mod workdir;
