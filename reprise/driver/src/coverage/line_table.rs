//! Which lines of source each range of a file's code belongs to.

use crate::runner::{is_of_tester, with_debug_information};
use object::{Object, ObjectSection, SectionKind};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

/// A source file, as the debug information names it, and a line of it.
pub type Line = (Arc<str>, u32);

/// Parts of the paths of toolchains.
const TOOLCHAINS: [&str; 2] = ["/usr/include/", "/usr/lib/"];
/// What a compiler is told to call the folders of its library and of other people's packages.
const RENAMED: [&str; 3] = ["/deps/", "/rust/deps/", "/rustc/"];

/// Code that belongs to the same lines throughout: its own, and those of the calls that it was
/// inlined at.
pub struct Row {
    pub range: Range<u64>,
    pub lines: Vec<Line>,
}

/// The rows of an ELF file that have a line of the system's own source, in order of address. There
/// are none if it has no debug information.
pub fn read(bytes: &[u8]) -> Vec<Row> {
    let rows = with_debug_information(bytes, |file, context| {
        let (mut rows, mut names) = (Vec::<Row>::new(), HashMap::new());
        for section in file.sections().filter(|it| it.kind() == SectionKind::Text) {
            let (start, end) = (section.address(), section.address().checked_add(section.size())?);
            for (address, length, _) in context.find_location_range(start, end).ok()? {
                let mut frames = context.find_frames(address).skip_all_loads().ok()?;
                let mut lines = Vec::new();
                while let Ok(Some(frame)) = frames.next() {
                    let Some((file, line)) = frame.location.and_then(|it| it.file.zip(it.line))
                    else {
                        continue;
                    };
                    let name: &Option<Arc<str>> =
                        names.entry(file).or_insert_with(|| own_name(file));
                    lines.extend(name.clone().zip((line != 0).then_some(line)));
                }
                // The rows of functions that the linker dropped begin at address zero.
                if !lines.is_empty() && start <= address && length > 0 {
                    rows.push(Row {
                        range: address..address.saturating_add(length).min(end),
                        lines,
                    });
                }
            }
        }
        Some(rows)
    });
    let mut rows = rows.flatten().unwrap_or_default();
    rows.sort_by_key(|row| row.range.start);
    rows.dedup_by(|next, row| {
        let goes_on = row.range.end == next.range.start && row.lines == next.lines;
        if goes_on {
            row.range.end = next.range.end;
        }
        goes_on || next.range.start < row.range.end
    });
    rows
}

fn own_name(file: &str) -> Option<Arc<str>> {
    // The workspace's files have relative names.
    let is_installed = file.starts_with('/')
        && (TOOLCHAINS.iter().any(|part| file.contains(part)) || is_downloaded(file));
    let is_foreign =
        is_installed || file.contains('<') || RENAMED.iter().any(|it| file.starts_with(it));
    (!is_foreign && !is_of_tester(file)).then(|| file.trim_start_matches("./").into())
}

/// Cargo's folder for a registry ends in a hash, and Go's for a module in a version.
fn is_downloaded(file: &str) -> bool {
    let is_hash = |it: &str| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit());
    let mut registries = file.split("/registry/src/").skip(1).filter_map(|it| it.split_once('/'));
    registries.any(|(name, _)| name.rsplit('-').next().is_some_and(is_hash))
        || file.split_once("/pkg/mod/").is_some_and(|(_, module)| module.contains("@v"))
}

#[test]
fn a_folder_of_the_system_may_be_named_like_one_for_downloads() {
    for own in
        ["./registry/src/lib.rs", "./rustc/a.rs", "/app/registry/src/a/b.c", "/app/pkg/mod/a.go"]
    {
        assert!(own_name(own).is_some(), "{own}");
    }
    for foreign in [
        "/home/a/.cargo/registry/src/index.crates.io-1949cf8c6b5b557f/log-0.4.1/src/lib.rs",
        "/home/a/go/pkg/mod/golang.org/x/net@v0.1.0/a.go",
        "/usr/include/stdio.h",
        "/deps/log-0.4.1/src/lib.rs",
    ] {
        assert_eq!(own_name(foreign), None);
    }
}
