//! What replies look like without faults, so that the errors of any protocol stand out.
//!
//! A reply is a row of [`Token`]s, and each has a place: the last fixed word before it, and how far
//! back that is. Two trial runs with different luck show what each place holds. A later reply is
//! familiar if no place holds anything new, unless that place varied in the trial too.

use reprise_linux::Reply;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A trial keeps so many of the replies that no assertion follows.
const SAMPLES_MAX: usize = 1000;
/// In text, the tokens this far from a word or further share a place, so that a list may grow.
const DISTANCE_MAX: usize = 3;
/// A place that has held so many different numbers holds data, and no status.
const VARIED_NUMBERS: usize = 4;
/// A number that was seen less often may have been the same by chance.
const FIXED_NUMBER_SAMPLES: usize = 8;
/// So many bytes of a reply must vary before it may be encrypted.
const NOISE_BYTES_MIN: usize = 12;
/// A byte that never grew by more from one reply to the next, nor fell, is part of a counter.
const COUNTER_STEP_MAX: u8 = 16;
/// What stands for the last word in the names of a binary reply's places.
const BINARY: &str = "#";
/// A record of TLS that holds application data begins so.
const TLS_RECORD: &[u8] = b"\x17\x03\x03";

/// The replies of one trial run.
#[derive(Clone, Debug, Default)]
pub struct SeenReplies(Vec<Seen>);

#[derive(Clone, Debug)]
struct Seen {
    reply: Reply,
    /// Whether no assertion followed it, so that its client may not have read it all yet.
    is_sample: bool,
}

impl SeenReplies {
    pub fn add(&mut self, reply: &Reply) {
        self.0.push(Seen { reply: reply.clone(), is_sample: false });
    }

    /// It replaces its own earlier parts, which would make a short error look usual.
    pub fn add_sample(&mut self, reply: &Reply) {
        let is_part =
            |part: &[u8]| reply.bytes().strip_prefix(part).is_some_and(|rest| !rest.is_empty());
        self.0.retain(|seen| !(seen.is_sample && is_part(seen.reply.bytes())));
        if self.0.len() < SAMPLES_MAX {
            self.0.push(Seen { reply: reply.clone(), is_sample: true });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn words(&self) -> BTreeSet<String> {
        let all = self.0.iter().flat_map(|seen| tokens(seen.reply.bytes()));
        all.filter(|token| token.kind == Kind::Word).map(|token| token.text).collect()
    }
}

/// Statuses of success and of failure are seldom of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Kind {
    Word,
    Zero,
    Negative,
    /// From 200 to 299.
    HttpSuccess,
    /// Any other number, ID or byte.
    Number,
    End,
}

/// A run of letters and digits in text, or one byte of binary data.
struct Token {
    text: String,
    kind: Kind,
    /// How much longer the reply is than this number. That stays the same if the number is a length.
    remainder: Option<i64>,
    byte: Option<u8>,
}

/// What one place held in the trial.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Place {
    kinds: BTreeSet<Kind>,
    /// The words, and the numbers, if there was a fixed choice of them.
    words: Option<BTreeSet<String>>,
    numbers: Option<BTreeSet<String>>,
    remainders: BTreeSet<i64>,
    /// Whether it is a byte of a counter.
    rises: bool,
}

/// How a reply compares with the trial's.
#[derive(Debug, PartialEq)]
pub enum Likeness {
    Familiar,
    /// It has this, which those had not.
    Unfamiliar(String),
    /// An error would look the same.
    Unreadable,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UsualReplies {
    /// Those that both runs had.
    fixed_words: BTreeSet<String>,
    places: BTreeMap<String, Place>,
}

impl UsualReplies {
    pub fn learn(runs: [&SeenReplies; 2]) -> UsualReplies {
        let fixed_words = &runs[0].words() & &runs[1].words();
        let mut usual = UsualReplies { fixed_words, places: BTreeMap::new() };
        let mut held = BTreeMap::<String, [Vec<Token>; 2]>::new();
        for (run, replies) in runs.iter().enumerate() {
            for (place, token) in replies.0.iter().flat_map(|seen| usual.placed(seen.reply.bytes()))
            {
                held.entry(place).or_default()[run].push(token);
            }
        }
        usual.places = held.into_iter().map(|(name, runs)| (name, Place::learn(&runs))).collect();
        usual
    }

