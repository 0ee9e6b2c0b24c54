//! Stands in every connection between two nodes, so that each direction can fail by itself.
//! A node only ever sends on the connections that it opens.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_MAX: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Passage {
    Open,
    Delayed(Duration),
    /// Bytes wait.
    Held,
    /// Bytes vanish, and the sender is not told.
    Lost,
    /// The relay has ended.
    Gone,
}

/// One direction between two nodes.
pub struct Relay {
    pub address: SocketAddr,
    passage: Arc<Mutex<Passage>>,
}

impl Relay {
    /// Listens on a free port of the host of `to`.
    pub fn start(to: SocketAddr) -> io::Result<Relay> {
        let listener = TcpListener::bind((to.ip(), 0))?;
        let passage = Arc::new(Mutex::new(Passage::Open));
        let relay = Relay { address: listener.local_addr()?, passage: passage.clone() };
        thread::spawn(move || {
            for from in listener.incoming().take_while(|_| get(&passage) != Passage::Gone).flatten()
            {
                let passage = passage.clone();
                thread::spawn(move || {
                    // Any error is a node's death, which the sender learns of in the usual way.
                    let _ = carry(&from, to, &passage);
                    let _ = from.shutdown(Shutdown::Both);
                });
            }
        });
        Ok(relay)
    }

    pub fn set(&self, passage: Passage) {
        *self.passage.lock().expect("no holder panics") = passage;
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.set(Passage::Gone);
        // Wakes the listener, so that it sees this.
        let _ = TcpStream::connect(self.address);
    }
}

fn get(passage: &Mutex<Passage>) -> Passage {
    *passage.lock().expect("no holder panics")
}

fn carry(from: &TcpStream, to: SocketAddr, passage: &Mutex<Passage>) -> io::Result<()> {
    let mut to = TcpStream::connect(to)?;
    to.set_nodelay(true)?;
    let mut has_gap = false;
    for (arrived, chunk) in read_ahead(from.try_clone()?) {
        while get(passage) == Passage::Held {
            thread::sleep(Duration::from_millis(10));
        }
        match get(passage) {
            Passage::Lost => has_gap = true,
            // TCP never delivers what follows a gap.
            _ if has_gap => break,
            Passage::Delayed(delay) => {
                thread::sleep(delay.saturating_sub(arrived.elapsed()));
                to.write_all(&chunk)?;
            }
            _ => to.write_all(&chunk)?,
        }
    }
    Ok(())
}

/// Reads in a thread of its own, so that a delay does not also limit the bandwidth.
fn read_ahead(mut from: TcpStream) -> mpsc::Receiver<(Instant, Vec<u8>)> {
    let (sender, chunks) = mpsc::sync_channel(CHUNKS_MAX);
    thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now(), buffer[..length].to_vec())).is_ok()
        {}
    });
    chunks
}
