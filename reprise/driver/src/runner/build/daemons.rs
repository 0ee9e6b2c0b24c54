//! What a traced compilation may have had a daemon do, which was running already and so is not traced.
//!
//! inotify says that a file was opened, but not by whom. So that counts only if the compilation has
//! called on a process of this machine that is none of its own.

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv6Addr};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// The C library asks these for the names of users and hosts.
const NAME_SERVICES: [&str; 4] = ["/run/nscd", "/run/systemd", "/var/lib/sss", "/var/run/nscd"];
const DNS_PORT: u16 = 53;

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

/// The addresses that a compilation's processes have used.
#[derive(Default)]
pub struct Sockets {
    pub bound: BTreeSet<Address>,
    pub called: BTreeSet<Address>,
}

impl Sockets {
    pub fn lead_outside(&self) -> bool {
        !self.called.is_subset(&self.bound)
    }
}

/// Sees which of some files anybody opens.
pub struct Openings<'a> {
    inotify: Option<OwnedFd>,
    files: Vec<(&'a PathBuf, Option<i32>)>,
}

impl<'a> Openings<'a> {
    pub fn watch(files: &'a [PathBuf]) -> Openings<'a> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
        let flags = WatchFlags::OPEN | WatchFlags::ONESHOT;
        let watch = |file: &PathBuf| inotify::add_watch(inotify.as_ref()?, file, flags).ok();
        let files = files.iter().filter(|it| it.is_file()).map(|it| (it, watch(it))).collect();
        Openings { inotify, files }
    }

    /// Those that were opened, or could not be watched.
    pub fn end(self) -> impl Iterator<Item = &'a PathBuf> {
        let (mut opened, mut buffer) = (BTreeSet::new(), [MaybeUninit::uninit(); 4096]);
        if let Some(inotify) = &self.inotify {
            let mut events = inotify::Reader::new(inotify, &mut buffer);
            while let Ok(event) = events.next() {
                opened.insert(event.wd());
            }
        }
        let files = self.files.into_iter();
        files.filter(move |(_, watch)| watch.is_none_or(|it| opened.contains(&it))).map(|it| it.0)
    }
}
