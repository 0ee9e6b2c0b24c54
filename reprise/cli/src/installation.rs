//! Where this program came from, and so where its source and its runtime are.

use crate::show::quoted;
use anyhow::{Context, Result};
use reprise_driver::runner::released_runtime;
use std::path::{Path, PathBuf};

/// A commit of reprise that anyone can fetch.
#[derive(Debug, PartialEq)]
pub struct Commit {
    pub repository: String,
    pub id: String,
}

/// The commit of a release, or of what `cargo install --git` has installed.
pub fn commit() -> Option<Commit> {
    let installed = || {
        let record = std::env::current_exe().ok()?.parent()?.with_file_name(".crates2.json");
        let record: serde_json::Value =
            serde_json::from_slice(&std::fs::read(record).ok()?).ok()?;
        let name = concat!(env!("CARGO_PKG_NAME"), " ", env!("CARGO_PKG_VERSION"), " (");
        let mut packages = record["installs"].as_object()?.keys();
        packages.find_map(|it| parse(it.strip_prefix(name)?.strip_suffix(')')?))
    };
    option_env!("REPRISE_RELEASED_FROM").map_or_else(installed, parse)
}

/// Reads cargo's name for a source. A token in its address must not get into a user's repository.
fn parse(source: &str) -> Option<Commit> {
    let mut url = url::Url::parse(source.strip_prefix("git+")?).ok()?;
    let id = url.fragment()?.into();
    url.set_fragment(None);
    url.set_query(None);
    _ = url.set_password(None);
    if url.scheme() != "ssh" {
        _ = url.set_username("");
    }
    Some(Commit { repository: url.into(), id })
}

/// The checkout that the user names, or else the one in which this program was compiled.
pub fn checkout(given: Option<&Path>) -> Result<PathBuf> {
    let own = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2);
    let path = given.or(own).unwrap_or(Path::new("."));
    let checkout = std::fs::canonicalize(path).ok();
    checkout.filter(|it| it.join("reprise/sim/Cargo.toml").is_file()).with_context(|| {
        format!("{} is not a checkout of reprise; name one with --checkout", quoted(path))
    })
}

/// A file of the repository that a release has too, such as a page of the manual.
pub fn released_file(name: &str) -> Option<PathBuf> {
    Some(released_runtime()?.with_file_name(name)).filter(|it| it.is_file())
}

#[test]
fn a_source_loses_its_secrets_and_its_branch() {
    for (source, expected) in [
        (
            "git+https://me:token@example.org/reprise?branch=next#1a2b",
            Some("https://example.org/reprise"),
        ),
        ("git+https://token@example.org/reprise#1a2b", Some("https://example.org/reprise")),
        ("git+ssh://git@example.org/reprise#1a2b", Some("ssh://git@example.org/reprise")),
        ("git+file:///srv/reprise#1a2b", Some("file:///srv/reprise")),
        ("path+file:///srv/reprise/reprise/cli", None),
    ] {
        let commit = |repository: &str| Commit { repository: repository.into(), id: "1a2b".into() };
        assert_eq!(parse(source), expected.map(commit));
    }
}
