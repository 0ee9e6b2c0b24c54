//! What a service has mounted, in each of the ways in which a compose file can say so.

use super::Project;
use crate::pack::deployment::{fields, text};
use crate::pack::file::Group;
use crate::pack::folders::real_path;
use serde_json::Value;
use std::path::{Path, PathBuf};

#[derive(Clone, PartialEq)]
pub enum Source {
    Anonymous,
    Named(String),
    /// A file or folder of this machine.
    Bound(PathBuf),
}

impl Source {
    /// Whether some file could be reached through both.
    fn overlaps(&self, other: &Source, base: &Path) -> bool {
        let real = |path: &Path| real_path(base, path);
        match (self, other) {
            (Source::Named(one), Source::Named(other)) => one == other,
            (Source::Bound(one), Source::Bound(other)) => {
                real(one).starts_with(real(other)) || real(other).starts_with(real(one))
            }
            _ => false,
        }
    }
}

#[derive(Clone)]
pub struct Volume {
    pub source: Source,
    pub target: String,
    pub is_read_only: bool,
    pub is_tmpfs: bool,
}

pub const UNLIMITED: &str = "a tmpfs has no limit on its size";

fn has_option(options: &str, option: &str) -> bool {
    options.split(',').any(|it| it == option)
}

impl Volume {
    fn new(source: Option<&str>, target: &str, options: &str) -> Result<Volume, String> {
        let source = match source {
            _ if !target.starts_with('/') => {
                return Err(format!("write `{target}` as a path that starts with a slash"));
            }
            Some(path) if path.starts_with('~') => {
                return Err(format!("write `{path}` without `~`"));
            }
            Some(path) if path.starts_with(['.', '/']) || has_option(options, "bind") => {
                Source::Bound(path.into())
            }
            Some(name) => Source::Named(name.into()),
            None => Source::Anonymous,
        };
        let [is_read_only, is_tmpfs] = ["ro", "tmpfs"].map(|it| has_option(options, it));
        Ok(Volume { source, target: target.into(), is_read_only, is_tmpfs })
    }

    /// Reads an item of a service's `tmpfs`.
    pub fn tmpfs(given: &str) -> Result<Volume, String> {
        let (target, options) = given.split_once(':').unwrap_or((given, ""));
        Ok(Volume { is_tmpfs: true, ..Volume::new(None, target, options)? })
    }

    /// Reads an item of its `volumes`.
    pub fn read(given: &Value, place: &str, project: &mut Project<'_>) -> Result<Volume, String> {
        let mut volume = if given.is_object() {
            let kind = given["type"].as_str().unwrap_or("volume");
            if !["bind", "tmpfs", "volume"].contains(&kind) {
                project
                    .review
                    .refuse(place, &format!("the simulator has no volumes of type {kind}"));
            }
            let source = given.get("source").map(text).transpose()?;
            let is_read_only = text(&given["read_only"]).is_ok_and(|it| it == "true");
            Volume {
                is_read_only,
                ..Volume::new(source.as_deref(), &text(&given["target"])?, kind)?
            }
        } else {
            match Vec::from_iter(text(given)?.split(':'))[..] {
                [target] => Volume::new(None, target, "")?,
                [source, target] => Volume::new(Some(source), target, "")?,
                [source, target, options] => Volume::new(Some(source), target, options)?,
                _ => return Err(format!("write {given} as SOURCE:TARGET")),
            }
        };
        let options = given.as_str().and_then(|it| it.split(':').nth(2)).unwrap_or_default();
        if has_option(options, "nocopy") || given["volume"]["nocopy"] == true {
            project.review.do_without(place, "a volume starts with what the image has there");
        }
        if !given["volume"]["subpath"].is_null() {
            project.review.do_without(place, "the whole volume is mounted, whatever its `subpath`");
        }
        if !given["tmpfs"]["size"].is_null() {
            project.review.do_without(place, UNLIMITED);
        }
        if let Source::Named(name) = volume.source.clone() {
            volume.take_declaration(&name, project)?;
        }
        Ok(volume)
    }

    /// Reads what the top of the file says of a named volume.
    fn take_declaration(&mut self, name: &str, project: &mut Project<'_>) -> Result<(), String> {
        let declared = project.top.get("volumes").map_or(&Value::Null, |it| &it[name]);
        let option = |key| declared["driver_opts"][key].as_str().unwrap_or_default();
        self.is_read_only |= has_option(option("o"), "ro");
        if has_option(option("o"), "bind") {
            self.source = Source::Bound(option("device").into());
        } else if option("type") == "tmpfs" {
            self.is_tmpfs = true;
        } else if !fields(&declared["driver_opts"])?.is_empty()
            || declared.get("driver").is_some_and(|it| it != "local")
            || declared.get("external").is_some_and(|it| it != false)
        {
            project.review.do_without(
                &format!("volumes.{name}"),
                "it is a new directory on the machine's own disk",
            );
        }
        Ok(())
    }
}

/// Names the volumes of a service through which it might talk to another, or its replicas to each other.
pub fn share(service: &str, group: &mut Group, project: &Project<'_>) {
    for (place, (_, own)) in
        project.mounted.iter().enumerate().filter(|(_, (name, _))| name == service)
    {
        let others = project
            .mounted
            .iter()
            .enumerate()
            .filter(|(other, _)| *other != place || group.count > 1);
        let mut overlapping =
            others.filter(|(_, (_, other))| other.source.overlaps(&own.source, project.base));
        let is_shared =
            overlapping.any(|(_, (_, other))| !(other.is_read_only && own.is_read_only));
        let source = match &own.source {
            Source::Named(name) if is_shared => name.clone(),
            Source::Bound(path) if is_shared => project.base.join(path).display().to_string(),
            _ => continue,
        };
        group.tmpfs.retain(|target| *target != own.target);
        group.shared.entry(own.target.clone()).or_insert(source);
    }
}
