//! HTTP/1.1, with requests that the user's templates give. Each has a connection of its own.

use super::{GARBAGE, ReadyMade, check_placeholders, fill, note_reply, value_of};
use crate::loaded::loaded;
use base64::prelude::{BASE64_STANDARD, Engine};
use reprise::registers::{FIRST_VALUE, Heard, Op, Parsed, Reply, Request, Value};
use reprise_host::NodeId;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use std::collections::BTreeMap;

const HEADERS_MAX: usize = 128;

/// The `[http]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpClients {
    pub port: u16,
    pub nodes: Option<u8>,
    #[serde(default)]
    pub value_bytes: usize,
    /// Whether keys and values travel in base 64.
    #[serde(default)]
    base64: bool,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    /// The statuses that mean that a request had no effect, besides redirections.
    #[serde(default)]
    refusals: Vec<u16>,
    /// Points to a field that marks an answer as an error, whatever its status.
    error: Option<String>,
    read: Template,
    write: Template,
    pub swap: Option<Template>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Template {
    /// The method and the path.
    request: String,
    #[serde(default)]
    body: String,
    /// Points to the value in a read's answer, or to what says that a swap was made. Without it, the
    /// whole body is the value, and the status tells of the swap.
    result: Option<String>,
}

impl HttpClients {
    pub fn check(&self) -> Result<(), String> {
        let templates = [Some(&self.read), Some(&self.write), self.swap.as_ref()];
        for (name, template) in ["read", "write", "swap"].into_iter().zip(templates) {
            let Some(Template { request, result, .. }) = template else { continue };
            let words = Vec::from_iter(request.split(' '));
            if !matches!(words[..], [_, path] if path.starts_with('/'))
                || request.contains(['\r', '\n'])
            {
                return Err(format!(
                    "{name}.request must be a method and a path, as in \"GET /items/{{key}}\""
                ));
            } else if result.as_ref().is_some_and(|pointer| !pointer.starts_with('/')) {
                return Err(format!(
                    "{name}.result must be a JSON pointer, such as \"/items/0/value\""
                ));
            }
        }
        if self.write.result.is_some() {
            return Err(
                "write has no `result`; to tell a failure from a success, set `error`".into()
            );
        } else if self.error.as_ref().is_some_and(|pointer| !pointer.starts_with('/')) {
            return Err("error must be a JSON pointer, such as \"/error\"".into());
        } else if self.refusals.iter().any(|status| !(300..600).contains(status)) {
            return Err("refusals must be statuses from 300 to 599".into());
        } else if self
            .headers
            .iter()
            .any(|(name, value)| format!("{name}{value}").contains(['\r', '\n']))
        {
            return Err("headers cannot contain line ends".into());
        }
        check_placeholders(
            templates.map(|one| one.map(|one| format!("{} {}", one.request, one.body))),
        )
    }

    fn template(&self, op: Op) -> &Template {
        match op {
            Op::Read { .. } => &self.read,
            Op::Write { .. } => &self.write,
            Op::Swap { .. } => self.swap.as_ref().expect("only then are there swaps"),
        }
    }

    /// What an answer says of an operation. `None` leaves its effect unknown.
    fn judge(
        &self,
        op: Op,
        Response { status, location, body, may_be_cut }: &Response,
    ) -> Option<Reply> {
        let json = serde_json::from_slice::<Json>(body);
        let field = |pointer: &String| json.as_ref().ok()?.pointer(pointer);
        let (result, refused) =
            (self.template(op).result.as_ref(), Reply::Refused { leader: None });
        match (op, status) {
            (_, 301 | 302 | 307 | 308) => {
                Some(Reply::Refused { leader: location.as_deref().and_then(node_named_in) })
            }
            _ if self.refusals.contains(status) => Some(refused),
            (Op::Read { .. }, 404) => Some(Reply::Done(0)),
            (Op::Swap { .. }, 404 | 409 | 412) => Some(refused),
            (_, ..200 | 300..) => None,
            _ if self.error.as_ref().and_then(field).is_some_and(is_true) => None,
            _ if *may_be_cut && json.is_err() && (self.error.is_some() || result.is_some()) => None,
            (Op::Write { .. }, _) => Some(Reply::Done(0)),
            _ if result.is_some() && json.is_err() => Some(Reply::Done(GARBAGE)),
            (Op::Swap { expected, .. }, _) => {
                let has_swapped = result.is_none_or(|pointer| field(pointer).is_some_and(is_true));
                Some(if has_swapped { Reply::Done(expected) } else { refused })
            }
            (Op::Read { .. }, _) => Some(Reply::Done(match result.map(field) {
                None => match self.decode(body.trim_ascii()) {
                    value if *may_be_cut && !could_be_whole(value) => return None,
                    value => value,
                },
                Some(None | Some(Json::Null)) => 0,
                Some(Some(Json::String(text))) => self.decode(text.as_bytes()),
                Some(Some(other)) => self.decode(other.to_string().as_bytes()),
            })),
        }
    }

