//! Where a hunk belongs in a file that may have been edited since.
//!
//! It *fits* where its removed lines are, with one line of context on each side. But the lines that it
//! was made from may no longer fit, while others do. So its place must also be in the item that it names,
//! and no other may look as much like its origin. All hunks are placed in the file as it was before the first.

use super::parse::Hunk;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

/// A hunk's origin is still recognised after so many lines were put into it.
const INSERTED_MAX: usize = 12;

pub fn apply(hunks: &[Hunk<'_>], file: &mut Vec<String>) -> Result<(), String> {
    let (mut shift, mut changes) = (0, Vec::new());
    for hunk in hunks {
        let side = |other| hunk.lines.iter().filter(move |it| it.0 != other).map(|it| it.1);
        let (old, new) = (Vec::from_iter(side('+')), Vec::from_iter(side('-')));
        let before = hunk.lines.iter().take_while(|it| it.0 == ' ').count();
        let after = hunk.lines[before..].iter().rev().take_while(|it| it.0 == ' ').count();
        let stated = hunk.line.saturating_sub(1).saturating_add(before);
        let depth = file.iter().find(|it| is_heading(it, hunk)).map_or(0, |it| indent(it));
        let own_heading = old[..before].iter().rfind(|it| opens_item(it, depth));
        let search = Search {
            file,
            removed: before..old.len() - after,
            item: item(own_heading.unwrap_or(&hunk.heading)),
            telling: old.iter().map(|it| it.trim()).filter(|it| is_telling(it)).collect(),
            old: &old,
            expected: stated.saturating_add_signed(shift),
        };
        let at = match shift == 0 && search.is_whole(stated) && has_its_heading(hunk, file) {
            true => stated,
            false => {
                search.place().map_err(|it| format!("the hunk for line {} {it}", hunk.line))?
            }
        };
        changes.push((at..at + search.removed.len(), new[before..new.len() - after].to_vec()));
        shift = at.wrapping_sub(stated) as isize;
    }
    changes.sort_by_key(|(lines, _)| lines.start);
    if let Some(pair) = changes.windows(2).find(|it| it[0].0.end > it[1].0.start) {
        return Err(format!("two hunks change line {}", pair[1].0.start + 1));
    }
    for (lines, added) in changes.into_iter().rev() {
        file.splice(lines, added.into_iter().map(String::from));
    }
    Ok(())
}

/// Whether git may have given the hunk its heading in this very file. Its rule is a setting, but any
/// rule would have preferred a nearer item of the same kind.
fn has_its_heading(hunk: &Hunk<'_>, file: &[String]) -> bool {
    let kind = |line| item(line).filter(|words| words.len() == 2).map(|words| words[0]);
    let above = &file[..file.len().min(hunk.line.saturating_sub(1))];
    let is_nearest = |start: usize| {
        let others = above[start + 1..].iter().filter(|it| opens_item(it, indent(&above[start])));
        let mut kinds = others.filter(|it| !it.contains(';')).filter_map(|it| kind(it.as_str()));
        !kinds.any(|it| Some(it) == kind(hunk.heading))
    };
    hunk.heading.is_empty()
        || above.iter().rposition(|it| is_heading(it, hunk)).is_some_and(is_nearest)
}

/// Git cuts a long heading short.
fn is_heading(line: &str, hunk: &Hunk<'_>) -> bool {
    !hunk.heading.is_empty() && line.trim_start().starts_with(hunk.heading)
}

/// A place is the index of the first line that the hunk would change.
struct Search<'a> {
    file: &'a [String],
    /// The lines that the hunk was made from, and which of them lie between its context.
    old: &'a [&'a str],
    removed: Range<usize>,
    telling: BTreeSet<&'a str>,
    item: Option<Vec<&'a str>>,
    expected: usize,
}

