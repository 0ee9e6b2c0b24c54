//! An operator who polls each node's status, at first boot and again once faults have stopped.
//!
//! Five blank disks look like a cluster that has lost everything, so chainkv waits
//! for an operator to say that they are new.
//!
//! The operator forces recovery until it has seen every node vote. No operation is sent before
//! that, so forcing can lose nothing. Once faults have stopped, it runs `chainkv recover` for whatever wait
//! the nodes report, if `checks/waits.rs` finds that wait documented. It always names all five nodes,
//! and does nothing unless one is intact, or no chain has formed: forcing would then found a second
//! cluster.

use super::resp::{Frame, Frames, NoFrame, say};
use crate::checks::{Chains, Waits, replies};
use crate::record::FIRST_OWN_CLIENT;
use chainkv_core::{NODES, Wait};
use reprise::plan::Violation;
use reprise::{Clients, ConnId, NodeId, Span};
use std::collections::BTreeMap;

/// Nodes ask operators for this whenever they ask clients for a password.
pub const OPERATOR_PASSWORD: &str = "abracadabra";

/// Polls after which connections are opened afresh, and recovery may be forced again.
const POLLS_PER_ATTEMPT: u32 = 16;
/// The operator chooses a history only once a split has been reported for this long.
const PATIENCE: Span = Span::secs(3);

#[derive(Default)]
pub struct Operator {
    nodes: [Watched; NODES],
    calm_at: Span,
    /// The nodes that have given their status since faults stopped.
    heard: [bool; NODES],
    /// Which nodes last said that their disks are blank, and which that their own data has no room.
    are_blank: [bool; NODES],
    are_full: [bool; NODES],
    pub waits: Waits,
    /// What all five nodes last said that they wait for, and since when.
    reported: (Option<Wait>, Span),
    /// The lineage that it has chosen to keep. One choice must end any split, so it makes no other.
    kept: Option<String>,
    /// The nodes that it has told to give another lineage up.
    told_to_yield: [bool; NODES],
    /// The command that it wants to run.
    pub remedy: Option<Remedy>,
    polls: u32,
    restarts: usize,
    /// Whether this attempt has forced recovery.
    forced: bool,
    pub(super) orders: u32,
    /// Whether all five nodes have reported one chain of five since faults stopped.
    saw_whole_chain: bool,
    /// The log that there is to catch up with, once the load's last command has ended. Later entries
    /// are the checks' own, and have no end.
    pub(super) target_index: Option<u64>,
    /// The furthest that each node has got: the entries that it holds and has applied, and how much it has
    /// received of a snapshot. A copy that keeps starting again gets no further, but one of another
    /// lineage is another copy.
    furthest: [BTreeMap<String, (u64, u64)>; NODES],
    /// Whether its copy has started again. It may once, since a lender may have to end its loan.
    has_started_again: [bool; NODES],
    /// When a node last got further than ever.
    pub(super) progress_at: Option<Span>,
}

/// `chainkv recover` with all five nodes, and perhaps `--keep`.
pub struct Remedy {
    pub keep: Option<NodeId>,
}

#[derive(Default)]
struct Watched {
    conn: Option<ConnId>,
    unread: Vec<u8>,
    /// The latest, or empty.
    status: String,
    has_voted: bool,
    /// Whether the operator has yet to act on that status.
    is_fresh: bool,
}

impl Operator {
    pub fn new(calm_at: Span) -> Operator {
        Operator { calm_at, ..Operator::default() }
    }

    /// Faults have stopped, and the last step of the runbook has ended.
    pub fn arrive(&mut self, now: Span) {
        self.progress_at = Some(now);
    }

    /// Whether it needs to know each node's lineage, and how far its log goes.
    pub fn reads_heartbeats(&self, chains: &Chains, now: Span) -> bool {
        now >= self.calm_at
            && !self.saw_whole_chain
            && (chains.may_be_split() || chains.has_had_spare)
    }

