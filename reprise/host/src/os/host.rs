//! The implementations of `Host` and `JobHost` on the real operating system.

use crate::os::clients::Clients;
use crate::os::clock::{self, Timers};
use crate::os::log::Log;
use crate::os::peers::Outbound;
use crate::os::socket::{Listener, Source};
use crate::os::workers::Workers;
use crate::os::{EXIT_TO_RESTART, SeatFile, Setup};
use crate::{
    ConnId, CutOff, Disk, DiskError, Event, File, FlowControl, Host, Instant, Instruments, Job,
    JobHost, Level, NodeId, Span, TimerId, WallTime,
};
use mio::{Registry, Waker};
use rustix::rand::{GetRandomFlags, getrandom};
use std::sync::Arc;
use std::{fmt, io};

pub struct RealHost {
    pub log: Log,
    /// Whether the handlers' log lines are dropped.
    pub is_quiet: bool,
    pub disk: Arc<dyn Disk>,
    pub seat: Arc<SeatFile>,
    pub registry: Registry,
    pub timers: Timers,
    pub outbound: Outbound,
    pub clients: Clients,
    pub workers: Workers,
}

impl RealHost {
    pub fn new(
        setup: &Setup,
        disk: Arc<dyn Disk>,
        seat: SeatFile,
        for_clients: Listener,
        registry: &Registry,
    ) -> io::Result<RealHost> {
        let log = Log(setup.node);
        Ok(RealHost {
            log,
            is_quiet: false,
            disk,
            seat: Arc::new(seat),
            registry: registry.try_clone()?,
            timers: Timers::default(),
            outbound: Outbound::new(setup),
            clients: Clients::new(for_clients, setup, log),
            workers: Workers::new(Waker::new(registry, Source::Workers.into())?),
        })
    }

    /// Hands queued output to the kernel. Peers come first, since other nodes wait on them.
    pub fn flush(&mut self) {
        let now = clock::now();
        self.outbound.flush(&self.registry, now);
        self.clients.flush(now);
    }
}

impl Host for RealHost {
    fn now(&mut self) -> Instant {
        clock::now()
    }

    fn wall_time(&mut self) -> WallTime {
        clock::wall_time()
    }

    fn random(&mut self) -> u64 {
        let mut bytes = [0; 8];
        let filled = rustix::io::retry_on_intr(|| getrandom(&mut bytes, GetRandomFlags::empty()));
        assert_eq!(filled, Ok(bytes.len()), "the kernel gave no random bytes");
        u64::from_le_bytes(bytes)
    }

    fn set_timer(&mut self, timer: TimerId, after: Span) {
        self.timers.set(timer, clock::now() + after);
    }

    fn send(&mut self, to: NodeId, bytes: &[u8]) {
        self.outbound.send(to, bytes, false);
    }

    fn connect(&mut self, to: NodeId) -> Option<ConnId> {
        Some(self.clients.connect(to, &self.outbound, &self.registry))
    }

    fn peer(&mut self, conn: ConnId) -> Option<NodeId> {
        self.clients.peer(conn)
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        self.clients.write(conn, bytes);
    }

    fn close(&mut self, conn: ConnId) {
        self.clients.close(conn);
    }

    fn disk(&mut self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn read_seat(&mut self) -> Result<Vec<u8>, DiskError> {
        self.seat.read()
    }

    fn sync(&mut self, file: &Arc<dyn File>, token: u64) {
        let file = file.clone();
        self.workers.start(move || Event::Synced { token, result: file.sync() });
    }

    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64) {
        let (file, bytes) = (file.clone(), bytes.to_vec());
        self.workers.start(move || {
            let result = file.write(offset, &bytes).and_then(|()| file.sync());
            Event::Synced { token, result }
        });
    }

    fn spawn(&mut self, job: Job) {
        let mut host =
            RealJobHost { log: self.log, disk: self.disk.clone(), seat: self.seat.clone() };
        self.workers.start(move || Event::JobDone(job(&mut host)));
    }

    fn exit(&mut self, reason: fmt::Arguments<'_>) {
        self.flush();
        self.clients.shut_down();
        self.log.warn(format_args!("exiting: {reason}"));
        Log::flush();
        std::process::exit(EXIT_TO_RESTART);
    }

    fn spawn_io(&mut self, job: Job) {
        self.spawn(job);
    }

    fn machine(&mut self) -> Option<&mut dyn crate::Machine> {
        None
    }
}

impl FlowControl for RealHost {
    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]) {
        self.outbound.send(to, bytes, true);
    }

    fn backlog(&mut self, to: NodeId) -> usize {
        self.outbound.backlog(to)
    }

    fn unsent(&mut self, conn: ConnId) -> usize {
        self.clients.unsent(conn)
    }

    fn watch_unsent(&mut self, conn: ConnId, bytes: usize) {
        self.clients.watch_unsent(conn, bytes);
    }

    fn raise_unsent_max(&mut self, bytes: usize) {
        self.clients.output_bytes_max = self.clients.output_bytes_max.max(bytes);
    }

    fn is_short_of_unsent_room(&mut self) -> bool {
        self.clients.is_short_of_room()
    }

    fn set_answering(&mut self, conn: ConnId, answering: bool) {
        self.clients.set_answering(conn, answering);
    }

    fn set_reading(&mut self, conn: ConnId, reading: bool) {
        self.clients.set_reading(conn, reading);
    }

    fn set_accepting(&mut self, accepting: bool) {
        self.clients.is_accepting = accepting;
    }

    fn is_silent(&mut self, conn: ConnId) -> bool {
        self.clients.is_silent(conn)
    }

    fn silent_for(&mut self, conn: ConnId) -> Span {
        self.clients.silent_for(conn)
    }

    fn why_cut_off(&mut self, conn: ConnId) -> Option<CutOff> {
        self.clients.why_cut_off(conn)
    }

    fn is_delivering(&mut self) -> bool {
        self.clients.is_delivering()
    }
}

impl Instruments for RealHost {
    fn log(&mut self, level: Level, message: fmt::Arguments<'_>) {
        if !self.is_quiet {
            self.log.line(level, message);
        }
    }
}

struct RealJobHost {
    log: Log,
    disk: Arc<dyn Disk>,
    seat: Arc<SeatFile>,
}

impl JobHost for RealJobHost {
    fn disk(&mut self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn write_seat(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.seat.write(bytes)
    }
}

impl Instruments for RealJobHost {
    fn log(&mut self, level: Level, message: fmt::Arguments<'_>) {
        self.log.line(level, message);
    }
}
