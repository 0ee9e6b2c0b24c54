//! The record of calls and their results.

use crate::grammar::{Names, Verb};
use crate::promises::Promises;
use indexmap::IndexSet;
use reprise_host::Span;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::ops::Range;

/// A call's place in the history, from zero.
pub type CallId = usize;
/// The number given to a word's text.
pub type Word = u32;

/// What is wrong with a line or a promise, and how to mend it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub(crate) String);

impl From<&str> for Malformed {
    fn from(problem: &str) -> Malformed {
        Malformed(problem.into())
    }
}

/// When a line was recorded. Lines of the same time keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub at: Span,
    pub line: u32,
}

/// One call, and what became of it.
pub struct Call {
    /// What it asks for.
    pub verb: Verb,
    /// Whether it has not ended, and its process has neither restarted nor used its ID again.
    pub is_open: bool,
    pub(crate) client: Word,
    /// How often the client had been restarted, and which of its processes made the call.
    pub(crate) life: (u32, u32),
    pub(crate) session: u32,
    pub(crate) began: Moment,
    pub(crate) ended: Option<Moment>,
    /// How long before time zero it really ended.
    pub(crate) backdated_by: Span,
    arguments: Range<usize>,
    output: Option<Range<usize>>,
}

impl Call {
    /// When it was made.
    pub fn began_at(&self) -> Span {
        self.began.at
    }

    /// When it succeeded or failed, unless its outcome is unknown.
    pub fn ended_at(&self) -> Option<Span> {
        self.ended.map(|it| it.at)
    }

    /// Whether it ended with `ok`.
    pub fn succeeded(&self) -> bool {
        self.output.is_some()
    }

    /// Whether it ended with `fail`.
    pub fn failed(&self) -> bool {
        self.ended.is_some() && !self.succeeded()
    }

    /// A number shared by the calls that one process makes under one ID.
    pub fn session(&self) -> u32 {
        self.session
    }
}

#[derive(Default)]
struct Client {
    life: u32,
    /// Its latest call under each ID, since it was restarted.
    latest: FxHashMap<Word, CallId>,
    /// The same for each of its processes.
    latest_of: FxHashMap<(u32, Word), CallId>,
}

/// The calls that clients have made, with their results.
pub struct History {
    pub(crate) promises: Promises,
    pub(crate) calls: Vec<Call>,
    pub(crate) names: Names,
    texts: IndexSet<Box<str>, FxBuildHasher>,
    /// All calls' arguments and outputs.
    words: Vec<Word>,
    clients: FxHashMap<Word, Client>,
    lines: u32,
}

impl History {
    /// An empty history, which accepts the calls that these promises are about.
    pub fn new(promises: Promises) -> Result<History, Malformed> {
        promises.validate()?;
        Ok(History {
            promises,
            calls: Vec::new(),
            names: Names::default(),
            texts: IndexSet::default(),
            words: Vec::new(),
            clients: FxHashMap::default(),
            lines: 0,
        })
    }

    /// Takes a line such as `7 add fruit fig` or `7 ok`, and gives the call that it begins or ends.
    pub fn record(&mut self, client: &str, at: Span, line: &str) -> Result<CallId, Malformed> {
        self.record_of_process(client, 0, at, line)
    }

    /// The same for a client with several processes, each with its own IDs, sessions and readers.
    pub fn record_of_process(
        &mut self,
        client: &str,
        process: u32,
        at: Span,
        line: &str,
    ) -> Result<CallId, Malformed> {
        let texts = Vec::from_iter(line.split_whitespace());
        let [id, verb, ref rest @ ..] = texts[..] else {
            return Err("a line needs an ID and a verb".into());
        };
        let (client, id) = (self.number(client), self.number(id));
        let words = Vec::from_iter(rest.iter().map(|text| self.number(text)));
        let range = self.words.len()..self.words.len() + words.len();
        let moment = Moment { at, line: self.lines };
        let owner = self.clients.entry(client).or_default();
        let latest = owner.latest.get(&id).copied();
        let own = owner.latest_of.get(&(process, id)).copied();

        let number = if let "ok" | "fail" = verb {
            // A script may leave it to another process, such as `sed`, to print the result.
            let open = own.into_iter().chain(latest).find(|&it| self.calls[it].ended.is_none());
            let number = open.ok_or("no call with that ID is open; end each call only once")?;
            if verb == "ok" {
                self.check_output(number, rest)?;
                self.calls[number].output = Some(range);
            }
            let at = at.max(self.calls[number].began.at);
            self.calls[number].ended = Some(Moment { at, ..moment });
            self.calls[number].is_open = false;
            number
        } else {
            let (verb, number) = (self.admit(verb, rest, &words)?, self.calls.len());
            let owner = self.clients.entry(client).or_default();
            owner.latest.insert(id, number);
            owner.latest_of.insert((process, id), number);
            // An ID that is used again gives up on the earlier call, whose outcome stays unknown.
            if let Some(own) = own {
                self.calls[own].is_open = false;
            }
            self.calls.push(Call {
                verb,
                is_open: true,
                client,
                life: (owner.life, process),
                session: own.map_or(number as u32, |it| self.calls[it].session),
                began: moment,
                ended: None,
                backdated_by: Span::ZERO,
                arguments: range,
                output: None,
            });
            number
        };
        self.words.extend(words);
        self.lines += 1;
        Ok(number)
    }

