//! An operator who polls each node's status, at first boot and again once faults have stopped.
//!
//! Five blank disks look like a cluster that has lost everything, so chainkv waits
//! for an operator to say that they are new.
//!
//! The operator forces recovery until it has seen every node vote. No operation is sent before
//! that, so forcing can lose nothing. Once faults have stopped, it forces again if three disks were
//! lost. It always names all five nodes, and does nothing unless one is intact, or no chain has
//! formed: forcing would then found a second cluster. Before that it empties the directories that
//! `splits.rs` names.

use super::resp::{Frame, Frames, NoFrame, say};
use super::splits::Splits;
use crate::checks::{Chains, replies};
use crate::record::FIRST_OWN_CLIENT;
use chainkv_core::NODES;
use reprise::plan::Violation;
use reprise::{Clients, ConnId, NodeId, Span};

/// Nodes ask operators for this whenever they ask clients for a password.
pub const OPERATOR_PASSWORD: &str = "abracadabra";

/// Polls after which connections are opened afresh, and recovery may be forced again.
const POLLS_PER_ATTEMPT: u32 = 16;

#[derive(Default)]
pub struct Operator {
    nodes: [Watched; NODES],
    calm_at: Span,
    /// The nodes that have given their status since faults stopped.
    heard: [bool; NODES],
    /// Which nodes last said that their disks are blank.
    are_blank: [bool; NODES],
    pub splits: Splits,
    polls: u32,
    restarts: usize,
    /// Whether this attempt has forced recovery.
    forced: bool,
    /// Whether all five nodes have reported one chain of five since faults stopped.
    saw_whole_chain: bool,
    /// The log that there is to catch up with. Later entries are the checks' own, and have no end.
    target_index: Option<u64>,
    /// The furthest that each node has got: the index that it has applied, and how much it has
    /// received of a snapshot. A copy that keeps starting again gets no further.
    furthest: [(u64, u64); NODES],
    /// When a node last got further than ever.
    pub(super) progress_at: Option<Span>,
}

#[derive(Default)]
struct Watched {
    conn: Option<ConnId>,
    unread: Vec<u8>,
    /// The latest, or empty.
    status: String,
    has_voted: bool,
    /// Whether it has been told to, on this connection.
    is_restarting: bool,
}

impl Operator {
    pub fn new(calm_at: Span) -> Operator {
        Operator { calm_at, ..Operator::default() }
    }

    /// Whether it needs to know each node's lineage, and how far its log goes.
    pub fn reads_heartbeats(&self, chains: &Chains, now: Span) -> bool {
        now >= self.calm_at && chains.may_be_split() && !self.saw_whole_chain
    }

    pub fn sees_only_blank_disks(&self) -> bool {
        self.are_blank == [true; NODES]
    }

