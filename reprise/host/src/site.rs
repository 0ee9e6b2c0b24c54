//! The macros that instrument a system's code. Each use of `sometimes!` or `buggify!` is a *site*.
//!
//! The linker collects all sites into one table, so that a campaign can list those that it never
//! reached.

use crate::tester;
use core::panic::Location;

/// Whether the hooks are compiled in. To check in hunts what is too costly for production, write
/// `if HAS_HOOKS { always!(...); }`.
pub const HAS_HOOKS: bool = cfg!(feature = "simulation");

/// A `sometimes!` or `buggify!` in the source.
#[derive(Debug)]
pub struct Site {
    /// Which macro it is.
    pub kind: SiteKind,
    /// The name that plans and reports use. Unique among sites of one kind.
    pub name: &'static str,
    /// The source file.
    pub file: &'static str,
    /// The line in that file.
    pub line: u32,
}

/// The two kinds of site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SiteKind {
    /// A `sometimes!`.
    Probe,
    /// A `buggify!`.
    Buggify,
}

#[doc(hidden)]
#[linkme::distributed_slice]
pub static SITES: [Site];

/// An `always!` in the source.
#[doc(hidden)]
#[derive(Debug)]
pub struct Assertion {
    pub name: &'static str,
    pub condition: &'static str,
    pub file: &'static str,
    pub line: u32,
}

/// Each `always!`, so that `verify` can tell when an edit has removed or changed one.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static ASSERTIONS: [Assertion];

/// The name of each `margin!`.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static MARGINS: [&'static str];

/// One entry for each site that is reached without a host, so that other systems pay nothing.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static HOSTLESS_SITES: [u8];

/// What a build of handlers does when such a site is reached. It answers whether the site fires, or
/// `None` if no node's code is running.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static HOSTLESS_HOOK: [fn(Reached) -> Option<bool>];

