//! Keepalive probes, on Linux's schedule.
//!
//! A probe that a healthy peer would answer is no segment. Its fate is read off the link's faults, so
//! it costs one event and changes no other segment's luck.

use super::{DATA_TIMEOUT, Segment, Socket};
use crate::luck::mix;
use crate::world::{Due, World};
use reprise_host::{Keepalive, SocketError, SocketId};

pub(super) struct Prober {
    settings: Keepalive,
    /// Any other entry in the event queue is out of date.
    due_at: u64,
    /// How many probes have been sent since the peer was last heard, and when the latest was.
    sent: u32,
    sent_at: u64,
    /// When the first answer that is on its way arrives.
    answered_at: Option<u64>,
}

impl World<'_> {
    pub fn set_keepalive(&mut self, id: SocketId, settings: Option<Keepalive>) {
        let (now, socket) = (self.now, self.socket(id));
        if socket.keepalive.as_ref().map(|it| it.settings) == settings {
            return;
        }
        let new = |settings| Prober { settings, due_at: 0, sent: 0, sent_at: 0, answered_at: None };
        socket.keepalive = settings.map(new).map(Box::new);
        if let Some(settings) = settings {
            let idle_at = socket.heard_at + settings.idle.as_micros();
            self.keep_alive_at(id, idle_at.max(now));
        }
    }

    fn prober(&mut self, id: SocketId) -> &mut Prober {
        self.socket(id).keepalive.as_mut().expect("the socket has keepalives")
    }

    fn keep_alive_at(&mut self, id: SocketId, at: u64) {
        self.prober(id).due_at = at;
        self.schedule(at, Due::Keepalive(id));
    }

    /// Waits, probes or gives up, as is due.
    pub fn keep_alive(&mut self, id: SocketId) {
        let (now, socket) = (self.now, self.socket(id));
        let is_open = socket.error.is_none() && !socket.closed;
        let Some(prober) = socket.keepalive.as_mut().filter(|it| is_open && it.due_at == now)
        else {
            return;
        };
        let Keepalive { idle, interval, probes } = prober.settings;
        if let Some(at) = prober.answered_at.take_if(|at| *at <= now) {
            socket.heard_at = socket.heard_at.max(at);
        }
        if socket.heard_at >= prober.sent_at {
            prober.sent = 0;
        }
        let idle_at = socket.heard_at + idle.as_micros();
        // A timeout that the owner has chosen replaces the count.
        let gives_up = match socket.timeout {
            DATA_TIMEOUT => prober.sent >= probes,
            timeout => prober.sent > 0 && now - socket.heard_at >= timeout,
        };
        if socket.connecting || socket.in_flight.iter().any(Segment::is_acknowledged) {
            // What is being sent again has a timeout of its own.
            self.keep_alive_at(id, now + idle.as_micros());
        } else if now < idle_at {
            self.keep_alive_at(id, idle_at);
        } else if gives_up {
            // The reset is sent once, and what stopped the probes may let it through.
            self.fail_socket(id, SocketError::TimedOut);
            if self.crossing(id, false).is_some() {
                self.abort(id);
            }
            self.notify_soon(id);
        } else {
            let answered_at = self.send_keepalive(id);
            let prober = self.prober(id);
            (prober.sent, prober.sent_at) = (prober.sent + 1, now);
            prober.answered_at = prober.answered_at.into_iter().chain(answered_at).min();
            let wait = if answered_at == Some(now) { idle } else { interval };
            self.keep_alive_at(id, now + wait.as_micros());
        }
    }

    /// Says when the peer acknowledges the probe, if it does.
    fn send_keepalive(&mut self, id: SocketId) -> Option<u64> {
        let (arrives_at, peer) = (self.crossing(id, false)?, self.socket(id).peer?);
        if self.socket(peer).error.is_some() {
            self.probe(id);
            return None;
        }
        Some(arrives_at.max(self.crossing(id, true)?))
    }

    /// When an empty packet would reach the peer, or come back from it, unless it would be lost.
    fn crossing(&mut self, id: SocketId, is_answer: bool) -> Option<u64> {
        let Socket { owner, remote, .. } = *self.socket(id);
        let (from, to) = if is_answer { (remote?.0, owner) } else { (owner, remote?.0) };
        let luck = mix(mix(self.now, id.0.into()), is_answer.into());
        if self.is_off(to) {
            return None;
        }
        let Some((fault, until)) = self.obstacle(from, to, luck, self.now, 0, None) else {
            return Some(self.now);
        };
        self.took_effect(fault, || "a keepalive probe was held up".into());
        until
    }
}
