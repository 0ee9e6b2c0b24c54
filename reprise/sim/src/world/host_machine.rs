//! The sockets and the directory tree, as a running handler sees them.

use super::Context;
use crate::digest::hash_bytes;
use reprise_host::{
    FileTree, Keepalive, Machine, NodeId, Party, SocketError, SocketId, SocketState, Span,
};
use std::any::Any;
use std::sync::Arc;

impl Context<'_, '_> {
    /// Hashes and traces a socket call. Returns whether the process lives to make it.
    fn socket_call(&mut self, tag: u8, socket: SocketId, verb: &str) -> bool {
        let alive = self.step() && self.world.is_open(socket);
        if alive {
            let (_, peer) = self.world.parties(socket);
            self.world.recorder.call(tag, socket.0.into(), || match peer {
                Some(peer) => format!("{verb} the connection with {peer}"),
                None => format!("{verb} a listener"),
            });
        }
        alive
    }
}

impl Machine for Context<'_, '_> {
    fn is_alive(&mut self) -> bool {
        self.settle(super::triggers::Boundary::None)
    }

    fn machines(&self) -> usize {
        self.world.first_replaced.into()
    }

    fn predecessors(&self) -> usize {
        self.world.predecessors(self.node)
    }

    fn choose(&mut self, thread: u32) -> Result<u64, Span> {
        let value = self.world.choose(self.node, thread)?;
        if self.is_alive() {
            self.world.recorder.call(b'?', value, || format!("choice: {value}"));
        }
        Ok(value)
    }

    fn ask_for_quiet(&mut self, length: Span) -> Option<Span> {
        self.is_alive().then_some(())?;
        let wait = self.world.ask_for_quiet(length);
        self.world.recorder.call(b'q', length.as_micros(), || match wait {
            Some(_) => "wait for the faults in force to end".into(),
            None => format!("begin a quiet period of {length}"),
        });
        wait
    }

    fn hold_faults(&mut self, caller: u32) {
        if self.is_alive() {
            self.world.hold_faults((self.node, caller));
        }
    }

    fn release_faults(&mut self, caller: u32) {
        if self.is_alive() {
            self.world.recorder.call(b'q', 0, || "let faults strike again".into());
            self.world.release_faults((self.node, caller));
        }
    }

    fn version(&self) -> u8 {
        self.world.machines[self.node.index()].version
    }

    fn setting(&self, name: &str) -> u64 {
        let own = self.world.machines[self.node.index()].settings.get(name);
        *own.or(self.world.settings.get(name))
            .unwrap_or_else(|| panic!("no setting is called `{name}`"))
    }

    fn allow_resident_bytes(&mut self, bytes: u64) {
        crate::build::allow_resident_bytes(bytes);
    }

    fn note_long_computation(&mut self) {
        crate::build::note_long_computation();
    }

    fn patches(&self) -> reprise_host::Patches {
        crate::build::patches()
    }

    fn run_out_of_memory(&mut self) -> ! {
        crate::build::run_out_of_memory()
    }

    fn allows_descriptor(&mut self, number: usize) -> bool {
        self.world.allows_descriptor(self.node, crate::limits::Pool::Program, number)
    }

    fn files(&mut self) -> Arc<dyn FileTree> {
        self.world.machine(self.node).mount.tree()
    }

    fn files_of(&mut self, keeper: NodeId) -> Arc<dyn FileTree> {
        let bay = self.world.machine(keeper).bay.clone();
        bay.visited_from(&self.world.machine(self.node).mount, keeper)
    }

    fn volatile_state(&mut self) -> &mut Option<Arc<dyn Any + Send + Sync>> {
        &mut self.world.machine(self.node).volatile_state
    }

    fn listen(&mut self, port: u16) -> Result<SocketId, SocketError> {
        if !self.step() {
            return Ok(self.world.dead_socket(self.node));
        }
        self.world.recorder.call(b'l', port.into(), || format!("listen on port {port}"));
        self.world.listen(self.node, port)
    }

    fn set_private(&mut self, listener: SocketId, is_private: bool) {
        self.world.set_private(listener, is_private);
    }

    fn accept(&mut self, listener: SocketId) -> Result<SocketId, SocketError> {
        if !self.step() {
            return Err(SocketError::WouldBlock);
        }
        let socket = self.world.accept_socket(listener)?;
        let peer = self.world.parties(socket).1.expect("a connection has a peer");
        self.world.recorder.call(b'a', socket.0.into(), || format!("accept {peer}'s connection"));
        Ok(socket)
    }

    fn connect_from(&mut self, own_port: Option<u16>, to: NodeId, port: u16) -> SocketId {
        if !self.step() {
            return self.world.dead_socket(self.node);
        }
        let word = u64::from(port) << 8 | u64::from(to.0);
        self.world.recorder.call(b'o', word, || format!("connect to {to}, port {port}"));
        // That port is for handler nodes, and nothing listens on the one that replaces it.
        let port = if port == super::tcp::PEER_PORT { u16::MAX } else { port };
        self.world.connect_socket(Party::Node(self.node), own_port, to, port)
    }

    fn connect_directly(&mut self, to: NodeId, port: u16) -> Option<SocketId> {
        self.step().then_some(())?;
        let word = u64::from(port) << 8 | u64::from(to.0);
        self.world.recorder.call(b'o', word, || format!("connect to a Unix socket of {to}"));
        self.world.connect_directly(self.node, to, port)
    }

    fn send(&mut self, socket: SocketId, bytes: &[u8]) -> Result<usize, SocketError> {
        if !self.step() {
            return Err(SocketError::WouldBlock);
        }
        let count = self.world.send_bytes(socket, bytes)?;
        let (peer, bytes) = (self.world.parties(socket).1, &bytes[..count]);
        let peer = peer.expect("a connection has a peer");
        self.world.note_stream(peer, super::conn_of(socket), hash_bytes(bytes), bytes);
        Ok(count)
    }

    fn receive(
        &mut self,
        socket: SocketId,
        buffer: &mut [u8],
        peek: bool,
    ) -> Result<usize, SocketError> {
        if !self.step() {
            return Err(SocketError::WouldBlock);
        }
        let count = self.world.receive_bytes(socket, buffer, peek)?;
        self.world.recorder.digest.add(u64::from(socket.0) << 32 | count as u64);
        Ok(count)
    }

    fn shut_down(&mut self, socket: SocketId) {
        if self.socket_call(b'h', socket, "stop sending on") {
            self.world.shut_down(socket);
        }
    }

    fn refuse_input(&mut self, socket: SocketId) {
        self.world.refuse_input(socket);
    }

    fn close_socket(&mut self, socket: SocketId) {
        if self.socket_call(b'c', socket, "close") {
            self.world.close_socket(socket);
        }
    }

    fn reset_socket(&mut self, socket: SocketId) {
        if self.socket_call(b'x', socket, "reset") {
            self.world.abort(socket);
        }
    }

    fn set_keepalive(&mut self, socket: SocketId, keepalive: Option<Keepalive>) {
        self.world.set_keepalive(socket, keepalive);
    }

    fn set_timeout(&mut self, socket: SocketId, timeout: Span) {
        self.world.set_socket_timeout(socket, timeout.as_micros());
    }

    fn ports_in_time_wait(&self) -> Vec<(u16, Span)> {
        self.world.ports_in_time_wait(self.node)
    }

    fn socket_state(&self, socket: SocketId) -> SocketState {
        self.world.socket_state(socket)
    }
}
