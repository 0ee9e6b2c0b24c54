//! Reads HTTP/1 on one connection, so that each response can name its request.

use super::describe_body;
use httparse::Status;
use std::collections::VecDeque;

const HEADERS_MAX: usize = 128;
/// Bytes that have not ended a head by now are of another protocol.
const HEAD_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Exchanges {
    requests: Direction,
    responses: Direction,
    /// The requests that have had no response, each as its method and path.
    unanswered: VecDeque<String>,
}

#[derive(Default)]
struct Direction {
    /// The start of a head, or of a chunk's size.
    unread: Vec<u8>,
    expected: Expected,
    /// The words for the latest head.
    head: String,
}

#[derive(Clone, Copy, Default)]
enum Expected {
    #[default]
    Head,
    Body(u64),
    ChunkSize,
    Chunk(u64),
    EndOfChunk,
    Trailers,
}

impl Exchanges {
    /// A phrase for each message that these bytes are part of, or `None` if they are not HTTP.
    pub fn read(&mut self, is_request: bool, bytes: &[u8]) -> Option<Vec<String>> {
        let direction = if is_request { &mut self.requests } else { &mut self.responses };
        let input = [&std::mem::take(&mut direction.unread), bytes].concat();
        let mut rest = &input[..];
        // The words for each head, and the part of its body that is here.
        let mut messages = Vec::new();
        if !matches!(direction.expected, Expected::Head) {
            messages.push((format!("more of {}", direction.head), Vec::new()));
        }
        while !rest.is_empty() {
            let (used, next) = match direction.expected {
                Expected::Head => {
                    let head = match is_request {
                        true => request(rest, &mut self.unanswered)?,
                        false => response(rest, &mut self.unanswered)?,
                    };
                    let Status::Complete((used, words, body)) = head else { break };
                    direction.head.clone_from(&words);
                    messages.push((words, Vec::new()));
                    (used, body)
                }
                Expected::Body(left) | Expected::Chunk(left) => {
                    let used = rest.len().min(left as usize);
                    messages.last_mut()?.1.extend(&rest[..used]);
                    (used, direction.expected.after(used as u64))
                }
                Expected::ChunkSize => match httparse::parse_chunk_size(rest).ok()? {
                    Status::Partial => break,
                    Status::Complete((used, 0)) => (used, Expected::Trailers),
                    Status::Complete((used, size)) => (used, Expected::Chunk(size)),
                },
                Expected::EndOfChunk if rest.len() < 2 => break,
                Expected::EndOfChunk => (2, Expected::ChunkSize),
                Expected::Trailers => {
                    let mut trailers = [httparse::EMPTY_HEADER; HEADERS_MAX];
                    match httparse::parse_headers(rest, &mut trailers).ok()? {
                        Status::Partial => break,
                        Status::Complete((used, _)) => (used, Expected::Head),
                    }
                }
            };
            (rest, direction.expected) = (&rest[used..], next);
        }
        // Until a first head is whole, nothing shows that this is HTTP.
        if rest.len() > HEAD_BYTES_MAX || (direction.head.is_empty() && !has_version(rest)) {
            return None;
        }
        direction.unread = rest.into();
        if messages.is_empty() {
            return Some(vec!["part of a message's headers".into()]);
        }
        let phrase = |(head, body): (String, Vec<u8>)| match &body[..] {
            [] => head,
            body => format!("{head}: {}", describe_body(body)),
        };
        Some(messages.into_iter().map(phrase).collect())
    }
}

impl Expected {
    /// What follows so many bytes of a body or a chunk.
    fn after(self, used: u64) -> Expected {
        match self {
            Expected::Body(left) if left > used => Expected::Body(left - used),
            Expected::Chunk(left) if left > used => Expected::Chunk(left - used),
            Expected::Chunk(_) => Expected::EndOfChunk,
            _ => Expected::Head,
        }
    }
}

fn has_version(start: &[u8]) -> bool {
    memchr::memmem::find(start, b"HTTP/1").is_some()
}

/// A head's length, its words, and what follows it.
type Head = Status<(usize, String, Expected)>;

fn request(bytes: &[u8], unanswered: &mut VecDeque<String>) -> Option<Head> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    let Status::Complete(used) = request.parse(bytes).ok()? else { return Some(Status::Partial) };
    let call = format!("{} {}", request.method?, request.path?);
    unanswered.push_back(call.clone());
    Some(Status::Complete((used, call, stated_body(request.headers).unwrap_or_default())))
}

fn response(bytes: &[u8], unanswered: &mut VecDeque<String>) -> Option<Head> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut response = httparse::Response::new(&mut headers);
    let Status::Complete(used) = response.parse(bytes).ok()? else { return Some(Status::Partial) };
    let status = response.code?;
    // A provisional response leaves its request open.
    let call = if status < 200 { unanswered.front().cloned() } else { unanswered.pop_front() };
    let call = call.unwrap_or_else(|| "no request".into());
    let has_no_body = matches!(status, ..200 | 204 | 304) || call.starts_with("HEAD ");
    let until_closed = Expected::Body(u64::MAX);
    let body = match has_no_body {
        true => Expected::Head,
        false => stated_body(response.headers).unwrap_or(until_closed),
    };
    Some(Status::Complete((used, format!("{status} for {call}"), body)))
}

fn stated_body(headers: &[httparse::Header<'_>]) -> Option<Expected> {
    let value = |name: &str| {
        let header = headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()
    };
    if value("transfer-encoding").is_some() {
        return Some(Expected::ChunkSize);
    }
    Some(Expected::Body(value("content-length")?.trim().parse().ok()?).after(0))
}
