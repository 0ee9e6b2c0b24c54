//! Random commands on awkward keys and values, against a model of `docs/chainkv/clients.md`.

use super::*;
use acceptance::support::redis::encode;

type Word = Vec<u8>;
/// A pattern, and which keys it matches.
type Pattern = (&'static str, fn(&[u8]) -> bool);

const PATTERNS: [Pattern; 5] = [
    ("*", |_| true),
    ("a*", |it| it.starts_with(b"a")),
    ("?", |it| it.len() == 1),
    ("*b", |it| it.ends_with(b"b")),
    ("[ab]*", |it| matches!(it, [b'a' | b'b', ..])),
];

#[test]
fn every_reply_is_the_models_through_any_node_and_in_either_protocol() {
    in_a_rack(|| {
        let cluster =
            Options::with(&[("checkpoint_bytes", 1 << 20), ("connections_max", 60)]).found();
        let mut clients = cluster.nodes.map(|node| {
            let mut client = node.client(10.0);
            client.ask(format!(
                "READMODE {}",
                ["AUTO", "LEASE", "CLOCKFREE", "AUTO", "AUTO"][node.number]
            ));
            client.ask(format!("HELLO {}", 2 + node.number % 2));
            client
        });
        let (mut model, mut count) = (Model::default(), 0);
        for _ in 0..500 {
            let client = &mut clients[fastrand::usize(..5)];
            let dialogue =
                Vec::from_iter((0..pick(&[1, 3, 40])).flat_map(|_| model.draw_group(count)));
            count += dialogue.len();
            let bytes = Vec::from_iter(dialogue.iter().map(|it| encode(&it.0))).concat();
            client.converse(&bytes, |client| {
                for (command, wanted) in &dialogue {
                    let (got, command) = (brief(client.receive()), command.join(&b' '));
                    assert!(
                        got == *wanted,
                        "{:.150} got {:.80}",
                        command.escape_ascii().to_string(),
                        format!("{got:?}")
                    );
                }
            });
            if chance(0.1) {
                let (pattern, matches) = pick(&PATTERNS);
                let wanted = model.keys.keys().filter(|it| matches(it)).map(|it| value(Some(it)));
                assert!(wanted.eq(scan(client, pattern)), "a scan for {pattern} is wrong");
                assert_eq!(client.ask("DBSIZE"), Reply::Integer(model.keys.len() as i64));
            }
        }
        note(format_args!("{count} commands matched the model"));
        cluster.close();
    });
}

fn scan(client: &mut Client, pattern: &str) -> Vec<Reply> {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let page =
            client.ask(format!("SCAN {cursor} MATCH {pattern} COUNT {}", pick(&[1, 3, 1000])));
        cursor = page.parts()[0].text().unwrap().into();
        keys.extend_from_slice(page.parts()[1].parts());
        if cursor == "0" {
            return keys;
        }
    }
}

/// Errors are compared by their first word.
fn brief(reply: Reply) -> Reply {
    match reply {
        Reply::Array(parts) => Reply::Array(parts.into_iter().map(brief).collect()),
        _ => reply.code().map(|it| Reply::Error(it.into())).unwrap_or(reply),
    }
}

fn value(bytes: Option<&Word>) -> Reply {
    Reply::Bulk(bytes.map(|it| String::from_utf8_lossy(it).into()))
}

/// `sent` counts the commands so far. The longer the run, the more IDs there are to reuse.
fn draw_command(sent: usize) -> Vec<Word> {
    const KEYS: &[u8] = b",a,b,ab,a\0,\xff,\xff\xff,\xffchainkv,\xffchainkv;,k\r\n,L";
    const VALUES: &[u8] = b",0,5,-1,100,007,+1, 1,-0,1.0,x,\r\n,L,9223372036854775807,\
        9223372036854775805,-9223372036854775808,9223372036854775808";
    let one_of = |list: &[u8]| match pick(&Vec::from_iter(list.split(|it| *it == b','))) {
        b"L" => vec![b'L'; 65536],
        word => word.into(),
    };
    let amount = || pick(&[1, 2, 5, 100, i64::MAX]);
    let template = pick(&[
        "GET key",
        pick(&["MGET key", "MGET key key", "MGET key key key"]),
        "EXISTS key key",
        "SET key value",
        pick(&["SET key value NX", "SET key value XX"]),
        "SET key value IFEQ value",
        "MSET key value key value",
        "DEL key key",
        "INCR key",
        "DECR key",
        pick(&["INCRBY key signed", "DECRBY key signed"]),
        "TRANSFER key key amount ID new",
        pick(&["TRANSFER a b 1 ID any", "TRANSFER a b 5 ID any"]),
    ]);
    let fill = |word: &str| match word {
        "key" => one_of(KEYS),
        "value" => one_of(VALUES),
        "amount" => amount().to_string().into(),
        "signed" => (amount() * pick(&[1, -1])).to_string().into(),
        "new" => format!("new-{}", serial()).into(),
        "any" => fastrand::usize(..=sent / 20).to_string().into(),
        _ => word.into(),
    };
    template.split(' ').map(fill).collect()
}