    fn decode(&self, text: &[u8]) -> Value {
        match text {
            [] => 0,
            _ if self.base64 => {
                BASE64_STANDARD.decode(text).map_or(GARBAGE, |bytes| value_of(&bytes))
            }
            _ => value_of(text),
        }
    }
}

fn options() -> &'static HttpClients {
    let ReadyMade::Http(options) = super::described() else { unreachable!("they speak HTTP") };
    options
}

/// All values that clients write have equally many digits, so a part of one is much smaller.
fn could_be_whole(value: Value) -> bool {
    (FIRST_VALUE..GARBAGE).contains(&value)
}

fn is_true(field: &Json) -> bool {
    !(field.is_null() || *field == false || *field == 0 || *field == "")
}

/// The node to which a URL leads, if the clients use it.
fn node_named_in(url: &str) -> Option<NodeId> {
    let (description, host) =
        (&loaded().description, url.split_once("//")?.1.split([':', '/']).next()?);
    (0..options().nodes.unwrap_or(description.nodes)).map(NodeId).find(|&node| {
        let machine = &description.machines[node.index()];
        let address = description.network.addresses[node.index()];
        let own = [machine.hostname.clone(), node.to_string(), address.to_string()];
        own.iter().chain(&machine.aliases).any(|name| name == host)
    })
}

pub fn encode(Request { op, .. }: &Request) -> Vec<u8> {
    let (options, Template { request, body, .. }) = (options(), options().template(*op));
    let encode = |text: String| if options.base64 { BASE64_STANDARD.encode(text) } else { text };
    let (request, body) = (fill(request, *op, encode), fill(body, *op, encode));
    let is_json = body.trim_start().starts_with(['{', '[']);
    let mut headers = BTreeMap::from([("host".to_string(), "localhost".to_string())]);
    headers.extend(is_json.then(|| ("content-type".into(), "application/json".into())));
    headers
        .extend(options.headers.iter().map(|(name, value)| (name.to_lowercase(), value.clone())));
    headers.insert("connection".into(), "close".into());
    headers.insert("content-length".into(), body.len().to_string());
    let headers =
        String::from_iter(headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")));
    format!("{request} HTTP/1.1\r\n{headers}\r\n{body}").into_bytes()
}

pub fn parse(op: Op, heard: Heard<'_>) -> Parsed<Reply> {
    let response = match read_response(heard) {
        Ok(None) => return Parsed::Incomplete,
        Ok(Some(response)) => Some(response),
        Err(Malformed) => None,
    };
    let reply = response.and_then(|response| options().judge(op, &response));
    note_reply(op, reply, || {
        let text = String::from_utf8_lossy(heard.bytes);
        let (head, body) = text.split_once("\r\n\r\n").unwrap_or((&text, ""));
        format!("{} {body}", head.lines().next().unwrap_or_default())
    });
    Parsed::Last(reply)
}

#[derive(Debug, PartialEq)]
struct Response {
    status: u16,
    location: Option<String>,
    body: Vec<u8>,
    /// Whether only the connection's end marks the body's. A crash ends a connection too.
    may_be_cut: bool,
}

#[derive(Debug, PartialEq)]
struct Malformed;

/// `None` until all of it has come.
fn read_response(heard: Heard<'_>) -> Result<Option<Response>, Malformed> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(length) = head.parse(heard.bytes).map_err(|_| Malformed)? else {
        return Ok(None);
    };
    let (status, rest) = (head.code.ok_or(Malformed)?, &heard.bytes[length..]);
    let header = |name: &str| {
        let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
        Some(String::from_utf8_lossy(header.value).into_owned())
    };
    let body = match (status, header("transfer-encoding"), header("content-length")) {
        (..200, ..) => return read_response(Heard { bytes: rest, ..heard }),
        (204 | 304, ..) => Some(Vec::new()),
        (_, Some(_), _) => {
            crate::wire::chunks::read(rest).or(Err(Malformed))?.map(|(body, _)| body)
        }
        (_, None, Some(length)) => {
            rest.get(..length.parse().map_err(|_| Malformed)?).map(Vec::from)
        }
        (_, None, None) => heard.is_closed.then(|| rest.to_vec()),
    };
    let may_be_cut =
        status != 204 && header("transfer-encoding").or(header("content-length")).is_none();
    Ok(body.map(|body| Response { status, location: header("location"), body, may_be_cut }))
}

#[test]
fn a_response_is_read_only_once_it_is_whole() {
    let read = |bytes, is_closed| read_response(Heard { bytes, follows_login: true, is_closed });
    for whole in [
        &b"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc"[..],
        b"HTTP/1.1 103 Early\r\n\r\nHTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n",
    ] {
        assert_eq!(read(whole, false), Ok(Some(Response { status: 200, location: None, body: b"abc".into(), may_be_cut: false })));
        (0..whole.len()).for_each(|end| assert_eq!(read(&whole[..end], true), Ok(None), "{end}"));
    }
    assert_eq!(read(b"+OK\r\n", false), Err(Malformed));
}