    /// Ends a client's sessions and readers. Its open calls stay unanswered.
    pub fn restart(&mut self, client: &str) {
        let client = self.number(client);
        let client = self.clients.entry(client).or_default();
        client.life += 1;
        client.latest_of.clear();
        client.latest.drain().for_each(|(_, call)| self.calls[call].is_open = false);
    }

    /// Says how long before time zero a call ended, if the clock had yet to start when it was
    /// recorded. That keeps it out of the windows of loss of early faults.
    pub fn backdate(&mut self, call: CallId, by: Span) {
        self.calls[call].backdated_by = by;
    }

    /// What it is checked against.
    pub fn promises(&self) -> &Promises {
        &self.promises
    }

    /// Every call, in the order in which they were recorded.
    pub fn calls(&self) -> &[Call] {
        &self.calls
    }

    /// Who made a call.
    pub fn client(&self, call: CallId) -> &str {
        self.text(self.calls[call].client)
    }

    /// A call's verb, and the words after it.
    pub fn request(&self, call: CallId) -> Vec<&str> {
        let arguments = self.arguments(call).iter().map(|&it| self.text(it));
        [self.calls[call].verb.name(&self.promises)].into_iter().chain(arguments).collect()
    }

    /// The words after a call's `ok`.
    pub fn reply(&self, call: CallId) -> Vec<&str> {
        self.output(call).iter().map(|&it| self.text(it)).collect()
    }

    /// A call and its result, in one line.
    pub fn describe(&self, call: CallId) -> String {
        self.describe_as(call, &self.request(call), &self.reply(call))
    }

    /// The same with other words, for showing only a part of the call.
    pub fn describe_as(&self, id: CallId, request: &[&str], reply: &[&str]) -> String {
        let call = &self.calls[id];
        let end = match call.ended_at() {
            None => "it never returned".into(),
            Some(at) if call.failed() => format!("`fail` at {at}"),
            Some(at) => format!("`{}` at {at}", abridge(&[&["ok"], reply].concat())),
        };
        format!("{}: {} called `{}`; {end}", call.began.at, self.client(id), abridge(request))
    }

    pub(crate) fn arguments(&self, call: CallId) -> &[Word] {
        &self.words[self.calls[call].arguments.clone()]
    }

    pub(crate) fn output(&self, call: CallId) -> &[Word] {
        &self.words[self.calls[call].output.clone().unwrap_or_default()]
    }

    pub(crate) fn text(&self, word: Word) -> &str {
        &self.texts[word as usize]
    }

    pub(crate) fn word(&self, text: &str) -> Option<Word> {
        self.texts.get_index_of(text).map(|it| it as Word)
    }

    fn number(&mut self, text: &str) -> Word {
        self.word(text).unwrap_or_else(|| self.texts.insert_full(text.into()).0 as Word)
    }
}

/// Joins words, and leaves out the middle if they are long. The newest items are at the end.
fn abridge(words: &[&str]) -> String {
    const KEPT_BYTES: usize = 120;
    let text = words.join(" ");
    if text.len() <= 3 * KEPT_BYTES {
        return text;
    }
    let [head, tail] = [KEPT_BYTES, text.len() - KEPT_BYTES].map(|it| text.floor_char_boundary(it));
    format!("{} … {}", &text[..head], &text[tail..])
}
