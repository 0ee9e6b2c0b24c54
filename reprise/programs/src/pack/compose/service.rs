//! One service of a compose file, as a table of a description.

use super::volumes::{Source, UNLIMITED, Volume};
use super::{EXTENSION, Fields, Project, env_file, fields, items, text, texts};
use crate::pack::file::Group;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// These concern only the world outside the system, or grant what the simulator reports if it is used.
/// Whatever `restart` says, a node that a fault has killed must be started again.
const WITHOUT_EFFECT: [&str; 16] = [
    "annotations",
    "attach",
    "build",
    "cap_add",
    "expose",
    "init",
    "labels",
    "logging",
    "platform",
    "ports",
    "privileged",
    "pull_policy",
    "restart",
    "security_opt",
    "stdin_open",
    "tty",
];
const ALIKE: &str = "all machines are alike";
const LIMITS: [&str; 11] = [
    "cap_drop",
    "cpu_shares",
    "cpus",
    "cpuset",
    "mem_limit",
    "mem_reservation",
    "memswap_limit",
    "pids_limit",
    "read_only",
    "shm_size",
    "ulimits",
];

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Node,
    Client,
    Finally,
}

pub struct Service<'a, 'b> {
    name: &'a str,
    project: &'a mut Project<'b>,
    /// With the keys of a `[[node]]`.
    table: Fields,
    entrypoint: Option<Vec<String>>,
    command: Vec<String>,
    environment: BTreeMap<String, String>,
    volumes: Vec<Volume>,
    aliases: Vec<String>,
}

impl Service<'_, '_> {
    /// Gives nothing for a service that is switched off, or whose problems it has told the project.
    pub fn read(name: &str, given: &Value, project: &mut Project<'_>) -> Option<(Kind, Group)> {
        let place = format!("services.{name}");
        let active = project.variables.get("COMPOSE_PROFILES").unwrap_or_default();
        let profiles = items(&given["profiles"]);
        if !profiles.is_empty() && !profiles.iter().any(|it| active.split(',').any(|on| it == on)) {
            project
                .note(&place, "it is left out, since COMPOSE_PROFILES names none of its profiles");
            return None;
        }
        let (table, entrypoint, command, environment, volumes) = Default::default();
        let aliases = vec![name.into()];
        let mut service =
            Service { name, project, table, entrypoint, command, environment, volumes, aliases };
        if given["image"].is_null() {
            service.project.problems.push(format!(
                "{place} needs an `image`; build one, name it there, and save it in images/"
            ));
        }
        for (key, value) in given.as_object().into_iter().flatten().filter(|(_, it)| !it.is_null())
        {
            let place = format!("{place}.{key}");
            if let Err(problem) = service.take(key, value, &place) {
                service.project.problems.push(format!("{place}: {problem}"));
            }
        }
        let finished = service.finish(&given[EXTENSION]);
        finished
            .map_err(|problem| project.problems.push(format!("{place}.{EXTENSION}: {problem}")))
            .ok()
    }

    fn set(&mut self, key: &str, value: impl Into<Value>) {
        self.table.insert(key.into(), value.into());
    }

    fn take(&mut self, key: &str, value: &Value, place: &str) -> Result<(), String> {
        match key {
            "image" => {
                self.set("image", self.project.archive_with(&text(value)?)?);
                self.set("tag", text(value)?);
            }
            "entrypoint" => self.entrypoint = Some(words(value)?),
            "command" => self.command = words(value)?,
            "working_dir" => self.set("directory", text(value)?),
            "hostname" | "stop_signal" | "user" => self.set(key, text(value)?),
            "container_name" => self.aliases.push(text(value)?),
            "environment" => {
                for (name, value) in self.stated_environment(value)? {
                    self.environment.remove(&name);
                    self.environment.extend(value.map(|value| (name, value)));
                }
            }
            "env_file" => self.take_files_of_variables(value)?,
            "networks" => self.take_networks(value, place)?,
            "volumes" => {
                for given in items(value) {
                    self.volumes.push(Volume::read(given, place, self.project)?);
                }
            }
            "configs" | "secrets" => {
                items(value).iter().try_for_each(|it| self.take_file(key, it))?
            }
            "scale" => self.set("count", count(value)?),
            "deploy" => {
                for (key, value) in fields(value)? {
                    match key.as_str() {
                        "replicas" => self.set("count", count(&value)?),
                        _ => self.project.do_without(&format!("{place}.{key}"), ALIKE),
                    }
                }
            }
            "tmpfs" => {
                for given in texts(value)? {
                    if given.contains("size=") {
                        self.project.do_without(place, UNLIMITED);
                    }
                    self.volumes.push(Volume::tmpfs(&given)?);
                }
            }
            "depends_on" | "healthcheck" if self.project.ignored.iter().any(|it| it == place) => {}
            "depends_on" => self.take_dependencies(value, place),
            // A client may end before its first check, and nothing needs it to be healthy.
            "healthcheck" if self.is_client() && !self.is_awaited("service_healthy") => {}
            "healthcheck" => self.set("ready_check", health_check(value)?),
            "stop_grace_period" => {
                self.project.do_without(place, "SIGKILL follows after `kill_after`")
            }
            "read_only" if value == false => {}
            "links" if texts(value)?.iter().all(|it| !it.contains(':')) => {}
            _ if LIMITS.contains(&key) => self.project.do_without(place, ALIKE),
            _ if WITHOUT_EFFECT.contains(&key) || key.starts_with("x-") => {}
            _ => self.project.refuse(place, "the simulator has nothing like it"),
        }
        Ok(())
    }

