//! The farm as its users and operators meet it, against real builds of the testbed.

#[path = "../driver/desk.rs"]
#[expect(dead_code, reason = "it also serves the driver's tests")]
mod desk;
mod hostile;
mod sandbox;
