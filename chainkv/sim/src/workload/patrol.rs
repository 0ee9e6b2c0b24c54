//! An operator's visits to a broken chain: each second, to a node outside it, for its status.
//! That is what an operator would look at before forcing recovery.

use super::resp::{self, Frame, Frames, NoFrame};
use crate::checks::{Chains, replies};
use crate::record::FIRST_OWN_CLIENT;
use reprise_host::{ConnId, NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Clients;

#[derive(Default)]
pub struct Patrol {
    visits: usize,
    visit: Option<Visit>,
    /// What a visit has shown, if that has not been judged.
    pub sighting: Option<Sighting>,
}

struct Visit {
    conn: ConnId,
    node: NodeId,
    asked_at: Span,
    unread: Vec<u8>,
}

pub struct Sighting {
    pub node: NodeId,
    pub asked_at: Span,
    /// Whether the node said that a chain is serving.
    pub serves: bool,
}

impl Patrol {
    pub fn owns(&self, conn: ConnId) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.conn == conn)
    }

    pub fn visit(&mut self, clients: &mut dyn Clients, chains: &Chains, password: Option<&str>) {
        self.visit.take().into_iter().for_each(|visit| clients.close(visit.conn));
        self.visits += 1;
        let Some(nth) = self.visits.checked_rem(chains.outsiders().count()) else { return };
        let node = chains.outsiders().nth(nth).expect("they were counted");
        let conn = clients.connect(FIRST_OWN_CLIENT, node);
        let mut bytes = Vec::new();
        password.into_iter().for_each(|it| resp::encode_text(&format!("AUTH {it}"), &mut bytes));
        resp::encode_text("CHAINKV STATUS", &mut bytes);
        clients.write(conn, &bytes);
        self.visit = Some(Visit { conn, node, asked_at: clients.now(), unread: Vec::new() });
    }

    pub fn received(&mut self, bytes: &[u8]) -> Result<(), Violation> {
        let &mut Visit { node, asked_at, ref mut unread, .. } =
            self.visit.as_mut().expect("the connection is ours");
        unread.extend_from_slice(bytes);
        let mut frames = Frames(unread);
        let status = loop {
            match frames.take() {
                Ok(Frame::Bulk(status)) => break String::from_utf8_lossy(status),
                Ok(Frame::Status(_) | Frame::Error(_)) => {}
                Err(NoFrame::Incomplete) => return Ok(()),
                _ => return Err(replies::malformed(node, unread)),
            }
        };
        let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name));
        self.sighting = Some(Sighting { node, asked_at, serves: field("serving:") == Some("1") });
        replies::check_status(node, field)
    }
}
