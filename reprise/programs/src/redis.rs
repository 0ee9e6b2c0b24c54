//! The Redis protocol, for the kit's clients of a store of registers.

use crate::description::{RedisClients, SwapCommand};
use crate::loaded::loaded;
use reprise::registers::{OPERATIONS, Op, Reply, Request, Value};

const SWAP_SCRIPT: &str = "local old = redis.call('GET', KEYS[1]) \
    if (old or '') == ARGV[1] then redis.call('SET', KEYS[1], ARGV[2]) end return old";
const TRANSACTION: &str = "swap";
/// Stands for a reply that no client wrote, which the checker then cannot explain.
const GARBAGE: Value = Value::MAX;

fn options() -> &'static RedisClients {
    loaded().description.redis.as_ref().expect("only Redis clients speak this protocol")
}

pub fn operations(clients: Option<&RedisClients>) -> &'static [&'static str] {
    match clients.map(|clients| clients.swap) {
        Some(Some(_)) => OPERATIONS,
        Some(None) => &OPERATIONS[..2],
        None => &[],
    }
}

/// Zero, which a register holds at first, is a missing key.
fn text_of(value: Value) -> String {
    if value == 0 { String::new() } else { format!("{value:.<0$}", options().value_bytes) }
}

pub fn encode(request: &Request) -> Vec<u8> {
    let mut bytes = Vec::new();
    let mut send = |words: &[&str]| {
        bytes.extend(format!("*{}\r\n", words.len()).bytes());
        words
            .iter()
            .for_each(|word| bytes.extend(format!("${}\r\n{word}\r\n", word.len()).bytes()));
    };
    if let Some(password) = &options().password {
        send(&["AUTH", password]);
    }
    let key = &format!("k{}", request.op.key());
    match (request.op, options().swap) {
        (Op::Read { .. }, _) => send(&["GET", key]),
        (Op::Write { value, .. }, _) => send(&["SET", key, &text_of(value)]),
        (Op::Swap { expected, value, .. }, Some(SwapCommand::Eval)) => {
            send(&["EVAL", SWAP_SCRIPT, "1", key, &text_of(expected), &text_of(value)]);
        }
        (Op::Swap { expected, value, .. }, _) => {
            // A write's reply is `OK` too, so an echo tells the parser that this is a transaction.
            send(&["ECHO", TRANSACTION]);
            send(&["MULTI"]);
            send(&["GET", key]);
            match expected {
                0 => send(&["SET", key, &text_of(value), "NX"]),
                _ => send(&["SET", key, &text_of(value), "IFEQ", &text_of(expected)]),
            }
            send(&["EXEC"]);
        }
    }
    bytes
}

/// One value of the protocol's second version.
enum Frame<'a> {
    /// A status or an integer.
    Simple(&'a str),
    Error(&'a str),
    Bulk(Option<&'a [u8]>),
    Array(Vec<Frame<'a>>),
}

/// Takes a whole frame from the front of `bytes`, if there is one.
fn take_frame<'a>(bytes: &mut &'a [u8]) -> Option<Frame<'a>> {
    let end = bytes.windows(2).position(|pair| pair == b"\r\n")?;
    let (line, rest) = (str::from_utf8(&bytes[..end]).ok()?, &bytes[end + 2..]);
    *bytes = rest;
    match line.split_at_checked(1)? {
        ("+" | ":", text) => Some(Frame::Simple(text)),
        ("-", text) => Some(Frame::Error(text)),
        ("$" | "*", "-1") => Some(Frame::Bulk(None)),
        ("$", length) => {
            let (bulk, rest) = rest.split_at_checked(length.parse().ok()?)?;
            *bytes = rest.get(2..)?;
            Some(Frame::Bulk(Some(bulk)))
        }
        ("*", count) => {
            let items = (0..count.parse::<usize>().ok()?).map(|_| take_frame(bytes));
            items.collect::<Option<_>>().map(Frame::Array)
        }
        _ => None,
    }
}

/// Gives nothing for an error that is not a known refusal, so that its outcome stays unknown.
pub fn parse(mut bytes: &[u8]) -> Option<Reply> {
    if options().password.is_some() {
        take_frame(&mut bytes)?;
    }
    let mut reply = take_frame(&mut bytes)?;
    if matches!(reply, Frame::Bulk(Some(echo)) if echo == TRANSACTION.as_bytes()) {
        // Past the replies to `MULTI`, `GET` and `SET`, to that of `EXEC`.
        reply = std::iter::from_fn(|| take_frame(&mut bytes)).nth(3)?;
    }
    let Frame::Error(text) = reply else { return value_in(&reply).map(Reply::Done) };
    let is_refusal = |word| options().refusals.iter().any(|refusal| refusal == word);
    text.split(' ').next().is_some_and(is_refusal).then_some(Reply::Refused { leader: None })
}

fn value_in(frame: &Frame<'_>) -> Option<Value> {
    match frame {
        Frame::Simple(_) | Frame::Bulk(None) => Some(0),
        Frame::Bulk(Some(bytes)) => {
            let text = String::from_utf8_lossy(bytes);
            let value = text.trim_end_matches('.').parse().ok();
            Some(value.filter(|&value| text_of(value) == text).unwrap_or(GARBAGE))
        }
        Frame::Array(items) if items.iter().any(|item| matches!(item, Frame::Error(_))) => None,
        Frame::Array(items) => value_in(items.first()?),
        Frame::Error(_) => None,
    }
}

/// Bytes in words, if they start with the Redis protocol.
pub fn describe(mut bytes: &[u8]) -> Option<String> {
    fn words(frame: &Frame<'_>) -> String {
        match frame {
            Frame::Simple(text) | Frame::Error(text) => text.to_string(),
            Frame::Bulk(None) => "nil".into(),
            Frame::Bulk(Some(script)) if *script == SWAP_SCRIPT.as_bytes() => "<swap>".into(),
            Frame::Bulk(Some(bytes)) => bytes.escape_ascii().to_string(),
            Frame::Array(items) => items.iter().map(words).collect::<Vec<_>>().join(" "),
        }
    }
    let mut parts = vec![words(&take_frame(&mut bytes)?)];
    while !bytes.is_empty() {
        let rest = bytes;
        let Some(frame) = take_frame(&mut bytes) else {
            parts.push(rest.escape_ascii().to_string());
            break;
        };
        parts.push(words(&frame));
    }
    Some(parts.join("; "))
}
