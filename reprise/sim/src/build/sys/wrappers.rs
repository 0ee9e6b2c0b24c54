//! The linker's trap: wrappers around the C functions that reach the real world.
//!
//! These catch what never enters the kernel, such as a clock reading, and they work where seccomp
//! does not. The driver links with `--wrap` for each name in this crate's manifest, which sends
//! calls of `f` to `__wrap_f` and calls of `__real_f` to the C library. In a program linked
//! without it, nothing refers to the wrappers and they are dropped.

use crate::build::crash_report::{armed, die};
use crate::build::output;
use libc::{c_char, c_int, iovec};
use reprise_plan::protocol::{Cause, Leak};
use std::ffi::CStr;

/// Defines wrappers that run their body when the traps are armed, and the real function otherwise.
macro_rules! wrap {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty $body:block)*) => {$(
        const _: () = {
            unsafe extern "C" {
                #[link_name = concat!("__real_", stringify!($name))]
                fn real($($argument: $type),*) -> $result;
            }
            #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
            unsafe extern "C" fn wrapper($($argument: $type),*) -> $result {
                // SAFETY: the caller's arguments are passed on unchanged.
                if armed() $body else { unsafe { real($($argument),*) } }
            }
        };
    )*};
}

/// Forbids functions of up to six integers or pointers and two floats. All of those travel in
/// registers, so one signature can pass on any of them.
macro_rules! forbid {
    ($($leak:ident -> $result:ty: $($name:ident)*;)*) => {
        $($(wrap! {
            fn $name(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize, x: f64, y: f64)
            -> $result {
                die(Cause::Leak(Leak::$leak), format_args!(stringify!($name)))
            }
        })*)*
        #[cfg(test)]
        const FORBIDDEN: &[&str] = &[$($(stringify!($name)),*),*];
    };
}

forbid! {
    Clock -> usize: clock getrusage;
    Entropy -> usize: rand random;
    Thread -> usize: pthread_create;
    File -> usize: openat openat64 opendir stat64 lstat64 statx mkdir unlink rename readlink
        realpath;
    Socket -> usize: socket socketpair getaddrinfo;
    Environment -> usize: getcwd gethostname uname getuid setenv sched_getaffinity sched_getcpu;
    Process -> usize: getpid getppid fork posix_spawnp;
    Sleep -> usize: nanosleep clock_nanosleep sleep usleep;
}

/// The C library picks the code of these by processor, and their last digits vary with it. The
/// `libm` crate computes the same on every machine.
macro_rules! portable {
    ($($name:ident)*, $($pair:ident)*: $type:ty) => {
        wrap! {
            $(fn $name(x: $type) -> $type { libm::$name(x) })*
            $(fn $pair(x: $type, y: $type) -> $type { libm::$pair(x, y) })*
        }
    };
}

portable! { exp exp2 expm1 log log2 log10 log1p sin cos tan asin acos atan sinh cosh tanh, pow atan2: f64 }
portable! {
    expf exp2f expm1f logf log2f log10f log1pf sinf cosf tanf asinf acosf atanf sinhf coshf tanhf,
    powf atan2f: f32
}

wrap! {
    fn sincos(x: f64, sine: *mut f64, cosine: *mut f64) -> () {
        // SAFETY: `sincos` takes two places to write to.
        unsafe { (*sine, *cosine) = libm::sincos(x) }
    }

    fn sincosf(x: f32, sine: *mut f32, cosine: *mut f32) -> () {
        // SAFETY: likewise.
        unsafe { (*sine, *cosine) = libm::sincosf(x) }
    }
}

/// The standard library reads these on its way to something else, such as a new thread, which is
/// the better thing to report. They read as unset.
const RUNTIME_VARIABLES: [&CStr; 3] = [c"RUST_MIN_STACK", c"RUST_BACKTRACE", c"RUST_LIB_BACKTRACE"];

wrap! {
    fn getenv(name: *const c_char) -> *const c_char {
        // SAFETY: `getenv` takes a C string.
        let name = unsafe { CStr::from_ptr(name) };
        if !RUNTIME_VARIABLES.contains(&name) {
            die(Cause::Leak(Leak::Environment), format_args!("getenv({name:?})"));
        }
        std::ptr::null()
    }

    fn write(stream: c_int, bytes: *const u8, length: usize) -> isize {
        // SAFETY: `write` takes this many readable bytes.
        unsafe { print(stream, bytes, length) }
    }

    fn writev(stream: c_int, parts: *const iovec, count: c_int) -> isize {
        // SAFETY: `writev` takes this many parts, each of readable bytes.
        (0..count as usize).map(|index| unsafe {
            let part = *parts.add(index);
            print(stream, part.iov_base.cast(), part.iov_len)
        }).sum()
    }

    fn exit(status: c_int) -> ! { die(Cause::Exit, format_args!("exit({status})")) }
    fn _exit(status: c_int) -> ! { die(Cause::Exit, format_args!("exit({status})")) }
    fn abort() -> ! { die(Cause::Signal, format_args!("an abort")) }
    fn raise(signal: c_int) -> c_int { die(Cause::Signal, format_args!("signal {signal}")) }
}

/// # Safety
/// `length` bytes are readable at `bytes`.
unsafe fn print(stream: c_int, bytes: *const u8, length: usize) -> isize {
    if !matches!(stream, libc::STDOUT_FILENO | libc::STDERR_FILENO) {
        die(Cause::Leak(Leak::File), format_args!("write"));
    }
    if length > 0 {
        // SAFETY: the caller promised this.
        output::absorb(unsafe { std::slice::from_raw_parts(bytes, length) });
    }
    length as isize
}

#[test]
fn the_manifest_names_every_wrapper() {
    let manifest: toml::Table = include_str!("../../../Cargo.toml").parse().unwrap();
    let listed = manifest["package"]["metadata"]["linker"]["wrap"].as_array().unwrap();
    let listed: Vec<&str> = listed.iter().map(|name| name.as_str().unwrap()).collect();
    let special = ["getenv", "write", "writev", "exit", "_exit", "abort", "raise"];
    let mathematics = "exp exp2 expm1 log log2 log10 log1p pow sin cos tan asin acos atan atan2 sinh \
        cosh tanh expf exp2f logf log2f log10f powf sinf cosf tanf expm1f log1pf asinf acosf atanf \
        atan2f sinhf coshf tanhf sincos sincosf";
    let mathematics: Vec<&str> = mathematics.split(' ').collect();
    assert_eq!(
        listed,
        [super::shimmed::SHIMMED, FORBIDDEN, &mathematics, &special, super::c_heap::WRAPPED]
            .concat()
    );
}
