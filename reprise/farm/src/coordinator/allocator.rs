//! Gives freed memory back to the kernel.

/// glibc keeps an arena for each thread, as large as it has ever been. Batches are parsed and recorded on
/// dozens of threads in turn, so in a flood that adds up to several times what is in use.
#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "no safe wrapper has this call")]
pub(super) fn trim() {
    // SAFETY: It takes no pointer, locks each arena, and touches only free memory.
    unsafe { nix::libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
pub(super) fn trim() {}
