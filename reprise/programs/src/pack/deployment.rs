//! What the readers of compose files and of Kubernetes's manifests have in common. Whatever cannot be
//! honoured is named, in an error or as [unused input](crate::unused).

use super::file::{Group, SystemFile};
use super::oci::Archive;
use super::{PackError, compose, kubernetes, placeholders};
use crate::unused::UnusedInput;
use serde::Deserialize;
use serde_json::{Map, Value};
use std::path::{Path, PathBuf};

/// The name of the fields that say what the format itself cannot.
pub const EXTENSION: &str = "x-reprise";
const ARCHIVE_ENDINGS: [&str; 4] = [".tar", ".tar.gz", ".tar.zst", ".tgz"];
/// The labels and annotations by which Antithesis is told to spare a container.
const SPARING_LABELS: [&str; 2] =
    ["com.antithesis.exclude_from_faults", "com.antithesis.exclude.faults"];

pub type Fields = Map<String, Value>;

pub fn is_yaml(path: &Path) -> bool {
    path.extension().is_some_and(|ending| {
        ending.eq_ignore_ascii_case("yaml") || ending.eq_ignore_ascii_case("yml")
    })
}

pub fn parse(text: &str) -> Result<Vec<Value>, String> {
    let options = serde_saphyr::options! { strict_booleans: true, legacy_octal_numbers: true };
    serde_saphyr::from_multiple_with_options(text, options).map_err(|error| error.to_string())
}

/// `run_build` is given the file's `build` command.
pub fn read(
    text: &str,
    base: &Path,
    run_build: impl Fn(&SystemFile) -> Result<(), PackError>,
) -> Result<SystemFile, PackError> {
    let documents = parse(text).map_err(PackError::Invalid)?;
    if documents.iter().any(|document| document.get("apiVersion").is_some()) {
        kubernetes::read(&documents, base, run_build)
    } else {
        compose::read(
            compose::only_document(documents).map_err(PackError::Invalid)?,
            base,
            run_build,
        )
    }
}

pub fn in_extension(problem: impl ToString) -> PackError {
    PackError::Invalid(format!("{EXTENSION}: {}", problem.to_string()))
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Node,
    Client,
    Finally,
}

/// A machine from the keys of a `[[node]]`, among which `kind` may overrule the one that is given.
pub fn machine(mut table: Fields, kind: Kind) -> Result<(Kind, Group), String> {
    let may_be_client = !table.contains_key("kind");
    let read = || {
        let kind = table.remove("kind").map_or(Ok(kind), serde_json::from_value)?;
        Ok((kind, Group { may_be_client, ..serde_json::from_value(table.into())? }))
    };
    read().map_err(|error: serde_json::Error| error.to_string())
}

/// Braces in these formats are the programs' own, unless they name a setting.
pub fn add_machine(system: &mut SystemFile, kind: Kind, group: Group) {
    let words = placeholders::words_in(&group).filter(|word| !system.settings.contains_key(*word));
    system.not_placeholders.extend(words.map(String::from));
    match kind {
        Kind::Node => system.node.push(group),
        Kind::Client => system.client.push(group),
        Kind::Finally => system.finally.push(group),
    }
}

/// What reading a file has met so far, and the images that it can use.
pub struct Review {
    archives: Vec<(PathBuf, Result<Archive, PackError>)>,
    /// The places of what the user knows that the simulation does without.
    ignored: Vec<String>,
    problems: Vec<String>,
    unused: Vec<UnusedInput>,
}

impl Review {
    /// Takes the file's own `x-reprise` fields, and runs their `build`, which may make the archives.
    pub fn begin(
        mut own: Fields,
        base: &Path,
        run_build: impl Fn(&SystemFile) -> Result<(), PackError>,
    ) -> Result<(Review, SystemFile), PackError> {
        let ignored = texts(&own.remove("ignore").unwrap_or_default()).map_err(in_extension)?;
        let system = serde_json::from_value(own.into()).map_err(in_extension)?;
        run_build(&system)?;
        let (archives, (problems, unused)) = (archives(base), Default::default());
        Ok((Review { archives, ignored, problems, unused }, system))
    }

    /// Fails with all the problems that have been met.
    pub fn end(self, mut system: SystemFile) -> Result<SystemFile, PackError> {
        system.unused = self.unused;
        if self.problems.is_empty() {
            Ok(system)
        } else {
            Err(PackError::Invalid(self.problems.join("\n")))
        }
    }

    pub fn ignores(&self, place: &str) -> bool {
        self.ignored.iter().any(|ignored| ignored == place)
    }