impl Search<'_> {
    fn place(&self) -> Result<usize, String> {
        let needed = self.removed.start.saturating_sub(1)..self.old.len().min(self.removed.end + 1);
        let fits = |at: &usize| needed.clone().all(|index| self.has(*at, index));
        let rank = |at: usize| (self.is_in_item(at), self.agreeing(at).count());
        let mut places = Vec::from_iter((0..=self.file.len()).filter(fits));
        places.sort_by_key(|&at| (Reverse(rank(at)), at.abs_diff(self.expected)));
        let &at = places.first().ok_or("fits nowhere")?;

        let is_whole = self.is_whole(at);
        let is_item_left = || self.file.iter().any(|line| item(line) == self.item);
        if !self.is_in_item(at) && (!is_whole || is_item_left()) {
            let item = self.item.as_deref().unwrap_or_default().join(" ");
            return Err(format!("fits at line {}, but that is not in `{item}`", at + 1));
        }
        if is_whole && at == self.expected {
            return Ok(at);
        }
        let twin = places.get(1).copied().filter(|other| rank(*other) == rank(at));
        match twin.or_else(|| self.rival(at)) {
            Some(other) => {
                Err(format!("fits at line {}, but may be meant for line {}", at + 1, other + 1))
            }
            None => Ok(at),
        }
    }

    /// Whether the file has this one of the old lines, if the hunk is put `at` a place.
    fn has(&self, at: usize, index: usize) -> bool {
        let line = (at + index).checked_sub(self.removed.start).and_then(|it| self.file.get(it));
        line.is_some_and(|line| line == self.old[index])
    }

    fn is_whole(&self, at: usize) -> bool {
        at <= self.file.len() && self.agreeing(at).count() == self.old.len()
    }

    fn agreeing(&self, at: usize) -> impl Iterator<Item = usize> {
        let indices = (0..self.old.len()).filter(move |index| self.has(at, *index));
        indices.map(move |index| at + index - self.removed.start)
    }

    /// Other lines that hold most of the old ones, and have a claim as good as the place `at`.
    fn rival(&self, at: usize) -> Option<usize> {
        let is_old = |line: &usize| self.telling.contains(self.file[*line].trim());
        let likeness = |lines: &[usize]| {
            BTreeSet::from_iter(lines.iter().map(|line| self.file[*line].trim())).len()
        };
        let own = Vec::from_iter(self.agreeing(at).filter(is_old));
        let others = (0..self.file.len()).filter(|it| is_old(it) && !own.contains(it));
        let (above, below): (Vec<_>, Vec<_>) = others.partition(|line| *line < at);
        let mut rests = [&above, &below].into_iter().flat_map(|it| (0..it.len()).map(|n| &it[n..]));
        rests.find_map(|rest| {
            let end = rest[0] + self.old.len() + INSERTED_MAX;
            let lines = &rest[..rest.partition_point(|line| *line < end)];
            let other = lines[lines.len() / 2];
            let is_nearer = other.abs_diff(self.expected) < at.abs_diff(self.expected);
            let is_rival = 2 * likeness(lines) > self.telling.len()
                && (is_nearer || likeness(lines) >= likeness(&own))
                && (self.is_in_item(other) || !self.is_in_item(at));
            is_rival.then_some(other)
        })
    }

    /// Whether the item that the hunk names, if any, begins above a place, and no other has since.
    fn is_in_item(&self, at: usize) -> bool {
        let is_open = |start: usize| {
            !self.file[start + 1..at].iter().any(|it| opens_item(it, indent(&self.file[start])))
        };
        self.item.is_none()
            || self.file[..at].iter().rposition(|line| item(line) == self.item).is_some_and(is_open)
    }
}

/// Git's rule for the heading of a hunk, but for the middle of a Rust signature, and with an indent of
/// up to `depth`.
fn opens_item(line: &str, depth: usize) -> bool {
    let text = line.trim_start();
    indent(line) <= depth
        && text.starts_with(|it: char| it.is_alphabetic() || it == '_')
        && !text.starts_with("where")
}

fn indent(line: &str) -> usize {
    line.len() - line.trim_start().len()
}

