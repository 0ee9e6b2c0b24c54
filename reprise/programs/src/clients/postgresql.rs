//! The simple queries of PostgreSQL's protocol, version 3.

use super::sql::{Answer, ServerError};

const VERSION: u32 = 3 << 16;

fn with_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn login(user: &str, database: Option<&str>) -> Vec<u8> {
    let parameters = format!("user\0{user}\0database\0{}\0\0", database.unwrap_or(user));
    with_length(&[&VERSION.to_be_bytes(), parameters.as_bytes()].concat())
}

pub fn query(text: &str) -> Vec<u8> {
    [&b"Q"[..], &with_length(format!("{text}\0").as_bytes())].concat()
}

/// Takes the messages up to the one that says that the server is ready, or that ends the session.
pub fn take_answer(bytes: &mut &[u8]) -> Option<Answer> {
    let mut answer = Answer::default();
    loop {
        let (&[kind, length @ ..], rest) = bytes.split_first_chunk::<5>()?;
        let Some(length) = (u32::from_be_bytes(length) as usize)
            .checked_sub(4)
            .filter(|_| kind.is_ascii_alphanumeric())
        else {
            return Some(Answer::unusable("bytes that are not of this protocol"));
        };
        let body;
        (body, *bytes) = rest.split_at_checked(length)?;
        let text = String::from_utf8_lossy(body);
        match kind {
            b'R' if body != [0; 4] => return Some(Answer::unusable("a request for a password")),
            b'D' => answer.rows.push(first_column(body).unwrap_or_default().into()),
            // Its tag is a verb and a count of rows.
            b'C' if let Some((verb, _)) = text.split_once(' ') => {
                answer.has_changed_rows |=
                    matches!(verb, "INSERT" | "UPDATE" | "MERGE") && !text.ends_with(" 0\0");
            }
            b'E' => {
                let field = |code| {
                    text.split('\0').find_map(|field| field.strip_prefix(code)).unwrap_or_default()
                };
                answer.error =
                    Some(ServerError { state: field('C').into(), message: field('M').into() });
                if matches!(field('S'), "FATAL" | "PANIC") {
                    return Some(answer);
                }
            }
            b'Z' => return Some(Answer { is_idle: body == b"I", ..answer }),
            _ => {}
        }
    }
}

/// The length of a null is -1, and so leaves nothing.
fn first_column(row: &[u8]) -> Option<&[u8]> {
    let (length, rest) = row.get(2..)?.split_first_chunk()?;
    rest.get(..u32::from_be_bytes(*length) as usize)
}

#[test]
fn an_answer_is_read_only_once_it_is_whole() {
    let whole = b"D\0\0\0\x0c\0\x01\0\0\0\x0242C\0\0\0\x0eUPDATE 10\0Z\0\0\0\x05I";
    let answer =
        Answer { rows: vec![b"42".into()], has_changed_rows: true, error: None, is_idle: true };
    assert_eq!(take_answer(&mut &whole[..]), Some(answer));
    (0..whole.len()).for_each(|end| assert_eq!(take_answer(&mut &whole[..end]), None));
}
