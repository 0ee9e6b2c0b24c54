//! The text queries of the protocol of MySQL and MariaDB, version 4.1.

use super::sql::{Answer, ServerError};

/// Long passwords, version 4.1, transactions, secure connections, and several statements and results.
const CAPABILITIES: u32 = 1 | 1 << 9 | 1 << 13 | 1 << 15 | 1 << 16 | 1 << 17;
const WITH_DATABASE: u32 = 1 << 3;
const PACKET_BYTES_MAX: u32 = 1 << 24;
const UTF8: u8 = 45;
const QUERY: u8 = 3;
/// The first bytes of packets.
const OK: u8 = 0;
const END: u8 = 0xfe;
const ERROR: u8 = 0xff;
/// Bits of the server's status.
const IN_TRANSACTION: u8 = 1;
const MORE_RESULTS: u8 = 8;

fn packet(number: u8, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes()[..3], &[number], body].concat()
}

/// The answer to a greeting that has yet to come. An empty password does not depend on that.
pub fn login(user: &str, database: Option<&str>) -> Vec<u8> {
    let capabilities = CAPABILITIES | database.map_or(0, |_| WITH_DATABASE);
    let database = database.map(|name| format!("{name}\0")).unwrap_or_default();
    let names = format!("{user}\0\0{database}");
    let limits = [capabilities, PACKET_BYTES_MAX].map(u32::to_le_bytes).concat();
    packet(1, &[&limits[..], &[UTF8], &[0; 23], names.as_bytes()].concat())
}

pub fn query(text: &str) -> Vec<u8> {
    packet(0, &[&[QUERY], text.as_bytes()].concat())
}

fn take_packet<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (&[low, middle, high, _number], rest) = bytes.split_first_chunk()?;
    let body;
    (body, *bytes) = rest.split_at_checked(u32::from_le_bytes([low, middle, high, 0]) as usize)?;
    Some(body)
}

/// Splits a number of variable length from what follows it. A null is zero.
fn split_number(bytes: &[u8]) -> (usize, &[u8]) {
    let (width, rest) = match bytes {
        [] => return (0, bytes),
        [0xfb, rest @ ..] => return (0, rest),
        [0xfc, rest @ ..] => (2, rest),
        [0xfd, rest @ ..] => (3, rest),
        [0xfe, rest @ ..] => (8, rest),
        _ => (1, bytes),
    };
    let (digits, rest) = rest.split_at(width.min(rest.len()));
    (digits.iter().rev().fold(0, |number, &digit| number << 8 | usize::from(digit)), rest)
}

fn error_in(packet: &[u8]) -> Option<Answer> {
    let [ERROR, _, _, text @ ..] = packet else { return None };
    let state = text.strip_prefix(b"#").and_then(|text| text.split_at_checked(5));
    let (state, message) = state.unwrap_or((b"", text));
    let [state, message] = [state, message].map(|text| String::from_utf8_lossy(text).into());
    Some(Answer { error: Some(ServerError { state, message }), ..Answer::default() })
}

/// Takes the greeting, and the verdict on the login.
pub fn take_login(bytes: &mut &[u8]) -> Option<Answer> {
    error_in(take_packet(bytes)?).or_else(|| match take_packet(bytes)? {
        [OK, ..] => Some(Answer { is_idle: true, ..Answer::default() }),
        other => error_in(other).or(Some(Answer::unusable("a request for a password"))),
    })
}

/// Takes the results of all the statements of a query.
pub fn take_answer(bytes: &mut &[u8]) -> Option<Answer> {
    let mut answer = Answer::default();
    // A table's columns come first, and then its rows. Each part has a packet that ends it.
    let mut parts_left = 0;
    loop {
        let packet = take_packet(bytes)?;
        if let Some(error) = error_in(packet) {
            return Some(error);
        }
        let status = match (parts_left, packet) {
            (0, [OK, counts @ ..]) => {
                let (changed, rest) = split_number(counts);
                answer.has_changed_rows |= changed > 0;
                split_number(rest).1.first().copied()
            }
            (0, _) => {
                parts_left = 2;
                None
            }
            (_, &[END, _, _, status, _]) => {
                parts_left -= 1;
                (parts_left == 0).then_some(status)
            }
            (1, row) => {
                let (length, rest) = split_number(row);
                answer.rows.push(rest[..length.min(rest.len())].into());
                None
            }
            _ => None,
        };
        if let Some(status) = status.filter(|status| status & MORE_RESULTS == 0) {
            return Some(Answer { is_idle: status & IN_TRANSACTION == 0, ..answer });
        }
    }
}

#[test]
fn an_answer_is_read_only_once_it_is_whole() {
    let (changed, end) = ([OK, 1, 0, MORE_RESULTS, 0, 0, 0], [END, 0, 0, 0, 0]);
    let packets: [&[u8]; 6] = [&changed, &[1], b"\x03def", &end, b"\x0242", &end];
    let whole = packets.map(|body| packet(1, body)).concat();
    let answer =
        Answer { rows: vec![b"42".into()], has_changed_rows: true, error: None, is_idle: true };
    assert_eq!(take_answer(&mut &whole[..]), Some(answer));
    (0..whole.len()).for_each(|end| assert_eq!(take_answer(&mut &whole[..end]), None));
}
