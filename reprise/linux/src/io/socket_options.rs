//! `setsockopt` and `getsockopt`. An option takes effect, or only tunes speed and is remembered, or
//! is unsupported.

use super::sockets::Socket;
use super::{Kind, control_messages};
use crate::errno;
use crate::kernel::{Answer, Running, Stop, fail, unsupported};
use libc::*;

const BUFFER_BYTES: i32 = 212_992;
/// Linux's algorithms of congestion control, with the default first. A socket remembers an index.
const ALGORITHMS: [&str; 17] = [
    "cubic",
    "reno",
    "bbr",
    "bic",
    "cdg",
    "dctcp",
    "highspeed",
    "htcp",
    "hybla",
    "illinois",
    "lp",
    "nv",
    "scalable",
    "vegas",
    "veno",
    "westwood",
    "yeah",
];
const ALGORITHM_BYTES: usize = 16;

/// The kinds of option whose value is a number.
enum Number {
    /// On or off, and off at first.
    Switch,
    /// Its first value.
    Amount(i32),
    /// Only this first value is emulated.
    Fixed(i32),
}

fn number(level: i32, name: i32) -> Option<Number> {
    use Number::{Amount, Fixed, Switch};
    Some(match (level, name) {
        // These take effect.
        (SOL_SOCKET, SO_REUSEADDR | SO_REUSEPORT | SO_KEEPALIVE | SO_BROADCAST)
        | (IPPROTO_IP, IP_FREEBIND)
        | (IPPROTO_IPV6, IPV6_V6ONLY) => Switch,
        option if control_messages::OPTIONS.contains(&option) => Switch,
        (IPPROTO_TCP, TCP_KEEPIDLE) => Amount(7_200),
        (IPPROTO_TCP, TCP_KEEPINTVL) => Amount(75),
        (IPPROTO_TCP, TCP_KEEPCNT) => Amount(9),
        (IPPROTO_TCP, TCP_USER_TIMEOUT) => Amount(0),

        // These change only when packets are sent, and the network may delay any.
        (SOL_SOCKET, SO_RCVBUF | SO_SNDBUF) => Amount(BUFFER_BYTES),
        (IPPROTO_TCP, TCP_NODELAY | TCP_CORK | TCP_QUICKACK | TCP_FASTOPEN_CONNECT) => Switch,
        (IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS) => Switch,
        (SOL_SOCKET, SO_MAX_PACING_RATE) => Amount(-1),
        (IPPROTO_TCP, TCP_SYNCNT) => Amount(6),
        (IPPROTO_TCP, TCP_LINGER2) => Amount(60),
        (IPPROTO_TCP, TCP_MAXSEG) => Amount(536),
        (IPPROTO_TCP, TCP_DEFER_ACCEPT | TCP_FASTOPEN | TCP_NOTSENT_LOWAT | TCP_WINDOW_CLAMP)
        | (SOL_SOCKET, SO_PRIORITY | SO_BUSY_POLL | SO_INCOMING_CPU) => Amount(0),

        // The network has no routers or ICMP, and urgent data is unsupported.
        (SOL_SOCKET, SO_DONTROUTE | SO_OOBINLINE)
        | (IPPROTO_IP, IP_RECVERR | IP_BIND_ADDRESS_NO_PORT)
        | (IPPROTO_IPV6, IPV6_RECVERR | IPV6_DONTFRAG)
        | (SOL_NETLINK, NETLINK_EXT_ACK | NETLINK_CAP_ACK | NETLINK_GET_STRICT_CHK) => Switch,
        (IPPROTO_IP, IP_TOS | IP_MULTICAST_IF)
        | (IPPROTO_IPV6, IPV6_TCLASS | IPV6_MULTICAST_IF) => Amount(0),
        (IPPROTO_IP, IP_TTL) | (IPPROTO_IPV6, IPV6_UNICAST_HOPS) => Amount(64),
        (IPPROTO_IP, IP_MTU_DISCOVER | IP_MULTICAST_TTL | IP_MULTICAST_LOOP | IP_MULTICAST_ALL)
        | (
            IPPROTO_IPV6,
            IPV6_MTU_DISCOVER | IPV6_MULTICAST_HOPS | IPV6_MULTICAST_LOOP | IPV6_MULTICAST_ALL,
        ) => Amount(1),

        (SOL_SOCKET, SO_RCVLOWAT | SO_SNDLOWAT) => Fixed(1),
        (SOL_SOCKET, SO_DEBUG | SO_INCOMING_NAPI_ID) => Fixed(0),
        _ => return None,
    })
}

