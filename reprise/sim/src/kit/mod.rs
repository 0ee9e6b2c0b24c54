//! Ready-made clients and checks, built on the same public interface as any system.

mod agreement;
mod calls;
pub mod engine;
mod eras;
pub mod history;
pub mod registers;
pub mod replicas;
mod synced_files;

pub use agreement::Agreement;
pub use calls::Calls;
pub use eras::{Era, Standing};
