//! `GET /metrics` over HTTP. It comes to the clients' port, and so shares their TLS and limits.

use super::connection::Context;
use crate::io::Io;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

const REQUEST_BYTES_MAX: usize = 8 << 10;

/// Whether a connection's first words are those of an HTTP request.
pub(super) fn is_http(words: &[&[u8]]) -> bool {
    matches!(words, [b"GET", _, b"HTTP/1.0" | b"HTTP/1.1"])
}

/// The whole response, after which the connection ends, or `None` if the request is incomplete.
pub(super) fn respond(io: &mut Io<'_>, input: &[u8], context: &mut Context<'_>) -> Option<Vec<u8>> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let (status, body): (_, String) = match request.parse(input) {
        Ok(httparse::Status::Partial) if input.len() < REQUEST_BYTES_MAX => return None,
        Ok(httparse::Status::Partial) | Err(_) => ("400 Bad Request", String::new()),
        Ok(_) if request.path.and_then(|path| path.split('?').next()) != Some("/metrics") => {
            ("404 Not Found", "This port speaks the Redis protocol, and has /metrics.\n".into())
        }
        Ok(_) if !context.secrets.opens_metrics(token(request.headers)) => {
            context.metrics.denials += 1;
            ("401 Unauthorized\r\nWWW-Authenticate: Bearer", "Send the metrics token.\n".into())
        }
        Ok(_) => (
            "200 OK",
            context.metrics.scrape(&context.protocol.describe(), io.host.disk().free_bytes()),
        ),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    Some(response.into())
}

fn token<'a>(headers: &[httparse::Header<'a>]) -> &'a [u8] {
    let header = headers.iter().find(|header| header.name.eq_ignore_ascii_case("authorization"));
    header.and_then(|header| header.value.strip_prefix(b"Bearer ")).unwrap_or_default()
}