impl Socket {
    /// The value of an option that is a number, whether or not it has been set.
    pub fn number(&self, level: i32, name: i32) -> i32 {
        match (self.options.get(&(level, name)), number(level, name)) {
            (Some(&value), _) | (None, Some(Number::Amount(value) | Number::Fixed(value))) => value,
            (None, _) => 0,
        }
    }
}

/// Whether a socket has this level of options.
fn check_level(socket: &Socket, level: i32) -> Answer {
    match (level, socket.family, socket.style) {
        (SOL_SOCKET, ..) | (SOL_NETLINK, AF_NETLINK, _) | (IPPROTO_IPV6, AF_INET6, _) => Ok(0),
        (IPPROTO_IP, AF_INET | AF_INET6, _) | (IPPROTO_TCP, AF_INET | AF_INET6, SOCK_STREAM) => {
            Ok(0)
        }
        (_, AF_UNIX, _) => fail(errno::EOPNOTSUPP),
        // A kernel may have been built without a level's options, such as those of TLS.
        (IPPROTO_TCP | IPPROTO_IPV6, ..) => fail(errno::ENOPROTOOPT),
        _ => Err(Stop::Refused(errno::ENOPROTOOPT)),
    }
}

fn unknown<T>(level: i32, name: i32) -> Result<T, Stop> {
    match (level, name) {
        // Older kernels lack these, so programs try them and carry on without.
        (SOL_SOCKET, SO_ZEROCOPY) | (IPPROTO_TCP, TCP_INQ | TCP_ULP | TCP_ZEROCOPY_RECEIVE) => {
            Err(Stop::Refused(errno::ENOPROTOOPT))
        }
        _ => unsupported(format_args!("option {name} of level {level}")),
    }
}

