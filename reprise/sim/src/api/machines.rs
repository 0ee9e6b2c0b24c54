//! How the machines are set up, for a system whose nodes use sockets and nested directories.

use reprise_host::{Site, Span};

/// A system's answer to [`System::machines`](crate::System::machines). The default suits ordinary
/// handler nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machines {
    /// How many further machines run client programs. They are numbered after the nodes and boot
    /// like them, but no fault strikes them. There can be 16 machines in all.
    pub client_machines: u8,
    /// By node, the TCP port to which [`Clients::connect`](crate::Clients::connect) goes. If this
    /// is empty, clients' connections reach a node as events.
    pub client_ports: &'static [u16],
    /// By machine, what its directory tree holds at the start, and again after a wipe.
    pub initial_files: &'static [Vec<InitialEntry>],
    /// How many later versions of its program `upgrade` faults can install on a machine.
    pub upgrades: u8,
    /// When faults stop, restart every node on the latest version that any has, as an operator
    /// would. Otherwise the system must recover with its versions mixed.
    pub finish_upgrades: bool,
    /// Faults that are due this soon after the start are left out, so that a system can be set up.
    pub warm_up: Span,
    /// Probes that no macro marks, since they are only known once the program runs.
    pub probes: &'static [Site],
}

/// A file or directory that exists, durably, before the first boot. So do the directories above it.
#[derive(Clone, Debug)]
pub struct InitialEntry {
    /// Its absolute path.
    pub path: String,
    /// A file's bytes. A directory has none.
    pub contents: Option<&'static [u8]>,
}
