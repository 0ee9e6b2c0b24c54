//! A request to S3, as it is read from a connection.

use crate::wire::chunks;
use httparse::Status;
use percent_encoding::percent_decode_str;
use std::collections::BTreeMap;

const HEADERS_MAX: usize = 128;

pub struct Request {
    pub method: String,
    /// Decoded, and without its first slash.
    pub path: String,
    pub query: BTreeMap<String, String>,
    /// By their names in lower case.
    pub headers: BTreeMap<String, String>,
    pub body: Vec<u8>,
    /// Whether it is its connection's last.
    pub closes: bool,
}

pub enum Parsed {
    /// With the number of its bytes.
    Whole(Request, usize),
    /// It has at least `needed` bytes in all.
    Partial {
        needed: usize,
        awaits_continue: bool,
    },
    Malformed,
}

pub fn decode(path: &str) -> String {
    percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8_lossy().into()
}

impl Request {
    pub fn parse(bytes: &[u8]) -> Parsed {
        Request::parse_unless_malformed(bytes).unwrap_or(Parsed::Malformed)
    }

    fn parse_unless_malformed(bytes: &[u8]) -> Option<Parsed> {
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut head = httparse::Request::new(&mut headers);
        let Status::Complete(start) = head.parse(bytes).ok()? else {
            return Some(Parsed::Partial { needed: 0, awaits_continue: false });
        };
        let (path, query) = head.path?.split_once('?').unwrap_or((head.path?, ""));
        let named = |header: &httparse::Header<'_>| {
            (header.name.to_lowercase(), String::from_utf8_lossy(header.value).into())
        };
        let mut request = Request {
            method: head.method?.into(),
            path: decode(path),
            query: form_urlencoded::parse(query.as_bytes()).into_owned().collect(),
            headers: head.headers.iter().map(named).collect(),
            body: Vec::new(),
            closes: head.version == Some(0),
        };
        request.closes |=
            request.header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));

        let (rest, stated) =
            (&bytes[start..], request.header("content-length").unwrap_or("0").parse().ok()?);
        let found = match request.header("transfer-encoding") {
            Some(_) => chunks::read(rest).ok()?,
            None => rest.get(..stated).map(|body| (body.into(), stated)),
        };
        let Some((body, length)) = found else {
            let awaits_continue = request.header("expect").is_some();
            return Some(Parsed::Partial { needed: start.saturating_add(stated), awaits_continue });
        };
        // The SDKs put chunks of their own within a body, each with its signature.
        let is_streamed = request
            .header("x-amz-content-sha256")
            .is_some_and(|hash| hash.starts_with("STREAMING-"));
        request.body = if is_streamed { chunks::read(&body).ok()??.0 } else { body };
        Some(Parsed::Whole(request, start + length))
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(String::as_str)
    }

    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.query.get(name).map(String::as_str)
    }
}