    /// Docker promises nothing about a service that has only been started, so none waits for that.
    fn take_dependencies(&mut self, given: &Value, place: &str) {
        let mut after = Vec::new();
        for (name, dependency) in given.as_object().into_iter().flatten() {
            let other = &self.project.top["services"][name];
            let is_ignored = self.project.ignored.contains(&format!("services.{name}.healthcheck"));
            let can_tell = !is_ignored
                && health_check(&other["healthcheck"]).is_ok_and(|it| !it.is_empty())
                || ["ready", "ready_check"].iter().any(|key| !other[EXTENSION][key].is_null());
            match dependency["condition"].as_str() {
                _ if dependency["required"] == false => self
                    .project
                    .do_without(place, "nothing waits for a service that is not required"),
                Some("service_healthy") if !can_tell => self.project.do_without(
                    place,
                    &format!("give {name} a healthcheck in this file, or x-reprise.ready"),
                ),
                Some("service_healthy" | "service_completed_successfully") => {
                    after.push(name.clone())
                }
                _ => {}
            }
        }
        self.set("after", after);
    }

    /// A variable with no value is to be unset.
    fn stated_environment(
        &self,
        given: &Value,
    ) -> Result<BTreeMap<String, Option<String>>, String> {
        let of_line = |line: String| match line.split_once('=') {
            Some((name, value)) => (name.into(), value.into()),
            None => (line, Value::Null),
        };
        let pairs = if given.is_array() {
            texts(given)?.into_iter().map(of_line).collect()
        } else {
            fields(given)?
        };
        let with_value = |(name, value): (String, Value)| match value {
            Value::Null => Ok((name.clone(), self.project.variables.get(&name).map(String::from))),
            value => Ok((name, Some(text(&value)?))),
        };
        pairs.into_iter().map(with_value).collect()
    }

    /// Keys are read in order of name, so `environment` comes later, wins, and reports its own errors.
    fn take_files_of_variables(&mut self, files: &Value) -> Result<(), String> {
        let stated =
            self.stated_environment(&self.project.top["services"][self.name]["environment"]);
        let stated =
            Vec::from_iter(stated.into_iter().flatten().filter_map(|(name, it)| Some((name, it?))));
        for given in items(files) {
            let path = self.project.base.join(text(given.get("path").unwrap_or(given))?);
            if path.exists() || given["required"] != false {
                self.environment.extend(stated.clone());
                let known = self.project.variables.within_file(&self.environment);
                self.environment.extend(env_file::read(&path, &known, given["format"] == "raw")?);
            }
        }
        Ok(())
    }

    fn take_networks(&mut self, given: &Value, place: &str) -> Result<(), String> {
        if self
            .project
            .top
            .get("networks")
            .and_then(Value::as_object)
            .is_some_and(|it| it.len() > 1)
        {
            self.project.do_without(place, "all machines are on one network");
        }
        for (network, settings) in given.as_object().into_iter().flatten() {
            for (key, value) in fields(settings)? {
                match key.as_str() {
                    "aliases" => self.aliases.extend(texts(&value)?),
                    _ => self.project.refuse(
                        &format!("{place}.{network}.{key}"),
                        "machines get the addresses from 10.0.0.1 on",
                    ),
                }
            }
        }
        Ok(())
    }

