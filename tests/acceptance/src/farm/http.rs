//! As much of HTTP as a farm speaks: one message at a time, each of a stated length.

use anyhow::{Context, Result, ensure};
use std::io::{BufRead, Write};

pub struct Message {
    head: Vec<u8>,
    pub body: Vec<u8>,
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
        assert!(header("transfer-encoding").is_none(), "the proxy cannot relay chunks");
        let length = header("content-length").map_or(&b"0"[..], |it| it.value);
        let mut body = vec![0; str::from_utf8(length)?.parse()?];
        from.read_exact(&mut body)?;
        Ok(Message { head, body })
    }

    pub fn write(&self, to: &mut impl Write) -> Result<()> {
        to.write_all(&self.head)?;
        to.write_all(&self.body)?;
        Ok(to.flush()?)
    }

    /// A request's method and path, or an answer's version and status.
    pub fn opening(&self) -> [&str; 2] {
        let mut words = self.head.split(|&byte| byte == b' ').flat_map(str::from_utf8);
        [(); 2].map(|()| words.next().unwrap_or_default())
    }
}
