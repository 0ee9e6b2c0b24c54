//! As much of HTTP as a farm speaks: one message at a time.

use anyhow::{Context, Result, ensure};
use std::io::{BufRead, Write};

pub struct Message {
    head: Vec<u8>,
    pub body: Vec<u8>,
    is_chunked: bool,
}

impl Message {
    pub fn read(from: &mut impl BufRead) -> Result<Message> {
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            ensure!(from.read_until(b'\n', &mut head)? > 0, "the connection was closed");
        }
        let start = head.iter().position(|&byte| byte == b'\n').context("it has no headers")?;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        httparse::parse_headers(&head[start + 1..], &mut headers)?;
        let header = |name| headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        if header("transfer-encoding").is_some() {
            return Ok(Message { body: read_chunks(from)?, head, is_chunked: true });
        }
        let length = header("content-length").map_or(&b"0"[..], |it| it.value);
        let mut body = vec![0; str::from_utf8(length)?.parse()?];
        from.read_exact(&mut body)?;
        Ok(Message { head, body, is_chunked: false })
    }

    pub fn write(&self, to: &mut impl Write) -> Result<()> {
        to.write_all(&self.head)?;
        if self.is_chunked && !self.body.is_empty() {
            write!(to, "{:x}\r\n", self.body.len())?;
            to.write_all(&self.body)?;
            to.write_all(b"\r\n")?;
        }
        to.write_all(if self.is_chunked { b"0\r\n\r\n" } else { &self.body })?;
        Ok(to.flush()?)
    }

    /// A request's method and path, or an answer's version and status.
    pub fn opening(&self) -> [&str; 2] {
        let mut words = self.head.split(|&byte| byte == b' ').flat_map(str::from_utf8);
        [(); 2].map(|()| words.next().unwrap_or_default())
    }
}

fn read_chunks(from: &mut impl BufRead) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    loop {
        let mut line = String::new();
        from.read_line(&mut line)?;
        let (start, size) = (body.len(), usize::from_str_radix(line.trim_end(), 16)?);
        body.resize(start + size, 0);
        from.read_exact(&mut body[start..])?;
        from.read_exact(&mut [0; 2])?;
        if size == 0 {
            return Ok(body);
        }
    }
}

#[test]
fn a_chunked_answer_is_relayed_whole_or_not_at_all() {
    let head = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";
    let sent = format!("{head}2\r\nab\r\nA\r\n0123456789\r\n0\r\n\r\n").into_bytes();
    let mut relayed = Vec::new();
    Message::read(&mut &sent[..]).unwrap().write(&mut relayed).unwrap();
    assert_eq!(relayed, format!("{head}c\r\nab0123456789\r\n0\r\n\r\n").into_bytes());
    assert!(Message::read(&mut &sent[..sent.len() - 5]).is_err());
}
