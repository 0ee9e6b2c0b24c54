//! A running program as a node of the simulator.

use crate::kernel::{Kernel, Running};
use crate::{Cluster, EntryId, Image, Mount, Stack, User};
use reprise_host::{Event, Host, Node, NodeId, SocketId, Span};
use std::collections::BTreeMap;
use std::rc::Rc;

/// How to start a process.
#[derive(Clone, Default)]
pub struct Command {
    /// The path of an executable in the [`Image`], or of a script.
    pub program: String,
    /// Its arguments, after its own name.
    pub arguments: Vec<String>,
    /// Its environment variables.
    pub environment: BTreeMap<String, String>,
    /// Its working directory, which must exist.
    pub directory: String,
    /// The machine's name.
    pub hostname: String,
    /// Which of the image's roots the machine has.
    pub root: EntryId,
    /// Whom it runs as.
    pub user: User,
    /// The folders that the machine shares with others, and its own mounts within those.
    pub mounts: Vec<Mount>,
    /// The machines among which it runs.
    pub cluster: Rc<Cluster>,
}

/// How to run a further command beside a process, as `docker exec` does.
#[derive(Clone, Copy, Debug)]
pub struct Spawn {
    /// Names it in [`Report::CommandEnded`](crate::Report::CommandEnded).
    pub tag: u32,
    /// Where both its outputs go, if not to the log.
    pub output: Option<crate::Stream>,
}

/// A running program, with its threads and child processes. It emits each
/// [`Report`](crate::Report) to the system's checks. Dropping it kills it.
///
/// One thread at a time can have processes, since they live at fixed addresses. Another thread's
/// [`Process::boot`] waits.
pub struct Process(Box<Kernel>);

impl Process {
    /// Starts a program, and runs it until all its threads wait.
    ///
    /// # Panics
    ///
    /// If the host is not the simulator, or has no directory tree.
    pub fn boot(image: &Image, node: NodeId, command: &Command, host: &mut dyn Host) -> Process {
        let mut kernel = Box::new(Kernel::new(image, node, command, host));
        Running::handle(&mut kernel, host, |running| {
            running.report_misleading_patches();
            running.start(command, None)
        });
        Process(kernel)
    }

    /// Starts a further command on the same machine. It ends with the main process at the latest.
    pub fn spawn(&mut self, command: &Command, spawn: Spawn, host: &mut dyn Host) {
        Running::handle(&mut self.0, host, |running| running.start(command, Some(spawn)));
    }

    /// As [`Node::terminate`], with any signal in place of SIGTERM.
    pub fn ask_to_stop(&mut self, signal: i32, host: &mut dyn Host) {
        Running::handle(&mut self.0, host, |running| running.terminate(signal));
    }

    /// Whether it has been asked to stop, by a signal that it does not ignore.
    pub fn is_stopping(&self) -> bool {
        self.0.is_stopping()
    }

    /// Ends the connections that it has accepted, as if their clients had gone away.
    pub fn close_clients(&mut self, host: &mut dyn Host) {
        Running::handle(&mut self.0, host, |running| running.close_clients());
    }

    /// From now on, has some of its threads run up to this much late after a wait.
    pub fn set_lateness(&mut self, most: Span) {
        self.0.lateness_max = most.as_micros() * 1_000;
    }

    /// Kills the commands with this tag, and all that they have started.
    pub fn kill(&mut self, tag: u32, host: &mut dyn Host) {
        Running::handle(&mut self.0, host, |running| running.kill_spawned(tag));
    }

    /// What its threads are doing, in a few `name: value` lines.
    pub fn describe(&self) -> String {
        self.0.describe()
    }

    /// What it has written of an SDK's record that it has not ended.
    pub fn unfinished_record(&self) -> String {
        self.0.unfinished_record()
    }

    /// What each thread waits for, in the order of [`Process::stacks`].
    pub fn waits(&self) -> Vec<String> {
        self.0.threads.iter().map(|(thread, _)| self.0.describe_wait(thread)).collect()
    }

    /// The stack of each thread.
    pub fn stacks(&self) -> Vec<Stack> {
        self.0.threads.iter().map(|(thread, _)| self.0.detailed_stack(thread)).collect()
    }
}

impl Node for Process {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        Running::handle(&mut self.0, host, |running| match event {
            Event::Timer(_) => running.timer_fired(),
            Event::Message { from, bytes } => running.receive_datagram(from, bytes),
            Event::Synced { token, result } => running.finish_sync(token, result),
            _ => {}
        });
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        Running::handle(&mut self.0, host, |running| running.socket_changed(socket));
    }

    fn terminate(&mut self, host: &mut dyn Host) {
        self.ask_to_stop(libc::SIGTERM, host);
    }
}
