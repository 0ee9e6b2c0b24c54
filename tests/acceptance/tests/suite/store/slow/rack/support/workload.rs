//! Commands of every kind, on uneven keys. A key's first letter says how it is used:
//!
//! ```text
//! c  counters, raised by one           r  registers, where every value is unique
//! t  three registers, set together     d  three keys, set and deleted together
//! u  keys written once, then deleted   a  accounts, for TRANSFER
//! b  accounts, for MULTI
//! ```

use super::*;
use acceptance::support::redis::words;

pub const BANKS: usize = 6;
pub const ACCOUNTS: usize = 8;
pub const OPENING_BALANCE: i64 = 1000;
const TRIPLES: usize = 8;
/// No transfer has this amount, unless it reuses another's ID.
const OTHER_AMOUNT: &str = "777";

/// One command, or a transaction.
#[derive(Clone)]
pub struct Request {
    pub commands: Vec<Vec<String>>,
    pub is_multi: bool,
}

impl Request {
    pub fn single(line: impl AsRef<str>) -> Request {
        Request { commands: vec![words(line.as_ref())], is_multi: false }
    }

    pub fn multi(lines: impl IntoIterator<Item = String>) -> Request {
        Request { commands: lines.into_iter().map(|it| words(&it)).collect(), is_multi: true }
    }
}

pub fn accounts(letter: char, bank: usize) -> [String; ACCOUNTS] {
    std::array::from_fn(|nth| format!("{letter}:{bank}:{nth}"))
}

fn triple(letter: char, group: usize) -> [String; 3] {
    std::array::from_fn(|nth| format!("{letter}:{group}:{nth}"))
}

/// What one group of clients knows.
#[derive(Default)]
pub(super) struct Workload {
    number: usize,
    keys: u32,
    value_bytes: u32,
    count: u64,
    /// The last value read from each register.
    seen: HashMap<String, String>,
    /// Keys that were written once, and not yet deleted.
    alive: Vec<String>,
    /// Transfers that got an error, and some that did not.
    unsettled: Vec<Vec<String>>,
    settled: Vec<Vec<String>>,
}

impl Workload {
    pub fn new(number: usize, shape: &Shape) -> Workload {
        Workload { number, keys: shape.keys, value_bytes: shape.value_bytes, ..Workload::default() }
    }

    pub fn draw(&mut self) -> Request {
        Request::single(match fastrand::u8(..99) {
            0..16 => pick(&["INCR #", "INCRBY # 1", "DECRBY # -1"]).replace('#', &self.key("c")),
            16..46 => format!("GET {}", self.key("cr")),
            46..58 => format!("SET {} {}", self.key("r"), self.value()),
            58..62 => self.swap(),
            62..68 => format!("MGET {}", self.some_keys("cr", 12).join(" ")),
            68..70 => {
                let keys = self.some_keys("r", 4).into_iter();
                format!(
                    "MSET{}",
                    String::from_iter(keys.map(|it| format!(" {it} {}", self.value())))
                )
            }
            70..74 => return self.transaction(),
            74..78 => self.triple(),
            78..84 => self.once(),
            84..94 => return self.transfer(),
            94..97 => return audit(),
            _ => {
                let [payer, payee] = sample(&accounts('b', fastrand::usize(..BANKS)));
                let amount = fastrand::u32(1..100);
                return Request::multi([
                    format!("DECRBY {payer} {amount}"),
                    format!("INCRBY {payee} {amount}"),
                ]);
            }
        })
    }

    /// Close to Zipf's law: the hottest of 10,000 keys gets 7.5% of the commands.
    fn key(&self, letters: &str) -> String {
        let number = f64::from(self.keys).powf(fastrand::f64()) as u32;
        format!("{}:{number}", char::from(pick(letters.as_bytes())))
    }

    fn some_keys(&self, letters: &str, most: usize) -> Vec<String> {
        let mut seen = HashSet::new();
        let keys = (0..fastrand::usize(2..=most)).map(|_| self.key(letters));
        keys.filter(|it| seen.insert(it.clone())).collect()
    }

    fn unique(&mut self) -> String {
        self.count += 1;
        format!("w{}.{}", self.number, self.count)
    }

    fn value(&mut self) -> String {
        let name = self.unique() + "|";
        name.repeat(
            1 + (fastrand::f64().powi(3) * f64::from(self.value_bytes)) as usize / name.len(),
        )
    }

    fn swap(&mut self) -> String {
        let key = self.key("r");
        let condition = self.seen.get(&key).map_or("NX".into(), |old| format!("IFEQ {old}"));
        format!("SET {key} {} {condition}", self.value())
    }

