//! Sorts a record by what each reply says, and checks the replies that can be judged alone.

use super::*;

/// A register, and a value of it.
pub type Value<'a> = (&'a str, Option<&'a str>);

#[derive(Default)]
pub struct Counter {
    /// The results of increments, and of reads.
    pub raised: Vec<(i64, usize)>,
    pub read: Vec<(i64, usize)>,
    /// When increments with unknown outcomes were sent.
    pub doubts: Vec<f64>,
}

pub struct Transfer<'a> {
    pub place: usize,
    pub command: &'a [String],
    pub reply: &'a Reply,
}

#[derive(Default)]
pub struct Facts<'a> {
    /// Operations that followed each other in a pipeline.
    pub pipelined: Vec<(usize, usize)>,
    pub refused: HashSet<usize>,
    pub counters: HashMap<&'a str, Counter>,
    /// Also those that failed.
    pub writers: HashMap<Value<'a>, usize>,
    pub readers: HashMap<Value<'a>, Vec<usize>>,
    /// The value on which each conditional write depended.
    pub replaces: HashMap<Value<'a>, Value<'a>>,
    /// Conditions that were said not to hold.
    pub mismatches: Vec<(Value<'a>, usize)>,
    /// One pipeline met both values, so the first was gone before the second came.
    pub sequences: Vec<(Value<'a>, Value<'a>)>,
    pub created: HashMap<&'a str, usize>,
    pub deleted: HashMap<&'a str, usize>,
    pub once_reads: Vec<(Value<'a>, usize)>,
    /// By ID.
    pub transfers: HashMap<&'a str, Vec<Transfer<'a>>>,
    pub final_balances: Vec<(&'a str, i64, usize)>,
    /// The pages of each scan, by connection.
    pub scans: HashMap<u64, Vec<usize>>,
    last_in_pipeline: HashMap<&'a str, Option<&'a str>>,
}

impl<'a> Facts<'a> {
    pub(super) fn collect(complaints: &mut Complaints<'a>) -> Facts<'a> {
        let (mut facts, ops, mut previous) = (Facts::default(), complaints.ops, None::<usize>);
        for (place, op) in ops.iter().enumerate() {
            if let Some(code) = op.reply.code() {
                facts.add_failure(place, code, complaints);
                continue;
            }
            match previous.replace(place) {
                Some(it) if ops[it].connection == op.connection && ops[it].answered >= op.sent => {
                    facts.pipelined.push((it, place));
                }
                _ => facts.last_in_pipeline.clear(),
            }
            if facts.add_success(place, complaints).is_none() {
                complaints.add(Kind::Form, "a reply of the wrong form", &[place]);
            }
        }
        facts
    }

    fn add_failure(&mut self, place: usize, code: &str, complaints: &mut Complaints<'a>) {
        let (op, is_in_doubt) = (&complaints.ops[place], ["UNKNOWN", NO_REPLY].contains(&code));
        let is_fitting = match code {
            "ERR" => op.verb() == "TRANSFER",
            "NOLEASE" => op.mode == Mode::Lease && op.only_reads(),
            _ => is_in_doubt || code == "UNAVAILABLE",
        };
        if !is_fitting {
            complaints.add(Kind::Form, "an error that this command should not get", &[place]);
        }
        self.refused.extend((!is_in_doubt).then_some(place));
        for command in &op.request.commands {
            match (&*command[0], &command[1][..1]) {
                ("INCR" | "INCRBY" | "DECRBY", "c") if is_in_doubt => {
                    self.counters.entry(&command[1]).or_default().doubts.push(op.sent);
                }
                _ => self.add_attempt(place, command, &op.reply),
            }
        }
    }

    /// Notes a write, whatever became of it.
    fn add_attempt(&mut self, place: usize, command: &'a [String], reply: &'a Reply) {
        let key = &*command[1];
        match (&*command[0], &key[..1]) {
            ("SET", "u") => _ = self.created.insert(key, place),
            ("DEL", "u") => _ = self.deleted.insert(key, place),
            ("SET" | "MSET", "r" | "t") => {
                self.writers.extend(written(command).map(|it| (it, place)));
                self.replaces.extend(written(command).zip(condition(command)));
            }
            ("TRANSFER", _) => {
                self.transfers.entry(&command[5]).or_default().push(Transfer {
                    place,
                    command,
                    reply,
                });
            }
            _ => {}
        }
    }

    /// This and the following give `None` for a reply of the wrong form.
    fn add_success(&mut self, place: usize, complaints: &mut Complaints<'a>) -> Option<()> {
        let op = &complaints.ops[place];
        let Request { commands, is_multi } = &op.request;
        let replies = if *is_multi { op.reply.parts() } else { std::slice::from_ref(&op.reply) };
        (replies.len() == commands.len()).then_some(())?;
        for (command, reply) in commands.iter().zip(replies) {
            self.add_attempt(place, command, reply);
            self.add_reply(place, command, reply, complaints)?;
        }
        if op.verb() == "GET" && op.key().starts_with(['a', 'b']) {
            let keys = Vec::from_iter(commands.iter().map(|it| &*it[1]));
            self.add_bank(place, &keys, replies, complaints)?;
        }
        Some(())
    }

    fn add_reply(
        &mut self,
        place: usize,
        command: &'a [String],
        reply: &'a Reply,
        complaints: &mut Complaints<'a>,
    ) -> Option<()> {
        let key = &*command[1];
        let mut complain = |kind, text: &str| complaints.add(kind, text, &[place]);
        match (&*command[0], &key[..1], reply) {
            ("GET", _, _) => self.add_read(place, key, reply)?,
            ("MGET", letter, Reply::Array(values)) if values.len() == command.len() - 1 => {
                let keys = Vec::from_iter(command[1..].iter().map(String::as_str));
                keys.iter().zip(values).try_for_each(|(key, it)| self.add_read(place, key, it))?;
                if "ab".contains(letter) {
                    self.add_bank(place, &keys, values, complaints)?;
                } else if "td".contains(letter) && values.iter().any(|it| *it != values[0]) {
                    complain(Kind::Atomic, "keys that are written together differ");
                }
            }
            ("INCR" | "INCRBY" | "DECRBY", "c", Reply::Integer(count)) => {
                self.counters.entry(key).or_default().raised.push((*count, place));
            }
            ("INCRBY" | "DECRBY", "b", Reply::Integer(_)) => {}
            ("SET" | "MSET", _, _) if reply.is_ok() => {
                written(command).for_each(|it| self.follow(it))
            }
            ("SET", "u", Reply::Bulk(None)) => {
                complain(Kind::Effect, "a key that nobody wrote was there")
            }
            ("SET", _, Reply::Bulk(None)) => {
                self.mismatches.push((condition(command)?, place));
                self.refused.insert(place);
            }
            ("DEL" | "EXISTS", "d", Reply::Integer(0 | 3)) | ("DEL", "u", Reply::Integer(1)) => {}
            ("DEL" | "EXISTS", "d", _) => complain(Kind::Atomic, "only some of three keys exist"),
            ("DEL", _, _) => complain(Kind::Lost, "an acknowledged key was not there to delete"),
            ("TRANSFER", _, Reply::Integer(0 | 1)) => {}
            ("TRANSFER", _, _) if reply.code() == Some("ERR") => {}
            ("SCAN", _, _) if matches!(reply.parts(), [Reply::Bulk(Some(_)), Reply::Array(_)]) => {
                self.scans.entry(complaints.ops[place].connection).or_default().push(place);
            }
            _ => return None,
        }
        Some(())
    }

    fn add_read(&mut self, place: usize, key: &'a str, reply: &'a Reply) -> Option<()> {
        let Reply::Bulk(value) = reply else { return None };
        let value = (key, value.as_deref());
        match &key[..1] {
            "c" => self.counters.entry(key).or_default().read.push((reply.number()?, place)),
            "r" | "t" => self.readers.entry(value).or_default().push(place),
            "u" => self.once_reads.push((value, place)),
            _ => {}
        }
        self.follow(value);
        Some(())
    }

    fn follow(&mut self, (key, value): Value<'a>) {
        if key.starts_with('r') {
            let before = self.last_in_pipeline.insert(key, value).filter(|it| *it != value);
            self.sequences.extend(before.map(|before| ((key, before), (key, value))));
        }
    }

    fn add_bank(
        &mut self,
        place: usize,
        keys: &[&'a str],
        values: &[Reply],
        complaints: &mut Complaints<'a>,
    ) -> Option<()> {
        let balances: Vec<i64> = values.iter().map(Reply::number).collect::<Option<_>>()?;
        let total: i64 = balances.iter().sum();
        if keys[0].starts_with('b') {
            if total != 0 {
                complaints.add(Kind::Atomic, "half of a transaction shows", &[place]);
            }
        } else if total != ACCOUNTS as i64 * OPENING_BALANCE || balances.iter().any(|it| *it < 0) {
            complaints.add(Kind::Money, format_args!("balances of {balances:?}"), &[place]);
        } else if complaints.ops[place].is_final {
            self.final_balances
                .extend(keys.iter().zip(balances).map(|(key, it)| (*key, it, place)));
        }
        Some(())
    }
}

/// What a `SET` or `MSET` writes.
fn written(command: &[String]) -> impl Iterator<Item = Value<'_>> {
    let pairs = if command[0] == "MSET" { &command[1..] } else { &command[1..3] };
    pairs.chunks(2).map(|pair| (&*pair[0], Some(&*pair[1])))
}

/// What a `SET` with `NX` or `IFEQ` expects to find.
fn condition(command: &[String]) -> Option<Value<'_>> {
    let is_conditional = command[0] == "SET" && command.len() > 3;
    is_conditional.then(|| (&*command[1], command.get(4).map(String::as_str)))
}
