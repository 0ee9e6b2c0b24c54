//! The Redis protocol, for the kit's clients of a store of registers.

use super::{GARBAGE, ReadyMade, text_of, value_of};
use reprise::registers::{Op, Reply, Request, Value};
use serde::{Deserialize, Serialize};

const SWAP_SCRIPT: &str = "local old = redis.call('GET', KEYS[1]) \
    if (old or '') == ARGV[1] then redis.call('SET', KEYS[1], ARGV[2]) end return old";
const TRANSACTION: &str = "swap";
/// Stands for the status `OK`, which answers a write and nothing else.
const OK: Value = GARBAGE - 1;

/// The `[redis]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RedisClients {
    pub port: u16,
    /// The clients use only this many nodes, from the first. By default they use all.
    pub nodes: Option<u8>,
    pub password: Option<String>,
    /// Values are padded to this length, so that logs and tables fill up sooner.
    pub value_bytes: usize,
    pub swap: Option<SwapCommand>,
    /// The first words of the errors that mean that a command had no effect.
    pub refusals: Vec<String>,
}

/// How the clients write a key only if it holds the value that they expect.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SwapCommand {
    /// A Lua script.
    Eval,
    /// `GET` and `SET ... IFEQ` in one transaction.
    Ifeq,
}

impl Default for RedisClients {
    fn default() -> RedisClients {
        let refusals = "CLUSTERDOWN EXECABORT LOADING MASTERDOWN MISCONF MOVED NOAUTH NOLEASE NOREPLICAS \
                        READONLY TRYAGAIN UNAVAILABLE";
        RedisClients {
            port: 6379,
            nodes: None,
            password: None,
            value_bytes: 0,
            swap: None,
            refusals: refusals.split_whitespace().map(String::from).collect(),
        }
    }
}

fn options() -> &'static RedisClients {
    let ReadyMade::Redis(options) = super::described() else { unreachable!("they speak Redis") };
    options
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
    Status(&'a str),
    Integer(&'a str),
    Error(&'a str),
    Bulk(Option<&'a [u8]>),
    Array(Vec<Frame<'a>>),
    NullArray,
}

/// Why some bytes do not start with a frame.
enum NoFrame {
    /// More bytes may yet make one.
    Incomplete,
    Malformed,
}

const LINE_END: &[u8] = b"\r\n";

fn find_line_end(bytes: &[u8]) -> Option<usize> {
    bytes.windows(2).position(|pair| pair == LINE_END)
}

/// Takes a whole frame from the front of `bytes`.
fn take_frame<'a>(bytes: &mut &'a [u8]) -> Result<Frame<'a>, NoFrame> {
    use NoFrame::{Incomplete, Malformed};
    let (&kind, rest) = bytes.split_first().ok_or(Incomplete)?;
    if !b"+:-$*".contains(&kind) {
        return Err(Malformed);
    }
    let end = find_line_end(rest).ok_or(Incomplete)?;
    let text = rest[..end].utf8_chunks().next().map_or("", |chunk| chunk.valid());
    let number = || text.parse::<usize>().ok().filter(|_| text.len() == end).ok_or(Malformed);
    *bytes = &rest[end + 2..];
    match kind {
        b'+' => Ok(Frame::Status(text)),
        b':' => Ok(Frame::Integer(text)),
        b'-' => Ok(Frame::Error(text)),
        b'$' if text == "-1" => Ok(Frame::Bulk(None)),
        _ if text == "-1" => Ok(Frame::NullArray),
        b'$' => {
            let Some((bulk, rest)) = bytes.split_at_checked(number()?) else {
                // No client writes a line break, so this length is too large for its value.
                return Err(find_line_end(bytes).map_or(Incomplete, |_| Malformed));
            };
            let problem = if LINE_END.starts_with(rest) { Incomplete } else { Malformed };
            let problem = find_line_end(bulk).map_or(problem, |_| Malformed);
            *bytes = rest.strip_prefix(LINE_END).ok_or(problem)?;
            Ok(Frame::Bulk(Some(bulk)))
        }
        _ => (0..number()?).map(|_| take_frame(bytes)).collect::<Result<_, _>>().map(Frame::Array),
    }
}

/// Takes the frame that answers a request, past those for its other commands.
fn take_reply<'a>(bytes: &mut &'a [u8]) -> Result<Frame<'a>, NoFrame> {
    if options().password.is_some() {
        take_frame(bytes)?;
    }
    let reply = take_frame(bytes)?;
    if !matches!(reply, Frame::Bulk(Some(echo)) if echo == TRANSACTION.as_bytes()) {
        return Ok(reply);
    }
    // Past the replies to `MULTI`, `GET` and `SET`, to that of `EXEC`.
    (0..3).try_for_each(|_| take_frame(bytes).map(drop))?;
    match take_frame(bytes)? {
        Frame::Array(results) => match results[..] {
            // The other command may have taken effect, so this is no refusal.
            [Frame::Error(_), _] | [_, Frame::Error(_)] => Ok(Frame::Error("")),
            [Frame::Bulk(found), Frame::Status("OK") | Frame::Bulk(None)] => Ok(Frame::Bulk(found)),
            _ => Err(NoFrame::Malformed),
        },
        // The transaction was aborted, and so has read nothing.
        Frame::NullArray | Frame::Bulk(None) => Ok(Frame::Error("")),
        error @ Frame::Error(_) => Ok(error),
        _ => Err(NoFrame::Malformed),
    }
}

