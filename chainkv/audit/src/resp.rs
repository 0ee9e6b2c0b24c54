//! A client's end of the Redis protocol, which hands over each reply of a pipeline as it comes.

use crate::record::Reply;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    /// Every step, from connecting on, fails once it has waited for `patience`.
    pub fn open(address: SocketAddr, patience: Duration) -> io::Result<Connection> {
        let stream = TcpStream::connect_timeout(&address, patience)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        Ok(Connection(BufReader::new(stream)))
    }

    pub fn send(&mut self, commands: &[Vec<String>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for words in commands {
            write!(bytes, "*{}\r\n", words.len())?;
            for word in words {
                write!(bytes, "${}\r\n{word}\r\n", word.len())?;
            }
        }
        self.0.get_mut().write_all(&bytes)
    }

    /// Bytes that are no reply come back as an error reply, so that the checks see them.
    pub fn receive(&mut self) -> io::Result<Reply> {
        let mut line = Vec::new();
        self.0.read_until(b'\n', &mut line)?;
        let line = line.strip_suffix(b"\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let line = String::from_utf8_lossy(line.trim_ascii_end());
        let (sigil, text) = line.split_at_checked(1).unwrap_or_default();
        Ok(match (sigil, text.parse::<i64>()) {
            ("+", _) => Reply::Status(text.into()),
            ("-", _) => Reply::Error(text.into()),
            (":", Ok(number)) => Reply::Integer(number),
            ("$", Ok(-1)) => Reply::Bulk(None),
            ("$", Ok(length @ 0..1_000_000)) => {
                let mut value = vec![0; length as usize + 2];
                self.0.read_exact(&mut value)?;
                Reply::Bulk(Some(String::from_utf8_lossy(&value[..length as usize]).into()))
            }
            ("*", Ok(count)) => {
                Reply::Array((0..count).map(|_| self.receive()).collect::<io::Result<_>>()?)
            }
            _ => Reply::Error(format!("GARBLED {line}")),
        })
    }
}

/// A command's words, from a line in which none holds a space.
pub fn words(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}
