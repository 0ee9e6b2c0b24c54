//! Guest code through which programs reach the tester. `build.rs` makes three files of it: the library
//! that Antithesis's SDKs look for, the command that asks for a quiet period, and a [`probe`]. None
//! links a C library, so they suit any program. `src/kernel/tester_calls.rs` answers their system calls.

#![no_std]
#![no_main]
#![allow(dead_code, reason = "each file uses only some of the numbers")]

include!("numbers.rs");

#[cfg(probe)]
mod probe;

fn call(number: u32, first: u64, second: u64) {
    // SAFETY: the simulator checks the addresses that it is given.
    unsafe {
        core::arch::asm!(
            "syscall",
            inlateout("rax") u64::from(number) => _,
            in("rdi") first, in("rsi") second, out("rcx") _, out("r11") _,
        );
    }
}

#[cfg(command)]
core::arch::global_asm!(
    ".globl _start",
    "_start: mov rdi, [rsp + 16]",
    "call {}",
    "mov edi, 0",
    "mov eax, 231", // exit_group
    "syscall",
    sym stop_faults,
);

#[cfg(command)]
extern "C" fn stop_faults(first_argument: u64) {
    call(STOP_FAULTS, first_argument, 0);
}

#[cfg(library)]
mod library {
    use super::*;

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_get_random() -> u64 {
        let mut value = 0;
        call(CHOOSE, (&raw mut value).expose_provenance() as u64, 0);
        value
    }

    #[unsafe(no_mangle)]
    extern "C" fn fuzz_json_data(text: u64, length: u64) {
        call(SDK_MESSAGE, text, length);
    }

    macro_rules! unused {
        ($($name:ident)*) => { $(#[unsafe(no_mangle)] extern "C" fn $name() -> u64 { 0 })* };
    }

    // No message waits to be flushed. Coverage is not collected, and zero asks for no more of it.
    unused!(fuzz_flush init_coverage_module notify_coverage);
    unused!(__sanitizer_cov_trace_pc_guard_init __sanitizer_cov_trace_pc_guard);
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
    loop {}
}
