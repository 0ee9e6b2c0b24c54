//! How a reply begins, and whether it is an error of one of a few common protocols.
//!
//! An assertion that follows an error proves no recovery, whatever its author meant. Any other reply
//! proves nothing by itself.

/// So much of a reply's start tells.
const START_BYTES: usize = 48;
const WORDS_MAX: usize = 3;
/// Of a binary reply, so many bytes are likely to be its type, status or length.
const BINARY_BYTES: usize = 4;
/// The length of `HTTP/1.1 200 `.
const STATUS_BYTES: usize = 13;

/// The start of what a connection has read since it last wrote. HTTP's headers are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    start: [u8; START_BYTES],
    length: u8,
    /// How many line ends in a row have come among the headers. Two end them.
    line_ends: u8,
}

impl Default for Reply {
    fn default() -> Reply {
        Reply { start: [0; START_BYTES], length: 0, line_ends: 0 }
    }
}

impl Reply {
    /// Adds the next bytes.
    pub fn read(&mut self, bytes: &[u8]) -> Reply {
        for &byte in bytes {
            let length = usize::from(self.length);
            if length == START_BYTES {
                break;
            } else if length == STATUS_BYTES && self.line_ends < 2 && self.status().is_some() {
                self.line_ends = match byte {
                    b'\n' => self.line_ends + 1,
                    b'\r' => self.line_ends,
                    _ => 0,
                };
            } else {
                self.start[length] = byte;
                self.length += 1;
            }
        }
        *self
    }

    fn bytes(&self) -> &[u8] {
        &self.start[..self.length.into()]
    }

    /// Its status and the start of its body, if it is of HTTP.
    fn status(&self) -> Option<(&[u8], &[u8])> {
        let (line, body) = self.bytes().split_at_checked(STATUS_BYTES)?;
        Some((&line.strip_prefix(b"HTTP/")?[4..7], body))
    }

    /// Whether it is known for an error.
    pub fn is_error(&self) -> bool {
        is_error(self.bytes())
    }

    /// Its first few words, without numbers and IDs. Of binary data they say only which bytes are zero.
    pub fn words(&self) -> Vec<String> {
        let (status, body) = match self.status() {
            // A missing item is an answer like any other.
            Some(([b'2', ..] | b"404", body)) => (Some("HTTP".into()), body),
            Some((status, body)) => (Some(format!("HTTP{}", status.escape_ascii())), body),
            None => (None, self.bytes()),
        };
        let head = &body[..body.len().min(BINARY_BYTES)];
        let mut words = Vec::from_iter(status);
        if head.iter().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace()) {
            let text = body.split(|byte| !byte.is_ascii_alphanumeric());
            let is_word = |word: &&[u8]| word.len() > 1 && word.iter().all(u8::is_ascii_alphabetic);
            words.extend(
                text.filter(is_word).take(WORDS_MAX).map(|word| word.escape_ascii().to_string()),
            );
        } else {
            words.push(head.iter().map(|&byte| if byte == 0 { '0' } else { '#' }).collect());
        }
        words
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

#[test]
fn words_leave_out_headers_numbers_and_ids() {
    for (bytes, words) in [
        (&b"HTTP/1.1 201 Created\r\nDate: Mon\r\n\r\n1a\r\n{\"ok\":true}"[..], "HTTP ok true"),
        (b"HTTP/1.1 429 Later\r\n\r\n", "HTTP429"),
        (b"VALUE k17 9f3a 12\n", "VALUE"),
        (b"\0\0\x07\x01text", "00##"),
    ] {
        let mut reply = Reply::default();
        bytes.chunks(5).for_each(|piece| _ = reply.read(piece));
        assert_eq!(reply.words().join(" "), words);
    }
}
