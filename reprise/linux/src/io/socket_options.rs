//! `setsockopt` and `getsockopt`. Timeouts, keepalives and a linger of zero take effect. Other options are only
//! remembered, since the simulated network has no delayed packets or buffer sizes to tune.

use super::Kind;
use crate::kernel::{Answer, Running};
use libc::*;

const BUFFER_BYTES: i32 = 212_992;

impl Running<'_> {
    pub fn setsockopt(&mut self, descriptor: i32, level: i32, name: i32, value: u64) -> Answer {
        let id = self.socket_of(descriptor)?;
        if let (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO) = (level, name) {
            self.socket_at(id).timeouts[usize::from(name == SO_SNDTIMEO)] =
                self.read_time(value, 1_000)?;
        } else if let (SOL_SOCKET, SO_LINGER) = (level, name) {
            let [is_on, seconds]: [i32; 2] = self.memory().read(value)?;
            self.socket_at(id).resets_on_close = is_on != 0 && seconds == 0;
        } else {
            let value = self.memory().read(value).unwrap_or(0);
            self.socket_at(id).options.insert((level, name), value);
            self.apply_tcp_options(id);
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
        let number = |value: i32| value.to_le_bytes().to_vec();
        let mut bytes = match (level, name) {
            (SOL_SOCKET, SO_ERROR) => number(self.take_socket_error(id).map_or(0, |error| error.0)),
            (SOL_SOCKET, SO_TYPE) => number(socket.style),
            (SOL_SOCKET, SO_DOMAIN) => number(socket.family),
            (SOL_SOCKET, SO_ACCEPTCONN) => {
                number(matches!(self.io.kind(id), Kind::Listener(_)).into())
            }
            (SOL_SOCKET, SO_RCVBUF | SO_SNDBUF) => {
                number(socket.option(level, name).saturating_mul(2).max(BUFFER_BYTES))
            }
            (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO) => {
                let micros = socket.timeouts[usize::from(name == SO_SNDTIMEO)] / 1_000;
                bytemuck::bytes_of(&[micros / 1_000_000, micros % 1_000_000]).to_vec()
            }
            (SOL_SOCKET, SO_PEERCRED) => {
                bytemuck::bytes_of(&[self.process().pid, 1000, 1000]).to_vec()
            }
            (SOL_SOCKET, SO_LINGER) => [number(socket.resets_on_close.into()), number(0)].concat(),
            // The state is ESTABLISHED, and every counter is zero.
            (IPPROTO_TCP, TCP_INFO) => [&[1][..], &[0; 231]].concat(),
            _ => number(socket.option(level, name)),
        };
        bytes.truncate(self.memory().read::<u32>(length)? as usize);
        self.write_sized(out, length, &bytes)?;
        Ok(0)
    }
}