#[derive(Default)]
struct Model {
    keys: BTreeMap<Word, Word>,
    /// The first transfer with each ID, and its reply.
    transfers: BTreeMap<Word, (Vec<Word>, Option<Reply>)>,
}

impl Model {
    /// Up to three commands, perhaps in a transaction, and the reply to each.
    fn draw_group(&mut self, sent: usize) -> Vec<(Vec<Word>, Reply)> {
        let status = |text: &str| Reply::Status(text.into());
        let group = Vec::from_iter((0..fastrand::u8(1..=3)).map(|_| draw_command(sent)));
        let replies = group.iter().map(|it| self.run(it).unwrap_or(Reply::Error("ERR".into())));
        let (ending, reply) = match fastrand::u8(..11) {
            0..8 => return group.iter().cloned().zip(replies).collect(),
            8 | 9 => ("EXEC", Reply::Array(replies.collect())),
            _ => ("DISCARD", status("OK")),
        };
        let queued = group.into_iter().map(|it| (it, status("QUEUED")));
        let beginning = [(vec!["MULTI".into()], status("OK"))];
        beginning.into_iter().chain(queued).chain([(vec![ending.into()], reply)]).collect()
    }

    /// `None` is an error.
    fn run(&mut self, command: &[Word]) -> Option<Reply> {
        let (keys, ok) = (&mut self.keys, Reply::Status("OK".into()));
        let count = |it: usize| Reply::Integer(it as i64);
        Some(match (str::from_utf8(&command[0]).unwrap(), &command[1..]) {
            ("GET", [key]) => value(keys.get(key)),
            ("MGET", names) => Reply::Array(names.iter().map(|it| value(keys.get(it))).collect()),
            ("EXISTS", names) => count(names.iter().filter(|it| keys.contains_key(*it)).count()),
            ("DEL", names) => count(names.iter().filter_map(|it| keys.remove(it)).count()),
            ("SET", [key, _, flag]) if keys.contains_key(key) == (flag == b"NX") => value(None),
            ("SET", [key, _, _, old]) if keys.get(key) != Some(old) => value(None),
            ("SET", [key, new, ..]) => {
                keys.insert(key.clone(), new.clone());
                ok
            }
            ("MSET", pairs) => {
                keys.extend(pairs.chunks(2).map(|it| (it[0].clone(), it[1].clone())));
                ok
            }
            ("INCR", [key]) => self.add(key, 1)?,
            ("DECR", [key]) => self.add(key, -1)?,
            ("INCRBY", [key, amount]) => self.add(key, integer(amount)?)?,
            ("DECRBY", [key, amount]) => self.add(key, -integer(amount)?)?,
            ("TRANSFER", [payer, payee, amount, _, id]) => {
                if !self.transfers.contains_key(id) {
                    let reply = self.transfer(payer, payee, integer(amount)?);
                    self.transfers.insert(id.clone(), (command.into(), reply));
                }
                let (first, reply) = &self.transfers[id];
                reply.clone().filter(|_| first == command)?
            }
            _ => unreachable!(),
        })
    }

    fn number(&self, key: &Word) -> Option<i64> {
        self.keys.get(key).map_or(Some(0), |it| integer(it))
    }

    fn add(&mut self, key: &Word, amount: i64) -> Option<Reply> {
        let sum = self.number(key)?.checked_add(amount)?;
        self.keys.insert(key.clone(), sum.to_string().into());
        Some(Reply::Integer(sum))
    }

    fn transfer(&mut self, payer: &Word, payee: &Word, amount: i64) -> Option<Reply> {
        let (has_funds, _) = (self.number(payer)? >= amount, self.number(payee)?);
        if has_funds && payer != payee {
            self.add(payee, amount)?;
            self.add(payer, -amount)?;
        }
        Some(Reply::Integer(has_funds.into()))
    }
}

fn integer(word: &[u8]) -> Option<i64> {
    str::from_utf8(word).ok()?.parse().ok().filter(|it: &i64| it.to_string().as_bytes() == word)
}
