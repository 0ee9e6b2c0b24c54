//! An operator who visits one node a second once the store has recovered and is idle. Each visit
//! asks for the node's status, and tries to force a recovery, which the node must refuse.

use super::OPERATOR_PASSWORD;
use super::resp::{self, Frame, Frames, NoFrame};
use crate::checks::{Chains, replies};
use crate::record::FIRST_OWN_CLIENT;
use chainkv_core::{BootId, NODES};
use reprise::plan::Violation;
use reprise::{Clients, ConnId, NodeId};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Even at rest the chain may happen to be changing, so only this many bad visits to one node in a
/// row count.
const BAD_POLLS_MIN: u32 = 3;

pub struct StatusClient {
    password: Option<&'static str>,
    visits: usize,
    /// The orders to recover that it has sent. Only its own go from the last node to the first.
    pub(super) orders: BTreeSet<Vec<BootId>>,
    nodes: [NodeState; NODES],
}

#[derive(Default)]
struct NodeState {
    conn: Option<ConnId>,
    unread: Vec<u8>,
    /// How many replies have come in this visit, and the first problem found in one.
    replies: usize,
    problem: Option<(&'static str, String)>,
    bad_visits: u32,
}

impl StatusClient {
    pub fn new(password: Option<&'static str>) -> StatusClient {
        StatusClient { password, visits: 0, orders: BTreeSet::new(), nodes: Default::default() }
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.visits > 0 && self.nodes.iter().any(|node| node.conn == Some(conn))
    }

    /// The order names all five processes, so that it would lose nothing if it were obeyed.
    pub fn visit(&mut self, clients: &mut dyn Clients, chains: &Chains) {
        let Some((chain, _)) = chains.current().filter(|_| chains.is_whole()) else { return };
        let node = NodeId((self.visits % NODES) as u8);
        self.visits += 1;
        let visited = &mut self.nodes[node.index()];
        visited.conn.into_iter().for_each(|conn| clients.close(conn));
        let conn = clients.connect(FIRST_OWN_CLIENT, node);
        *visited =
            NodeState { conn: Some(conn), bad_visits: visited.bad_visits, ..NodeState::default() };

        let mut members = chain.members.clone();
        members.sort_by_key(|it| Reverse(it.node));
        self.orders.insert(members.iter().map(|it| it.boot).collect());
        let ids: Vec<_> = members.iter().map(|it| format!("{:016x}", it.boot.0)).collect();
        let mut bytes = Vec::new();
        if let Some(password) = self.password {
            let logins = format!(
                "CHAINKV STATUS;AUTH guess;GET k0;AUTH {password};CHAINKV RECOVER;\
                 AUTH operator {password};AUTH operator {OPERATOR_PASSWORD}"
            );
            logins.split(';').for_each(|text| resp::encode_text(text, &mut bytes));
        }
        resp::encode_text("CHAINKV STATUS", &mut bytes);
        resp::encode_text(&format!("CHAINKV RECOVER {}", ids.join(" ")), &mut bytes);
        clients.write(conn, &bytes);
    }

    pub fn received(
        &mut self,
        chains: &Chains,
        conn: ConnId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let at = self.nodes.iter().position(|node| node.conn == Some(conn)).expect("it is ours");
        let (node, visited) = (NodeId(at as u8), &mut self.nodes[at]);
        let login: &[&[u8]] = match self.password {
            Some(_) => &[b"NOAUTH", b"WRONGPASS", b"NOAUTH", b"OK", b"NOPERM", b"WRONGPASS", b"OK"],
            None => &[],
        };
        visited.unread.extend_from_slice(bytes);
        let unread = std::mem::take(&mut visited.unread);
        let mut frames = Frames(&unread);
        loop {
            let frame = match frames.take() {
                Ok(frame) => frame,
                Err(NoFrame::Incomplete) => break,
                Err(NoFrame::Malformed) => return Err(replies::malformed(node, &unread)),
            };
            match (visited.replies.checked_sub(login.len()), frame) {
                (None, _) => replies::check_login(node, login[visited.replies], frame)?,
                (Some(0), Frame::Bulk(status)) => {
                    let status = String::from_utf8_lossy(status);
                    let line = replies::false_line(node, chains, &status);
                    visited.problem = line.map(|line| ("status is false", format!("said {line}")));
                }
                (Some(1), Frame::Error(_)) => visited.end(node)?,
                (Some(1), Frame::Status(_)) => {
                    let what = "obeyed CHAINKV RECOVER".into();
                    visited.problem = Some(("recovery forced on a serving chain", what));
                    visited.end(node)?;
                }
                _ => return Err(replies::unasked(node, &unread)),
            }
            visited.replies += 1;
        }
        visited.unread = frames.0.to_vec();
        Ok(())
    }
}

impl NodeState {
    fn end(&mut self, node: NodeId) -> Result<(), Violation> {
        self.bad_visits = if self.problem.is_some() { self.bad_visits + 1 } else { 0 };
        let Some((symptom, what)) =
            self.problem.take().filter(|_| self.bad_visits >= BAD_POLLS_MIN)
        else {
            return Ok(());
        };
        let summary =
            format!("at rest, {node} failed {BAD_POLLS_MIN} visits in a row; it last {what}");
        Err(Violation {
            nodes: vec![node],
            ..Violation::new(replies::PROPERTY.0, symptom, summary)
        })
    }
}