/// A use of a macro that a thread has come to.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub enum Reached {
    Site(&'static Site),
    Held(&'static Assertion),
    Violated(&'static str, &'static Location<'static>),
    Margin(&'static str, u64),
}

/// What the macros call in place of a host's [`Instruments`](crate::Instruments), if they have none.
#[doc(hidden)]
pub struct NoHost;

impl NoHost {
    #[inline]
    fn reach(hook: Reached) -> Option<bool> {
        match HAS_HOOKS.then(|| HOSTLESS_HOOK.first())? {
            Some(reach_handlers_world) => reach_handlers_world(hook),
            None => tester::reach(hook),
        }
    }

    #[inline]
    pub fn probe(self, site: &'static Site) {
        NoHost::reach(Reached::Site(site));
    }

    #[inline]
    pub fn buggify(self, site: &'static Site) -> bool {
        NoHost::reach(Reached::Site(site)) == Some(true)
    }

    #[inline]
    pub fn margin(self, name: &'static str, value: u64) {
        NoHost::reach(Reached::Margin(name, value));
    }

    #[inline]
    pub fn held(self, assertion: &'static Assertion) {
        NoHost::reach(Reached::Held(assertion));
    }

    #[cold]
    #[track_caller]
    pub fn violated(self, invariant: &'static str) {
        let is_reported = NoHost::reach(Reached::Violated(invariant, Location::caller())).is_some();
        assert!(is_reported, "invariant broken: {invariant}");
    }
}

/// Every site in the program, in an order chosen by the linker. Empty in production.
pub fn sites() -> &'static [Site] {
    &SITES
}

/// Defines a *probe*: a situation that testing ought to reach. Write `sometimes!(host, "name")`, or
/// with a condition, `sometimes!(host, queue.is_full(), "name")`. Hunts report probes that are
/// never hit, and a fault can wait for a probe to be hit.
///
/// The condition is not evaluated in production, so it must have no side effects.
///
/// Code with no host at hand writes `sometimes!("name")` or `sometimes!(if condition, "name")`.
/// In a handler, such a hit is counted at the handler's next host call, or at its end.
#[macro_export]
macro_rules! sometimes {
    ($name:literal) => {
        $crate::sometimes!(if true, $name)
    };
    (if $condition:expr, $name:literal) => {
        $crate::sometimes!($crate::no_host!(), $condition, $name)
    };
    ($host:expr, $name:literal) => {
        $crate::sometimes!($host, true, $name)
    };
    ($host:expr, $condition:expr, $name:literal) => {
        if $crate::simulating!() && $condition {
            $host.probe($crate::site!(Probe, $name));
        }
    };
}

/// True when the simulator wants the code to do something unusual but legal, such as sending a
/// short batch or timing out early. Always false in production. Code with no host at hand writes
/// `buggify!("name")`.
#[macro_export]
macro_rules! buggify {
    ($name:literal) => {
        $crate::buggify!($crate::no_host!(), $name)
    };
    ($host:expr, $name:literal) => {{
        $crate::mark_buggify!();
        $crate::simulating!() && $host.buggify($crate::site!(Buggify, $name))
    }};
}

/// A program that uses `buggify!` holds this text between zero bytes if its hooks are compiled out. A
/// hunt of executables looks for it, since no site of such a program can fire.
#[doc(hidden)]
pub const BUGGIFY_MARK: &str = "reprise: uses buggify";

/// Asserts an invariant: `always!(host, condition, "name")`. In simulation a breach is a violation
/// of the property `name`; in production it panics. Code with no host at hand writes
/// `always!(condition, "name")`.
#[macro_export]
macro_rules! always {
    ($host:expr, $condition:expr, $name:literal) => {{
        let holds: bool = $condition;
        if holds {
            $crate::note_held!($host, $condition, $name);
        } else {
            $host.violated($name);
        }
    }};
    ($condition:expr, $name:literal) => {
        $crate::always!($crate::no_host!(), $condition, $name)
    };
}

/// Passes a value of any type to the simulation's checks: `emit!(host, Decided(id))`. They receive
/// it in `System::observe`, and read it with `event.downcast_ref::<Decided>()`. The value is not
/// evaluated in production.
#[macro_export]
macro_rules! emit {
    ($host:expr, $event:expr) => {
        if $crate::simulating!() {
            $host.emit(&$event);
        }
    };
}

/// Reports how far the system is from breaking a rule, as a `u64` that is zero at the limit:
/// `margin!(host, "free_slots", capacity - used)`. Guided search keeps the plans with the smallest
/// value of each name, and tries to make it smaller. Not evaluated in production. Code with no host
/// at hand writes `margin!("free_slots", capacity - used)`.
#[macro_export]
macro_rules! margin {
    ($name:literal, $value:expr) => {
        $crate::margin!($crate::no_host!(), $name, $value)
    };
    ($host:expr, $name:literal, $value:expr) => {
        if $crate::simulating!() {
            let value: u64 = $value;
            $host.margin($crate::margin_name!($name), value);
        }
    };
}

#[cfg(feature = "simulation")]
mod simulation {
    #[doc(hidden)]
    #[macro_export]
    macro_rules! note_held {
        ($host:expr, $condition:expr, $name:literal) => {{
            #[$crate::private::linkme::distributed_slice($crate::private::ASSERTIONS)]
            #[linkme(crate = $crate::private::linkme)]
            static ASSERTION: $crate::private::Assertion = $crate::private::Assertion {
                name: $name,
                condition: stringify!($condition),
                file: file!(),
                line: line!(),
            };
            $host.held(&ASSERTION);
        }};
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! simulating {
        () => {
            true
        };
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! site {
        ($kind:ident, $name:literal) => {{
            #[$crate::private::linkme::distributed_slice($crate::private::SITES)]
            #[linkme(crate = $crate::private::linkme)]
            static SITE: $crate::Site = $crate::Site {
                kind: $crate::SiteKind::$kind,
                name: $name,
                file: file!(),
                line: line!(),
            };
            &SITE
        }};
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! margin_name {
        ($name:literal) => {{
            #[$crate::private::linkme::distributed_slice($crate::private::MARGINS)]
            #[linkme(crate = $crate::private::linkme)]
            static NAME: &str = $name;
            $name
        }};
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! mark_buggify {
        () => {};
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! no_host {
        () => {{
            #[$crate::private::linkme::distributed_slice($crate::private::HOSTLESS_SITES)]
            #[linkme(crate = $crate::private::linkme)]
            static ENTRY: u8 = 0;
            $crate::private::NoHost
        }};
    }
}

/// In production the macros' arguments are still type-checked, in a branch that is never taken.
#[cfg(not(feature = "simulation"))]
mod production {
    #[doc(hidden)]
    #[macro_export]
    macro_rules! note_held {
        ($host:expr, $condition:expr, $name:literal) => {};
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! margin_name {
        ($name:literal) => {
            $name
        };
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! mark_buggify {
        () => {
            #[used]
            static MARK: &str = "\0reprise: uses buggify\0";
        };
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! no_host {
        () => {
            $crate::private::NoHost
        };
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! simulating {
        () => {
            false
        };
    }

    #[doc(hidden)]
    #[macro_export]
    macro_rules! site {
        ($kind:ident, $name:literal) => {
            &$crate::Site { kind: $crate::SiteKind::$kind, name: $name, file: "", line: 0 }
        };
    }
}
