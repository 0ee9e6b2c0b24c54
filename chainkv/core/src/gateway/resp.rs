//! The Redis protocol's framing. A request is a flat list of byte strings, so the parser has no
//! nesting to be attacked through, and borrows everything from the connection's buffer.

use crate::Reply;
use crate::command::{REMEMBERED_VALUES_BYTES, REPLIES_BYTES, VALUES_BYTES_MAX};
use alloc::format;
use alloc::vec::Vec;
use core::fmt::Display;
use smallvec::SmallVec;

/// The most bytes in one request.
pub(super) const REQUEST_BYTES_MAX: usize = 1 << 20;
/// More words than this cannot fit, even if all are empty.
const WORDS_MAX: usize = REQUEST_BYTES_MAX / b"$0\r\n\r\n".len();

/// A request's words. Few have more than fit without an allocation.
pub(super) type Words<'a> = SmallVec<[&'a [u8]; 10]>;

/// Bytes that are not a request. Nothing after them can be understood either.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Malformed {
    #[error("ERR Protocol error: expected a list of bulk strings")]
    Syntax,
    #[error("ERR Protocol error: a request may have {REQUEST_BYTES_MAX} bytes")]
    TooLarge,
    #[error("ERR Protocol error: inline commands cannot have quotes; send a list of bulk strings")]
    Quoted,
}

/// Puts the first request's words in `words` and gives its size, or `None` if it is incomplete.
pub(super) fn parse<'a>(
    input: &'a [u8],
    words: &mut Words<'a>,
) -> Result<Option<usize>, Malformed> {
    words.clear();
    let allowed = &input[..input.len().min(REQUEST_BYTES_MAX)];
    let rest = match allowed.first() {
        Some(b'*') => parse_list(allowed, words)?,
        _ => parse_inline(allowed, words)?,
    };
    match rest {
        Some(rest) => Ok(Some(allowed.len() - rest.len())),
        None if allowed.len() == REQUEST_BYTES_MAX => Err(Malformed::TooLarge),
        None => Ok(None),
    }
}

/// One line of words, as typed into a terminal.
fn parse_inline<'a>(input: &'a [u8], words: &mut Words<'a>) -> Result<Option<&'a [u8]>, Malformed> {
    let Some(end) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    // Redis would take them off, so keeping them would store what the client did not mean.
    if input[..end].iter().any(|byte| matches!(byte, b'"' | b'\'')) {
        return Err(Malformed::Quoted);
    }
    words.extend(input[..end].split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()));
    Ok(Some(&input[end + 1..]))
}

fn parse_list<'a>(input: &'a [u8], words: &mut Words<'a>) -> Result<Option<&'a [u8]>, Malformed> {
    let Some((count, mut rest)) = length(input, b'*', WORDS_MAX)? else { return Ok(None) };
    for _ in 0..count {
        let Some((size, body)) = length(rest, b'$', REQUEST_BYTES_MAX)? else { return Ok(None) };
        let Some((word, after)) = body.split_at_checked(size) else { return Ok(None) };
        rest = match after {
            [b'\r', b'\n', rest @ ..] => rest,
            [] | [b'\r'] => return Ok(None),
            _ => return Err(Malformed::Syntax),
        };
        words.push(word);
    }
    Ok(Some(rest))
}

/// What has yet to arrive of a list that is [too large](Malformed::TooLarge). It is passed over as
/// it comes, to find the requests behind it.
#[derive(Clone, Copy, Default)]
pub(super) struct Oversized {
    /// Of the present word, with the end of its line.
    bytes: usize,
    words: usize,
}

impl Oversized {
    /// Moves past a list's first line, if `input` begins with one.
    pub(super) fn begin(input: &mut &[u8]) -> Option<Oversized> {
        let (words, rest) = length(input, b'*', u32::MAX as usize).ok()??;
        *input = rest;
        Some(Oversized { bytes: 0, words })
    }

    /// Whether any of it has yet to arrive.
    pub(super) fn is_unfinished(self) -> bool {
        self.bytes > 0 || self.words > 0
    }

    /// Moves past as much as `input` has, and gives whether that was all.
    pub(super) fn skip(&mut self, input: &mut &[u8]) -> Result<bool, Malformed> {
        loop {
            let skipped = self.bytes.min(input.len());
            (self.bytes, *input) = (self.bytes - skipped, &input[skipped..]);
            if self.bytes > 0 || self.words == 0 {
                return Ok(self.bytes == 0);
            }
            match length(input, b'$', u32::MAX as usize)? {
                Some((size, rest)) => {
                    (self.bytes, self.words, *input) = (size + 2, self.words - 1, rest)
                }
                None if input.len() >= REQUEST_BYTES_MAX => return Err(Malformed::Syntax),
                None => return Ok(false),
            }
        }
    }
}

