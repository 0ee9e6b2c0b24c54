//! The system call through which the hooks of an executable reach the simulator.
//!
//! docs/reprise/hooks.md defines it, `hooks/` makes it from C and Go, and `reprise-linux` answers it.

/// The call's number, which Linux will never use. Its arguments are a [`Verb`], the address of a
/// [`RawHook`] and a value.
pub const HOOK_CALL: u32 = 0x7e_5703;

/// What a program says of a hook.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// That it has this hook, whether or not any run will reach it.
    Declare = 0,
    /// That a thread has reached it.
    Reach = 1,
}

/// Which macro a hook is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HookKind {
    /// The value is unused.
    Sometimes = 0,
    /// The value is unused, and the call returns 1 if the site fires.
    Buggify = 1,
    /// The value is zero if the condition is false.
    Always = 2,
    /// The value is the margin.
    Margin = 3,
}

/// A hook as it lies in memory: its kind, the address and length of its name, of its file and of
/// its condition, and its line.
pub type RawHook = [u64; 8];

#[cfg(all(feature = "simulation", target_os = "linux", target_arch = "x86_64"))]
pub(crate) use calling::reach;

#[cfg(not(all(feature = "simulation", target_os = "linux", target_arch = "x86_64")))]
#[inline(always)]
pub(crate) fn reach(_hook: crate::private::Reached) -> Option<bool> {
    None
}

#[cfg(all(feature = "simulation", target_os = "linux", target_arch = "x86_64"))]
#[expect(unsafe_code, reason = "a `no_std` crate has no other way to start first or make a call")]
mod calling {
    use super::{HOOK_CALL, HookKind, RawHook, Verb};
    use crate::SiteKind;
    use crate::site::{ASSERTIONS, HOSTLESS_HOOK, MARGINS, Reached, SITES};
    use core::sync::atomic::{AtomicBool, Ordering::Relaxed};

    /// Whether the simulator has answered the declarations, as a real kernel does not.
    static IS_SIMULATED: AtomicBool = AtomicBool::new(false);

    #[used]
    #[unsafe(link_section = ".init_array")]
    static AT_START: extern "C" fn() = declare_all;

    extern "C" fn declare_all() {
        let is_build_of_handlers = !HOSTLESS_HOOK.is_empty();
        if is_build_of_handlers {
            return;
        }
        let mut hooks = (SITES.iter().map(Reached::Site))
            .chain(ASSERTIONS.iter().map(Reached::Held))
            .chain(MARGINS.iter().map(|name| Reached::Margin(name, 0)));
        IS_SIMULATED.store(hooks.all(|hook| call(Verb::Declare, hook) >= 0), Relaxed);
    }

    /// Tells the simulator, if there is one, and gives whether the hook fires.
    pub(crate) fn reach(hook: Reached) -> Option<bool> {
        let answer = IS_SIMULATED.load(Relaxed).then(|| call(Verb::Reach, hook))?;
        (answer >= 0).then_some(answer == 1)
    }

    fn call(verb: Verb, hook: Reached) -> i64 {
        let (kind, name, (file, line), condition, value) = match hook {
            Reached::Site(site) => {
                let is_probe = site.kind == SiteKind::Probe;
                let kind = if is_probe { HookKind::Sometimes } else { HookKind::Buggify };
                (kind, site.name, (site.file, site.line), "", 0)
            }
            Reached::Held(held) => {
                (HookKind::Always, held.name, (held.file, held.line), held.condition, 1)
            }
            Reached::Violated(name, place) => {
                (HookKind::Always, name, (place.file(), place.line()), "", 0)
            }
            Reached::Margin(name, value) => (HookKind::Margin, name, ("", 0), "", value),
        };
        let address = |text: &str| text.as_ptr().expose_provenance() as u64;
        let raw: RawHook = [
            kind as u64,
            address(name),
            name.len() as u64,
            address(file),
            file.len() as u64,
            address(condition),
            condition.len() as u64,
            line.into(),
        ];
        let answer;
        // SAFETY: the simulator only reads `raw` and its texts, and Linux knows no such call.
        unsafe {
            core::arch::asm!(
                // By the number just before the call, the simulator can tell a hook in a loop's code.
                "mov eax, {number}",
                "syscall",
                number = const HOOK_CALL,
                out("rax") answer,
                in("rdi") verb as u64, in("rsi") &raw const raw, in("rdx") value,
                out("rcx") _, out("r11") _,
            );
        }
        answer
    }
}
