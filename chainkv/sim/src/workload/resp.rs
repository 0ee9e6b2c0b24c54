//! The client's half of the Redis protocol, written apart from the store's.

use crate::model::{Command, Value, Word, parse_integer, push_integer};
use reprise::{Clients, ConnId};

/// Appends a command, and this `ID` for it.
pub fn encode(command: &Command, id: Option<i64>, into: &mut Vec<u8>) {
    let count_at = into.len() + 1;
    into.extend_from_slice(b"*0\r\n");
    let mut append = |word| {
        // No command has more than nine words.
        into[count_at] += 1;
        match word {
            Word::Plain(text) => bulk(text.len(), into, |into| into.extend(text.as_bytes())),
            Word::Key(key) => bulk(key.encoded_length(), into, |into| key.encode(into)),
            Word::Value(value) => bulk(value.encoded_length(), into, |into| value.encode(into)),
        }
    };
    command.words(&mut append);
    if let Some(id) = id {
        append(Word::Plain("ID"));
        append(Word::Value(Value::Integer(id)));
    }
}

/// Appends a command that is not part of the history, with its words separated by spaces.
pub fn encode_text(text: &str, into: &mut Vec<u8>) {
    into.extend_from_slice(format!("*{}\r\n", text.split(' ').count()).as_bytes());
    for word in text.split(' ') {
        bulk(word.len(), into, |into| into.extend(word.as_bytes()));
    }
}

/// Sends such a command.
pub fn say(clients: &mut dyn Clients, conn: ConnId, text: &str) {
    let mut bytes = Vec::new();
    encode_text(text, &mut bytes);
    clients.write(conn, &bytes);
}

/// Appends a bulk string, whose `length` bytes `encode` supplies.
fn bulk(length: usize, into: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    into.push(b'$');
    push_integer(length as i64, into);
    into.extend_from_slice(b"\r\n");
    encode(into);
    into.extend_from_slice(b"\r\n");
}

/// One reply, or one element of an array.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    /// The elements, still encoded.
    Array(Frames<'a>),
}

/// Why no frame could be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoFrame {
    Incomplete,
    Malformed,
}

/// Encoded frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frames<'a>(pub &'a [u8]);

impl<'a> Frames<'a> {
    /// Takes the first frame. After an error nothing has been taken.
    pub fn take(&mut self) -> Result<Frame<'a>, NoFrame> {
        let mut rest = *self;
        let frame = match rest.line()?.split_first() {
            Some((b'*', count)) => {
                let elements = rest.0;
                for _ in 0..number(count)? {
                    rest.take()?;
                }
                Frame::Array(Frames(&elements[..elements.len() - rest.0.len()]))
            }
            line => rest.scalar(line)?,
        };
        *self = rest;
        Ok(frame)
    }

    /// Every whole frame.
    pub fn all(mut self) -> impl Iterator<Item = Frame<'a>> {
        std::iter::from_fn(move || self.take().ok())
    }

    fn line(&mut self) -> Result<&'a [u8], NoFrame> {
        self.until(self.0.iter().position(|&byte| byte == b'\r').ok_or(NoFrame::Incomplete)?)
    }

    fn until(&mut self, length: usize) -> Result<&'a [u8], NoFrame> {
        let (whole, rest) = self.0.split_at_checked(length + 2).ok_or(NoFrame::Incomplete)?;
        self.0 = rest;
        whole.strip_suffix(b"\r\n").ok_or(NoFrame::Malformed)
    }

    fn scalar(&mut self, line: Option<(&u8, &'a [u8])>) -> Result<Frame<'a>, NoFrame> {
        Ok(match line.ok_or(NoFrame::Malformed)? {
            (b'+', text) => Frame::Status(text),
            (b'-', text) => Frame::Error(text),
            (b':', digits) => Frame::Integer(number(digits)?),
            (b'$', b"-1") | (b'_', b"") => Frame::Nil,
            (b'$', digits) => {
                let length = u32::try_from(number(digits)?).map_err(|_| NoFrame::Malformed)?;
                Frame::Bulk(self.until(length as usize)?)
            }
            _ => return Err(NoFrame::Malformed),
        })
    }
}

fn number(digits: &[u8]) -> Result<i64, NoFrame> {
    parse_integer(digits).ok_or(NoFrame::Malformed)
}

impl Frame<'_> {
    /// The value in a bulk string or nil, if it is one that a client could have written.
    pub fn value(self) -> Option<Value> {
        match self {
            Frame::Nil => Some(Value::Nil),
            Frame::Bulk(bytes) => Value::parse(bytes),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::{Condition, Key, Space};

    #[test]
    fn a_command_is_an_array_of_bulk_strings() {
        let (key, mut bytes) = (Key::new(Space::Register, 12), Vec::new());
        encode(
            &Command::Set(key, Value::text(0xabcd_0123, 11), Condition::Present),
            None,
            &mut bytes,
        );
        assert_eq!(bytes, b"*4\r\n$3\r\nSET\r\n$3\r\nr12\r\n$11\r\nvabcd0123va\r\n$2\r\nXX\r\n");
    }

    #[test]
    fn a_reply_split_anywhere_waits_for_the_rest() {
        let bytes = b"*2\r\n$2\r\n-7\r\n$-1\r\n";
        for end in 0..bytes.len() {
            assert_eq!(Frames(&bytes[..end]).take(), Err(NoFrame::Incomplete));
        }
        let Ok(Frame::Array(elements)) = Frames(bytes).take() else { panic!() };
        assert!(elements.all().eq([Frame::Bulk(b"-7"), Frame::Nil]));
    }
}
