//! Reads and writes a few keys through etcd's JSON gateway, with one thread for each member that is
//! named on the command line, and prints the history.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::thread;
use std::time::Duration;

const KEYS: u64 = 4;
const TIMEOUT: Duration = Duration::from_secs(2);

fn main() {
    thread::scope(|scope| {
        for (id, member) in std::env::args().skip(1).enumerate() {
            scope.spawn(move || work(id, &member));
        }
    });
}

/// etcd takes keys and values in base64. Any four or sixteen letters and digits are valid base64,
/// so these are never encoded or decoded.
fn work(id: usize, member: &str) {
    let hasher = RandomState::new();
    for turn in 0u64.. {
        let bits = hasher.hash_one(turn);
        thread::sleep(Duration::from_millis(bits % 400));
        let Ok(stream) = connect(member) else { continue };
        let key = format!("key{}", (bits >> 16) % KEYS);
        // A call that gets no good answer is left open, since it may still take effect.
        if bits >> 63 == 0 {
            println!("history: {id} write {key} {bits:016x}");
            let request = format!(r#"{{"key":"{key}","value":"{bits:016x}"}}"#);
            if post(stream, "put", &request).is_ok() {
                println!("history: {id} ok");
            }
        } else {
            println!("history: {id} read {key}");
            if let Ok(reply) = post(stream, "range", &format!(r#"{{"key":"{key}"}}"#)) {
                let value =
                    reply.split_once(r#""value":""#).and_then(|(_, it)| it.split('"').next());
                println!("history: {id} ok {}", value.unwrap_or("nil"));
            }
        }
    }
}

fn connect(member: &str) -> io::Result<TcpStream> {
    let address = member.to_socket_addrs()?.next().expect("the member's name is known");
    let stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

fn post(mut stream: TcpStream, method: &str, body: &str) -> io::Result<String> {
    let head = format!("POST /v3/kv/{method} HTTP/1.0\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply)?;
    // A member that dies in the middle of its reply leaves some braces open.
    let is_whole = reply.ends_with('}') && reply.matches('{').count() == reply.matches('}').count();
    if reply.starts_with("HTTP/1.0 200") && is_whole {
        Ok(reply)
    } else {
        Err(io::Error::other(reply))
    }
}