    /// Replicas have their problems in common, so each is kept once.
    pub fn complain(&mut self, problem: String) {
        if !self.problems.contains(&problem) {
            self.problems.push(problem);
        }
    }

    /// For what changes how the system works.
    pub fn refuse(&mut self, place: &str, reason: &str) {
        if !self.ignores(place) {
            self.complain(format!(
                "{place} cannot be honoured: {reason}. Remove it, or list \"{place}\" in {EXTENSION}.ignore to do without"
            ));
        }
    }

    /// For what a hunt can do without, although it then cannot pass.
    pub fn do_without(&mut self, place: &str, reason: &str) {
        if !self.ignores(place) {
            self.unused.push(UnusedInput::new(place, reason));
        }
    }

    /// For what Docker does too, although the user may not expect it.
    pub fn note(&self, place: &str, remark: &str) {
        if !self.ignores(place) {
            eprintln!("note: {place}: {remark}");
        }
    }

    /// The keys `image` and `tag` of a table.
    pub fn image(&self, given: &str) -> Result<Fields, String> {
        // An archive knows no digests, so one stands for a tag.
        let name = match given.split_once('@') {
            Some((name, _)) if name.rsplit('/').next().is_some_and(|last| last.contains(':')) => {
                name.into()
            }
            Some((name, digest)) => format!("{name}:{}", digest.replace(':', "-")),
            None => given.into(),
        };
        let retag =
            if name == given { String::new() } else { format!("docker tag {given} {name}; ") };
        let archive = self.archive_with(&name, &retag)?;
        Ok(Fields::from_iter([("image".into(), archive.into()), ("tag".into(), name.into())]))
    }

    fn archive_with(&self, image: &str, retag: &str) -> Result<String, String> {
        let holds_it = |(_, read): &&(_, Result<Archive, _>)| {
            read.as_ref().is_ok_and(|archive| archive.has(image))
        };
        let describe = |(path, archive): &(PathBuf, Result<Archive, PackError>)| match archive {
            Ok(archive) => format!("\n    {} has: {}", path.display(), archive.names().join(", ")),
            Err(error) => format!("\n    {error}"),
        };
        match Vec::from_iter(self.archives.iter().filter(holds_it))[..] {
            [(path, _)] => Ok(path.display().to_string()),
            [] => Err(format!(
                "no archive beside this file, or in images/, has {image}; run `{retag}docker save -o images/NAME.tar {image}`{}",
                String::from_iter(self.archives.iter().map(describe))
            )),
            ref several => Err(format!(
                "several archives have {image}; keep only one{}",
                String::from_iter(several.iter().copied().map(describe))
            )),
        }
    }

    /// Whether some labels or annotations ask that no fault strikes their machine.
    pub fn spares(&mut self, labels: &Fields, place: &str) -> bool {
        let Some(given) = SPARING_LABELS.iter().find_map(|&name| labels.get(name)) else {
            return false;
        };
        let kinds = Vec::from_iter(given.as_str().unwrap_or_default().split(',').map(str::trim));
        let is_all = ["network", "kill", "pause"].iter().all(|kind| kinds.contains(kind));
        if !is_all && kinds != ["all"] {
            self.do_without(place, "it is spared all faults, and not only those");
        }
        !self.ignores(place)
    }
}

fn archives(base: &Path) -> Vec<(PathBuf, Result<Archive, PackError>)> {
    let folders = [base.join("images"), base.into()];
    let found =
        folders.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|entry| entry.path());
    let mut paths = Vec::from_iter(found.filter(|path| {
        path.join("oci-layout").exists()
            || ARCHIVE_ENDINGS.iter().any(|ending| path.to_string_lossy().ends_with(ending))
    }));
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), Archive::open(&path))).collect()
}

pub fn fields(value: &Value) -> Result<Fields, String> {
    match value {
        Value::Null => Ok(Fields::new()),
        Value::Object(fields) => Ok(fields.clone()),
        _ => Err(format!("write it as `key: value` lines, and not as {value}")),
    }
}

pub fn items(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(items) => items,
        single => std::slice::from_ref(single),
    }
}

pub fn text(value: &Value) -> Result<String, String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Number(it) if let Some(it) = it.as_f64().filter(|_| it.is_f64()) => {
            Ok(it.to_string())
        }
        Value::Number(_) | Value::Bool(_) => Ok(value.to_string()),
        _ => Err(format!("write some text there, in quotes if need be, and not {value}")),
    }
}

pub fn texts(value: &Value) -> Result<Vec<String>, String> {
    items(value).iter().map(text).collect()
}