    /// With `is_judged`, the program has found something true of this reply that is not true of
    /// all. Its numbers, such as a leader's term, may then be new.
    pub fn compare(&self, reply: &Reply, is_judged: bool) -> Likeness {
        let bytes = reply.bytes();
        if bytes.starts_with(TLS_RECORD) {
            return Likeness::Unreadable;
        }
        let (mut noise, mut has_fixed_word) = (0, false);
        // The last token's place, if it was a number that varies, and that of a word that is due.
        let (mut list, mut awaited) = (None, None);
        for (index, (name, token)) in self.placed(bytes).into_iter().enumerate() {
            has_fixed_word |= self.fixed_words.contains(&token.text);
            let is_number = !matches!(token.kind, Kind::Word | Kind::End);
            let mut place = awaited.take().or(self.places.get(&name));
            // A list of numbers has grown, and has pushed back the word that follows it.
            if is_number && list.is_some() && place.is_some_and(Place::is_only_fixed_words) {
                (awaited, place) = (place, list);
            }
            list = place.filter(|place| is_number && place.numbers.is_none());
            let is_usual = match place.filter(|place| !place.is_only_an_end()) {
                Some(place) => place.admits(&token, is_judged),
                // It is longer than the trial's replies, as when a list has grown.
                None => token.kind != Kind::Word || self.may_have(&token.text),
            };
            if !is_usual && !self.is_in_counter(bytes, index) {
                return Likeness::Unfamiliar(token.describe());
            } else if place.is_none_or(|place| place.choices(token.kind).is_none()) {
                noise += token.noise_bytes(is_text(bytes));
            }
        }
        let is_noise = noise >= NOISE_BYTES_MIN.max(bytes.len() * 3 / 4);
        let may_be_encrypted = if is_text(bytes) { !has_fixed_word } else { !bytes.is_ascii() };
        if is_noise && may_be_encrypted { Likeness::Unreadable } else { Likeness::Familiar }
    }

    /// Whether a byte of a binary reply is a counter's, or the next of the zeros that pad one.
    fn is_in_counter(&self, reply: &[u8], index: usize) -> bool {
        let place = |index: usize| self.places.get(&format!("{BINARY}+{index}"));
        let rises = |index| place(index).is_some_and(|place| place.rises);
        let pads = |index| place(index).is_some_and(Place::is_only_zero);
        let (before, after) = (index.wrapping_sub(1), index + 1);
        let is_carry = |(low, high): (usize, usize)| {
            rises(low) && reply.get(low).is_some_and(|&byte| byte != 0) && pads(index) && pads(high)
        };
        let is_byte = !is_text(reply) && index < reply.len();
        is_byte && (rises(index) || [(before, after), (after, before)].into_iter().any(is_carry))
    }

    fn may_have(&self, word: &str) -> bool {
        self.fixed_words.contains(word) || self.places.values().any(|place| place.words.is_none())
    }

