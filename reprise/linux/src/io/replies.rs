//! Tells the replies on a connection that are errors, in the protocols that most servers speak.

/// So much of a reply's start tells.
const START_BYTES: usize = 16;
/// In nanoseconds. Input that nothing has asked for is another reply once it comes this much later.
const REPLY_TAKES: u64 = 1_000_000_000;

/// What a connection has read since it last wrote.
#[derive(Clone, Copy, Default)]
pub(super) struct Reply {
    start: [u8; START_BYTES],
    length: usize,
    began_at: u64,
}

impl Reply {
    /// Takes further bytes, and says whether they show that a reply has come which is no error.
    /// A short one may be the first piece of an error, so it is judged only once it is over.
    pub fn read(&mut self, bytes: &[u8], now: u64, last_error: &mut Vec<u8>) -> bool {
        let was_answer = self.is_old(now) && self.end(last_error);
        if self.length == 0 {
            self.began_at = now;
        }
        let count = bytes.len().min(START_BYTES - self.length);
        self.start[self.length..][..count].copy_from_slice(&bytes[..count]);
        self.length += count;
        was_answer | (count > 0 && self.length == START_BYTES && self.is_answer(last_error))
    }

    /// PostgreSQL's clients first ask about encryption, which even a server that refuses them answers.
    pub fn ask(&mut self, request: &[u8], now: u64) {
        if let [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f | 0x30] = request {
            (self.length, self.began_at) = (START_BYTES, now);
        }
    }

    pub fn is_old(&self, now: u64) -> bool {
        now > self.began_at + REPLY_TAKES
    }

    /// As [`Reply::read`], when no more can follow.
    pub fn end(&mut self, last_error: &mut Vec<u8>) -> bool {
        let ended = std::mem::take(self);
        ended.length < START_BYTES && ended.is_answer(last_error)
    }

    /// A client may leave with only a piece of the error that it has had before.
    fn is_answer(&self, last_error: &mut Vec<u8>) -> bool {
        let start = &self.start[..self.length];
        if is_error(start) {
            start.clone_into(last_error);
        }
        !last_error.starts_with(start)
    }
}

pub(super) fn is_error(reply: &[u8]) -> bool {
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
    let answers = |reply: &[u8], size| {
        let (mut state, last) = (Reply::default(), &mut Vec::new());
        reply.chunks(size).filter(|piece| state.read(piece, 0, last)).count()
            + usize::from(state.end(last))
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
fn postgresqls_word_on_encryption_is_no_answer() {
    for (request, is_answer) in [(&b"\0\0\0\x08\x04\xd2\x16\x2f"[..], false), (b"has k", true)] {
        let (mut reply, last) = (Reply::default(), &mut Vec::new());
        reply.ask(request, 5 * REPLY_TAKES);
        assert_eq!(reply.read(b"N", 5 * REPLY_TAKES, last) || reply.end(last), is_answer);
    }
}
