//! What a program has read in reply, and whether that is an error of one of a few common protocols.
//!
//! An assertion that follows an error proves no recovery, whatever its author meant. Any other reply
//! proves nothing by itself.

use std::sync::Arc;

/// So much of a reply is kept.
const KEPT_BYTES: usize = 2048;

/// The start of what a connection has read since it last wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply(Arc<[u8]>);

impl Reply {
    /// Adds the next bytes.
    pub fn read(&mut self, bytes: &[u8]) -> Reply {
        let kept = &bytes[..bytes.len().min(KEPT_BYTES - self.0.len())];
        if !kept.is_empty() {
            self.0 = [&self.0, kept].concat().into();
        }
        self.clone()
    }

    /// What is kept of it.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether it is known for an error.
    pub fn is_error(&self) -> bool {
        is_error(&self.0)
    }
}

fn is_error(reply: &[u8]) -> bool {
    const WORDS: [&str; 6] = ["err", "error", "fail", "failed", "server_error", "unavailable"];
    match reply {
        [b'H', b'T', b'T', b'P', b'/', _, _, _, b' ', status, ..] => *status == b'5',
        // Those of Redis, PostgreSQL and MySQL.
        [b'-', b'A'..=b'Z', b'A'..=b'Z', b'A'..=b'Z', ..]
        | [b'E', 0, 0, _, _, b'S', ..]
        | [_, _, 0, _, 0xff, _, _, b'#', ..] => true,
        // A reply in JSON may have this field even if it is empty.
        _ if let Some(value) = reply.strip_prefix(br#"{"error":"#) => {
            matches!(value.trim_ascii_start(), [b'"', b'#'..=u8::MAX, ..] | [b'{', b'"', ..])
        }
        _ => {
            let word = reply.split(|it| !it.is_ascii_alphanumeric() && *it != b'_').next();
            WORDS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(word.unwrap_or_default()))
        }
    }
}

#[test]
fn an_error_is_known_however_it_is_cut_into_reads() {
    let answers = |bytes: &[u8], size| {
        let mut reply = Reply::default();
        bytes.chunks(size).for_each(|piece| _ = reply.read(piece));
        usize::from(!reply.is_error())
    };
    for (error, answer) in [
        (&b"HTTP/1.1 503 Unavailable\r\n\r\nlater"[..], &b"HTTP/1.1 404 Not Found\r\n\r\n"[..]),
        (b"-LOADING wait\r\n", b"-17\n"),
        (b"E\0\0\0\x20SERROR\0", b"C\0\0\0\x0dSELECT 1\0"),
        (b"\x20\0\0\x01\xff\x17\x04#08S01", b"\x07\0\0\x01\0\0\0\x02\0\0\0"),
        (br#"{"error": "no leader"}"#, br#"{"error": "", "value": 1}"#),
        (b"ERROR: no leader\n", b"errors=0\n"),
    ] {
        for size in [1, 5, 99] {
            assert_eq!([answers(error, size), answers(answer, size)], [0, 1], "{error:?}");
        }
    }
}
