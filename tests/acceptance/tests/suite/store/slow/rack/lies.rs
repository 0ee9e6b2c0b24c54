//! The judge can fail: each lie is planted in a copy of a true record, and must be caught.

use super::*;
use Kind::*;

/// Gives the place of an operation and what to put there, or `None` for lack of material.
type Lie = fn(&Truth) -> Option<(usize, Op)>;

const INCREMENTS: &str = "INCR INCRBY DECRBY";

/// Each lie, with the kinds of complaint that would catch it.
const LIES: [(&str, &[Kind], Lie); 18] = [
    ("a stale counter", &[Stale, Order], |it| {
        it.edit("GET", "c", |read| it.lowered(read, |write| write.answered < read.sent))
    }),
    ("a pipeline out of order", &[Order], |it| {
        it.edit("GET", "c", |read| {
            it.lowered(read, |write| (write.connection, write.sent) == (read.connection, read.sent))
        })
    }),
    ("a stale register", &[Stale, Order], |it| {
        it.edit("GET", "r", |read| {
            let last_before = |time| it.sets(read.key()).filter(|it| it.answered < time).last();
            Some(value_of(last_before(last_before(read.sent)?.sent)?))
        })
    }),
    ("a read of the future", &[Stale, Order], |it| {
        it.edit("GET", "r", |read| {
            it.sets(read.key()).find(|it| it.sent > read.answered).map(value_of)
        })
    }),
    ("a torn transaction", &[Order], torn_transaction),
    ("a torn MSET", &[Atomic], |it| {
        it.edit("MGET", "d", |read| read.reply.parts()[0].text().map(|_| with(&read.reply, 1, NIL)))
    }),
    ("a lost key", &[Lost], |it| {
        it.done("SET", "u").find(|set| it.lasts(set.key())).map(|set| it.ending(set.key(), NIL))
    }),
    ("a deleted key that is back", &[Lost], |it| {
        let key = it.done("DEL", "u").next()?.key();
        Some(it.ending(key, value_of(it.sets(key).next()?)))
    }),
    ("a lost increment", &[Lost], |it| {
        let write = it.done(INCREMENTS, "c").next()?;
        Some(it.ending(write.key(), bulk(write.reply.number()? - 1)))
    }),
    ("an increment counted twice", &[Effect], |it| {
        let key = it.done(INCREMENTS, "c").map(Op::key).find(|key| !it.is_in_doubt(key))?;
        Some(it.ending(key, bulk(it.last_value(key).number()? + 1)))
    }),
    ("a refused write that took effect", &[Effect], |it| {
        it.edit("SET", "u", |set| it.lasts(set.key()).then(|| Reply::Error("UNAVAILABLE".into())))
    }),
    ("a value that nobody wrote", &[Effect], |it| {
        it.edit("GET", "r", |read| Some(bulk(format!("{}?", read.reply.text()?))))
    }),
    ("money from nowhere", &[Money], |it| it.edit("MGET", "a", |read| added(&read.reply, 0, 1))),
    ("a transfer paid twice", &[Transfer], transfer_paid_twice),
    ("a repeat with another answer", &[Transfer], |it| {
        let first = it.done("TRANSFER", "a").next()?;
        let reply = Reply::Integer(1 - first.reply.number()?);
        Some((it.ops.len(), Op { reply, connection: serial(), ..first.clone() }))
    }),
    ("a scan that misses a key", &[Scan], |it| it.scan_with_copies(0)),
    ("a scan that repeats a key", &[Scan], |it| it.scan_with_copies(2)),
    ("the reply of another command", &[Form], |it| {
        it.edit(INCREMENTS, "c", |_| Some(Reply::Status("OK".into())))
    }),
];

const NIL: Reply = Reply::Bulk(None);

#[test]
fn the_judge_catches_each_lie() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        let load = Shape { keys: 3000, ..Shape::at(2500) }.load(cluster);
        rest(3.0);
        cluster.strike("kill", Head, 2.5, Machine::crash);
        cluster.settle();
        rest(2.0);
        let ops = load.finish(&[]);
        let mut shuffled = Vec::from_iter((0..ops.len()).filter(|it| !ops[*it].reply.is_error()));
        fastrand::shuffle(&mut shuffled);
        let truth = Truth { ops, shuffled };
        for (name, kinds, lie) in LIES {
            let (place, op) = lie(&truth).unwrap_or_else(|| panic!("no material for {name}"));
            let mut record = truth.ops.clone();
            record.splice(place..record.len().min(place + 1), [op]);
            expect!(judge(&record).iter().any(|it| kinds.contains(&it.0)), "it must catch {name}");
        }
    });
}

struct Truth {
    ops: Vec<Op>,
    /// The places of those that succeeded.
    shuffled: Vec<usize>,
}

impl Truth {
    /// The load's single commands that have one of these verbs, and a key with this beginning.
    fn places(&self, verbs: &str, key: &str) -> impl Iterator<Item = usize> {
        self.shuffled.iter().copied().filter(move |&place| {
            let op = &self.ops[place];
            let is_plain = !op.request.is_multi && !op.is_final;
            is_plain && op.key().starts_with(key) && verbs.split(' ').any(|it| it == op.verb())
        })
    }

