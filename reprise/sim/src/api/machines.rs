//! How the machines are set up, for a system whose nodes use sockets and nested directories.

use reprise_host::{Site, Span};
use std::collections::BTreeMap;

/// A system's answer to [`System::machines`](crate::System::machines). The default suits ordinary
/// handler nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machines {
    /// How many further machines run client programs. They are numbered after the nodes and boot
    /// like them, but no fault strikes them. There can be 32 machines in all.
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
    /// How long a process may outlast the SIGTERM of a `terminate` fault, which is in force until it
    /// has ended. With `None`, no SIGKILL follows, and the fault is over at once.
    pub kill_after: Option<Span>,
    /// The settings in which the system claims that nodes may differ, for `reconfigure` faults. A
    /// node must read them through [`Machine::setting`](reprise_host::Machine::setting) as it boots.
    pub node_settings: &'static [&'static str],
    /// Whether the monotonic clock is the machine's, and so starts afresh only after a power loss.
    /// Otherwise each process has its own. Such a node's timers also fire early after a suspension
    /// or a step forwards, since it may be waiting on another clock.
    pub has_machine_clock: bool,
    /// Probes and buggify sites that the linker does not list, since they are in the programs.
    pub sites: &'static [Site],
    /// The names of the probes that some run must hit for a hunt to pass.
    pub required_probes: &'static [String],
    /// The names of the assertions that no macro marks, and that are not probes.
    pub assertions: &'static [String],
    /// The steps of the runbook whose target must have a role, each with that role.
    pub step_targets: &'static [(String, String)],
    /// By machine, the names that explanations use in place of `n0` and so on.
    pub host_names: &'static [String],
    /// Begins to read a new TCP connection, for traces.
    pub conversation: Option<fn() -> Box<dyn Conversation>>,
}

/// Puts the writes on one TCP connection into words, knowing all that came before them.
pub trait Conversation {
    /// With `None`, [`System::describe_stream`](crate::System::describe_stream) is asked.
    fn describe(&mut self, is_from_caller: bool, bytes: &[u8]) -> Option<String>;
}

/// A file or directory that exists, durably, before the first boot. So do the directories above it.
#[derive(Clone, Debug)]
pub struct InitialEntry {
    /// Its absolute path.
    pub path: String,
    /// A file's bytes. A directory has none.
    pub contents: Option<&'static [u8]>,
    /// Whether the file is text to which each run applies [`fill_in_settings`].
    pub has_settings: bool,
}

/// Replaces each `{name}` of a setting with that setting's value.
pub fn fill_in_settings(text: &str, settings: &BTreeMap<String, u64>) -> String {
    let mut pieces = text.split('{');
    let mut filled = pieces.next().unwrap_or_default().to_string();
    for piece in pieces {
        match piece.split_once('}').and_then(|(name, rest)| Some((settings.get(name)?, rest))) {
            Some((value, rest)) => filled.extend([&value.to_string(), rest]),
            None => filled.extend(["{", piece]),
        }
    }
    filled
}
