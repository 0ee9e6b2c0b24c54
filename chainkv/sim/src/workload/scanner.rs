//! A client that lists all keys with `SCAN` under load and faults, and then asks for `DBSIZE`.
//!
//! A page shows its range of keys at one instant, so each goes into the history as an `EXISTS` of
//! one key near the cursor. The whole scan must give keys in rising order, and miss no counter or
//! account that was known to exist before it began, since clients never delete those.

use super::generator::Generator;
use super::resp::{self, Frame, Frames, NoFrame};
use crate::checks::{Chains, Pace, liveness, may_silence, replies};
use crate::model::{Command, Key, Keys, Reply, parse_integer};
use crate::record::{Details, EventTime, FIRST_OWN_CLIENT, Record};
use chainkv_core::{NODES, ReadMode};
use reprise::linearizability::{OpId, Outcome};
use reprise::plan::Violation;
use reprise::{Clients, ConnId, Inspector, NodeId, Span};

const CLIENT: u32 = FIRST_OWN_CLIENT + 50;
const PAGES_PER_PAUSE: u64 = 4;

pub struct Scanner {
    pub conn: ConnId,
    node: NodeId,
    unread: Vec<u8>,
    /// The keys that clients had used when the scan began, and those that must exist. All
    /// three lists are in order of name.
    used: Vec<Key>,
    lasting: Vec<Key>,
    listed: Vec<Key>,
    /// The page that is awaited, as an operation, and its key. Without one, `DBSIZE` is awaited.
    page: Option<(OpId, String)>,
    /// The cursor of the next page, while the client takes its time over the last.
    paused_at: Option<i64>,
    /// When it sent the command that is unanswered.
    asked_at: Option<Span>,
    has_asked_size: bool,
    /// In seconds. It is longer for a bystander, so that others get much done meanwhile.
    usual_pause: u64,
}

impl Scanner {
    /// Begins a scan through this node or a random one, if there is anything to list.
    pub fn begin(
        clients: &mut dyn Clients,
        record: &mut Record,
        generator: &Generator,
        password: Option<&str>,
        node: Option<NodeId>,
    ) -> Option<Scanner> {
        let mut used =
            Vec::from_iter(generator.touched_groups().iter().flat_map(|it| it.iter().copied()));
        used.sort_by_cached_key(Key::rank_by_name);
        used.first()?;
        let lasting = used.iter().copied().filter(|&key| generator.lasts(key)).collect();
        let usual_pause = if node.is_some() { 5 } else { 1 };
        let node = node.unwrap_or(NodeId(clients.rng(CLIENT).below(NODES as u64) as u8));
        let conn = clients.connect(CLIENT, node);
        if let Some(password) = password {
            resp::say(clients, conn, &format!("AUTH {password}"));
            record.count_command(conn, None);
        }
        let (unread, listed, page, paused_at, asked_at, has_asked_size) = Default::default();
        let mut scanner = Scanner {
            conn,
            node,
            unread,
            used,
            lasting,
            listed,
            page,
            paused_at,
            asked_at,
            has_asked_size,
            usual_pause,
        };
        scanner.ask(clients, record, 0);
        Some(scanner)
    }

    /// Whether its node owes it an answer, which no fault can have held up.
    pub fn is_owed(&self, world: &dyn Inspector, chains: &Chains, pace: &Pace) -> bool {
        self.asked_at.is_some_and(|at| {
            let since = at.saturating_sub(pace.network_worst * 2);
            chains.has_run_since(self.node, since) && !may_silence(world, self.node, since)
        })
    }

    pub fn closed(&mut self) {
        (self.asked_at, self.paused_at) = (None, None);
    }

    /// To be called every second or so.
    pub fn resume(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        (chains, pace): (&Chains, &Pace),
    ) -> Result<(), Violation> {
        if let Some(cursor) =
            self.paused_at.take_if(|_| clients.rng(CLIENT).below(self.usual_pause) == 0)
        {
            self.ask(clients, record, cursor);
        }
        let waited = clients.now() - self.asked_at.unwrap_or(clients.now());
        let oldest = (self.node, self.page.as_ref().map(|&(op, _)| op));
        let Err(late) = liveness::check_answered(record, oldest, waited, pace) else {
            return Ok(());
        };
        let is_owed = self.is_owed(clients, chains, pace);
        self.asked_at = None;
        if is_owed { Err(late) } else { Ok(()) }
    }

    fn ask_size(&mut self, clients: &mut dyn Clients) {
        resp::say(clients, self.conn, "DBSIZE");
        (self.page, self.asked_at, self.has_asked_size) = (None, Some(clients.now()), true);
    }

