//! Leaving code that cannot unwind, such as a trapped call, as `longjmp` does.

use std::cell::Cell;
use std::ptr::null_mut;

thread_local! {
    /// The stack pointer in the innermost call of [`enter`], or zero.
    static LANDING: Cell<usize> = const { Cell::new(0) };
}

/// Runs `code`, which must not unwind. Gives `None` if it was left by [`escape`].
#[inline]
pub fn with_escape<T, F: FnOnce() -> T>(code: F) -> Option<T> {
    extern "C" fn call<T, F: FnOnce() -> T>(slots: *mut ()) {
        // SAFETY: these are the `slots` below, which nothing else uses meanwhile.
        let (code, output) = unsafe { &mut *slots.cast::<(Option<F>, Option<T>)>() };
        *output = code.take().map(|code| code());
    }
    let (mut slots, outer) = ((Some(code), None), LANDING.get());
    // SAFETY: `call` takes these slots, and the thread-local lives as long as the thread.
    unsafe { enter((&raw mut slots).cast(), call::<T, F>, LANDING.with(Cell::as_ptr)) };
    LANDING.set(outer);
    slots.1
}

/// Returns from the innermost [`with_escape`], if there is one. What the frames between own is leaked,
/// as by the death of a process. A signal handler may call this.
pub fn escape() {
    let landing = LANDING.get();
    if landing != 0 {
        // SAFETY: all zeros is the empty set, which is this thread's mask outside signal handlers. The
        // frame of `enter` is still on the stack.
        unsafe {
            libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), null_mut());
            leave(landing)
        }
    }
}

/// Saves the registers that a callee must keep, notes where they are, and calls `code(argument)`.
#[unsafe(naked)]
unsafe extern "C" fn enter(argument: *mut (), code: extern "C" fn(*mut ()), landing: *mut usize) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp",
        "push rbx; push r12; push r13; push r14; push r15; push rax",
        "mov [rdx], rsp",
        "call rsi",
        "leave; .cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
    )
}

#[unsafe(naked)]
unsafe extern "C" fn leave(landing: usize) -> ! {
    std::arch::naked_asm!(
        "mov rsp, rdi",
        "pop rax; pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
    )
}
