//! Reading a compose file as a description. Each service becomes a machine, and `x-reprise` fields
//! say what compose cannot. Whatever cannot be honoured is named, in an error or as
//! [unused input](crate::unused).

mod env_file;
mod service;
mod variables;
mod volumes;

use super::PackError;
use super::file::SystemFile;
use super::oci::Archive;
use crate::unused::UnusedInput;
use serde_json::{Map, Value};
use service::{Kind, Service};
use std::path::{Path, PathBuf};
use variables::Variables;
use volumes::Volume;

const EXTENSION: &str = "x-reprise";
const ARCHIVE_ENDINGS: [&str; 4] = [".tar", ".tar.gz", ".tar.zst", ".tgz"];

type Fields = Map<String, Value>;

/// What the services share.
struct Project<'a> {
    base: &'a Path,
    top: &'a Fields,
    variables: Variables,
    archives: Vec<(PathBuf, Result<Archive, PackError>)>,
    /// The places of what the user knows that the simulation does without.
    ignored: Vec<String>,
    /// The volumes so far, each with its service.
    mounted: Vec<(String, Volume)>,
    problems: Vec<String>,
    unused: Vec<UnusedInput>,
}

impl Project<'_> {
    /// For what changes how the system works.
    fn refuse(&mut self, place: &str, reason: &str) {
        if !self.ignored.iter().any(|it| it == place) {
            self.problems.push(format!(
                "{place} cannot be honoured: {reason}. Remove it, or list \"{place}\" in {EXTENSION}.ignore to do without"
            ));
        }
    }

    /// For what a hunt can do without, although it then cannot pass.
    fn do_without(&mut self, place: &str, reason: &str) {
        if !self.ignored.iter().any(|it| it == place) {
            self.unused.push(UnusedInput::new(place, reason));
        }
    }

    /// For what Docker does too, although the user may not expect it.
    fn note(&self, place: &str, remark: &str) {
        if !self.ignored.iter().any(|it| it == place) {
            eprintln!("note: {place}: {remark}");
        }
    }

    fn archive_with(&self, image: &str) -> Result<String, String> {
        let holds_it =
            |(_, it): &&(_, Result<Archive, _>)| it.as_ref().is_ok_and(|it| it.has(image));
        let describe = |(path, archive): &(PathBuf, Result<Archive, PackError>)| match archive {
            Ok(archive) => format!("\n    {} has: {}", path.display(), archive.names().join(", ")),
            Err(error) => format!("\n    {error}"),
        };
        match Vec::from_iter(self.archives.iter().filter(holds_it))[..] {
            [(path, _)] => Ok(path.display().to_string()),
            [] => Err(format!(
                "no archive beside this file, or in images/, has {image}; run `docker save -o images/NAME.tar {image}`{}",
                String::from_iter(self.archives.iter().map(describe))
            )),
            ref several => Err(format!(
                "several archives have {image}; keep only one{}",
                String::from_iter(several.iter().copied().map(describe))
            )),
        }
    }
}

pub fn is_compose_file(path: &Path) -> bool {
    path.extension()
        .is_some_and(|it| it.eq_ignore_ascii_case("yaml") || it.eq_ignore_ascii_case("yml"))
}

/// `run_build` is given the file's `build` command, which may make the archives.
pub fn read(
    text: &str,
    base: &Path,
    run_build: impl Fn(&SystemFile) -> Result<(), PackError>,
) -> Result<SystemFile, PackError> {
    let options = serde_saphyr::options! { strict_booleans: true, legacy_octal_numbers: true };
    let mut document: Value =
        serde_saphyr::from_str_with_options(text, options).map_err(PackError::invalid)?;
    let variables = Variables::of(base, document["name"].as_str()).map_err(PackError::Invalid)?;
    variables.fill_all(&mut document, "").map_err(PackError::Invalid)?;
    let Some((top, services)) = document.as_object().zip(document["services"].as_object()) else {
        return Err(PackError::invalid(
            "a compose file needs `services:`, with a service under each name",
        ));
    };

    let in_extension = |error: String| PackError::Invalid(format!("{EXTENSION}: {error}"));
    let mut own = fields(&document[EXTENSION]).map_err(in_extension)?;
    let ignored = texts(&own.remove("ignore").unwrap_or_default()).map_err(in_extension)?;
    own.entry("name").or_insert(document["name"].clone());
    let mut system: SystemFile =
        serde_json::from_value(own.into()).map_err(|it| in_extension(it.to_string()))?;
    run_build(&system)?;

    let (archives, (mounted, problems, unused)) = (archives(base), Default::default());
    let mut project =
        Project { base, top, variables, archives, ignored, mounted, problems, unused };
    const UNDERSTOOD: [&str; 7] =
        ["configs", "name", "networks", "secrets", "services", "version", "volumes"];
    for key in top.keys().filter(|it| !it.starts_with("x-") && !UNDERSTOOD.contains(&it.as_str())) {
        project.refuse(key, "reprise does not know it");
    }
    for (name, service) in services {
        let Some((kind, group)) = Service::read(name, service, &mut project) else { continue };
        // Braces in a compose file are the programs' own, unless they name a setting.
        let words =
            super::placeholders::words_in(&group).filter(|it| !system.settings.contains_key(*it));
        system.not_placeholders.extend(words.map(String::from));
        match kind {
            Kind::Node => system.node.push(group),
            Kind::Client => system.client.push(group),
            Kind::Finally => system.finally.push(group),
        }
    }
    system.unused = project.unused;
    if project.problems.is_empty() {
        Ok(system)
    } else {
        Err(PackError::Invalid(project.problems.join("\n")))
    }
}

fn archives(base: &Path) -> Vec<(PathBuf, Result<Archive, PackError>)> {
    let folders = [base.join("images"), base.into()];
    let found = folders.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|it| it.path());
    let mut paths = Vec::from_iter(found.filter(|path| {
        path.join("oci-layout").exists()
            || ARCHIVE_ENDINGS.iter().any(|it| path.to_string_lossy().ends_with(it))
    }));
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), Archive::open(&path))).collect()
}

fn fields(value: &Value) -> Result<Fields, String> {
    match value {
        Value::Null => Ok(Fields::new()),
        Value::Object(fields) => Ok(fields.clone()),
        _ => Err(format!("write it as `key: value` lines, and not as {value}")),
    }
}

fn items(value: &Value) -> &[Value] {
    match value {
        Value::Null => &[],
        Value::Array(items) => items,
        single => std::slice::from_ref(single),
    }
}

fn text(value: &Value) -> Result<String, String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Number(it) if let Some(it) = it.as_f64().filter(|_| it.is_f64()) => {
            Ok(it.to_string())
        }
        Value::Number(_) | Value::Bool(_) => Ok(value.to_string()),
        _ => Err(format!("write some text there, in quotes if need be, and not {value}")),
    }
}

fn texts(value: &Value) -> Result<Vec<String>, String> {
    items(value).iter().map(text).collect()
}