    /// Gives the table its volumes, once it is known how many replicas there are.
    fn set_volumes(&mut self, has_replicas: bool) {
        let (mut mounts, [mut plain, mut tmpfs, mut read_only]) =
            (Fields::new(), [vec![], vec![], vec![]]);
        for volume in &self.volumes {
            volume.check_is_unshared(self.name, has_replicas, self.project);
            let target = volume.target.clone();
            read_only.extend(volume.is_read_only.then(|| target.clone()));
            match &volume.source {
                Source::Bound(path) if self.project.base.join(path).exists() => {
                    mounts.insert(target, path.to_string_lossy().into());
                }
                Source::Bound(path) => {
                    let reason = format!(
                        "{} does not exist, so {target} is an ordinary directory",
                        path.display()
                    );
                    self.project.note(&format!("services.{}.volumes", self.name), &reason);
                    plain.push(target);
                }
                _ if volume.is_tmpfs => tmpfs.push(target),
                _ => plain.push(target),
            }
        }
        self.project.mounted.extend(self.volumes.drain(..).map(|it| (self.name.into(), it)));
        self.set("mounts", mounts);
        self.set("volumes", plain);
        self.set("tmpfs", tmpfs);
        self.set("read_only", read_only);
    }

    /// `section` is `configs` or `secrets`.
    fn take_file(&mut self, section: &str, given: &Value) -> Result<(), String> {
        let name = text(given.get("source").unwrap_or(given))?;
        let file = self.project.top.get(section).and_then(|it| it[&name]["file"].as_str());
        let file = file.ok_or(format!("give {section}.{name} a `file`"))?;
        let directory =
            std::path::Path::new(if section == "secrets" { "/run/secrets" } else { "/" });
        let target = directory.join(given.get("target").map_or(Ok(name), text)?);
        if !self.project.base.join(file).exists() {
            return Err(format!("cannot read {file}; create it"));
        }
        let (source, target) = (Source::Bound(file.into()), target.display().to_string());
        self.volumes.push(Volume { source, target, is_read_only: true, is_tmpfs: false });
        Ok(())
    }

    /// Whether another service depends on this one, with that condition.
    fn is_awaited(&self, condition: &str) -> bool {
        let mut services =
            self.project.top["services"].as_object().into_iter().flat_map(Fields::values);
        services.any(|it| it["depends_on"][self.name]["condition"] == condition)
    }

    fn is_client(&self) -> bool {
        let kind = &self.project.top["services"][self.name][EXTENSION]["kind"];
        kind.as_str().map_or(self.is_awaited("service_completed_successfully"), |it| it != "node")
    }

    fn finish(mut self, extension: &Value) -> Result<(Kind, Group), String> {
        let mut words = std::mem::take(&mut self.command);
        if let Some(entrypoint) = self.entrypoint.take() {
            words.splice(..0, entrypoint);
            self.set("program", (!words.is_empty()).then(|| words.remove(0)));
        }
        let has_replicas = self.table.get("count").and_then(Value::as_u64) > Some(1);
        self.set_volumes(has_replicas);
        // Replicas keep the names that tell them apart.
        if !has_replicas {
            self.table.entry("hostname").or_insert(self.name.into());
        }
        let mut kind = Kind::Node;
        if self.is_awaited("service_completed_successfully") {
            kind = Kind::Client;
            self.set("sets_up", true);
            self.set("may_fail", true);
        }
        let Service { mut table, environment, aliases, .. } = self;
        let gathered = json!({ "args": words, "env": environment, "aliases": aliases });
        table.extend(fields(&gathered)?.into_iter().chain(fields(extension)?));
        let read = || {
            let may_be_client = !table.contains_key("kind");
            let kind = table.remove("kind").map_or(Ok(kind), serde_json::from_value)?;
            serde_json::Result::Ok((
                kind,
                Group { may_be_client, ..serde_json::from_value(table.into())? },
            ))
        };
        read().map_err(|error| error.to_string())
    }
}

/// A command as a list, or as a shell would split it.
fn words(given: &Value) -> Result<Vec<String>, String> {
    match given {
        Value::String(line) => shlex::split(line).ok_or("a quote is never closed; close it".into()),
        list => texts(list),
    }
}

/// The words of its command, or none if it is turned off.
fn health_check(given: &Value) -> Result<Vec<String>, String> {
    let in_shell = |line: &str| ["/bin/sh", "-c", line].map(String::from).to_vec();
    match &given["test"] {
        test if test.is_null() || given["disable"] == true => Ok(Vec::new()),
        Value::String(line) => Ok(in_shell(line)),
        list => match texts(list)?.split_first() {
            Some((form, words)) if form == "CMD" => Ok(words.to_vec()),
            Some((form, words)) if form == "CMD-SHELL" => Ok(in_shell(&words.join(" "))),
            Some((form, _)) if form == "NONE" => Ok(Vec::new()),
            _ => Err("start its `test` with CMD, CMD-SHELL or NONE".into()),
        },
    }
}

fn count(given: &Value) -> Result<u8, String> {
    text(given)?.parse().or(Err(format!("write a small whole number, and not {given}")))
}
