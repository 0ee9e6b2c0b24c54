//! Reads HTTP/2 on one connection, and the gRPC calls in it. RFC 9113 defines the frames.

use super::{describe_body, protobuf};
use std::collections::BTreeMap;
use tracing_core::{Dispatch, dispatcher};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

const FRAME_HEAD_BYTES: usize = 9;
const PRIORITY_BYTES: usize = 5;
/// A longer message of gRPC is counted, and not kept.
const MESSAGE_BYTES_MAX: usize = 64 << 10;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const CONTINUATION: u8 = 9;

const END_OF_STREAM: u8 = 0x1;
const END_OF_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const HAS_PRIORITY: u8 = 0x20;

/// By their numbers.
const GRPC_STATUSES: &str = "OK CANCELLED UNKNOWN INVALID_ARGUMENT DEADLINE_EXCEEDED NOT_FOUND \
    ALREADY_EXISTS PERMISSION_DENIED RESOURCE_EXHAUSTED FAILED_PRECONDITION ABORTED OUT_OF_RANGE \
    UNIMPLEMENTED INTERNAL UNAVAILABLE DATA_LOSS UNAUTHENTICATED";

#[derive(Default)]
pub struct Streams {
    /// That of responses, and that of requests.
    directions: [Direction; 2],
    calls: BTreeMap<u32, Call>,
}

struct Direction {
    /// The start of a frame.
    unread: Vec<u8>,
    /// Headers whose last frame has not come.
    header_block: Vec<u8>,
    decoder: loona_hpack::Decoder<'static>,
}

impl Default for Direction {
    fn default() -> Direction {
        let decoder = loona_hpack::Decoder::new();
        Direction { unread: Vec::new(), header_block: Vec::new(), decoder }
    }
}

#[derive(Default)]
struct Call {
    /// Such as `/kv.Store/Put` for gRPC, or else `GET /keys`.
    name: String,
    is_grpc: bool,
    /// The unfinished message of each direction.
    messages: [Message; 2],
}

#[derive(Default)]
struct Message {
    start: Vec<u8>,
    /// How much of a message that is too long to keep has yet to come.
    skipped: usize,
}

struct Frame<'a> {
    kind: u8,
    flags: u8,
    stream: u32,
    payload: &'a [u8],
}

pub fn begins_with_settings(bytes: &[u8]) -> bool {
    next_frame(bytes).is_some_and(|(frame, _)| (frame.kind, frame.stream) == (SETTINGS, 0))
}

fn next_frame(bytes: &[u8]) -> Option<(Frame<'_>, &[u8])> {
    let (&[a, b, c, kind, flags, stream @ ..], rest) =
        bytes.split_first_chunk::<FRAME_HEAD_BYTES>()?;
    let (payload, rest) = rest.split_at_checked(u32::from_be_bytes([0, a, b, c]) as usize)?;
    Some((Frame { kind, flags, stream: u32::from_be_bytes(stream), payload }, rest))
}

impl<'a> Frame<'a> {
    /// The payload without its padding and priority.
    fn content(&self) -> Option<&'a [u8]> {
        let mut content = self.payload;
        if self.flags & PADDED != 0 {
            let (&padding, rest) = content.split_first()?;
            content = &rest[..rest.len().checked_sub(padding.into())?];
        }
        let has_priority = self.kind == HEADERS && self.flags & HAS_PRIORITY != 0;
        content.get(if has_priority { PRIORITY_BYTES } else { 0 }..)
    }
}

