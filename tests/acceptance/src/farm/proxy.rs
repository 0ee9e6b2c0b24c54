//! A recording proxy before each coordinator. It is silent when the coordinator is, and hangs up when it does.

use crate::farm::http::Message;
use crate::farm::record::{Call, Recorder, now};
use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection, StreamOwned};
use std::io::{BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// Longer than any client waits.
const SILENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The file to add to
    record: PathBuf,
    /// Where to listen, and the coordinator behind that address
    #[arg(value_name = "ADDR=HOST:PORT", required = true)]
    routes: Vec<String>,
    /// Speak TLS on both sides, with this folder's tls.crt, tls.key and authority.crt
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
}

struct Proxy {
    recorder: Recorder,
    tls: Option<(Arc<ServerConfig>, Arc<ClientConfig>)>,
}

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

pub fn run(args: Args) -> Result<()> {
    let tls = args.tls.as_deref().map(credentials).transpose().context("--tls")?;
    let proxy = &Proxy { recorder: Recorder::open(&args.record)?, tls };
    let mut routes = Vec::new();
    for route in &args.routes {
        let (address, coordinator) = route.split_once('=').context("a route needs an `=`")?;
        routes.push((TcpListener::bind(address).context(route.clone())?, coordinator));
    }
    thread::scope(|scope| {
        for (listener, coordinator) in routes {
            scope.spawn(move || {
                for client in listener.incoming().flatten() {
                    // A connection that breaks is its client's to mend.
                    scope.spawn(move || drop(proxy.relay(client, coordinator)));
                }
            });
        }
    });
    Ok(())
}

impl Proxy {
    fn relay(&self, client: TcpStream, coordinator: &str) -> Result<()> {
        let server = TcpStream::connect(coordinator)?;
        for socket in [&client, &server] {
            socket.set_nodelay(true)?;
            socket.set_read_timeout(Some(SILENCE))?;
            socket.set_write_timeout(Some(SILENCE))?;
        }
        let streams: [Box<dyn Stream>; 2] = match self.tls.clone() {
            None => [Box::new(client), Box::new(server)],
            Some((serving, asking)) => {
                let host = coordinator.split(':').next().unwrap_or_default().to_owned();
                let asking = ClientConnection::new(asking, host.try_into()?)?;
                let serving = ServerConnection::new(serving)?;
                let client = StreamOwned::new(serving, client);
                [Box::new(client), Box::new(StreamOwned::new(asking, server))]
            }
        };
        let [mut client, mut server] = streams.map(BufReader::new);
        loop {
            let request = Message::read(&mut client)?;
            let mut answer = self.ask(&request, &mut server)?;
            // Repeating a submission must be harmless, and faults seldom make a client repeat one.
            if request.opening() == ["POST", "/v1/campaigns"] {
                answer = self.ask(&request, &mut server)?;
            }
            answer.write(client.get_mut())?;
        }
    }

    /// The call is on record before the client hears the answer.
    fn ask(&self, request: &Message, server: &mut BufReader<Box<dyn Stream>>) -> Result<Message> {
        let sent = now();
        let answer = request.write(server.get_mut()).and_then(|()| Message::read(server));
        let accepted = answer.as_ref().ok().filter(|answer| answer.opening()[1] == "200");
        if let Some(call) = Call::of(request, accepted) {
            self.recorder.add(sent, call);
        }
        answer
    }
}

#[expect(deprecated, reason = "the farm has the same ciphers, and no others")]
fn credentials(folder: &Path) -> Result<(Arc<ServerConfig>, Arc<ClientConfig>)> {
    let certificate = |name| CertificateDer::from_pem_file(folder.join(name));
    let key = PrivateKeyDer::from_pem_file(folder.join("tls.key"))?;
    let serving = ServerConfig::builder().with_no_client_auth();
    let serving = serving.with_single_cert(vec![certificate("tls.crt")?], key)?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate("authority.crt")?)?;
    let asking = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    Ok((serving.into(), asking.into()))
}
