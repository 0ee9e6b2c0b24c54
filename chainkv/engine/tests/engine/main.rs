//! The engine's promises: in ordinary use, through crashes, and on a damaged disk.

mod crashes;
mod damage;
mod device;
mod model;
mod ordinary;
