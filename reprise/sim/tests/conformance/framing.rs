//! The framing between peers, given the same mutations of a sound stream every time.

use crate::limits::{Client, greeting};
use crate::node::pattern;
use crate::real::{CLUSTER, Cluster};
use reprise::Rng;
use std::io::{Read, Write};
use std::net::Shutdown;

const STREAMS: u32 = 2_000;

fn sound_stream(rng: &mut Rng) -> Vec<u8> {
    let mut stream = greeting(1, CLUSTER, [1, 0], 0);
    for _ in 0..rng.below(6) {
        let length = rng.below(40) as u32;
        stream.extend([&length.to_le_bytes()[..], &pattern(length as usize)].concat());
    }
    stream
}

fn mutate(stream: &mut Vec<u8>, rng: &mut Rng) {
    let at = rng.below(stream.len() as u64 + 1) as usize;
    let (cut, new) = match rng.below(5) {
        0 => (rng.below(8) as usize, vec![]),
        1 => (0, vec![0; rng.below(8) as usize]),
        2 => (4, vec![0xff; 4]),
        3 => (1, vec![rng.below(8) as u8]),
        _ => (1, vec![rng.next_u64() as u8]),
    };
    stream.splice(at..stream.len().min(at + cut), new);
}

/// What the node should say that it received: every whole message after a sound hello.
fn expected(stream: &[u8]) -> Vec<String> {
    let hello = greeting(1, CLUSTER, [1, 0], 0);
    let mut rest = stream.strip_prefix(&hello[..hello.len() - 4]).unwrap_or_default();
    let mut lines = Vec::new();
    while let Some((length, after)) = rest.split_first_chunk()
        && let Some((message, after)) = after.split_at_checked(u32::from_le_bytes(*length) as usize)
    {
        let kind = if message == pattern(message.len()) { "bytes" } else { "strange bytes" };
        lines.push(format!("{} {kind} from n1", message.len()));
        rest = after;
    }
    lines
}

pub fn only_whole_messages_are_delivered() {
    let (cluster, mut rng) = (Cluster::start(), Rng::new(1));
    let mut watcher = Client::listening_to(&cluster, 0);
    for _ in 0..STREAMS {
        let mut stream = sound_stream(&mut rng);
        (0..rng.below(4)).for_each(|_| mutate(&mut stream, &mut rng));
        let mut peer = cluster.connect(0, true);
        peer.set_nodelay(true).unwrap();
        // The node may hang up at any point, and always does in the end.
        let _ = stream.chunks(1 + rng.below(60) as usize).try_for_each(|part| peer.write_all(part));
        let _ = peer.shutdown(Shutdown::Write);
        let ending = peer.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(ending, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{ending:?}");
        for line in expected(&stream) {
            assert_eq!(watcher.hear(), line, "the stream was b\"{}\"", stream.escape_ascii());
        }
        watcher.tell("listen");
    }
    assert!(cluster.resident_mebibytes(0) < 200);
}