    /// What the nodes last said that they wait for.
    pub fn reported_wait(&self) -> Option<Wait> {
        self.reported.0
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
            self.are_full[at] = self.nodes[at].field("wait:") == Some(Wait::FullDisk.name())
                && self.nodes[at].number("rebuild_bytes:") == Some(0);
            self.heard[at] |= clients.now() >= self.calm_at;
        }
        if is_recovering {
            self.follow_recovery(at, clients.now());
            self.end_wait(clients, chains, at);
        } else if self.is_done() {
            clients.log(format_args!("first boot is over: every node has voted"));
            self.hang_up(clients);
        } else if clients.now() < self.calm_at {
            self.force(clients, chains, conn);
        } else {
            // Nodes report no split while they try to obey an order.
            if self.common("lineage:").is_some() {
                self.force(clients, chains, conn);
            }
            self.end_wait(clients, chains, at);
        }
        Ok(())
    }

    /// Does what `chainkv status` tells a person to do. Node `at` has just answered.
    fn end_wait(&mut self, clients: &mut dyn Clients, chains: &Chains, at: usize) {
        let now = clients.now();
        if self.nodes.iter().any(|node| node.status.is_empty())
            || !std::mem::take(&mut self.nodes[at].is_fresh)
        {
            return;
        }
        let wait = self.common("wait:").and_then(Wait::named);
        if wait != self.reported.0 {
            self.reported = (wait, now);
        }
        let wait = wait.filter(|&wait| self.waits.is_documented(wait, chains));
        if wait == Some(Wait::Split) && self.kept.is_none() && now >= self.reported.1 + PATIENCE {
            self.choose_history(clients, chains);
        }
        let is_kept = |node: &Watched| {
            node.field("blank:") == Some("0") && node.field("lineage:") == self.kept.as_deref()
        };
        // To name a restored backup would give up the further logs of the same lineage.
        let kept = (0..).map(NodeId).zip(&self.nodes).filter(|(_, node)| is_kept(node));
        let keep =
            kept.min_by_key(|(_, node)| node.field("backup:") == Some("1")).map(|(id, _)| id);
        // A `recover --keep` that was cut short leaves blank disks, and is run again.
        if matches!(wait, Some(Wait::BlankDisks | Wait::ReplacedProcess))
            || (keep.is_some() && self.reported.0.is_some())
        {
            self.remedy = chains.has_survivor().then_some(Remedy { keep });
        }
    }

    /// The nodes which say that they have no room for their own data, with no copy beside it.
    pub fn full_disks(&self) -> impl Iterator<Item = NodeId> {
        (0..NODES as u8).map(NodeId).filter(|node| self.are_full[node.index()])
    }

    /// A field on which all five nodes agree.
    fn common(&self, name: &str) -> Option<&str> {
        self.nodes[0]
            .field(name)
            .filter(|&first| self.nodes.iter().all(|it| it.field(name) == Some(first)))
    }

    /// An intact disk holds every acknowledged write, so the operator loses none, unless all such are blank.
    fn choose_history(&mut self, clients: &mut dyn Clients, chains: &Chains) {
        let support = |&(at, node): &(usize, &Watched)| {
            let allies =
                self.nodes.iter().filter(|it| it.field("lineage:") == node.field("lineage:"));
            let is_intact = chains.intact().any(|intact| intact.index() == at);
            let serves = node.field("serving:") == Some("1");
            // `recover` gives up no history that serves, and after an accepted loss any may go on.
            (serves && chains.losses.is_in_doubt(), is_intact, serves, allies.count())
        };
        let used = self.nodes.iter().enumerate().filter(|it| it.1.field("blank:") == Some("0"));
        let chosen = used.max_by_key(support).map(|(_, node)| node);
        if let Some(lineage) = chosen.and_then(|node| node.field("lineage:")) {
            clients
                .log(format_args!("the nodes are split, so the operator keeps lineage {lineage}"));
            self.told_to_yield =
                self.nodes.each_ref().map(|it| it.field("lineage:") != Some(lineage));
            (self.kept, self.progress_at) = (Some(lineage.into()), Some(clients.now()));
        }
    }

    /// The node has set its data aside. Returns whether it was told to, and so has all to copy again.
    pub fn superseded(&mut self, node: NodeId, now: Span) -> bool {
        let was_told = std::mem::take(&mut self.told_to_yield[node.index()]);
        if was_told {
            self.furthest[node.index()].clear();
            self.progress_at = Some(now);
        }
        was_told
    }

    fn force(&mut self, clients: &mut dyn Clients, chains: &Chains, conn: ConnId) {
        let ids: Option<Vec<_>> = self.nodes.iter().map(|node| node.field("boot_id:")).collect();
        if let Some(ids) = ids.filter(|_| !self.forced && chains.has_survivor()) {
            say(clients, conn, &format!("CHAINKV RECOVER {}", ids.join(" ")));
            (self.forced, self.orders) = (true, self.orders + 1);
        }
    }

    fn follow_recovery(&mut self, at: usize, now: Span) {
        if self.target_index.is_none() {
            let lasts = self.nodes.iter().map(|node| node.number("last_index:"));
            self.target_index =
                lasts.collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
        }
        let node = &self.nodes[at];
        let index = |name| node.number(name).zip(self.target_index).map(|(a, b)| a.min(b));
        let steps: Option<u64> = ["last_index:", "applied_index:"].map(index).into_iter().sum();
        let lineage = node.field("lineage:").unwrap_or_default();
        let furthest = self.furthest[at].get(lineage).copied().unwrap_or_default();
        if let Some(reached) = steps.zip(node.number("rebuild_bytes:")).filter(|&it| it != furthest)
            && (reached > furthest || !std::mem::replace(&mut self.has_started_again[at], true))
        {
            self.furthest[at].insert(lineage.into(), reached);
            self.progress_at = Some(now);
        }
        let is_whole = |node: &Watched| {
            node.field("chain:").is_some_and(|chain| chain.split('>').count() == NODES)
                && node.field("promised:") == self.nodes[0].field("promised:")
                // A chain that is only confirmed may never start.
                && node.field("last_position:").and_then(|it| it.split('#').next()) == node.field("promised:")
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
                    self.is_fresh = true;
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

pub fn log_in(clients: &mut dyn Clients, node: NodeId, password: Option<&str>) -> ConnId {
    let conn = clients.connect(FIRST_OWN_CLIENT, node);
    if password.is_some() {
        say(clients, conn, &format!("AUTH operator {OPERATOR_PASSWORD}"));
    }
    conn
}