/// Gives nothing for an error that is not a known refusal, so that its outcome stays unknown.
pub fn parse(mut bytes: &[u8]) -> Option<Reply> {
    match take_reply(&mut bytes) {
        Err(NoFrame::Incomplete) => None,
        Ok(Frame::Error(text)) => {
            let is_refusal = |word| options().refusals.iter().any(|refusal| refusal == word);
            let is_refused = text.split(' ').next().is_some_and(is_refusal);
            is_refused.then_some(Reply::Refused { leader: None })
        }
        Ok(reply) if bytes.is_empty() => Some(Reply::Done(value_in(&reply))),
        Ok(_) | Err(NoFrame::Malformed) => Some(Reply::Done(GARBAGE)),
    }
}

fn value_in(frame: &Frame<'_>) -> Value {
    match frame {
        Frame::Status("OK") => OK,
        Frame::Bulk(None) => 0,
        Frame::Bulk(Some(bytes)) => {
            Some(value_of(bytes)).filter(|&value| value != OK).unwrap_or(GARBAGE)
        }
        _ => GARBAGE,
    }
}

/// What a parsed value means as the reply to this request.
pub fn output_of(op: Op, value: Value) -> Value {
    match (op, value) {
        (Op::Write { .. }, OK) => 0,
        (Op::Write { .. }, _) | (_, OK) => GARBAGE,
        _ => value,
    }
}

/// Bytes in words, if they start with the Redis protocol.
pub fn describe(mut bytes: &[u8]) -> Option<String> {
    fn words(frame: &Frame<'_>) -> String {
        match frame {
            Frame::Status(text) | Frame::Integer(text) | Frame::Error(text) => text.to_string(),
            Frame::Bulk(None) | Frame::NullArray => "nil".into(),
            Frame::Bulk(Some(script)) if *script == SWAP_SCRIPT.as_bytes() => "<swap>".into(),
            Frame::Bulk(Some(bytes)) => bytes.escape_ascii().to_string(),
            Frame::Array(items) => items.iter().map(words).collect::<Vec<_>>().join(" "),
        }
    }
    let mut parts = vec![words(&take_frame(&mut bytes).ok()?)];
    while !bytes.is_empty() {
        let rest = bytes;
        let Ok(frame) = take_frame(&mut bytes) else {
            parts.push(rest.escape_ascii().to_string());
            break;
        };
        parts.push(words(&frame));
    }
    Some(parts.join("; "))
}

#[cfg(test)]
mod tests {
    use super::{NoFrame, take_frame};

    #[test]
    fn a_malformed_reply_is_told_from_one_that_has_not_all_arrived() {
        let whole = b"*3\r\n$3\r\nabc\r\n$-1\r\n+OK\r\n";
        assert!(take_frame(&mut &whole[..]).is_ok());
        for end in 0..whole.len() {
            assert!(matches!(take_frame(&mut &whole[..end]), Err(NoFrame::Incomplete)), "{end}");
        }
        let lengths = [1, 2, 4, 5, 6].map(|length| format!("${length}\r\nabc\r\n"));
        for reply in lengths.iter().map(String::as_str).chain(["abc", "\r\n", "$x\r\n", "*-2\r\n"])
        {
            let frame = take_frame(&mut reply.as_bytes());
            assert!(matches!(frame, Err(NoFrame::Malformed)), "{reply:?}");
        }
    }
}
