//! Which lines of source each range of a file's code belongs to.

use crate::runner::{is_of_tester, with_debug_information};
use object::{Object, ObjectSection, SectionKind};
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

/// A source file, as the debug information names it, and a line of it.
pub type Line = (Arc<str>, u32);

/// Parts of the paths of toolchains and of downloaded packages.
const FOREIGN: [&str; 7] =
    ["/usr/include/", "/usr/lib/", "/rustc/", "/rust/deps/", "/registry/src/", "/pkg/mod/", "<"];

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
    let is_foreign = file.starts_with("/deps/") || FOREIGN.iter().any(|part| file.contains(part));
    (!is_foreign && !is_of_tester(file)).then(|| file.trim_start_matches("./").into())
}
