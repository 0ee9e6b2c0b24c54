//! What a traced compilation may have had a daemon do, which was running already and so is not traced.
//!
//! inotify says that a file was opened, but not by whom. So that counts only while a process of this
//! machine, which is none of the compilation's own, owes it an answer, or once it was told the file's name.

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// The C library asks these for the names of users and hosts.
const NAME_SERVICES: [&str; 4] = ["/run/nscd", "/run/systemd", "/var/lib/sss", "/var/run/nscd"];
const DNS_PORT: u16 = 53;
/// The watch of the event that says that others were lost.
const OVERFLOW: i32 = -1;

/// Where a process of this machine may listen.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Address {
    Name(Vec<u8>),
    Port(u16),
}

impl Address {
    /// From a `sockaddr`.
    pub fn parse(bytes: &[u8]) -> Option<Address> {
        let (family, rest) = bytes.split_first_chunk()?;
        let host = match i32::from(u16::from_ne_bytes(*family)) {
            libc::AF_UNIX if rest.first() == Some(&0) => return Some(Address::Name(rest.into())),
            libc::AF_UNIX => {
                let name = rest.split(|byte| *byte == 0).next()?;
                let is_in = |folder| Path::new(OsStr::from_bytes(name)).starts_with(folder);
                return (!NAME_SERVICES.iter().any(is_in)).then(|| Address::Name(name.into()));
            }
            libc::AF_INET => IpAddr::from(*rest.get(2..)?.first_chunk::<4>()?),
            libc::AF_INET6 => Ipv6Addr::from(*rest.get(6..)?.first_chunk::<16>()?).to_canonical(),
            _ => return None,
        };
        let port = u16::from_be_bytes(*rest.first_chunk()?);
        let is_local = host.is_loopback() || host.is_unspecified();
        (is_local && port != DNS_PORT).then_some(Address::Port(port))
    }
}

/// Has sccache start a short-lived daemon of its own, which is traced and keeps its cache in `folder`.
pub fn use_own_sccache(command: &mut Command, folder: &Path) -> std::io::Result<()> {
    let free_port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
    command.env("SCCACHE_SERVER_PORT", free_port.to_string()).env_remove("SCCACHE_SERVER_UDS");
    command.env("SCCACHE_DIR", folder.join("sccache")).env("SCCACHE_IDLE_TIMEOUT", "60");
    Ok(())
}

/// A connection, or a named pipe. Its times are counts of the openings so far.
struct Call {
    address: Address,
    began: usize,
    /// None while a request has no answer.
    ended: Option<usize>,
    /// The watches of the files that a request has named. Work on those may go on after an answer.
    named: BTreeSet<i32>,
}

/// A compilation's calls, and the openings of some files by anybody.
///
/// A `channel` is a path that leads to a socket or a pipe.
pub struct Calls<'a> {
    inotify: Option<OwnedFd>,
    files: Vec<(&'a PathBuf, Option<i32>)>,
    /// The watch of each, in order.
    openings: Vec<i32>,
    bound: BTreeSet<Address>,
    calls: BTreeMap<(u64, u64), Call>,
}

impl<'a> Calls<'a> {
    pub fn watch(files: &'a [PathBuf]) -> Calls<'a> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        let watch =
            |file: &PathBuf| inotify::add_watch(inotify.as_ref()?, file, WatchFlags::OPEN).ok();
        let files = files.iter().filter(|it| it.is_file()).map(|it| (it, watch(it))).collect();
        Calls {
            inotify,
            files,
            openings: Vec::new(),
            bound: BTreeSet::new(),
            calls: BTreeMap::new(),
        }
    }

    pub fn bind(&mut self, address: Address) {
        self.bound.insert(address);
    }

    pub fn connect(&mut self, channel: &Path, address: Address) {
        let began = self.now();
        if let Some(inode) = inode(channel) {
            let call = Call { address, began, ended: Some(began), named: BTreeSet::new() };
            self.calls.entry(inode).or_insert(call);
        }
    }

    pub fn send(&mut self, channel: &Path, request: impl FnOnce() -> Option<Vec<u8>>) {
        let Some(call) = self.call_on(channel).and_then(|it| self.calls.get_mut(&it)) else {
            return;
        };
        let request = request().unwrap_or_default();
        let text = String::from_utf8_lossy(&request);
        let is_named =
            |file: &Path| file.file_name().is_some_and(|it| text.contains(&*it.to_string_lossy()));
        call.named.extend(self.files.iter().filter(|it| is_named(it.0)).filter_map(|it| it.1));
        call.ended = None;
    }

    pub fn receive(&mut self, channel: &Path) {
        if let Some(inode) = self.call_on(channel) {
            let now = self.now();
            self.calls.entry(inode).and_modify(|it| it.ended = Some(now));
        }
    }

    pub fn lead_outside(&self) -> bool {
        self.outside().next().is_some()
    }

    /// The files that a daemon may have opened for the compilation.
    pub fn end(mut self) -> Vec<&'a PathBuf> {
        let now = self.now();
        let may_open = |call: &Call, watch: i32| {
            let end = call.ended.filter(|_| !call.named.contains(&watch)).unwrap_or(now);
            self.openings[call.began..end].iter().any(|it| [watch, OVERFLOW].contains(it))
        };
        let is_suspect = |watch: Option<i32>| {
            self.outside().any(|call| watch.is_none_or(|it| may_open(call, it)))
        };
        self.files.iter().filter(|it| is_suspect(it.1)).map(|it| it.0).collect()
    }

    fn outside(&self) -> impl Iterator<Item = &Call> {
        self.calls.values().filter(|it| !self.bound.contains(&it.address))
    }

    fn call_on(&self, channel: &Path) -> Option<(u64, u64)> {
        // Most compilations make none, and need not pay for a look at each read and write.
        self.calls.first_key_value()?;
        inode(channel).filter(|it| self.calls.contains_key(it))
    }

    fn now(&mut self) -> usize {
        if let Some(inotify) = &self.inotify {
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut events = inotify::Reader::new(inotify, &mut buffer);
            while let Ok(event) = events.next() {
                self.openings.push(event.wd());
            }
        }
        self.openings.len()
    }
}

fn inode(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}
