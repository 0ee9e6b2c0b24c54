//! The engine's promises: in ordinary use, at size, through crashes, and on a damaged disk.

mod costs;
mod crash_test;
mod crashes;
mod damage;
mod device;
mod model;
mod ordinary;
mod threads;
