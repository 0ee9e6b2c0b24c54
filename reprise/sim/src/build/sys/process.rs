//! File descriptors, shared memory, threads and CPU clocks.

use reprise_plan::protocol::NOTHING_DESCRIPTOR;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicU64;

/// The status of a served process's own exits. The seccomp filter stops any other.
pub const EXIT_STATUS: i32 = 86;

/// Exits without running any more of the program's code.
pub fn exit_now() -> ! {
    // SAFETY: the call takes a number, and does not return.
    unsafe { libc::syscall(libc::SYS_exit_group, EXIT_STATUS) };
    unreachable!("the process has exited")
}

/// Private copies of standard input and output.
pub fn take_standard_streams() -> io::Result<(File, File)> {
    let input = io::stdin().as_fd().try_clone_to_owned()?;
    let output = io::stdout().as_fd().try_clone_to_owned()?;
    Ok((input.into(), output.into()))
}

/// Points all three standard streams at nothing.
pub fn silence_standard_streams() -> io::Result<()> {
    let nothing = File::options().read(true).write(true).open("/dev/null");
    let nothing = nothing.as_ref().map_or(NOTHING_DESCRIPTOR, File::as_raw_fd);
    for stream in 0..3 {
        // SAFETY: the call takes only numbers, and the standard descriptor stays open.
        if unsafe { libc::dup2(nothing, stream) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Sizes `file` and maps it for the rest of the process's life.
pub fn map_shared(file: &File, words: usize) -> io::Result<&'static [AtomicU64]> {
    let (bytes, access) = (words * 8, libc::PROT_READ | libc::PROT_WRITE);
    file.set_len(bytes as u64)?;
    // SAFETY: the mapping is new, page-aligned and never unmapped. Any bits are a valid atomic,
    // and atomics may be shared with another process.
    unsafe {
        let anywhere = std::ptr::null_mut();
        match libc::mmap(anywhere, bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(std::slice::from_raw_parts(start.cast(), words)),
        }
    }
}

/// Waits up to `millis`, and returns whether the socket's other end has closed.
pub fn wait_for_hangup(socket: &File, millis: u64) -> bool {
    // A hang-up is reported without being asked for.
    let mut poll = libc::pollfd { fd: socket.as_raw_fd(), events: 0, revents: 0 };
    // SAFETY: the pointer is to one valid entry.
    unsafe { libc::poll(&mut poll, 1, millis as i32) > 0 }
}

pub fn process_cpu_micros() -> u64 {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

/// The memory that the process holds, or where it may not read `/proc`, the most that it has held.
pub fn resident_bytes() -> u64 {
    let now = || {
        let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
        Some(sizes.split(' ').nth(1)?.parse::<u64>().ok()? * 4096)
    };
    now().unwrap_or_else(|| {
        // SAFETY: all zeros is a valid `rusage`, and the pointer is to one.
        unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage.ru_maxrss as u64 * 1024
        }
    })
}

fn read_clock(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid. An unknown clock leaves the time at zero.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// A thread of this process, as seen from another.
pub struct Thread {
    id: libc::pid_t,
    cpu_clock: libc::clockid_t,
}

impl Thread {
    pub fn current() -> Thread {
        let mut cpu_clock = 0;
        // SAFETY: the calling thread exists, and the pointer is valid.
        let id = unsafe {
            libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock);
            libc::gettid()
        };
        Thread { id, cpu_clock }
    }

    pub fn cpu_micros(&self) -> u64 {
        read_clock(self.cpu_clock)
    }

    pub fn interrupt(&self, signal: i32) {
        // SAFETY: the call takes only numbers, and fails if the thread is gone.
        unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), self.id, signal) };
    }
}