    fn done(&self, verbs: &str, key: &str) -> impl Iterator<Item = &Op> {
        self.places(verbs, key).map(|place| &self.ops[place])
    }

    fn sets(&self, key: &str) -> impl Iterator<Item = &Op> {
        self.done("SET", key).filter(move |it| it.key() == key && it.reply.is_ok())
    }

    /// Changes the first reply for which `lie` has another.
    fn edit(
        &self,
        verbs: &str,
        key: &str,
        lie: impl Fn(&Op) -> Option<Reply>,
    ) -> Option<(usize, Op)> {
        self.places(verbs, key).find_map(|place| Some(self.replying(place, lie(&self.ops[place])?)))
    }

    fn replying(&self, place: usize, reply: Reply) -> (usize, Op) {
        (place, Op { reply, ..self.ops[place].clone() })
    }

    /// The count before the one that was read, if the increment that made that one is suitable.
    fn lowered(&self, read: &Op, is_suitable: impl Fn(&Op) -> bool) -> Option<Reply> {
        let count = read.reply.number().filter(|it| *it > 1)?;
        let made_it = |it: &&Op| it.key() == read.key() && it.reply == Reply::Integer(count);
        self.done(INCREMENTS, read.key())
            .find(made_it)
            .is_some_and(is_suitable)
            .then(|| bulk(count - 1))
    }

    /// The read that ends the record for this key, and the key's place in it.
    fn last_read(&self, key: &str) -> (usize, usize) {
        let mut reads = self.ops.iter().enumerate().rev().take_while(|(_, op)| op.verb() == "MGET");
        let nth = |op: &Op| op.request.commands[0][1..].iter().position(|it| it == key);
        reads.find_map(|(place, op)| Some((place, nth(op)?))).unwrap()
    }

    fn last_value(&self, key: &str) -> &Reply {
        let (place, nth) = self.last_read(key);
        &self.ops[place].reply.parts()[nth]
    }

    fn ending(&self, key: &str, value: Reply) -> (usize, Op) {
        let (place, nth) = self.last_read(key);
        self.replying(place, with(&self.ops[place].reply, nth, value))
    }

    fn is_in_doubt(&self, key: &str) -> bool {
        let failed = self.ops.iter().filter(|op| op.reply.is_error());
        failed.flat_map(|op| op.request.commands.iter().flatten()).any(|word| word == key)
    }

    fn lasts(&self, key: &str) -> bool {
        self.last_value(key).text().is_some() && !self.is_in_doubt(key)
    }

    /// A full scan lists so many times a key that existed throughout it.
    fn scan_with_copies(&self, count: usize) -> Option<(usize, Op)> {
        self.edit("SCAN", "", |page| {
            let mut pages = self.ops.iter().filter(|it| it.connection == page.connection);
            let began = pages.clone().next()?.sent;
            pages.find(|it| it.reply.parts().first() == Some(&bulk(0)))?;
            let is_lasting = |key| self.lasts(key) && self.sets(key).any(|it| it.answered < began);
            let mut keys = page.reply.parts()[1].parts().to_vec();
            let nth = page.reply.parts()[1]
                .parts()
                .iter()
                .position(|it| it.text().is_some_and(is_lasting))?;
            keys.splice(nth..=nth, vec![keys[nth].clone(); count]);
            Some(with(&page.reply, 1, Reply::Array(keys)))
        })
    }
}

/// A reader that overlaps a transaction sees one of its increments, and not the other.
fn torn_transaction(truth: &Truth) -> Option<(usize, Op)> {
    truth.shuffled.iter().map(|it| &truth.ops[*it]).find_map(|op| {
        let steps = op.request.commands.iter().zip(op.reply.parts());
        let mut increments = steps.filter(|(command, _)| command[0] == "INCR");
        let [(one, first), (other, second)] = [increments.next()?, increments.next()?];
        let request = Request::single(format!("MGET {} {}", one[1], other[1]));
        let reply = Reply::Array(vec![bulk(first.number()?), bulk(second.number()? - 1)]);
        Some((truth.ops.len(), Op { request, reply, connection: serial(), ..op.clone() }))
    })
}

fn transfer_paid_twice(truth: &Truth) -> Option<(usize, Op)> {
    truth.done("TRANSFER", "a").filter(|it| it.reply == Reply::Integer(1)).find_map(|transfer| {
        let [_, payer, payee, amount, ..] = &transfer.request.commands[0][..] else { return None };
        let [(place, from), (_, to)] = [payer, payee].map(|it| truth.last_read(it));
        let amount = amount
            .parse::<i64>()
            .ok()
            .filter(|it| Some(*it) <= truth.last_value(payer).number())?;
        let reply = added(&added(&truth.ops[place].reply, from, -amount)?, to, amount)?;
        Some(truth.replying(place, reply))
    })
}

fn value_of(set: &Op) -> Reply {
    bulk(&set.request.commands[0][2])
}

fn with(array: &Reply, nth: usize, part: Reply) -> Reply {
    let mut parts = array.parts().to_vec();
    parts[nth] = part;
    Reply::Array(parts)
}

fn added(array: &Reply, nth: usize, amount: i64) -> Option<Reply> {
    Some(with(array, nth, bulk(array.parts()[nth].number()? + amount)))
}
