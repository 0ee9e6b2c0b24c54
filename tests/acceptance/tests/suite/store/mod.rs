//! Real chainkv processes. In each test of a fault, clients write throughout.

mod clients;
mod cluster;
mod hardware;
mod libraries;
mod operator;
mod schedule;
mod slow;
mod slow_disks;
mod writers;

use crate::support::*;
use cluster::*;
use writers::*;
