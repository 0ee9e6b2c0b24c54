//! `include` and `extends`, by which a compose file takes services or their keys from elsewhere.

use super::variables::Variables;
use crate::pack::deployment::{Fields, fields, items, parse, text};
use serde_json::Value;
use std::path::Path;

/// A longer chain is taken for a circle.
const DEPTH_MAX: usize = 16;
const SECTIONS: [&str; 5] = ["configs", "networks", "secrets", "services", "volumes"];
/// Lists that replace the inherited one. Any other is added to it.
const REPLACED: [&str; 3] = ["command", "entrypoint", "test"];

/// Leaves a document that has neither key.
pub fn resolve(document: &mut Value, base: &Path, variables: &Variables) -> Result<(), String> {
    Reader { variables, depth: 0 }.resolve(document, base)
}

#[derive(Clone, Copy)]
struct Reader<'a> {
    variables: &'a Variables,
    depth: usize,
}

impl Reader<'_> {
    fn deeper(self) -> Result<Self, String> {
        let is_circle = self.depth == DEPTH_MAX;
        if is_circle {
            Err("it leads in a circle".into())
        } else {
            Ok(Reader { depth: self.depth + 1, ..self })
        }
    }

    fn resolve(self, document: &mut Value, base: &Path) -> Result<(), String> {
        for name in fields(&document["services"]).unwrap_or_default().keys() {
            let service = self.extended(document, name, base);
            document["services"][name] =
                service.map_err(|problem| format!("services.{name}.extends: {problem}"))?;
        }
        let included = document.as_object_mut().and_then(|top| top.remove("include"));
        for given in items(&included.unwrap_or_default()) {
            self.include(given, document, base).map_err(|problem| format!("include: {problem}"))?;
        }
        Ok(())
    }

    fn include(self, given: &Value, document: &mut Value, base: &Path) -> Result<(), String> {
        if given.as_object().is_some_and(|keys| keys.len() > 1) {
            return Err("give each only a `path`".into());
        }
        let path = base.join(text(given.get("path").unwrap_or(given))?);
        let mut other = self.load(&path)?;
        self.deeper()?.resolve(&mut other, path.parent().unwrap_or(base))?;
        for section in SECTIONS {
            for (name, value) in fields(&other[section])? {
                if document[section].get(&name).is_some_and(|own| *own != value) {
                    return Err(format!("{} has {section}.{name} too; rename one", path.display()));
                }
                fields(&document[section])?;
                document[section][name] = value;
            }
        }
        Ok(())
    }

    fn extended(self, document: &Value, name: &str, base: &Path) -> Result<Value, String> {
        let own = document["services"].get(name).ok_or(format!("there is no service {name}"))?;
        let Some(given) = own.get("extends") else { return Ok(own.clone()) };
        let parent = text(given.get("service").unwrap_or(given))?;
        let mut merged = match given.get("file") {
            None => self.deeper()?.extended(document, &parent, base)?,
            Some(file) => {
                let path = base.join(text(file)?);
                self.deeper()?.extended(
                    &self.load(&path)?,
                    &parent,
                    path.parent().unwrap_or(base),
                )?
            }
        };
        let mut own = fields(own)?;
        own.remove("extends");
        merge("", &mut merged, own.into());
        Ok(merged)
    }

    /// Another file, with its paths made absolute, since they start from its own folder.
    fn load(self, path: &Path) -> Result<Value, String> {
        let in_file = |problem: String| format!("{}: {problem}", path.display());
        let text = std::fs::read_to_string(path).map_err(|error| in_file(error.to_string()))?;
        let mut document = parse(&text).and_then(super::only_document).map_err(in_file)?;
        self.variables.fill_all(&mut document, "").map_err(in_file)?;
        let folder = path.parent().expect("a file is in a folder");
        for section in ["configs", "secrets", "services"] {
            let all = document.get_mut(section).and_then(Value::as_object_mut);
            for entry in all.into_iter().flat_map(Fields::values_mut) {
                for (key, start) in [("file", ""), ("env_file", ""), ("volumes", ".")] {
                    entry.get_mut(key).into_iter().for_each(|paths| anchor(paths, start, folder));
                }
            }
        }
        Ok(document)
    }
}

/// Puts a folder before each of some paths that starts so.
fn anchor(paths: &mut Value, start: &str, folder: &Path) {
    match paths {
        Value::String(path) if path.starts_with(start) => {
            *path = folder.join(&*path).display().to_string()
        }
        Value::Array(all) => all.iter_mut().for_each(|path| anchor(path, start, folder)),
        Value::Object(keys) => {
            let given =
                keys.iter_mut().filter(|(key, _)| ["path", "source"].contains(&key.as_str()));
            given.for_each(|(_, path)| anchor(path, start, folder));
        }
        _ => {}
    }
}

/// A list of `NAME=VALUE` or of names, as the fields that it stands for.
pub fn as_fields(given: &Value) -> Result<Fields, String> {
    let Value::Array(lines) = given else { return fields(given) };
    let of_line = |line: String| match line.split_once('=') {
        Some((name, value)) => (name.into(), value.into()),
        None => (line, Value::Null),
    };
    lines.iter().map(|line| text(line).map(of_line)).collect()
}

fn merge(key: &str, below: &mut Value, mut above: Value) {
    if ["annotations", "depends_on", "environment", "labels", "networks", "sysctls"].contains(&key)
    {
        for side in [&mut *below, &mut above] {
            *side = as_fields(side).map_or(side.clone(), Value::from);
        }
    }
    match (below, above) {
        (Value::Object(below), Value::Object(above)) => {
            for (key, value) in above {
                merge(&key, below.entry(&key).or_insert(Value::Null), value);
            }
        }
        (Value::Array(below), Value::Array(above)) if !REPLACED.contains(&key) => {
            below.extend(above)
        }
        (below, above) => *below = above,
    }
}
