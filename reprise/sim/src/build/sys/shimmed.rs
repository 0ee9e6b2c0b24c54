//! Wrappers, as in `wrappers`, for the C functions that the OS shim may answer.

use super::generators::{Destructor, adopt_destructor};
use crate::build::crash_report::{armed, die};
use crate::build::{os_shim, system_calls};
use libc::{CLOCK_REALTIME, c_char, c_int, c_long, c_uint, c_void, time_t, timespec, timeval};
use reprise_plan::protocol::{Cause, Leak};
use std::ffi::CStr;

/// What opening `/dev/urandom` gives. No real descriptor is this high.
const RANDOM_DEVICE: c_int = c_int::MAX;

/// Defines wrappers that give their body's answer if it has one. If not, they report their kind of
/// leak if they have one and the traps are armed, and otherwise call the real function.
macro_rules! answer {
    ($($([$leak:ident])? fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty $body:block)*) => {
        $(const _: () = {
            unsafe extern "C" {
                #[link_name = concat!("__real_", stringify!($name))]
                fn real($($argument: $type),*) -> $result;
            }
            #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
            unsafe extern "C" fn wrapper($($argument: $type),*) -> $result {
                // SAFETY: each body uses its pointers as the C function of that name would.
                #[allow(unused_unsafe)]
                let answer = || unsafe { $body };
                answer().unwrap_or_else(|| {
                    $(if armed() {
                        die(Cause::Leak(Leak::$leak), format_args!(stringify!($name)))
                    })?
                    // SAFETY: the caller's arguments are passed on unchanged.
                    unsafe { real($($argument),*) }
                })
            }
        };)*
        #[cfg(test)]
        pub const SHIMMED: &[&str] = &[$(stringify!($name)),*];
    };
}

answer! {
    [Clock] fn clock_gettime(clock: c_int, time: *mut timespec) -> c_int {
        read_clock(clock, time)
    }

    [Clock] fn gettimeofday(time: *mut timeval, zone: *mut c_void) -> c_int {
        let (tv_sec, tv_usec) = os_shim::clock(CLOCK_REALTIME).filter(|_| zone.is_null())?;
        *time.as_mut()? = timeval { tv_sec, tv_usec };
        Some(0)
    }

    [Clock] fn time(time: *mut time_t) -> time_t {
        let (seconds, _) = os_shim::clock(CLOCK_REALTIME)?;
        if !time.is_null() {
            time.write(seconds);
        }
        Some(seconds)
    }

    [Entropy] fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize {
        draw(buffer, length, flags)
    }

    [Entropy] fn getentropy(buffer: *mut u8, length: usize) -> c_int {
        draw(buffer, length, 0).map(|_| 0)
    }

    [Entropy] fn arc4random() -> u32 {
        let mut bytes = [0; 4];
        os_shim::entropy(&mut bytes, 0).map(|()| u32::from_le_bytes(bytes))
    }

    [File] fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
        open_device(path)
    }

    [File] fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
        open_device(path)
    }

    [File] fn read(file: c_int, buffer: *mut u8, length: usize) -> isize {
        if file == RANDOM_DEVICE { draw(buffer, length, 0) } else { None }
    }

    fn close(file: c_int) -> c_int {
        (file == RANDOM_DEVICE).then_some(0)
    }

    // Whatever is not answered here meets the kernel's trap.
    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long {
        let command = b as c_int & libc::FUTEX_CMD_MASK;
        let waits = number == libc::SYS_futex && matches!(command, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET);
        if waits && d != 0 && armed() {
            system_calls::trapped(number);
        }
        system_call(number, [a, b, c])
    }

    // A static executable has no symbols to look up, and `getrandom` would then turn to files.
    fn dlsym(library: *mut c_void, name: *const c_char) -> *const c_void {
        (CStr::from_ptr(name) == c"getrandom").then_some(libc::getrandom as *const c_void)
    }

    fn __cxa_thread_atexit_impl(destroy: Destructor, value: *mut c_void, image: *mut c_void) -> c_int {
        adopt_destructor(destroy, value).then_some(0)
    }
}

/// The result of a system call that the OS shim answers.
///
/// # Safety
/// The arguments are fit for that call.
pub unsafe fn system_call(number: c_long, [a, b, c]: [usize; 3]) -> Option<c_long> {
    // SAFETY: the caller's promise is passed on.
    match number {
        libc::SYS_getrandom => unsafe { draw(a as _, b, c as _) }.map(|length| length as _),
        libc::SYS_clock_gettime => unsafe { read_clock(a as _, b as _) }.map(c_long::from),
        _ => None,
    }
}

/// # Safety
/// `length` bytes are writable at `buffer`.
unsafe fn draw(buffer: *mut u8, length: usize, flags: c_uint) -> Option<isize> {
    if length == 0 || !os_shim::is_active() {
        return os_shim::is_active().then_some(0);
    }
    // SAFETY: the caller promised this, and the bytes are initialised first.
    let buffer = unsafe {
        buffer.write_bytes(0, length);
        std::slice::from_raw_parts_mut(buffer, length)
    };
    os_shim::entropy(buffer, flags).map(|()| length as isize)
}

/// # Safety
/// `time` is writable.
unsafe fn read_clock(clock: c_int, time: *mut timespec) -> Option<c_int> {
    let (tv_sec, micros) = os_shim::clock(clock)?;
    // SAFETY: the caller promised this.
    unsafe { time.write(timespec { tv_sec, tv_nsec: micros * 1_000 }) };
    Some(0)
}

/// # Safety
/// `path` is a C string.
unsafe fn open_device(path: *const c_char) -> Option<c_int> {
    // SAFETY: the caller promised this.
    let is_device = [c"/dev/urandom", c"/dev/random"].contains(&unsafe { CStr::from_ptr(path) });
    (is_device && os_shim::is_active()).then_some(RANDOM_DEVICE)
}
