//! The system on which the acceptance tests try the tester: three nodes that hand out tickets.
//!
//! They lay this over a package from `reprise init`, as any user would. It is correct until
//! a profile turns on one of the `mistakes`, or a patch plants a bug.

mod mistakes;
mod node;
mod system;

reprise::main!(system::Tickets);