/// A line such as `$12`, and what follows it.
fn length(input: &[u8], sigil: u8, max: usize) -> Result<Option<(usize, &[u8])>, Malformed> {
    let Some((&first, line)) = input.split_first() else { return Ok(None) };
    let (mut length, mut digits) = (0_usize, 0);
    while let Some(digit @ b'0'..=b'9') = line.get(digits) {
        length = length.saturating_mul(10).saturating_add(usize::from(digit - b'0'));
        digits += 1;
    }
    match line.split_at(digits) {
        _ if first != sigil => Err(Malformed::Syntax),
        (_, [] | [b'\r']) => Ok(None),
        ([] | [b'0', _, ..], _) => Err(Malformed::Syntax),
        (_, [b'\r', b'\n', rest @ ..]) if length <= max => Ok(Some((length, rest))),
        (_, [b'\r', b'\n', ..]) => Err(Malformed::TooLarge),
        _ => Err(Malformed::Syntax),
    }
}

/// The protocol's version, which a client picks with `HELLO`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Dialect {
    Resp2,
    Resp3,
}

/// Writes replies.
pub(super) struct Writer<'a> {
    pub(super) output: &'a mut Vec<u8>,
    pub(super) dialect: Dialect,
}

pub(super) const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";
pub(super) const OVERFLOW: &str = "ERR increment or decrement would overflow";

impl Writer<'_> {
    pub(super) fn reply(&mut self, reply: Reply<'_>) {
        match reply {
            Reply::Ok => self.status("OK"),
            Reply::Nil if self.dialect == Dialect::Resp3 => self.line(b'_', b""),
            Reply::Nil => self.number(b'$', -1),
            Reply::Integer(number) => self.number(b':', number),
            Reply::Value(value) => self.bulk(value),
            Reply::Array(parts) => self.number(b'*', parts.into()),
            Reply::NotAnInteger => self.error(NOT_AN_INTEGER),
            Reply::Overflow => self.error(OVERFLOW),
            Reply::IdReused => {
                self.error("ERR the ID was already used for a different transfer or transaction")
            }
            Reply::TooMuchRead => self.error(format_args!(
                "ERR a command may read less than {VALUES_BYTES_MAX} bytes, and a transaction \
                 {REPLIES_BYTES}, or with an ID {REMEMBERED_VALUES_BYTES}; only this read failed"
            )),
            Reply::Partial(_) | Reply::Cursor(_) => {
                unreachable!("the gateway deals with these")
            }
        }
    }

    pub(super) fn status(&mut self, text: &str) {
        self.line(b'+', text.as_bytes());
    }

    /// `error` must begin with a code such as `ERR`, and fit on one line.
    pub(super) fn error(&mut self, error: impl Display) {
        self.line(b'-', format!("{error}").as_bytes());
    }

    pub(super) fn bulk(&mut self, bytes: &[u8]) {
        self.number(b'$', bytes.len() as i64);
        self.output.extend_from_slice(bytes);
        self.output.extend_from_slice(b"\r\n");
    }

    /// Starts a map of this many pairs.
    pub(super) fn map(&mut self, pairs: i64) {
        match self.dialect {
            Dialect::Resp2 => self.number(b'*', 2 * pairs),
            Dialect::Resp3 => self.number(b'%', pairs),
        }
    }

    fn number(&mut self, sigil: u8, number: i64) {
        self.line(sigil, itoa::Buffer::new().format(number).as_bytes());
    }

    fn line(&mut self, sigil: u8, text: &[u8]) {
        self.output.push(sigil);
        self.output.extend_from_slice(text);
        self.output.extend_from_slice(b"\r\n");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_incomplete_until_its_last_byte() {
        let request = b"*2\r\n$3\r\nGET\r\n$0\r\n\r\n";
        let mut words = Words::new();
        for cut in 0..request.len() {
            assert_eq!(parse(&request[..cut], &mut words), Ok(None));
        }
        assert_eq!(parse(request, &mut words), Ok(Some(request.len())));
        assert_eq!(words[..], [&b"GET"[..], b""]);
    }

    #[test]
    fn nesting_and_huge_lengths_are_refused_at_once() {
        let verdict = |input: &[u8]| parse(input, &mut Words::new());
        assert_eq!(verdict(b"*1\r\n*1\r\n"), Err(Malformed::Syntax));
        assert_eq!(verdict(b"*1\r\n$-1\r\n"), Err(Malformed::Syntax));
        assert_eq!(verdict(b"*1\r\n$9999999\r\n"), Err(Malformed::TooLarge));
        assert_eq!(verdict(&alloc::vec![b'x'; REQUEST_BYTES_MAX]), Err(Malformed::TooLarge));
    }

    #[test]
    fn an_inline_command_with_quotes_is_refused_and_not_misread() {
        assert_eq!(parse(b"SET k \"two words\"\r\n", &mut Words::new()), Err(Malformed::Quoted));
    }
}
