//! What someone with no password and no certificate can do to a node.

use crate::harness::{Process, eventually, free_ports};
use crate::secured::Secured;
use rcgen::{BasicConstraints, CertificateParams, CustomExtension, IsCa, KeyPair};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// A cluster's files, with only node 0 running, under this limit on open files.
fn lone_node(open_files: u32) -> Secured {
    let first = free_ports(10);
    let mut cluster = Secured::written([0, 2, 4, 6, 8].map(|offset| first + offset));
    let mut serve = Command::new("bash");
    serve.args(["-c", &format!("ulimit -n {open_files}; exec \"$@\""), "bash"]);
    serve.args([env!("CARGO_BIN_EXE_chainkv"), "serve"]).arg(cluster.path("node0/node.toml"));
    serve.stderr(std::fs::File::create(cluster.path("0.log")).unwrap());
    cluster.nodes.push(Process(serve.spawn().unwrap()));
    eventually("the node answers", || cluster.redis(0, "PING") == "PONG");
    cluster
}

/// Certificates that all claim to have signed each other, and one that is slow to parse.
fn costly_chain() -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let make = |change: &dyn Fn(&mut CertificateParams)| {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        change(&mut params);
        (params.self_signed(&key).unwrap().der().clone(), key)
    };
    let (leaf, key) = make(&|_| {});
    let mut chain = vec![leaf];
    let authority = || make(&|it| it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained)).0;
    chain.extend(std::iter::repeat_with(authority).take(10));
    let padding = CustomExtension::from_oid_content(&[1, 2], Vec::new());
    chain.push(make(&|it| it.custom_extensions = vec![padding.clone(); 2_500]).0);
    (chain, PrivateKeyDer::try_from(key.serialize_der()).unwrap())
}

/// The CPU time of the event loop, in hundredths of a second, which load does not change.
fn cpu_ticks(node: &Process) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{0}/task/{0}/stat", node.0.id())).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap().parse().unwrap()
}

/// Goes on with a handshake until the node has given its verdict.
fn assert_refused_cheaply(node: &Process, mut tls: rustls::Connection, mut socket: TcpStream) {
    let before = cpu_ticks(node);
    while tls.complete_io(&mut socket).is_ok_and(|moved| moved != (0, 0)) {}
    let spent = cpu_ticks(node) - before;
    assert!(spent < 50, "the handshake took {spent}0 ms of the event loop");
}

#[test]
#[allow(deprecated, reason = "ring is the only provider that is compiled in")]
fn a_long_chain_of_certificates_is_refused_cheaply_in_both_directions() {
    let cluster = lone_node(1024);
    let (chain, key) = costly_chain();
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.path("node0/authority.crt")).unwrap()).unwrap();
    let config = ClientConfig::builder().with_root_certificates(roots);
    let config = config.with_client_auth_cert(chain.clone(), key.clone_key()).unwrap();
    let tls = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let socket = TcpStream::connect(("127.0.0.1", cluster.ports[0] + 1)).unwrap();
    assert_refused_cheaply(&cluster.nodes[0], tls.into(), socket);
    cluster.await_logged(0, "11 intermediates");

    let config = ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key);
    let tls = ServerConnection::new(config.unwrap().into()).unwrap();
    let impostor = TcpListener::bind(("127.0.0.1", cluster.ports[1] + 1)).unwrap();
    assert_refused_cheaply(&cluster.nodes[0], tls.into(), impostor.accept().unwrap().0);
}

#[test]
fn silent_connections_keep_out_no_client_or_peer_and_leave_descriptors_for_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let mut cluster = lone_node(600);
    let (port, pid) = (cluster.ports[0], cluster.nodes[0].0.id());
    let connect = |port| (0..700).map(move |_| TcpStream::connect(("127.0.0.1", port)).unwrap());
    let silent: Vec<TcpStream> = connect(port).chain(connect(port + 1)).collect();
    silent[0].set_nonblocking(true).unwrap();
    let began = std::time::Instant::now();
    eventually("the first stranger is sent away", || silent[0].peek(&mut [0]).is_ok());
    assert!(began.elapsed().as_secs() < 25, "nobody made way until the login timed out");

    let others: Vec<Process> = (1..5).map(|node| cluster.start(node)).collect();
    cluster.nodes.extend(others);
    cluster.found();
    assert_eq!(cluster.redis(0, "SET order 1"), "OK");
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    assert!(open < 400, "{open} of 600 descriptors are in use");
}

/// Keeps 300 silent connections open, replacing each that the node closes, and counts those.
fn flood(port: u16, displaced: &AtomicUsize, is_over: &AtomicBool) {
    let connect = || TcpStream::connect(("127.0.0.1", port)).unwrap();
    let mut silent: VecDeque<TcpStream> = std::iter::repeat_with(connect).take(300).collect();
    while !is_over.load(Relaxed) {
        silent[0].set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
        if silent[0].read(&mut [0]).is_ok() {
            silent.pop_front();
            silent.push_back(connect());
            displaced.fetch_add(1, Relaxed);
        }
    }
}

#[test]
#[allow(deprecated, reason = "ring is the only provider that is compiled in")]
fn a_client_that_is_slow_to_log_in_outlasts_a_flood_of_silent_connections() {
    let cluster = lone_node(300);
    let (port, displaced, is_over) =
        (cluster.ports[0], AtomicUsize::new(0), AtomicBool::new(false));
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.path("node0/authority.crt")).unwrap()).unwrap();
    let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let mut tls = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
    tls.write_tls(&mut socket).unwrap();
    socket.peek(&mut [0]).unwrap();
    let began = std::time::Instant::now();
    std::thread::scope(|scope| {
        let flood = scope.spawn(|| flood(port, &displaced, &is_over));
        while displaced.load(Relaxed) < 300 && !flood.is_finished() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        is_over.store(true, Relaxed);
    });
    // There are 114 places, and each newcomer is given 100 ms to begin its handshake.
    assert!(began.elapsed().as_millis() >= 300, "newcomers were displaced at once");
    let (mut client, mut reply) = (rustls::Stream::new(&mut tls, &mut socket), [0; 5]);
    write!(client, "AUTH {}\r\n", cluster.file("client/password")).unwrap();
    client.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"+OK\r\n");
}

#[test]
#[allow(deprecated, reason = "ring is the only provider that is compiled in")]
fn a_full_node_tells_a_client_why_it_is_refused_and_lets_no_silent_one_stay() {
    let cluster = lone_node(128);
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.path("node0/authority.crt")).unwrap()).unwrap();
    let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let (config, password) = (std::sync::Arc::new(config), cluster.file("client/password"));
    let connect = || TcpStream::connect(("127.0.0.1", cluster.ports[0])).unwrap();
    let log_in = || {
        let tls = ClientConnection::new(config.clone(), "127.0.0.1".try_into().unwrap()).unwrap();
        let (mut client, mut reply) = (rustls::StreamOwned::new(tls, connect()), [0; 5]);
        let sent = client.write_all(format!("AUTH {password}\r\n").as_bytes());
        sent.and_then(|()| client.read_exact(&mut reply)).ok().map(|()| (client, reply))
    };
    let clients: Vec<_> = std::iter::from_fn(log_in).take_while(|it| &it.1 == b"+OK\r\n").collect();
    assert!(!clients.is_empty());

    // These are more than there are descriptors for.
    let silent: Vec<TcpStream> = std::iter::repeat_with(connect).take(100).collect();
    eventually("a client is told", || log_in().is_some_and(|(_, reply)| &reply == b"-ERR "));
    for mut socket in silent {
        socket.set_read_timeout(Some(std::time::Duration::from_secs(25))).unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
}
