//! Puts the bytes on a connection into words, for traces. Nothing here is used by a check.
//!
//! A connection's first bytes tell whether it speaks `http1` or `http2`, which includes gRPC. Each write then
//! becomes a line that names its call. Of any other protocol, each write is described by itself.

pub mod chunks;
mod http1;
mod http2;
mod protobuf;

use crate::clients::describe_redis;
use reprise::Conversation;

/// A trace shows this much of what is sent at once on a connection.
const DESCRIBED_CHARACTERS: usize = 200;

/// What is known of one connection.
#[derive(Default)]
pub enum Protocol {
    #[default]
    Silent,
    Http1(http1::Exchanges),
    Http2(Box<http2::Streams>),
    Unknown,
}

impl Conversation for Protocol {
    fn describe(&mut self, is_from_caller: bool, bytes: &[u8]) -> Option<String> {
        if matches!(self, Protocol::Silent) {
            // A server of HTTP/2 may send its settings before it has heard anything.
            let is_http2 = if is_from_caller {
                bytes.starts_with(http2::PREFACE)
            } else {
                http2::begins_with_settings(bytes)
            };
            *self = match is_http2 {
                true => Protocol::Http2(Box::default()),
                false => Protocol::Http1(http1::Exchanges::default()),
            };
        }
        let phrases = match self {
            Protocol::Http1(exchanges) => exchanges.read(is_from_caller, bytes),
            Protocol::Http2(streams) => streams.read(is_from_caller, bytes),
            Protocol::Silent | Protocol::Unknown => None,
        };
        if phrases.is_none() {
            *self = Protocol::Unknown;
        }
        Some(shortened(phrases?.join("; "), bytes.len()))
    }
}

/// Describes bytes without knowing what came before them.
pub fn describe_alone(bytes: &[u8]) -> String {
    shortened(describe_redis(bytes).unwrap_or_else(|| describe_bytes(bytes)), bytes.len())
}

fn shortened(text: String, bytes: usize) -> String {
    match text.char_indices().nth(DESCRIBED_CHARACTERS) {
        Some((end, _)) => format!("{}... ({bytes} bytes)", &text[..end]),
        None => text,
    }
}

/// The body of a request or a response, on one line.
fn describe_body(bytes: &[u8]) -> String {
    let is_text = |text: &&str| text.chars().all(|one| !one.is_control() || one.is_whitespace());
    match str::from_utf8(bytes).ok().filter(is_text) {
        Some(text) => Vec::from_iter(text.split_whitespace()).join(" "),
        None => describe_bytes(bytes),
    }
}

/// Text is quoted. Of binary data, a trace shows the length, the start and any words in it.
fn describe_bytes(bytes: &[u8]) -> String {
    const START_BYTES: usize = 12;
    const WORD_BYTES_MIN: usize = 6;
    const WORDS_MAX: usize = 4;
    let is_text = |byte: &&u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
    if bytes.iter().filter(is_text).count() >= bytes.len() * 3 / 4 {
        return bytes.escape_ascii().to_string();
    }
    let start: String = bytes.iter().take(START_BYTES).map(|byte| format!("{byte:02x}")).collect();
    let more = if bytes.len() > START_BYTES { "..." } else { "" };
    let words = bytes.split(|byte| !byte.is_ascii_alphanumeric() && !b"-./:_".contains(byte));
    let words = words.filter(|word| word.len() >= WORD_BYTES_MIN).take(WORDS_MAX);
    let words: String = words.map(|word| format!(" \"{}\"", word.escape_ascii())).collect();
    format!("{} bytes 0x{start}{more}{words}", bytes.len())
}

#[cfg(test)]
mod tests;
