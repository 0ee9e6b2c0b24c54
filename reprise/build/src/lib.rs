//! The main function of a build.

/// Serves the driver's requests for system `S`.
pub fn main<S: reprise_sim::System>() -> ! {
    todo!()
}
