//! A node that does what its clients say, one line at a time, and reports what its host did.

use reprise_host::{
    ConnId, Disk, DiskError, Event, File, Host, Instant, Job, Node, NodeId, Span, TimerId,
};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

const ACCEPT_AGAIN: TimerId = TimerId(8);
const AWAIT_DELIVERY: TimerId = TimerId(9);

#[derive(Default)]
pub struct ScriptedNode {
    /// Each open connection's unfinished line.
    input: BTreeMap<ConnId, Vec<u8>>,
    /// The connection that last said `listen`, which hears of events.
    listener: Option<ConnId>,
    muted: Vec<ConnId>,
    /// Whether new connections are news.
    greets: bool,
    /// The connection that is owed a reply.
    creditor: Option<ConnId>,
    /// The connection that it last opened to a peer.
    to_peer: Option<ConnId>,
    last_cut_off: Option<reprise_host::CutOff>,
    files: BTreeMap<String, Arc<dyn File>>,
    timers_due: BTreeMap<u8, Instant>,
}

pub fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|place| (place % 251) as u8).collect()
}

impl Node for ScriptedNode {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Opened(conn) => {
                assert!(self.input.insert(conn, Vec::new()).is_none());
                if self.greets {
                    self.tell(host, "opened");
                }
            }
            Event::Received { conn, bytes } => {
                assert!(!bytes.is_empty() && !self.muted.contains(&conn));
                self.input.get_mut(&conn).expect("an open connection").extend(bytes);
                while let Some(line) = self.next_line(conn) {
                    self.obey(host, conn, &line.split_whitespace().collect::<Vec<_>>());
                }
            }
            Event::Closed(conn) => {
                let rest = self.input.remove(&conn).expect("an open connection");
                host.write(conn, b"ignored");
                self.last_cut_off = host.why_cut_off(conn);
                self.tell(host, format!("closed after `{}`", rest.escape_ascii()));
            }
            Event::Message { from, bytes } => {
                let kind = if bytes == pattern(bytes.len()) { "bytes" } else { "strange bytes" };
                self.tell(host, format!("{} {kind} from {from}", bytes.len()));
            }
            Event::Timer(ACCEPT_AGAIN) => {
                self.tell(host, "accepting");
                host.set_accepting(true);
            }
            Event::Timer(AWAIT_DELIVERY) if host.is_delivering() => {
                host.set_timer(AWAIT_DELIVERY, Span::millis(10));
            }
            Event::Timer(AWAIT_DELIVERY) => self.tell(host, "delivered"),
            Event::Timer(TimerId(timer)) => {
                assert!(host.now() >= self.timers_due.remove(&timer).expect("a timer that is set"));
                self.tell(host, format!("timer {timer}"));
            }
            Event::Synced { token, result } => {
                self.tell(host, format!("synced {token} {result:?}"))
            }
            Event::JobDone(output) => self.tell(host, output.downcast::<String>().unwrap()),
        }
    }

    fn drained(&mut self, host: &mut dyn Host, conn: ConnId) {
        assert!(self.input.contains_key(&conn));
        let unsent = host.unsent(conn);
        self.tell(host, format!("drained to {unsent}"));
    }
}

impl ScriptedNode {
    fn tell(&self, host: &mut dyn Host, news: impl Display) {
        if let Some(conn) = self.listener {
            host.write(conn, format!("{news}\n").as_bytes());
        }
    }

    fn next_line(&mut self, conn: ConnId) -> Option<String> {
        let input = self.input.get_mut(&conn)?;
        let end = input.iter().position(|&byte| byte == b'\n')?;
        Some(String::from_utf8(input.drain(..=end).collect()).unwrap())
    }