    fn transaction(&mut self) -> Request {
        Request::multi(self.some_keys("ccr", 5).into_iter().map(|key| match key.starts_with('c') {
            _ if chance(0.35) => format!("GET {key}"),
            true => format!("INCR {key}"),
            false => format!("SET {key} {}", self.value()),
        }))
    }

    fn triple(&mut self) -> String {
        let letter = pick(&['t', 'd']);
        let keys = triple(letter, fastrand::usize(..TRIPLES));
        let verb = match (fastrand::u8(..100), letter) {
            (0..35, _) => {
                let value = self.value();
                return format!("MSET {}", keys.map(|key| format!("{key} {value}")).join(" "));
            }
            (35..50, _) | (_, 't') => "MGET",
            (50..75, _) => "DEL",
            _ => "EXISTS",
        };
        format!("{verb} {}", keys.join(" "))
    }

    fn once(&mut self) -> String {
        match (fastrand::u8(..100), fastrand::choice(0..self.alive.len())) {
            (0..60, _) | (_, None) => format!("SET u:{} {} NX", self.unique(), self.value()),
            (60..75, Some(place)) => format!("GET {}", self.alive[place]),
            (_, Some(place)) => format!("DEL {}", self.alive.swap_remove(place)),
        }
    }

    fn transfer(&mut self) -> Request {
        if let Some(command) = self.unsettled.pop() {
            return Request::single(command.join(" "));
        }
        let draw = fastrand::u8(..100);
        if draw < 15 && !self.settled.is_empty() {
            let mut command = pick(&self.settled);
            if draw < 2 {
                command[3] = OTHER_AMOUNT.into();
            }
            return Request::single(command.join(" "));
        }
        let [payer, payee] = sample(&accounts('a', fastrand::usize(..BANKS)));
        let line =
            format!("TRANSFER {payer} {payee} {} ID {}", fastrand::u32(1..=600), self.unique());
        Request { is_multi: chance(0.1), ..Request::single(line) }
    }

    pub fn learn(&mut self, op: &Op) {
        let command = &op.request.commands[0];
        if is_honest_transfer(command) {
            match self.settled.len() {
                _ if op.reply.is_error() => self.unsettled.push(command.clone()),
                500 => self.settled[(fastrand::f64().powi(4) * 500.0) as usize] = command.clone(),
                _ => self.settled.push(command.clone()),
            }
        } else if let Some(value) = op.reply.text().filter(|_| op.key().starts_with('r')) {
            self.seen.insert(op.key().into(), value.into());
        } else if op.reply.is_ok() && op.key().starts_with('u') {
            self.alive.push(op.key().into());
        }
    }
}

fn audit() -> Request {
    let keys = accounts(pick(&['a', 'a', 'b']), fastrand::usize(..BANKS));
    match chance(0.8) {
        true => Request::single(format!("MGET {}", keys.join(" "))),
        false => Request::multi(keys.map(|key| format!("GET {key}"))),
    }
}

fn is_honest_transfer(command: &[String]) -> bool {
    command[0] == "TRANSFER" && command[3] != OTHER_AMOUNT
}

/// Every transfer that is in doubt, and a tenth of the others.
pub(super) fn transfers_to_repeat(ops: &[Op]) -> Vec<String> {
    let mut is_answered = BTreeMap::<_, bool>::new();
    for op in ops.iter().filter(|op| is_honest_transfer(&op.request.commands[0])) {
        *is_answered.entry(&op.request.commands[0]).or_default() |= !op.reply.is_error();
    }
    let chosen = is_answered.iter().enumerate().filter(|(nth, it)| !it.1 || nth % 10 == 0);
    chosen.map(|(_, (command, _))| command.join(" ")).collect()
}

/// Reads that cover every key of a record.
pub fn reads_of_every_key(ops: &[Op]) -> Vec<String> {
    let mut keys = BTreeSet::new();
    for command in ops.iter().flat_map(|op| &op.request.commands).filter(|it| it[0] != "SCAN") {
        let named = command[1..].iter().step_by(if command[0] == "MSET" { 2 } else { usize::MAX });
        keys.extend(named.map(String::as_str).filter(|it| it.starts_with(['c', 'r', 'u'])));
    }
    let mut groups = Vec::from_iter(Vec::from_iter(keys).chunks(50).map(|it| it.join(" ")));
    groups.extend((0..BANKS).flat_map(|bank| ['a', 'b'].map(|it| accounts(it, bank).join(" "))));
    groups.extend((0..TRIPLES).flat_map(|group| ['t', 'd'].map(|it| triple(it, group).join(" "))));
    groups.iter().map(|keys| format!("MGET {keys}")).collect()
}
