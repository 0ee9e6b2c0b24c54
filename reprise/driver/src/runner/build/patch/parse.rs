//! Reads a patch's hunks, and refuses the changes that `git apply` would skip without a word.

use std::ffi::OsString;
use std::iter::Peekable;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::str::Lines;

/// The hunks of one file, which has no `old` name if it is added and no `new` one if it is deleted.
pub struct Edit<'a> {
    pub old: Option<PathBuf>,
    pub new: Option<PathBuf>,
    pub hunks: Vec<Hunk<'a>>,
}

pub struct Hunk<'a> {
    /// The number of its first line in the file that it was made from.
    pub line: usize,
    /// The start of the function or other item above it, if the patch says.
    pub heading: &'a str,
    /// Each with its mark: a space, `-` or `+`.
    pub lines: Vec<(char, &'a str)>,
}

pub fn edits(patch: &str) -> Result<Vec<Edit<'_>>, String> {
    let (mut edits, mut lines) = (Vec::new(), patch.lines().peekable());
    while let Some(line) = lines.next() {
        let Some((old, new)) = line
            .strip_prefix("--- ")
            .and_then(|old| Some((old, &lines.next_if(|it| it.starts_with("+++ "))?[4..])))
        else {
            check_remark(line, patch)?;
            continue;
        };
        let mut edit = Edit { old: file_name(old), new: file_name(new), hunks: Vec::new() };
        let name = edit.new.as_ref().or(edit.old.as_ref()).cloned().unwrap_or_default();
        let name = name.to_string_lossy();
        while let Some(header) = lines.next_if(|it| it.starts_with("@@ -")) {
            let hunk = hunk(header, &mut lines).filter(|_| !goes_on(lines.clone()));
            let hunk = hunk.ok_or_else(|| format!("{name}: `{header}` miscounts its lines"))?;
            if hunk.lines.iter().all(|(_, text)| text.starts_with("Subproject commit ")) {
                return Err(moves_submodule(&name));
            }
            edit.hunks.push(hunk);
        }
        edits.extend((!edit.hunks.is_empty()).then_some(edit));
    }
    Ok(edits)
}

fn hunk<'a>(header: &'a str, lines: &mut Peekable<Lines<'a>>) -> Option<Hunk<'a>> {
    let (ranges, heading) = header.strip_prefix("@@ -")?.split_once(" @@")?;
    let range = |text: &str| {
        let (start, count) = text.split_once(',').unwrap_or((text, "1"));
        start.parse::<usize>().ok().zip(count.parse::<usize>().ok())
    };
    let (old, new) = ranges.split_once(" +")?;
    let ((line, mut old), (_, mut new)) = (range(old)?, range(new)?);
    let mut hunk = Hunk { line, heading: heading.trim(), lines: Vec::new() };
    while old > 0 || new > 0 {
        let mut text = lines.next()?.chars();
        // Editors take the space off an empty line of context.
        let mark = Some(text.next().unwrap_or(' ')).filter(|it| " -+".contains(*it))?;
        old = old.checked_sub((mark != '+').into())?;
        new = new.checked_sub((mark != '-').into())?;
        hunk.lines.push((mark, text.as_str()));
        lines.next_if(|it| it.starts_with('\\'));
    }
    Some(hunk)
}

/// Whether changed lines follow a hunk's end, and not the next file or a mail's signature.
fn goes_on<'a>(mut rest: impl Iterator<Item = &'a str>) -> bool {
    let next = rest.find(|it| !it.starts_with(' '));
    next.is_some_and(|it| it.starts_with(['+', '-']) && !it.starts_with("--"))
}

/// Refuses a line that only says that something has changed.
fn check_remark(line: &str, patch: &str) -> Result<(), String> {
    let submodule = line.strip_prefix("Submodule ").and_then(|rest| {
        let moved = || Some(rest.split_once("..")?.0.rsplit_once(' ')?.0);
        rest.strip_suffix(" contains modified content").or_else(moved)
    });
    if let Some(name) = submodule.filter(|name| !patch.contains(&format!(" b/{name}/"))) {
        return Err(moves_submodule(name));
    }
    let folder = line.strip_prefix("Only in ").and_then(|it| it.split_once(": "));
    let is_remark = folder.is_some_and(|(folder, _)| folder.contains('/') || !folder.contains(' '))
        || (line.starts_with("Binary files ") && line.ends_with(" differ"))
        || line.starts_with("diff --cc ");
    match is_remark {
        true => Err(format!("it lacks the change behind `{line}`; use `git diff --binary HEAD`")),
        false => Ok(()),
    }
}

fn moves_submodule(name: &str) -> String {
    format!("it changes submodule {name} but lacks its edits; use `git diff --submodule=diff`")
}

/// A path from the tree's root, from such text as `a/name`, with a date or in C's quotes.
fn file_name(text: &str) -> Option<PathBuf> {
    let text = text.split('\t').next().filter(|it| *it != "/dev/null")?;
    let quoted = text.strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    let path = PathBuf::from(OsString::from_vec(quoted.map_or_else(|| text.into(), unescaped)));
    Some(path.iter().skip((path.iter().count() > 1).into()).collect())
}

fn unescaped(text: &str) -> Vec<u8> {
    let mut bytes = text.bytes();
    let next = || match bytes.next()? {
        b'\\' => Some(match bytes.next()? {
            b't' => b'\t',
            b'n' => b'\n',
            first @ b'0'..=b'3' => (first & 7) << 6 | (bytes.next()? & 7) << 3 | bytes.next()? & 7,
            other => other,
        }),
        plain => Some(plain),
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_name_may_have_a_date_or_quotes() {
    assert_eq!(file_name("old/src/a b.rs\t2027-01-01"), Some("src/a b.rs".into()));
    assert_eq!(file_name(r#""a/gr\303\274n \"1\".rs""#), Some("grün \"1\".rs".into()));
    assert_eq!(file_name("/dev/null"), None);
}
