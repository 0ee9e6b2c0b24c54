//! Telling clients and processes what has happened to their TCP sockets.

use super::Simulation;
use crate::afterlife;
use crate::digest::hash_bytes;
use crate::world::{Context, Delivery, Due, Flow, Input, QueuedEvent, Task, conn_of};
use reprise_host::{ConnId, Event, NodeId, SocketId};
use reprise_plan::{Actor, EventKind};

impl Simulation<'_, '_> {
    #[inline(never)]
    pub(super) fn deliver_segment(&mut self, sender: SocketId, queued: &mut QueuedEvent) {
        match self.world.deliver(sender, &mut queued.bytes) {
            Delivery::Nothing => {}
            Delivery::Held(fault) => {
                self.begin_fault(Actor::World, fault, Some(queued.cause));
                let (from, to) = self.world.parties(sender);
                let to = to.expect("a socket that sends has a peer");
                self.world
                    .took_effect(fault, || format!("a packet from {from} to {to} was held up"));
            }
            Delivery::Changed(socket, flow) => self.tell_owner(socket, flow, queued),
        }
    }

    pub(super) fn tell_owner(&mut self, socket: SocketId, flow: Flow, queued: &mut QueuedEvent) {
        if !self.world.is_open(socket) {
            return;
        }
        match self.world.parties(socket).0 {
            Actor::Node(node) => {
                let input = Input::Socket { socket, flow };
                queued.due = Due::Inbound(node, input);
                self.deliver_to_machine(node, input, queued);
            }
            client => {
                let Some(flow) = self.world.next_socket_event(socket, &mut queued.bytes) else {
                    return;
                };
                self.begin_socket_event(client, socket, flow, queued);
                self.tell_client(conn_of(socket), flow, &queued.bytes);
            }
        }
    }

    #[inline(never)]
    pub(super) fn tell_process(
        &mut self,
        node: NodeId,
        socket: SocketId,
        flow: Flow,
        queued: &mut QueuedEvent,
    ) {
        if self.world.is_open(socket) && self.world.is_polled(socket) {
            self.begin_socket_event(Actor::Node(node), socket, flow, queued);
            let mut host = Context::enter(&mut self.world, self.checks, node, Task::Handler);
            afterlife::run(|| self.processes.running(node).socket_ready(&mut host, socket));
            host.leave();
            self.trace_state(node);
        } else if let Some(flow) = self.world.next_socket_event(socket, &mut queued.bytes) {
            self.begin_socket_event(Actor::Node(node), socket, flow, queued);
            let (conn, bytes) = (conn_of(socket), &*queued.bytes);
            if flow == Flow::Room {
                return self.tell_drained(node, conn);
            }
            self.handle(node, || match flow {
                Flow::Open => Event::Opened(conn),
                Flow::Close => Event::Closed(conn),
                _ => Event::Received { conn, bytes },
            });
        }
    }

    pub(super) fn tell_drained(&mut self, node: NodeId, conn: ConnId) {
        let mut host = Context::enter(&mut self.world, self.checks, node, Task::Handler);
        afterlife::run(|| self.processes.running(node).drained(&mut host, conn));
        host.leave();
        self.watch_roles(node, false);
        self.trace_state(node);
    }

    pub(super) fn move_output(&mut self, conn: u32, cause: u64) {
        if let Some(fault) = self.world.move_output(conn) {
            self.begin_fault(Actor::World, fault, Some(cause));
            self.world.took_effect(fault, || "a client read slowly".into());
        }
    }

    fn begin_socket_event(
        &mut self,
        owner: Actor,
        id: SocketId,
        flow: Flow,
        queued: &mut QueuedEvent,
    ) {
        if flow != Flow::Bytes {
            queued.bytes.clear();
        }
        let content = hash_bytes(&queued.bytes) ^ u64::from(id.0) << 3 ^ flow as u64;
        self.begin(owner, EventKind::Connection, flow.label(), content, Some(queued.cause));
        if let (_, Some(peer)) = self.world.parties(id) {
            self.describe_stream(peer, queued);
        }
        let words = match flow {
            _ if self.world.recorder.options.is_none() => None,
            Flow::Close => self.world.describe_close(id),
            _ => self.world.describe_arrival(id, &queued.bytes),
        };
        if let Some(words) = words {
            self.world.recorder.describe(|event| event.detail = words);
        }
    }
}