    /// The nodes that have given no status since faults stopped.
    pub fn silent_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..NODES as u8).map(NodeId).filter(|node| !self.heard[node.index()])
    }

    pub fn is_done(&self) -> bool {
        self.nodes.iter().all(|node| node.has_voted)
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.nodes.iter().any(|node| node.conn == Some(conn))
    }

    pub fn sees_whole_chain(&self) -> bool {
        self.saw_whole_chain
    }

    /// The nodes that report no chain, or nothing.
    pub fn non_members(&self) -> impl Iterator<Item = NodeId> {
        let is_out =
            |node: &NodeId| matches!(self.nodes[node.index()].field("chain:"), None | Some("none"));
        (0..NODES as u8).map(NodeId).filter(is_out)
    }

    pub fn closed(&mut self, conn: ConnId) {
        if self.is_done() {
            let node = self.nodes.iter_mut().find(|node| node.conn == Some(conn));
            *node.expect("it is ours") = Watched { has_voted: true, ..Watched::default() };
        }
    }

    pub fn poll(&mut self, clients: &mut dyn Clients, password: Option<&str>) {
        if self.polls.is_multiple_of(POLLS_PER_ATTEMPT) {
            self.hang_up(clients);
            self.forced = false;
        }
        self.polls += 1;
        for (node, watched) in (0..).map(NodeId).zip(&mut self.nodes) {
            let conn = *watched.conn.get_or_insert_with(|| log_in(clients, node, password));
            say(clients, conn, "CHAINKV STATUS");
        }
    }

    /// Asks the next node of a rolling restart to make a planned stop.
    pub fn restart_next(&mut self, clients: &mut dyn Clients, password: Option<&str>) {
        let conn = log_in(clients, NodeId((self.restarts % NODES) as u8), password);
        say(clients, conn, "CHAINKV RESTART");
        self.restarts += 1;
    }

    pub fn received(
        &mut self,
        clients: &mut dyn Clients,
        chains: &Chains,
        conn: ConnId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let at = self.nodes.iter().position(|node| node.conn == Some(conn)).expect("it is ours");
        let is_recovering = self.is_done();
        self.nodes[at].hear(NodeId(at as u8), bytes)?;
        if let Some(blank) = self.nodes[at].field("blank:") {
            self.are_blank[at] = blank == "1";
            self.heard[at] |= clients.now() >= self.calm_at;
        }
        if is_recovering {
            self.mend_split(clients, chains);
            self.follow_recovery(at, clients.now());
            let blank = self.nodes.iter().filter(|node| node.field("blank:") == Some("1"));
            if chains.may_lack_disks() && blank.count() > NODES / 2 {
                // Any node of a used disk's lineage will do, so it picks the one with most to fetch.
                let used = self.nodes.iter().find(|node| node.field("blank:") == Some("0"));
                let lineage = used.and_then(|node| node.field("lineage:"));
                let fit = self.nodes.iter().filter(|node| node.field("lineage:") == lineage);
                let emptiest = fit.min_by_key(|node| node.number("last_index:"));
                self.force(clients, chains, emptiest.and_then(|node| node.conn).unwrap_or(conn));
            }
        } else if self.is_done() {
            clients.log(format_args!("first boot is over: every node has voted"));
            self.hang_up(clients);
        } else {
            self.force(clients, chains, conn);
        }
        Ok(())
    }

    fn mend_split(&mut self, clients: &mut dyn Clients, chains: &Chains) {
        let now = clients.now();
        if self.reads_heartbeats(chains, now) && self.splits.decide(chains, now) {
            self.progress_at = Some(now);
        }
        for (node, watched) in (0..).map(NodeId).zip(&mut self.nodes) {
            if self.splits.to_empty.contains(node)
                && let Some(conn) = watched.conn.filter(|_| !watched.is_restarting)
            {
                clients.log(format_args!("{node} stays out, so its directory will be emptied"));
                say(clients, conn, "CHAINKV RESTART");
                watched.is_restarting = true;
            }
        }
    }

    /// The node starts on an empty directory, and has all to copy again.
    pub fn emptied(&mut self, node: NodeId, now: Span) {
        (self.furthest[node.index()], self.progress_at) = ((0, 0), Some(now));
    }

    fn force(&mut self, clients: &mut dyn Clients, chains: &Chains, conn: ConnId) {
        let ids: Option<Vec<_>> = self.nodes.iter().map(|node| node.field("boot_id:")).collect();
        if let Some(ids) = ids.filter(|_| !self.forced && chains.has_survivor()) {
            say(clients, conn, &format!("CHAINKV RECOVER {}", ids.join(" ")));
            self.forced = true;
        }
    }

    fn follow_recovery(&mut self, at: usize, now: Span) {
        if self.target_index.is_none() {
            let lasts = self.nodes.iter().map(|node| node.number("last_index:"));
            self.target_index =
                lasts.collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
        }
        let node = &self.nodes[at];
        let applied = node.number("applied_index:").zip(self.target_index).map(|(a, b)| a.min(b));
        if let Some(reached) = applied.zip(node.number("rebuild_bytes:"))
            && reached > self.furthest[at]
        {
            (self.furthest[at], self.progress_at) = (reached, Some(now));
        }
        let is_whole = |node: &Watched| {
            node.field("chain:").is_some_and(|chain| chain.split('>').count() == NODES)
                && node.field("promised:") == self.nodes[0].field("promised:")
        };
        self.saw_whole_chain |= self.nodes.iter().all(is_whole);
    }

    pub(super) fn hang_up(&mut self, clients: &mut dyn Clients) {
        for node in &mut self.nodes {
            node.conn.into_iter().for_each(|conn| clients.close(conn));
            *node = Watched { has_voted: node.has_voted, ..Watched::default() };
        }
    }
}

impl Watched {
    fn field(&self, name: &str) -> Option<&str> {
        self.status.lines().find_map(|line| line.strip_prefix(name))
    }

    fn number(&self, name: &str) -> Option<u64> {
        self.field(name)?.parse().ok()
    }

    fn hear(&mut self, node: NodeId, bytes: &[u8]) -> Result<(), Violation> {
        self.unread.extend_from_slice(bytes);
        let mut frames = Frames(&self.unread);
        loop {
            match frames.take() {
                Ok(Frame::Bulk(status)) => {
                    self.status = String::from_utf8_lossy(status).into();
                    replies::check_status(node, |name| self.field(name))?;
                    self.has_voted |= self.field("voter:") == Some("1");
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

pub(super) fn log_in(clients: &mut dyn Clients, node: NodeId, password: Option<&str>) -> ConnId {
    let conn = clients.connect(FIRST_OWN_CLIENT, node);
    if password.is_some() {
        say(clients, conn, &format!("AUTH operator {OPERATOR_PASSWORD}"));
    }
    conn
}