impl Running<'_> {
    pub fn setsockopt(
        &mut self,
        descriptor: i32,
        level: i32,
        name: i32,
        value: u64,
        length: u32,
    ) -> Answer {
        let id = self.socket_of(descriptor)?;
        check_level(self.socket_at(id), level)?;
        match (level, name, length) {
            (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO, ..16) | (SOL_SOCKET, SO_LINGER, ..8) => {
                return fail(errno::EINVAL);
            }
            (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO, _) => {
                self.socket_at(id).timeouts[usize::from(name == SO_SNDTIMEO)] =
                    self.read_time(value, 1_000)?;
            }
            (SOL_SOCKET, SO_LINGER, _) => {
                let [is_on, seconds]: [i32; 2] = self.memory().read(value)?;
                self.socket_at(id).linger = (is_on != 0).then_some(seconds);
            }
            (SOL_SOCKET, SO_MARK | SO_RCVBUFFORCE | SO_SNDBUFFORCE, _) => {
                return fail(errno::EPERM);
            }
            (
                IPPROTO_IP,
                IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP | MCAST_JOIN_GROUP | MCAST_LEAVE_GROUP,
                _,
            ) => self.change_membership(id, name, value, length)?,
            (IPPROTO_IP, IP_MULTICAST_IF, _) => self.set_multicast_interface(id, value, length)?,
            (IPPROTO_TCP, TCP_CONGESTION, 0) => return fail(errno::EINVAL),
            (IPPROTO_TCP, TCP_CONGESTION, _) => {
                let mut bytes = Vec::new();
                self.memory().append(
                    value,
                    (length as usize).min(ALGORITHM_BYTES - 1),
                    &mut bytes,
                )?;
                let asked = bytes.split(|&byte| byte == 0).next();
                let index = ALGORITHMS.iter().position(|it| Some(it.as_bytes()) == asked);
                let index = index.ok_or(errno::ENOENT)?;
                self.socket_at(id).options.insert((level, name), index as i32);
            }
            _ => {
                let Some(kind) = number(level, name) else { return unknown(level, name) };
                let value = match (length, level) {
                    (4.., _) => self.memory().read::<i32>(value)?,
                    (1.., IPPROTO_IP) => self.memory().read::<u8>(value)?.into(),
                    _ => return fail(errno::EINVAL),
                };
                let value = match (kind, level, name) {
                    (Number::Switch, ..) => (value != 0).into(),
                    (Number::Fixed(only), ..) if value != only => return unknown(level, name),
                    (_, SOL_SOCKET, SO_RCVBUF | SO_SNDBUF) => 2 * value.clamp(2_304, BUFFER_BYTES),
                    (_, IPPROTO_TCP, TCP_KEEPIDLE | TCP_KEEPINTVL | TCP_KEEPCNT)
                        if !(1..=32_767).contains(&value) =>
                    {
                        return fail(errno::EINVAL);
                    }
                    (Number::Amount(first), IPPROTO_IP, IP_TTL | IP_MULTICAST_TTL) => match value {
                        -1 => first,
                        0..=255 if (name, value) != (IP_TTL, 0) => value,
                        _ => return fail(errno::EINVAL),
                    },
                    _ => value,
                };
                self.socket_at(id).options.insert((level, name), value);
                self.apply_tcp_options(id);
            }
        }
        Ok(0)
    }

    pub fn getsockopt(
        &mut self,
        descriptor: i32,
        level: i32,
        name: i32,
        out: u64,
        length: u64,
    ) -> Answer {
        let id = self.socket_of(descriptor)?;
        let socket = self.socket_at(id).clone();
        check_level(&socket, level)?;
        let int = |value: i32| value.to_le_bytes().to_vec();
        let mut bytes = match (level, name) {
            (SOL_SOCKET, SO_ERROR) => int(self.take_socket_error(id).map_or(0, |error| error.0)),
            (SOL_SOCKET, SO_TYPE) => int(socket.style),
            (SOL_SOCKET, SO_DOMAIN) => int(socket.family),
            (SOL_SOCKET, SO_PROTOCOL) => int(match (socket.family, socket.style) {
                (AF_UNIX | AF_NETLINK, _) => 0,
                (_, SOCK_STREAM) => IPPROTO_TCP,
                _ => IPPROTO_UDP,
            }),
            (SOL_SOCKET, SO_ACCEPTCONN) => {
                int(matches!(self.io.kind(id), Kind::Listener(_)).into())
            }
            (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO) => {
                let micros = socket.timeouts[usize::from(name == SO_SNDTIMEO)] / 1_000;
                bytemuck::bytes_of(&[micros / 1_000_000, micros % 1_000_000]).to_vec()
            }
            (SOL_SOCKET, SO_PEERCRED) => bytemuck::bytes_of(&socket.credentials).to_vec(),
            (SOL_SOCKET, SO_LINGER) => {
                [int(socket.linger.is_some().into()), int(socket.linger.unwrap_or(0))].concat()
            }
            (IPPROTO_IP, IP_OPTIONS) => Vec::new(),
            (IPPROTO_TCP, TCP_CONGESTION) => {
                let algorithm = ALGORITHMS[socket.option(level, name) as usize];
                format!("{algorithm:\0<ALGORITHM_BYTES$}").into()
            }
            // Every counter is zero.
            (IPPROTO_TCP, TCP_INFO) => [&[self.tcp_state(id) as u8][..], &[0; 231]].concat(),
            _ if number(level, name).is_some() => int(socket.number(level, name)),
            _ => return unknown(level, name),
        };
        bytes.truncate(self.memory().read::<u32>(length)? as usize);
        self.write_sized(out, length, &bytes)?;
        Ok(0)
    }
}
