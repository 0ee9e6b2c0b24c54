//! A client's bytes, all the way to their execution on five replicas.

use super::with_rig;
use crate::{PASSWORD, TOKEN};

/// The first byte says whether the client has logged in, and in what pieces the rest arrives.
pub fn run(input: &[u8]) {
    let Some((&manner, bytes)) = input.split_first() else { return };
    let (is_unauthenticated, piece) = (manner & 1 == 1, 1 << ((manner >> 1) & 15));
    let knows = |secret: &str| bytes.windows(secret.len()).any(|it| it == secret.as_bytes());
    with_rig(|rig| {
        let conn = if is_unauthenticated { rig.connect() } else { rig.log_in() };
        bytes.chunks(piece).for_each(|piece| _ = rig.send(conn, piece));
        let output = rig.hear(conn);
        let shown = output.escape_ascii();
        if output.starts_with(b"HTTP/1.1 ") {
            let is_refusal = output[9] == b'4';
            assert!(rig.is_closed(conn) && (is_refusal || knows(PASSWORD) || knows(TOKEN)));
        } else if is_unauthenticated && !knows(PASSWORD) {
            let before_quitting = output.strip_suffix(b"+OK\r\n").filter(|_| rig.is_closed(conn));
            let mut lines = before_quitting.unwrap_or(&output).split_inclusive(|&it| it == b'\n');
            assert!(
                lines.all(|line| line[0] == b'-'),
                "an unauthenticated client was told {shown}"
            );
        } else {
            let mut rest = &output[..];
            while !rest.is_empty() {
                rest = after_reply(rest).unwrap_or_else(|| panic!("malformed: {shown}"));
            }
        }
        rig.leave(conn);
        assert_eq!(rig.metric("client_bytes"), 0);
    });
}

fn after_reply(bytes: &[u8]) -> Option<&[u8]> {
    let end = bytes.iter().position(|byte| b"\r\n".contains(byte))?;
    let (line, rest) = (&bytes[..end], bytes[end..].strip_prefix(b"\r\n")?);
    let number = || str::from_utf8(&line[1..]).ok()?.parse::<i64>().ok();
    match line.first()? {
        b'+' | b'-' | b'_' => Some(rest),
        b':' => number().map(|_| rest),
        b'$' if number()? == -1 => Some(rest),
        b'$' => rest.get(number()? as usize..)?.strip_prefix(b"\r\n"),
        b'*' => (0..number()?).try_fold(rest, |rest, _| after_reply(rest)),
        b'%' => (0..2 * number()?).try_fold(rest, |rest, _| after_reply(rest)),
        _ => None,
    }
}

/// Every command, inline and as a list, both with and without logging in.
pub fn examples() -> Vec<Vec<u8>> {
    let scripts = [
        "SET k v;GET k;SET k w NX;SET k w XX;SET k x IFEQ w;EXISTS k j;DEL k j",
        "MSET a 9223372036854775807 b 1;INCR a;DECR b;INCRBY b 7;TRANSFER b a 1 ID x;MGET a b c",
        "DECRBY b -9223372036854775808;READMODE LEASE;GET a;READMODE CLOCKFREE;GET a",
        "MULTI;SET k 1;INCR k;MGET k a;EXEC;MULTI;PING;EXEC;MULTI;DEL k;DISCARD;EXEC",
        "MULTI ID t;INCR k;GET k;TRANSFER k a 1;EXEC;MULTI;ID u;TRANSFER k a 1 ID v;EXEC",
        "INFO REPLICATION;COMMAND COUNT;COMMAND LIST",
        "AUTH guess;HELLO 3 AUTH default open-sesame SETNAME me;GET none;HELLO 2;PING;ECHO hi",
        "INFO;CHAINKV STATUS;CHAINKV RECOVER 1f 2 3;CONFIG GET save;CLIENT SETINFO a b;QUIT",
        "GET /metrics HTTP/1.1;Host: here;Authorization: Bearer only-looking;",
    ];
    let as_list = |line: &str| {
        let words = line.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len()));
        format!("*{}\r\n{}", line.split(' ').count(), words.collect::<String>())
    };
    let forms = |script: &str| {
        [script.replace(';', "\r\n") + "\r\n", script.split(';').map(as_list).collect()]
    };
    let manners = |form: String| [2, 30, 31].map(|manner| [&[manner], form.as_bytes()].concat());
    scripts.into_iter().flat_map(forms).flat_map(manners).collect()
}