    fn obey(&mut self, host: &mut dyn Host, conn: ConnId, words: &[&str]) {
        let mut answer = String::from("ok");
        match *words {
            ["listen"] => self.listener = Some(conn),
            ["say", word] => answer = word.into(),
            ["tell", word] => self.tell(host, word),
            ["pour", length] => host.write(conn, &pattern(number(length))),
            ["watch", bytes] => host.watch_unsent(conn, number(bytes)),
            ["room", bytes] => host.raise_unsent_max(number(bytes)),
            ["short"] => answer = host.is_short_of_unsent_room().to_string(),
            ["delivering"] => answer = host.is_delivering().to_string(),
            ["silent"] => {
                answer = self.input.keys().filter(|&&it| host.is_silent(it)).count().to_string()
            }
            ["why"] => answer = format!("{:?}", self.last_cut_off),
            ["quiet"] => {
                let is_quiet = |conn: &&ConnId| host.silent_for(**conn) >= Span::millis(100);
                answer = self.input.keys().filter(is_quiet).count().to_string()
            }
            ["greet"] => self.greets = true,
            ["shut-out"] => {
                host.set_accepting(false);
                host.set_timer(ACCEPT_AGAIN, Span::millis(300));
            }
            ["dismiss"] => {
                let creditor = self.creditor.take().unwrap();
                self.input.remove(&creditor);
                host.close(creditor);
                host.set_timer(AWAIT_DELIVERY, Span::ZERO);
            }
            ["owe"] => {
                self.creditor = Some(conn);
                host.set_answering(conn, true);
            }
            ["pay"] => {
                let creditor = self.creditor.take().unwrap();
                host.write(creditor, b"paid\n");
                host.set_answering(creditor, false);
            }
            ["overtake", to, length] => {
                host.send(NodeId(number(to)), &pattern(number(length)));
                host.send_expedited(NodeId(number(to)), &pattern(5));
            }
            ["backlog", to] => answer = host.backlog(NodeId(number(to))).to_string(),
            ["mute"] => {
                self.muted.push(conn);
                host.set_reading(conn, false);
            }
            ["unmute"] => self.muted.drain(..).for_each(|conn| host.set_reading(conn, true)),
            ["close"] => {
                self.input.remove(&conn);
                host.close(conn);
            }
            ["send", to, length] => host.send(NodeId(number(to)), &pattern(number(length))),
            ["connect", to] => {
                self.to_peer = host.connect(NodeId(number(to)));
                self.input.insert(self.to_peer.unwrap(), Vec::new());
            }
            ["relay", ref line @ ..] => {
                host.write(self.to_peer.unwrap(), format!("{}\n", line.join(" ")).as_bytes());
            }
            ["hang-up"] => host.close(self.to_peer.take().unwrap()),
            ["who"] => answer = format!("{:?}", host.peer(conn)),
            // A peer's answer is passed on, and is not answered in turn.
            _ if self.to_peer == Some(conn) => {
                return self.tell(host, format!("peer: {}", words.join(" ")));
            }
            ["timer", timer, after] => {
                let after: Span = number(after);
                self.timers_due.insert(number(timer), host.now() + after);
                host.set_timer(TimerId(number(timer)), after);
            }
            ["clocks"] => {
                let steady = host.now() <= host.now();
                let since_2001 = host.wall_time().0 > 1_000_000_000_000_000;
                answer = (steady && since_2001).to_string();
            }
            ["random"] => answer = (host.random() != host.random()).to_string(),
            ["sync-later", file, token] => host.sync(&self.files[file], number(token)),
            ["write-later", file, offset, text, token] => {
                let (file, bytes) = (&self.files[file], text.as_bytes());
                host.write_and_sync(file, number(offset), bytes, number(token));
            }
            [kind @ ("job" | "io-task"), name] => {
                let name = name.to_string();
                let job: Job = Box::new(move |host| {
                    let file = host.disk().create(&name).unwrap();
                    Box::new(format!("job {:?}", file.write(0, b"done").and_then(|()| file.sync())))
                });
                if kind == "job" { host.spawn(job) } else { host.spawn_io(job) }
            }
            ["seat"] => answer = String::from_utf8(host.read_seat().unwrap()).unwrap(),
            ["seat", text] => {
                let text = text.to_string();
                host.spawn_io(Box::new(move |host| {
                    Box::new(format!("seat {:?}", host.write_seat(text.as_bytes())))
                }));
            }
            ["exit"] => {
                let disk = host.disk();
                host.exit(format_args!("as told"));
                let _ = disk.create("made-after-exit");
            }
            _ => answer = self.use_disk(&*host.disk(), words).unwrap_or_else(|e| format!("{e:?}")),
        }
        host.write(conn, format!("{answer}\n").as_bytes());
    }

    fn use_disk(&mut self, disk: &dyn Disk, words: &[&str]) -> Result<String, DiskError> {
        match *words {
            ["create", name, "as", file] => _ = self.files.insert(file.into(), disk.create(name)?),
            ["open", name, "as", file] => _ = self.files.insert(file.into(), disk.open(name)?),
            ["list"] => return Ok(disk.list()?.join(" ")),
            ["rename", from, to] => disk.rename(from, to)?,
            ["remove", name] => disk.remove(name)?,
            ["sync"] => disk.sync()?,
            ["size", file] => return Ok(self.files[file].size()?.to_string()),
            ["read", file, offset, length] => {
                let mut bytes = vec![0xff; number(length)];
                self.files[file].read(number(offset), &mut bytes)?;
                return Ok(String::from_utf8_lossy(&bytes).replace('\0', "."));
            }
            ["write", file, offset, text] => {
                self.files[file].write(number(offset), text.as_bytes())?
            }
            ["resize", file, size] => self.files[file].resize(number(size))?,
            ["sync", file] => self.files[file].sync()?,
            ["drop-cache", file] => self.files[file].drop_cache()?,
            _ => panic!("no such command: {words:?}"),
        }
        Ok("ok".into())
    }
}

fn number<T: std::str::FromStr>(word: &str) -> T {
    word.parse().unwrap_or_else(|_| panic!("`{word}` is not a number"))
}