    /// A reply's tokens, each with the name of its place.
    fn placed(&self, reply: &[u8]) -> Vec<(String, Token)> {
        let (mut word, farthest) = if is_text(reply) {
            (String::new(), DISTANCE_MAX)
        } else {
            (BINARY.into(), usize::MAX)
        };
        let (mut distance, mut placed) = (0, Vec::new());
        for token in tokens(reply) {
            let place = format!("{word}+{distance}");
            if self.fixed_words.contains(&token.text) {
                (word, distance) = (token.text.clone(), 0);
            } else {
                distance = farthest.min(distance + 1);
            }
            placed.push((place, token));
        }
        placed
    }
}

impl Place {
    fn learn(runs: &[Vec<Token>; 2]) -> Place {
        let all = || runs.iter().flatten();
        let texts = |are_words: bool| {
            let is_wanted =
                |token: &&Token| token.kind != Kind::End && (token.kind == Kind::Word) == are_words;
            runs.each_ref().map(|run| Vec::from_iter(run.iter().filter(is_wanted).map(|t| &t.text)))
        };
        let is_status = |numbers: &BTreeSet<String>| {
            let samples: usize = texts(false).iter().map(Vec::len).sum();
            numbers.is_empty() || numbers.len() < VARIED_NUMBERS && samples >= FIXED_NUMBER_SAMPLES
        };
        let numbers = fixed_choice(&texts(false)).filter(is_status);
        let remainders = all().filter_map(|token| token.remainder).filter(|_| numbers.is_some());
        let steps = runs.iter().flat_map(|run| run.windows(2));
        let steps =
            Vec::from_iter(steps.map(|pair| Some(pair[1].byte?.wrapping_sub(pair[0].byte?))));
        Place {
            rises: steps.iter().all(|step| step.is_some_and(|step| step <= COUNTER_STEP_MAX))
                && steps.iter().any(|&step| step != Some(0)),
            kinds: all().map(|token| token.kind).collect(),
            words: fixed_choice(&texts(true)),
            remainders: remainders.collect(),
            numbers,
        }
    }

    fn is_only_an_end(&self) -> bool {
        self.kinds.iter().all(|&kind| kind == Kind::End)
    }

    fn is_only_zero(&self) -> bool {
        self.kinds.contains(&Kind::Zero) && !self.kinds.contains(&Kind::Number)
    }

    fn is_only_fixed_words(&self) -> bool {
        self.words.is_some() && self.kinds.iter().all(|&kind| kind == Kind::Word)
    }

    fn choices(&self, kind: Kind) -> &Option<BTreeSet<String>> {
        if kind == Kind::Word { &self.words } else { &self.numbers }
    }

    fn admits(&self, token: &Token, is_judged: bool) -> bool {
        let is_of_usual_kind = self.kinds.contains(&token.kind);
        match (token.kind, self.choices(token.kind)) {
            (Kind::End, _) | (Kind::Negative, None) => is_of_usual_kind,
            (_, None) => true,
            (Kind::Word, Some(words)) => words.contains(&token.text),
            // Random letters may spell a hexadecimal number.
            _ if self.words.is_none() => true,
            (_, Some(numbers)) => {
                let is_length = token.remainder.is_some_and(|left| self.remainders.contains(&left));
                numbers.contains(&token.text) || is_of_usual_kind && (is_judged || is_length)
            }
        }
    }
}

/// The values that two runs had, unless luck decided a quarter of them or more.
fn fixed_choice(runs: &[Vec<&String>; 2]) -> Option<BTreeSet<String>> {
    let [first, second] = runs.each_ref().map(|run| BTreeSet::from_iter(run.iter().copied()));
    let all = || runs.iter().flatten().copied();
    let by_luck = all().filter(|value| !first.contains(value) || !second.contains(value)).count();
    let varies = !first.is_empty() && !second.is_empty() && by_luck * 4 >= all().count();
    (!varies).then(|| all().cloned().collect())
}

impl Token {
    fn of_text(text: &str, reply_bytes: usize) -> Token {
        let is_hexadecimal = text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = text.parse().or_else(|_| i64::from_str_radix(text, 16)).ok();
        let kind = match number {
            Some(0) => Kind::Zero,
            Some(..0) => Kind::Negative,
            Some(200..300) => Kind::HttpSuccess,
            _ if is_hexadecimal || text.contains(char::is_numeric) => Kind::Number,
            _ => Kind::Word,
        };
        let remainder = number.map(|number| (reply_bytes as i64).wrapping_sub(number));
        Token { text: text.into(), kind, remainder, byte: None }
    }

