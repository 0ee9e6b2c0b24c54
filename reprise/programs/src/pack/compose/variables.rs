//! Compose's `${VARIABLE}`s.

use super::env_file;
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::Path;

pub struct Variables {
    values: BTreeMap<String, String>,
    /// A file of variables may have lines that no service uses, so there an unset one is no error.
    is_within_file: bool,
}

impl<Text: Into<String>, Pairs: IntoIterator<Item = (Text, Text)>> From<Pairs> for Variables {
    fn from(pairs: Pairs) -> Variables {
        let values = pairs.into_iter().map(|(name, value)| (name.into(), value.into()));
        Variables { values: values.collect(), is_within_file: false }
    }
}

impl Variables {
    /// Those of this process, and of `.env` in a directory. A project with no name has the directory's.
    pub fn of(directory: &Path, name: Option<&str>) -> Result<Variables, String> {
        let own = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let (own, file) = (Variables::from(own), directory.join(".env"));
        let of_file =
            if file.is_file() { env_file::read(&file, &own, false)? } else { BTreeMap::new() };
        let mut all = Variables::from(of_file.into_iter().chain(own.values));
        let mut folder = directory.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        folder.retain(|it| it.is_ascii_alphanumeric() || "-_".contains(it));
        let name = all.fill(name.unwrap_or(folder.trim_start_matches(['-', '_'])))?;
        all.values.entry("COMPOSE_PROJECT_NAME".into()).or_insert(name);
        Ok(all)
    }

    /// Those that a line in a file of variables sees: these, or else the `earlier` ones.
    pub fn within_file(&self, earlier: &BTreeMap<String, String>) -> Variables {
        Variables { is_within_file: true, ..earlier.iter().chain(&self.values).into() }
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    /// Fills them into every text of a document. `place` leads to the value, for errors.
    pub fn fill_all(&self, value: &mut Value, place: &str) -> Result<(), String> {
        match value {
            Value::String(text) => {
                *text = self
                    .fill(text)
                    .map_err(|problem| format!("{}: {problem}", place.trim_start_matches('.')))?;
                Ok(())
            }
            Value::Array(items) => items.iter_mut().try_for_each(|it| self.fill_all(it, place)),
            Value::Object(fields) => fields
                .iter_mut()
                .try_for_each(|(key, it)| self.fill_all(it, &format!("{place}.{key}"))),
            _ => Ok(()),
        }
    }

    pub fn fill(&self, mut text: &str) -> Result<String, String> {
        let mut filled = String::new();
        while let Some((before, after)) = text.split_once('$') {
            filled += before;
            text = if let Some(inside) = after.strip_prefix('{') {
                let end = closing_brace(inside)
                    .ok_or("a `${` is never closed; write `$$` for a dollar sign")?;
                filled += &self.evaluate(&inside[..end])?;
                &inside[end + 1..]
            } else if let (name, rest) = split_name(after)
                && !name.is_empty()
            {
                filled += &self.evaluate(name)?;
                rest
            } else {
                filled.push('$');
                after.strip_prefix('$').unwrap_or(after)
            };
        }
        Ok(filled + text)
    }

    fn evaluate(&self, expression: &str) -> Result<String, String> {
        let (name, rest) = split_name(expression);
        let value = self.get(name).filter(|it| !(it.is_empty() && rest.starts_with(':')));
        match (rest.strip_prefix(':').unwrap_or(rest).split_at_checked(1), value) {
            (None, Some(value)) if rest.is_empty() => Ok(value.into()),
            (None, None) if rest.is_empty() && self.is_within_file => {
                eprintln!(
                    "note: a file of variables uses {name}, which is not set, and so is empty"
                );
                Ok(String::new())
            }
            // Compose only warns, but a hunt of a system that is set up wrongly may pass.
            (None, None) if rest.is_empty() => Err(format!(
                "{name} is not set; set it, or write `${{{name}:-}}` if it may be empty, or `$${name}` if it is the container's"
            )),
            (Some(("-" | "?", _)), Some(value)) => Ok(value.into()),
            (Some(("-", other)), None) | (Some(("+", other)), Some(_)) => self.fill(other),
            (Some(("+", _)), None) => Ok(String::new()),
            (Some(("?", message)), None) => Err(format!("{name} must be set: {message}")),
            _ => {
                Err(format!("`${{{expression}}}` is not understood; write `$$` for a dollar sign"))
            }
        }
    }
}

fn split_name(text: &str) -> (&str, &str) {
    let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_').unwrap_or(text.len());
    text.split_at(if text.starts_with(|it: char| it.is_ascii_digit()) { 0 } else { end })
}

fn closing_brace(text: &str) -> Option<usize> {
    let mut depth = 1;
    text.bytes().position(|byte| {
        depth += i32::from(byte == b'{') - i32::from(byte == b'}');
        depth == 0
    })
}

#[test]
fn variables_are_filled_in_as_compose_does() {
    let variables = Variables::from([("A", "a"), ("EMPTY", "")]);
    for (text, filled) in [
        ("$A.${A}b $$A $1 $", "a.ab $A $1 $"),
        ("${EMPTY-x} ${EMPTY:-x} ${B-${C:-$A}}", " x a"),
        ("${A:+x}${B+y}${EMPTY:+z}${EMPTY?}", "x"),
    ] {
        assert_eq!(variables.fill(text).unwrap(), filled);
    }
    for text in ["$B", "${A", "${EMPTY:?why}", "${A/a/b}", "${}"] {
        assert!(variables.fill(text).is_err(), "{text}");
    }
}
