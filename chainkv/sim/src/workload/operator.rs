//! First boot. Five blank disks look like a cluster that has lost everything, so chainkv waits
//! for an operator to say that they are new.
//!
//! The operator forces recovery until it has seen every node vote. No operation is sent before
//! that, so forcing can lose nothing, and it never forces afterwards. Nor does it force once so
//! many disks were wiped that none may be intact: a chain may have formed without its knowing, and
//! forcing would then found a second cluster.

use super::resp::{self, Frame, Frames, NoFrame};
use crate::checks::replies;
use crate::record::FIRST_OWN_CLIENT;
use chainkv_core::NODES;
use reprise_host::{ConnId, NodeId};
use reprise_plan::Violation;
use reprise_sim::{Clients, Survival};

/// Polls after which connections are opened afresh, and recovery may be forced again.
const POLLS_PER_ATTEMPT: u32 = 16;

#[derive(Default)]
pub struct Operator {
    nodes: [Watched; NODES],
    polls: u32,
    /// Whether this attempt has forced recovery.
    forced: bool,
}

#[derive(Default)]
struct Watched {
    conn: Option<ConnId>,
    unread: Vec<u8>,
    boot_id: Option<String>,
    has_voted: bool,
}

impl Operator {
    pub fn is_done(&self) -> bool {
        self.nodes.iter().all(|node| node.has_voted)
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.nodes.iter().any(|node| node.conn == Some(conn))
    }

    pub fn poll(&mut self, clients: &mut dyn Clients, password: Option<&str>) {
        if self.polls.is_multiple_of(POLLS_PER_ATTEMPT) {
            self.hang_up(clients);
            self.forced = false;
        }
        self.polls += 1;
        for (node, watched) in (0..).map(NodeId).zip(&mut self.nodes) {
            let conn = *watched.conn.get_or_insert_with(|| {
                let conn = clients.connect(FIRST_OWN_CLIENT, node);
                password.into_iter().for_each(|it| say(clients, conn, &format!("AUTH {it}")));
                conn
            });
            say(clients, conn, "CHAINKV STATUS");
        }
    }

    pub fn received(
        &mut self,
        clients: &mut dyn Clients,
        conn: ConnId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let at = self.nodes.iter().position(|node| node.conn == Some(conn)).expect("it is ours");
        self.nodes[at].hear(NodeId(at as u8), bytes)?;
        let ids: Option<Vec<_>> = self.nodes.iter().map(|node| node.boot_id.as_deref()).collect();
        let may_force = !self.forced && clients.survival() == Survival::Everything;
        if self.is_done() {
            clients.log(format_args!("first boot is over: every node has voted"));
            self.hang_up(clients);
        } else if let Some(ids) = ids.filter(|_| may_force) {
            say(clients, conn, &format!("CHAINKV RECOVER {}", ids.join(" ")));
            self.forced = true;
        }
        Ok(())
    }

    fn hang_up(&mut self, clients: &mut dyn Clients) {
        for node in &mut self.nodes {
            node.conn.into_iter().for_each(|conn| clients.close(conn));
            *node = Watched { has_voted: node.has_voted, ..Watched::default() };
        }
    }
}

impl Watched {
    fn hear(&mut self, node: NodeId, bytes: &[u8]) -> Result<(), Violation> {
        self.unread.extend_from_slice(bytes);
        let mut frames = Frames(&self.unread);
        loop {
            match frames.take() {
                Ok(Frame::Bulk(status)) => {
                    let status = String::from_utf8_lossy(status);
                    let field =
                        |name: &str| status.lines().find_map(|line| line.strip_prefix(name));
                    replies::check_status(node, field)?;
                    self.boot_id = field("boot_id:").map(String::from);
                    self.has_voted |= field("voter:") == Some("1");
                }
                // Whether recovery was accepted matters less than what follows from it.
                Ok(Frame::Status(_) | Frame::Error(_)) => {}
                Err(NoFrame::Incomplete) => break,
                _ => return Err(replies::malformed(node, &self.unread)),
            }
        }
        self.unread.drain(..self.unread.len() - frames.0.len());
        Ok(())
    }
}

fn say(clients: &mut dyn Clients, conn: ConnId, command: &str) {
    let mut bytes = Vec::new();
    resp::encode_text(command, &mut bytes);
    clients.write(conn, &bytes);
}