    fn of_byte(byte: u8, reply_bytes: usize) -> Token {
        Token {
            text: format!("{byte:#04x}"),
            kind: if byte == 0 { Kind::Zero } else { Kind::Number },
            remainder: Some(reply_bytes as i64 - i64::from(byte)),
            byte: Some(byte),
        }
    }

    /// How many bytes of its reply could be encrypted data. A decimal number is none.
    fn noise_bytes(&self, is_text: bool) -> usize {
        match self.text.parse::<i128>() {
            _ if !is_text => 1,
            Ok(_) => 0,
            Err(_) => self.text.len(),
        }
    }

    fn describe(&self) -> String {
        if self.kind == Kind::End { "an early end".into() } else { format!("`{}`", self.text) }
    }
}

fn is_text(reply: &[u8]) -> bool {
    let is_binary = |character: char| character.is_control() && !character.is_ascii_whitespace();
    // What is kept of a long reply may end within a character.
    let mut pieces = reply.utf8_chunks();
    let first = pieces.next().map(|piece| piece.valid()).unwrap_or_default();
    reply.starts_with(b"HTTP/") || pieces.next().is_none() && !first.contains(is_binary)
}

fn tokens(reply: &[u8]) -> Vec<Token> {
    let mut tokens = if is_text(reply) {
        let text = without_http_trimmings(&String::from_utf8_lossy(reply));
        runs_of(&text).map(|run| Token::of_text(run, reply.len())).collect()
    } else {
        Vec::from_iter(reply.iter().map(|&byte| Token::of_byte(byte, reply.len())))
    };
    tokens.push(Token { text: String::new(), kind: Kind::End, remainder: None, byte: None });
    tokens
}

/// The runs of letters and digits, each number with its sign.
fn runs_of(text: &str) -> impl Iterator<Item = &str> {
    let parts = text.split(|character: char| !character.is_alphanumeric() && character != '-');
    let runs = parts.flat_map(|part| {
        let is_number = part.parse::<i64>().is_ok();
        part.split(move |character| character == '-' && !is_number)
    });
    runs.filter(|run| !run.is_empty())
}

/// Leaves out the dates among HTTP's headers, and a status that is an answer, as "not found" is.
fn without_http_trimmings(text: &str) -> String {
    let is_answer = |line: &str| {
        let status = line.strip_prefix("HTTP/").and_then(|rest| rest.split(' ').nth(1));
        status.is_some_and(|status| status.starts_with('2') || status == "404")
    };
    let lines = text.lines().filter(|line| !line.ends_with(" GMT"));
    Vec::from_iter(lines.map(|line| if is_answer(line) { "HTTP" } else { line })).join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use xxhash_rust::xxh3::xxh3_128;

    fn reply(bytes: impl AsRef<[u8]>) -> Reply {
        Reply::default().read(bytes.as_ref())
    }

    /// Each reply is made from its run's random ID, its number in that run, and a random value.
    fn usual<B: AsRef<[u8]>>(make: impl Fn(u128, u8, u128) -> B) -> UsualReplies {
        let runs = [1, 2].map(|run| {
            let made = |count| make(xxh3_128(&[run]), count, xxh3_128(&[run, count]));
            let mut seen = SeenReplies::default();
            for whole in (10..60).map(made) {
                let whole = whole.as_ref();
                // It comes in two reads.
                seen.add_sample(&reply(&whole[..whole.len() / 2]));
                seen.add_sample(&reply(whole));
            }
            seen
        });
        UsualReplies::learn(runs.each_ref())
    }

    /// Whether a reply is familiar before an `always`, and before a `sometimes`.
    fn is_familiar(usual: &UsualReplies, bytes: impl AsRef<[u8]>) -> [bool; 2] {
        [false, true]
            .map(|is_judged| usual.compare(&reply(&bytes), is_judged) == Likeness::Familiar)
    }

    #[test]
    fn an_error_stands_out_however_late_in_a_reply_and_new_data_does_not() {
        let usual = usual(|id, count, value| {
            format!("cluster {id:x} term 2 count {count} value {value:x} code 0 error null")
        });
        let answer = "cluster 9f term 2 count 2071 value 00c3 code 0 error null";
        assert_eq!(is_familiar(&usual, answer), [true, true]);
        for (from, to) in [
            ("null", "unavailable"),
            ("null", "null but late"),
            ("code 0", "code 14"),
            ("2071", "-1"),
            ("00c3", "busy"),
            (" code 0 error null", ""),
        ] {
            assert_eq!(is_familiar(&usual, answer.replace(from, to)), [false, false], "{to}");
        }
        assert_eq!(is_familiar(&usual, answer.replace("term 2", "term 3")), [false, true]);
    }

    #[test]
    fn dates_lengths_and_lists_may_change() {
        let http = |date: &str, body: &str| {
            let length = body.len();
            format!("HTTP/1.1 200 OK\r\nDate: {date} GMT\r\nContent-Length: {length}\r\n\r\n{body}")
        };
        let usual = usual(|_, count, _| http("Wed, 01 Jan", &format!("items [{count}] end")));
        assert_eq!(is_familiar(&usual, http("Thu, 02 Feb", "items [1234] end")), [true, true]);
        assert_eq!(is_familiar(&usual, http("Wed, 01 Jan", "items [1,2,3,4,5] end")), [true, true]);
        for broken in ["items [1,2]", "items [1,2] failed", "items [1,-1] end"] {
            assert_eq!(
                is_familiar(&usual, http("Wed, 01 Jan", broken)),
                [false, false],
                "{broken}"
            );
        }
        let refusal = http("Wed, 01 Jan", "items [12] end").replace("200 OK", "429 Later");
        assert_eq!(is_familiar(&usual, refusal), [false, false]);
    }

    #[test]
    fn a_binary_status_stands_out() {
        let usual = usual(|id, count, _| [0, 0, id as u8, count, 7, 7, 1]);
        assert_eq!(is_familiar(&usual, [0, 0, 0, 200, 7, 7, 1]), [true, true]);
        assert_eq!(is_familiar(&usual, [0, 0, 0, 200, 7, 7, 0]), [false, false]);
        assert_eq!(is_familiar(&usual, [0, 0, 0, 200, 7, 7, 2]), [false, true]);
    }

    #[test]
    fn a_binary_counter_may_grow_and_the_status_beside_it_may_not() {
        for encode in [u64::to_le_bytes, u64::to_be_bytes] {
            let form = |status: u8, number| [&[status][..], &encode(number)].concat();
            for step in [1, 7] {
                let usual = usual(|_, count, _| form(0, u64::from(count) * step));
                assert_eq!(is_familiar(&usual, form(0, 1234)), [true, true]);
                assert_eq!(is_familiar(&usual, &form(0, 34)[..4]), [false, false]);
                assert_eq!(is_familiar(&usual, form(1, 34)), [false, false]);
                assert_eq!(is_familiar(&usual, form(0, u64::MAX)), [false, false]);
            }
        }
    }

    #[test]
    fn encrypted_replies_tell_nothing() {
        let forms: [fn(u128) -> Vec<u8>; 3] = [
            |value| [TLS_RECORD, &value.to_le_bytes()[..2]].concat(),
            |value| [&[0, 16], &value.to_le_bytes()[..]].concat(),
            |value| format!("{value:032x}\n").into(),
        ];
        for form in forms {
            let usual = usual(|_, _, value| form(value));
            assert_eq!(usual.compare(&reply(form(xxh3_128(b"new"))), true), Likeness::Unreadable);
        }
    }
}