/// The words that name the block which a line begins, such as `fn save`, whatever its visibility and
/// parameters.
fn item(line: &str) -> Option<Vec<&str>> {
    let restricted = line.trim_start().strip_prefix("pub(").and_then(|it| it.split_once(')'));
    let line = restricted.map_or(line, |(_, rest)| rest);
    let (head, _) = line.split_once(['(', '{']).filter(|_| !line.ends_with([';', '}']))?;
    let words = Vec::from_iter(head.split_whitespace());
    (!words.contains(&"use")).then(|| words[words.len().saturating_sub(2)..].to_vec())
}

/// Brackets and empty lines are everywhere.
fn is_telling(line: &str) -> bool {
    line.contains(char::is_alphanumeric)
}

#[cfg(test)]
mod tests {
    /// Takes `sync` out of a file whose lines are separated by bars.
    fn patched(heading: &str, file: &str) -> Result<String, String> {
        let patch = format!(
            "--- a/f\n+++ b/f\n@@ -2,7 +2,6 @@ {heading}\n  a\n  b\n  c\n- sync\n  d\n  e\n  f\n"
        );
        applied(&patch, file)
    }

    fn applied(patch: &str, file: &str) -> Result<String, String> {
        let mut lines = file.split('|').map(String::from).collect();
        super::apply(&super::super::parse::edits(patch)?[0].hunks, &mut lines)?;
        Ok(lines.join("|"))
    }

    const BODY: &str = " a| b| c| sync| d| e| f|}";

    #[test]
    fn a_hunk_follows_its_function() {
        let twins = format!("fn export() {{|{BODY}|pub(crate) fn save(x: u8) {{|{BODY}");
        let kept =
            format!("fn export() {{|{BODY}|pub(crate) fn save(x: u8) {{| a| b| c| d| e| f|}}");
        assert_eq!(patched("fn save() {", &twins), Ok(kept));
        for file in [&format!("||fn renamed() {{|{BODY}"), "fn save() {| a| b| x| c| sync| d| f|}"]
        {
            assert_eq!(patched("fn save() {", file), Ok(file.replace(" sync|", "")));
        }
    }

    #[test]
    fn a_diff_fits_the_file_that_it_was_made_from_even_if_that_has_moved_down() {
        for (hunks, old, new) in [
            (
                "@@ -1,2 +1,4 @@| fn save() {|+}|+fn inner() {|  a|@@ -4,3 +6,2 @@ fn save() {|  c|- d| }",
                "fn save() {| a| b| c| d|}",
                "fn save() {|}|fn inner() {| a| b| c|}",
            ),
            (
                "@@ -3,4 +3,3 @@ fn len() {|  }|  fn push() {|-  a|  }",
                "impl Log {| fn len() {| }| fn push() {|  a| }|}",
                "impl Log {| fn len() {| }| fn push() {| }|}",
            ),
        ] {
            let patch = format!("--- a/f|+++ b/f|{hunks}").replace('|', "\n");
            for top in ["", "// New.|"] {
                assert_eq!(applied(&patch, &format!("{top}{old}")), Ok(format!("{top}{new}")));
            }
        }
    }

    /// With `diff=rust`, a constant is no heading.
    #[test]
    fn a_diff_fits_its_own_file_whatever_git_takes_for_a_heading() {
        let patch = "--- a/f\n+++ b/f\n@@ -4,3 +4,2 @@ fn save() {\n  a\n- b\n ];\n";
        let file = "fn save() {|}|const ALL: &[u8] = &[| a| b|];";
        assert_eq!(applied(patch, file), Ok(file.replace(" b|", "")));
    }

    #[test]
    fn a_hunk_whose_lines_are_edited_or_gone_takes_no_others() {
        let edited = BODY.replace("sync", "// Why.| sync");
        for (heading, file) in [
            ("fn save() {", "fn export() {| x| c| sync| d| y|}".into()),
            ("fn save() {", format!("fn save() {{| other|}}|fn export() {{|{BODY}")),
            ("", format!("fn save() {{|{edited}|fn export() {{|{BODY}")),
            ("", format!("|||||||||fn export() {{|{BODY}|fn save() {{|{BODY}")),
        ] {
            assert!(patched(heading, &file).is_err(), "{file}");
        }
    }
}
