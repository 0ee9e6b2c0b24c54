//! A body of HTTP/1 that comes in chunks.

use httparse::{InvalidChunkSize, Status};

/// The body and how many bytes it took, trailers included, once it is whole.
pub fn read(bytes: &[u8]) -> Result<Option<(Vec<u8>, usize)>, InvalidChunkSize> {
    let (mut chunks, mut rest) = (Vec::new(), bytes);
    while let Status::Complete((start, length)) = httparse::parse_chunk_size(rest)? {
        if length == 0 {
            // The line of that size ends as the last trailer does, so the two cases are one.
            let last_lines = &rest[start - 2..];
            let end = memchr::memmem::find(last_lines, b"\r\n\r\n");
            return Ok(end.map(|end| (chunks.concat(), bytes.len() - last_lines.len() + end + 4)));
        }
        let Some((chunk, [_, _, after @ ..])) = rest[start..].split_at_checked(length as usize)
        else {
            break;
        };
        chunks.push(chunk);
        rest = after;
    }
    Ok(None)
}