    fn ask(&mut self, clients: &mut dyn Clients, record: &mut Record, cursor: i64) {
        let mut rng = clients.rng(CLIENT);
        let count = 1 + rng.below(2 + self.used.len() as u64 / 4);
        let last = self.listed.last().map(Key::rank_by_name);
        let next = self.used.partition_point(|key| Some(key.rank_by_name()) <= last);
        let key = &self.used[(next + rng.below(count) as usize) % self.used.len()];
        resp::say(clients, self.conn, &format!("SCAN {cursor} COUNT {count}"));
        let details = Details {
            client: CLIENT,
            node: self.node,
            mode: ReadMode::Auto,
            is_transaction: false,
            is_cancelled: false,
            called: EventTime::of(clients),
            ended: None,
            hint: None,
            lineage: Default::default(),
        };
        let op = record.call(self.conn, Command::Exists(Keys::from_iter([*key])), details);
        (self.page, self.asked_at) = (Some((op, key.to_string())), Some(clients.now()));
    }

    pub fn received(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        generator: &Generator,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        if record.may_branch() {
            // A recovery may have lost them.
            self.lasting.clear();
        }
        self.unread.extend_from_slice(bytes);
        let unread = std::mem::take(&mut self.unread);
        let (mut frames, node) = (Frames(&unread), self.node);
        loop {
            match frames.take() {
                Ok(Frame::Status(b"OK")) => {}
                // After an error, such as a timeout, the scan is given up.
                Ok(Frame::Error(text)) if text.starts_with(b"UNAVAILABLE") => {
                    self.asked_at = None;
                    if !self.has_asked_size {
                        self.ask_size(clients);
                    }
                }
                Ok(Frame::Array(parts)) if let Some((cursor, keys)) = parse_page(parts) => {
                    self.page_arrived(clients, record, cursor, keys)?
                }
                Ok(Frame::Integer(size)) if self.page.is_none() => {
                    self.asked_at = None;
                    let most = generator.touched_groups().iter().flat_map(|it| &it[..]).count();
                    if !(self.lasting.len()..=most + NODES).contains(&(size as usize)) {
                        return Err(self.broken("wrong DBSIZE", format!("counted {size} keys")));
                    }
                }
                Err(NoFrame::Incomplete) => break,
                _ => return Err(replies::unasked(node, &unread)),
            }
        }
        self.unread = frames.0.into();
        Ok(())
    }

    fn page_arrived(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        cursor: i64,
        keys: Vec<String>,
    ) -> Result<(), Violation> {
        let Some((op, name)) = self.page.take() else { return Ok(()) };
        self.asked_at = None;
        let is_first = record.commands(self.conn).iter().flatten().next() == Some(&op);
        let is_on_page = (is_first || keys.first().is_some_and(|first| *first <= name))
            && (cursor == 0 || keys.last() >= Some(&name));
        let reply = Outcome::Returned(Reply::Integer(keys.contains(&name).into()));
        record.end(op, if is_on_page { reply } else { Outcome::Refused }, EventTime::of(clients));
        for key in keys {
            let last = self.listed.last().map(Key::rank_by_name);
            let is_next = |it: &Key| Some(it.rank_by_name()) > last && it.to_string() == key;
            let Some(key) = Key::parse(key.as_bytes()).filter(is_next) else {
                return Err(self.broken("SCAN gives a wrong key", format!("listed {key:?}")));
            };
            self.listed.push(key);
        }
        if cursor != 0 {
            match clients.rng(CLIENT).below(PAGES_PER_PAUSE) {
                0 => self.paused_at = Some(cursor),
                _ => self.ask(clients, record, cursor),
            }
            return Ok(());
        }
        self.ask_size(clients);
        let place =
            |key: &Key| self.listed.binary_search_by_key(&key.rank_by_name(), Key::rank_by_name);
        match self.lasting.iter().find(|key| place(key).is_err()) {
            Some(key) => Err(self.broken("SCAN misses a key", format!("left out {key}"))),
            None => Ok(()),
        }
    }

    fn broken(&self, symptom: &str, what: String) -> Violation {
        let (node, known) = (self.node, self.lasting.len());
        let summary =
            format!("{node} {what}, in a scan that began with {known} keys known to exist");
        Violation { nodes: vec![node], ..Violation::new("linearizability", symptom, summary) }
    }
}

fn parse_page(mut parts: Frames<'_>) -> Option<(i64, Vec<String>)> {
    let (Ok(Frame::Bulk(cursor)), Ok(Frame::Array(keys))) = (parts.take(), parts.take()) else {
        return None;
    };
    let name = |key| match key {
        Frame::Bulk(name) => Some(String::from_utf8_lossy(name).into()),
        _ => None,
    };
    Some((parse_integer(cursor)?, keys.all().map(name).collect::<Option<_>>()?))
}
