//! The x86-64 instructions that no run may execute, in a build of handlers or in an executable.

/// Approximations, which each processor makes in its own way, and questions that only a real
/// processor can answer. This gives an array of the caller's `iced_x86::Mnemonic`.
///
/// A build reports one by its place in the array, so add to the end.
#[doc(hidden)]
#[macro_export]
macro_rules! unportable_instructions {
    ($mnemonic:ident) => {{
        use $mnemonic::*;
        [
            Rcpps, Rcpss, Rsqrtps, Rsqrtss, Vrcpps, Vrcpss, Vrsqrtps, Vrsqrtss, F2xm1, Fcos,
            Fpatan, Fptan, Fsin, Fsincos, Fyl2x, Fyl2xp1, Rdpid, Rdrand, Rdseed, Xgetbv,
        ]
    }};
}
