use super::Protocol;
use super::http2::PREFACE;
use reprise::Conversation;

/// Each write's sender, its bytes, and its line.
type Writes<'a> = [(bool, &'a [u8], &'a str)];

const CALLER: bool = true;
const SERVER: bool = false;

#[track_caller]
fn expect(writes: &Writes<'_>) {
    let mut protocol = Protocol::default();
    for &(is_from_caller, bytes, line) in writes {
        assert_eq!(protocol.describe(is_from_caller, bytes).unwrap_or_default(), line);
    }
    // Whatever a program sends, its trace must be written.
    for (damaged, (_, bytes, _)) in writes.iter().enumerate() {
        for (place, value) in (0..bytes.len()).flat_map(|at| [0, 0x7f, 0xff].map(|to| (at, to))) {
            let mut protocol = Protocol::default();
            for (index, &(is_from_caller, bytes, _)) in writes.iter().enumerate() {
                let mut bytes = bytes.to_vec();
                if index == damaged {
                    bytes[place] = value;
                }
                protocol.describe(is_from_caller, &bytes);
            }
        }
    }
}

#[test]
fn a_response_names_its_request_however_the_two_are_cut() {
    let pipelined = b"HEAD /a HTTP/1.1\r\n\r\nGET /b HTTP/1.1\r\n\r\n";
    let chunked = b"HTTP/1.1 503 No\r\ntransfer-encoding: chunked\r\n\r\n3\r\nno \r\n6\r";
    expect(&[
        (CALLER, b"POST /pay HTTP/1.1\r\nContent-", "part of a message's headers"),
        (CALLER, b"Length: 10\r\n\r\n{\"to\":", "POST /pay: {\"to\":"),
        (CALLER, b"\n 7}", "more of POST /pay: 7}"),
        (SERVER, b"HTTP/1.1 100 Continue\r\n\r\n", "100 for POST /pay"),
        (SERVER, b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok", "200 for POST /pay: ok"),
        (CALLER, pipelined, "HEAD /a; GET /b"),
        (SERVER, b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n", "200 for HEAD /a"),
        (SERVER, chunked, "503 for GET /b: no"),
        (SERVER, b"\nleader\r\n0\r\n\r\n", "more of 503 for GET /b: leader"),
        (CALLER, b"GET /c HTTP/1.0\r\n\r\n", "GET /c"),
        (SERVER, b"HTTP/1.0 200 OK\r\n\r\n1", "200 for GET /c: 1"),
        (SERVER, b"HTTP/1.0", "more of 200 for GET /c: HTTP/1.0"),
    ]);
}

#[test]
fn other_protocols_are_left_alone() {
    for first in [&b"*1\r\n$4\r\nPING\r\n"[..], b"PING", b"\x16\x03\x01"] {
        expect(&[(CALLER, first, ""), (CALLER, b"GET / HTTP/1.1\r\n\r\n", "")]);
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

#[test]
fn a_grpc_call_is_named_though_its_headers_come_from_the_table() {
    let mut encoder = loona_hpack::Encoder::new();
    let mut headers = |all: &[(&str, &str)]| {
        encoder.encode(all.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes())))
    };
    let message = b"\0\0\0\0\x09\x0a\x03key\x12\x02\x18\x11";
    // The first block adds the path and the type to the table, and the second names them by their places.
    let block = [b"\x83\x44\x0d/kv.Store/Put".as_slice(), b"\x5f\x10application/grpc"].concat();
    let (first, second) = (frame(1, 4, 1, &block), frame(1, 4, 3, b"\x83\xbf\xbe"));
    let refusal = [(":status", "200"), ("grpc-status", "14"), ("grpc-message", "no leader")];
    let refusal = frame(1, 5, 3, &headers(&refusal));
    let answer = [
        frame(1, 4, 1, &headers(&[(":status", "200")])),
        frame(0, 8, 1, b"\x02\0\0\0\0\x02\x08\x05\0\0"),
        frame(1, 5, 1, &headers(&[("grpc-status", "0")])),
    ];
    let (start, end) = (frame(0, 0, 3, &message[..7]), frame(0, 1, 3, &message[7..]));
    expect(&[
        (SERVER, &frame(4, 0, 0, b""), "HTTP/2 settings"),
        (CALLER, &[PREFACE, &frame(4, 0, 0, b"")].concat(), "HTTP/2 settings"),
        (
            CALLER,
            &[first, frame(0, 1, 1, message)].concat(),
            "/kv.Store/Put: {1: \"key\", 2: {3: 17}}",
        ),
        (CALLER, &[&second, &start, &end[..4]].concat(), "/kv.Store/Put"),
        (CALLER, &end[4..], "/kv.Store/Put: {1: \"key\", 2: {3: 17}}"),
        (SERVER, &refusal, "answer for /kv.Store/Put: UNAVAILABLE, no leader"),
        (SERVER, &answer.concat(), "answer for /kv.Store/Put: {1: 5}, OK"),
    ]);
}
