//! Tells the kinds of message apart on a connection whose protocol is unknown.
//!
//! Most protocols say what a message is in its first bytes, after at most a length. That is a few words,
//! as in HTTP, JSON and MessagePack, or a small number. A kind depends only on those bytes, so it means
//! the same in every run. A wrong guess merely lumps kinds together, or splits one.

/// Later words tend to be data.
const HEAD_BYTES: usize = 40;
const WORDS_MAX: usize = 3;
/// Shorter runs of letters are common in numbers.
const LETTERS_MIN: usize = 4;
/// A larger number is seldom a type.
const TYPE_MAX: u8 = 31;
/// In Protocol Buffers this precedes the first field, which by custom is the type.
const FIRST_FIELD: u8 = 8;
/// A length may leave out a header or a trailer of this size.
const FRAMING_BYTES_MAX: usize = 16;

/// The kind of what is sent at once, as [`is_stream_kind`](reprise_plan::is_stream_kind) describes it.
pub(super) fn kind_of(port: u16, is_to_listener: bool, bytes: &[u8]) -> String {
    let head = &bytes[..bytes.len().min(HEAD_BYTES)];
    let words = head.split(|byte| !byte.is_ascii_alphabetic() && !b"/_".contains(byte));
    let words = words.filter(|word| word.len() >= LETTERS_MIN).take(WORDS_MAX);
    let words = Vec::from_iter(words.map(String::from_utf8_lossy)).join(" ");
    let body = std::iter::successors(Some(bytes), |&framed| without_length(framed)).last();
    let mut numbers = body.into_iter().flatten().take(8).skip_while(|&&byte| byte == 0);
    let what = match (numbers.next(), numbers.next()) {
        (Some(&FIRST_FIELD), Some(number @ ..=TYPE_MAX)) => format!(" type {number}"),
        (Some(number @ ..=TYPE_MAX), _) if words.is_empty() => format!(" type {number}"),
        _ if words.is_empty() => words,
        _ => format!(" {words}"),
    };
    format!("{port}{}{what}", if is_to_listener { '>' } else { '<' })
}

/// What follows a length, if the bytes begin with one that fits them.
fn without_length(bytes: &[u8]) -> Option<&[u8]> {
    let fits =
        |length: usize, rest: &[u8]| length > 0 && length.abs_diff(rest.len()) <= FRAMING_BYTES_MAX;
    let chunk = || {
        let digits = bytes.iter().take(8).position(|byte| !byte.is_ascii_hexdigit())?;
        let length = usize::from_str_radix(str::from_utf8(&bytes[..digits]).ok()?, 16).ok()?;
        bytes[digits..].strip_prefix(b"\r\n")?.get(..length).filter(|chunk| !chunk.is_empty())
    };
    let binary = |width: usize| {
        let (field, rest) = bytes.split_at_checked(width)?;
        let add = |sum: usize, &byte: &u8| sum << 8 | usize::from(byte);
        let [big, little] = [field.iter().fold(0, add), field.iter().rfold(0, add)];
        // A short message's type may be near its length by chance, so that must be exact.
        let is_length = |length: usize| {
            if length > TYPE_MAX.into() {
                fits(length, rest)
            } else {
                length > 0 && length == rest.len()
            }
        };
        (is_length(big) || is_length(little)).then_some(rest)
    };
    chunk().or_else(|| binary(4)).or_else(|| binary(8)).or_else(|| binary(2))
}

#[test]
fn messages_that_differ_only_in_their_data_have_one_kind() {
    let framed = |body: &[u8]| [&(body.len() as u64).to_be_bytes(), body].concat();
    let chunked =
        |body: &[u8]| [format!("{:x}\r\n", body.len()).as_bytes(), body, b"\r\n"].concat();
    for (bytes, kind) in [
        (b"POST /raft/vote HTTP/1.1\r\nhost: n2".to_vec(), "7> POST /raft/vote HTTP/"),
        (b"POST /raft/vote HTTP/1.1\r\nhost: n0".to_vec(), "7> POST /raft/vote HTTP/"),
        (br#"{"type":"Append","term":12}"#.to_vec(), "7> type Append term"),
        (vec![0, 0, 0, 5, 0, 0, 0, 1, 0, 0, 0, 9], "7> type 5"),
        (vec![3, 0, 0, 0, 2, 77, 1], "7> type 2"),
        (chunked(&framed(&[8, 9, 16, 200, 1])), "7> type 9"),
        (chunked(&framed(&[&[8, 9][..], &[200; 300]].concat())), "7> type 9"),
        (vec![200; 9], "7>"),
        (vec![], "7>"),
    ] {
        assert_eq!(kind_of(7, true, &bytes), kind);
        assert!(reprise_plan::is_stream_kind(kind));
    }
}
