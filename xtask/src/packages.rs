//! `cargo xtask packages`: checks that the packaged crates compile from their own files alone.
//!
//! `cargo package --workspace` proves the same, but builds each crate in full, one after another.

use crate::shell::run_words;
use anyhow::{Context, Result};
use std::fs;

const UNPACKED: &str = "target/packages/unpacked";

pub fn run() -> Result<()> {
    run_words(&format!("rm -rf {UNPACKED} target/packages/package"))?;
    let target = "--quiet --target-dir target/packages";
    run_words(&format!("cargo package {target} --locked --workspace --no-verify --allow-dirty"))?;

    let mut manifest = "[workspace]\nresolver = '3'\nmembers = ['crates/*']\n\
                        [profile.dev]\ndebug = false\n[patch.crates-io]\n"
        .to_owned();
    for entry in fs::read_dir("target/packages/package")? {
        let file = entry?.file_name().to_string_lossy().into_owned();
        let Some(stem) = file.strip_suffix(".crate") else { continue };
        let (name, _version) = stem.rsplit_once('-').context("a package has a version")?;
        fs::create_dir_all(format!("{UNPACKED}/crates/{name}"))?;
        let options = format!("--touch --strip-components=1 --directory={UNPACKED}/crates/{name}");
        run_words(&format!("tar --extract {options} --file=target/packages/package/{file}"))?;
        manifest += &format!("{name}.path = 'crates/{name}'\n");
    }
    fs::write(format!("{UNPACKED}/Cargo.toml"), manifest)?;
    fs::copy("Cargo.lock", format!("{UNPACKED}/Cargo.lock"))?;
    run_words(&format!("cargo check {target} --workspace --manifest-path {UNPACKED}/Cargo.toml"))
}