impl Streams {
    /// A phrase for each call that these bytes are part of, or `None` if they are not HTTP/2.
    pub fn read(&mut self, is_request: bool, bytes: &[u8]) -> Option<Vec<String>> {
        let side = usize::from(is_request);
        let bytes = bytes.strip_prefix(PREFACE).unwrap_or(bytes);
        let input = [&std::mem::take(&mut self.directions[side].unread), bytes].concat();
        let mut rest = &input[..];
        let mut said: Vec<(String, Vec<String>)> = Vec::new();
        let mut upkeep = "part of a frame";
        while let Some((frame, after)) = next_frame(rest) {
            rest = after;
            let details = match frame.kind {
                DATA => self.calls.entry(frame.stream).or_default().read(side, frame.content()?),
                HEADERS | CONTINUATION => self.read_headers(side, &frame)?,
                RESET => vec!["cancelled".into()],
                other => {
                    upkeep = match other {
                        SETTINGS => "settings",
                        PING => "ping",
                        GO_AWAY => "goes away",
                        _ => "flow control",
                    };
                    continue;
                }
            };
            let name = self.calls.get(&frame.stream).map_or("an ended call", |call| &call.name);
            let subject = if is_request { name.into() } else { format!("answer for {name}") };
            match said.last_mut().filter(|(last, _)| *last == subject) {
                Some((_, earlier)) => earlier.extend(details),
                None => said.push((subject, details)),
            }
            let is_answered = !is_request && frame.flags & END_OF_STREAM != 0;
            if is_answered || frame.kind == RESET {
                self.calls.remove(&frame.stream);
            }
        }
        self.directions[side].unread = rest.into();
        if said.is_empty() {
            return Some(vec![format!("HTTP/2 {upkeep}")]);
        }
        let phrase = |(subject, details): (String, Vec<String>)| match details.is_empty() {
            true => subject,
            false => format!("{subject}: {}", details.join(", ")),
        };
        Some(said.into_iter().map(phrase).collect())
    }

    /// Takes a call's name from its request, and gives the status of a response.
    fn read_headers(&mut self, side: usize, frame: &Frame<'_>) -> Option<Vec<String>> {
        let Direction { header_block, decoder, .. } = &mut self.directions[side];
        header_block.extend(frame.content()?);
        if frame.flags & END_OF_HEADERS == 0 {
            return Some(Vec::new());
        }
        // The decoder logs, and its lines would be taken for the program's.
        let decode = || decoder.decode(&std::mem::take(header_block));
        let headers = dispatcher::with_default(&Dispatch::none(), decode).ok()?;
        let value = |wanted: &str| {
            let (_, value) = headers.iter().find(|(name, _)| name == wanted.as_bytes())?;
            Some(String::from_utf8_lossy(value).into_owned())
        };
        let call = self.calls.entry(frame.stream).or_default();
        if let Some((method, path)) = value(":method").zip(value(":path")) {
            call.is_grpc = value("content-type").is_some_and(|kind| kind.contains("grpc"));
            call.name = if call.is_grpc { path } else { format!("{method} {path}") };
        }
        let status = value(":status").filter(|status| !call.is_grpc || status != "200");
        let grpc_status = value("grpc-status").map(|number| {
            let name = number.parse().ok().and_then(|at| GRPC_STATUSES.split(' ').nth(at));
            name.map_or(number, String::from)
        });
        let message = value("grpc-message").filter(|message| !message.is_empty());
        Some([status, grpc_status, message].into_iter().flatten().collect())
    }
}

impl Call {
    /// Describes some of a body. In gRPC, each message follows a byte for compression and its length.
    fn read(&mut self, side: usize, bytes: &[u8]) -> Vec<String> {
        if !self.is_grpc {
            return Vec::from_iter((!bytes.is_empty()).then(|| describe_body(bytes)));
        }
        let Message { start, skipped } = &mut self.messages[side];
        let passed = bytes.len().min(*skipped);
        *skipped -= passed;
        let input = [&std::mem::take(start), &bytes[passed..]].concat();
        let (mut rest, mut described) = (&input[..], Vec::new());
        while let Some((&[is_compressed, length @ ..], after)) = rest.split_first_chunk::<5>() {
            let length = u32::from_be_bytes(length) as usize;
            if length > MESSAGE_BYTES_MAX || is_compressed != 0 {
                described.push(format!("a message of {length} bytes"));
                *skipped = length.saturating_sub(after.len());
            } else if let Some(message) = after.get(..length) {
                described.push(protobuf::describe(message));
            } else {
                break;
            }
            rest = after.get(length..).unwrap_or_default();
        }
        *start = rest.into();
        described
    }
}
