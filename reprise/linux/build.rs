//! Compiles `guest/tester.rs`, which runs inside the simulation and so is no part of this crate.

use std::env;
use std::path::PathBuf;
use std::process::Command;

const OPTIONS: &str = "guest/tester.rs --edition=2024 -Copt-level=2 -Cpanic=abort -Cstrip=debuginfo \
                       -Clink-arg=-nostdlib";

fn main() {
    println!("cargo::rerun-if-changed=guest/tester.rs");
    println!("cargo::rerun-if-changed=guest/numbers.rs");
    println!("cargo::rerun-if-changed=guest/probe.rs");
    let variable = |name| env::var_os(name).expect("cargo sets it");
    for (name, options) in [
        ("libvoidstar.so", "--cfg=library --crate-type=cdylib"),
        ("stop-faults", "--cfg=command -Ctarget-feature=+crt-static"),
        ("probe", "--cfg=probe -Ctarget-feature=+crt-static"),
    ] {
        let mut rustc = Command::new(variable("RUSTC"));
        rustc.args(OPTIONS.split(' ').chain(options.split(' ')));
        let status = rustc.arg("-o").arg(PathBuf::from(variable("OUT_DIR")).join(name)).status();
        assert!(status.is_ok_and(|it| it.success()), "{name} does not compile");
    }
}
