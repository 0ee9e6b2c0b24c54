//! One service of a compose file, as a table of a description.

use super::inheritance::as_fields;
use super::volumes::{Source, UNLIMITED, Volume};
use super::{Project, env_file};
use crate::pack::deployment::{self, EXTENSION, Fields, Kind, fields, items, text, texts};
use crate::pack::file::Group;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// These concern only the world outside the system, or grant what the simulator reports if it is used.
/// No user is refused a file, so further groups change nothing.
const WITHOUT_EFFECT: &str = "attach build cap_add cgroup cgroup_parent develop expose group_add init \
    label_file logging oom_kill_disable oom_score_adj platform ports privileged profiles pull_policy \
    security_opt stdin_open tty userns_mode";
const ALIKE: &str = "all machines are alike";
const LIMITS: &str = "blkio_config cap_drop cpu_count cpu_percent cpu_period cpu_quota cpu_rt_period \
    cpu_rt_runtime cpu_shares cpus cpuset mac_address mem_limit mem_reservation mem_swappiness \
    memswap_limit pids_limit read_only shm_size storage_opt sysctls ulimits";
const NO_NAME_SERVER: &str = "names come only from /etc/hosts";

fn is_among(key: &str, keys: &str) -> bool {
    keys.split(' ').any(|known| known == key)
}

/// Whether COMPOSE_PROFILES leaves a service in.
fn is_on(service: &Value, project: &Project<'_>) -> bool {
    let mut active = project.variables.get("COMPOSE_PROFILES").unwrap_or_default().split(',');
    let profiles = items(&service["profiles"]);
    profiles.is_empty() || active.any(|on| on == "*" || profiles.iter().any(|own| own == on.trim()))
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
    hosts: Fields,
    given_files: BTreeMap<String, Vec<u8>>,
    /// Whether Docker would leave it down after a success. One that a fault has killed is started anyway.
    may_finish: bool,
}

impl Service<'_, '_> {
    /// Gives nothing for a service that is switched off, or whose problems it has told the project.
    pub fn read(name: &str, given: &Value, project: &mut Project<'_>) -> Option<(Kind, Group)> {
        let place = format!("services.{name}");
        if !is_on(given, project) {
            project
                .review
                .note(&place, "it is left out, since COMPOSE_PROFILES names none of its profiles");
            return None;
        }
        let (table, entrypoint, command, environment, volumes, hosts, given_files) =
            Default::default();
        let (aliases, may_finish) = (vec![name.into()], true);
        let mut service = Service {
            name,
            project,
            table,
            entrypoint,
            command,
            environment,
            volumes,
            aliases,
            hosts,
            given_files,
            may_finish,
        };
        if given["image"].is_null() {
            // That is what Compose calls the image that it builds.
            let own = service.project.variables.get("COMPOSE_PROJECT_NAME").unwrap_or_default();
            let taken = match given.get("build") {
                Some(_) => service.take("image", &format!("{own}-{name}").into(), &place),
                None => Err("give it an `image`, and save that in images/".into()),
            };
            taken.unwrap_or_else(|problem| {
                service.project.review.complain(format!("{place}: {problem}"))
            });
        }
        for (key, value) in given.as_object().into_iter().flatten().filter(|(_, it)| !it.is_null())
        {
            let place = format!("{place}.{key}");
            if let Err(problem) = service.take(key, value, &place) {
                service.project.review.complain(format!("{place}: {problem}"));
            }
        }
        let finished = service.finish(&given[EXTENSION]);
        finished
            .map_err(|problem| project.review.complain(format!("{place}.{EXTENSION}: {problem}")))
            .ok()
    }

    fn set(&mut self, key: &str, value: impl Into<Value>) {
        self.table.insert(key.into(), value.into());
    }

    fn take(&mut self, key: &str, value: &Value, place: &str) -> Result<(), String> {
        match key {
            "image" => self.table.extend(self.project.review.image(&text(value)?)?),
            "entrypoint" => self.entrypoint = Some(words(value)?),
            "command" => self.command = words(value)?,
            "working_dir" => self.set("directory", text(value)?),
            "hostname" | "stop_signal" | "user" => self.set(key, text(value)?),
            "domainname" => self.set("domain", text(value)?),
            "restart" => self.may_finish = !matches!(&*text(value)?, "always" | "unless-stopped"),
            "labels" | "annotations" => {
                if self.project.review.spares(&as_fields(value)?, place) {
                    self.set("faults", false);
                }
            }
            "post_start" => self.set("after_start", hooks(value, true)?),
            "pre_stop" => self.set("before_stop", hooks(value, false)?),
            "extra_hosts" => self.take_hosts(value)?,
            "links" => {
                let links = texts(value)?;
                let renamed = links.iter().filter_map(|link| link.split_once(':'));
                self.hosts.extend(renamed.map(|(service, alias)| (alias.into(), service.into())));
            }
            "volumes_from" => {
                texts(value)?.iter().try_for_each(|other| self.take_volumes_of(other, place))?
            }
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
                let own = self.volumes_of(self.name, place)?;
                self.volumes.extend(own);
            }
            "configs" | "secrets" => {
                items(value).iter().try_for_each(|it| self.take_file(key, it))?
            }
            "scale" => self.set("count", count(value)?),
            "deploy" => {
                for (key, value) in fields(value)? {
                    match key.as_str() {
                        "replicas" => self.set("count", count(&value)?),
                        _ => self.project.review.do_without(&format!("{place}.{key}"), ALIKE),
                    }
                }
            }
            "tmpfs" => {
                for given in texts(value)? {
                    if given.contains("size=") {
                        self.project.review.do_without(place, UNLIMITED);
                    }
                    self.volumes.push(Volume::tmpfs(&given)?);
                }
            }
            "depends_on" | "healthcheck" if self.project.review.ignores(place) => {}
            "depends_on" => self.take_dependencies(value, place),
            // A client may end before its first check, and nothing needs it to be healthy.
            "healthcheck" if self.is_client() && !self.is_awaited("service_healthy") => {}
            "healthcheck" => self.set("ready_check", health_check(value)?),
            "stop_grace_period" => {
                self.project.review.do_without(place, "SIGKILL follows after `kill_after`")
            }
            "read_only" if value == false => {}
            "network_mode" if value == "bridge" || value == "default" => {}
            "ipc" if value == "private" || value == "shareable" => {}
            "dns" | "dns_opt" | "dns_search" => {
                self.project.review.do_without(place, NO_NAME_SERVER)
            }
            _ if is_among(key, LIMITS) => self.project.review.do_without(place, ALIKE),
            _ if is_among(key, WITHOUT_EFFECT) || key.starts_with("x-") => {}
            _ => self.project.review.refuse(place, "the simulator has nothing like it"),
        }
        Ok(())
    }

    fn take_hosts(&mut self, given: &Value) -> Result<(), String> {
        for (mut name, address) in as_fields(given)? {
            let address = match name.clone().split_once(':') {
                Some((start, rest)) if address.is_null() => {
                    name = start.into();
                    rest.into()
                }
                _ => text(&address)?,
            };
            self.hosts.insert(name, address.trim_matches(['[', ']']).into());
        }
        Ok(())
    }

    /// A service's own. An anonymous one gets a name if `volumes_from` could share it.
    fn volumes_of(&mut self, service: &str, place: &str) -> Result<Vec<Volume>, String> {
        let (services, mut volumes) = (&self.project.top["services"], Vec::new());
        let all = services.as_object().into_iter().flat_map(Fields::values);
        let mut lent =
            all.flat_map(|other| items(&other["volumes_from"])).filter_map(Value::as_str);
        let is_lent = lent.any(|from| from.split(':').next() == Some(service));
        let found = services.get(service).ok_or(format!("there is no service {service}"))?;
        for given in items(&found["volumes"]) {
            let mut volume = Volume::read(given, place, self.project)?;
            if is_lent && volume.source == Source::Anonymous && !volume.is_tmpfs {
                volume.source =
                    Source::Named(format!("{service}:{}", volume.target.replace('/', ":")));
            }
            volumes.push(volume);
        }
        Ok(volumes)
    }

    /// Its own mounts take precedence.
    fn take_volumes_of(&mut self, given: &str, place: &str) -> Result<(), String> {
        let (service, mode) = given.split_once(':').unwrap_or((given, ""));
        let mut lent = self.volumes_of(service, place)?;
        lent.iter_mut().for_each(|volume| volume.is_read_only |= mode == "ro");
        self.volumes.splice(..0, lent);
        Ok(())
    }

    /// Docker promises nothing about a service that has only been started, so none waits for that.
    fn take_dependencies(&mut self, given: &Value, place: &str) {
        let mut after = Vec::new();
        for (name, dependency) in given.as_object().into_iter().flatten() {
            let other = &self.project.top["services"][name];
            let is_ignored = self.project.review.ignores(&format!("services.{name}.healthcheck"));
            let can_tell = !is_ignored
                && health_check(&other["healthcheck"]).is_ok_and(|it| !it.is_empty())
                || ["ready", "ready_check"].iter().any(|key| !other[EXTENSION][key].is_null());
            match dependency["condition"].as_str() {
                _ if dependency["required"] == false && !is_on(other, self.project) => {}
                _ if dependency["required"] == false => self
                    .project
                    .review
                    .do_without(place, "nothing waits for a service that is not required"),
                Some("service_healthy") if !can_tell => self.project.review.do_without(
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
        let with_value = |(name, value): (String, Value)| match value {
            Value::Null => Ok((name.clone(), self.project.variables.get(&name).map(String::from))),
            value => Ok((name, Some(text(&value)?))),
        };
        as_fields(given)?.into_iter().map(with_value).collect()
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
            self.project.review.do_without(place, "all machines are on one network");
        }
        for (network, settings) in given.as_object().into_iter().flatten() {
            for (key, value) in fields(settings)? {
                match key.as_str() {
                    "aliases" => self.aliases.extend(texts(&value)?),
                    "ipv4_address" if !self.table.contains_key("address") => {
                        self.set("address", text(&value)?)
                    }
                    "priority" | "gw_priority" => {}
                    _ => self.project.review.refuse(
                        &format!("{place}.{network}.{key}"),
                        "a machine has one interface, with one address of IPv4",
                    ),
                }
            }
        }
        Ok(())
    }

    /// Gives the table its volumes. Of two at one place, the later counts.
    fn set_volumes(&mut self) {
        let by_place = self.volumes.drain(..).map(|volume| (volume.target.clone(), volume));
        self.volumes = BTreeMap::from_iter(by_place).into_values().collect();
        let (mut mounts, [mut plain, mut tmpfs, mut read_only]) =
            (Fields::new(), [vec![], vec![], vec![]]);
        for volume in &self.volumes {
            let target = volume.target.clone();
            read_only.extend(volume.is_read_only.then(|| target.clone()));
            match &volume.source {
                Source::Bound(path) if self.project.base.join(path).exists() => {
                    mounts.insert(target, path.to_string_lossy().into());
                }
                Source::Bound(path) => {
                    let reason =
                        format!("{} does not exist, so {target} starts empty", path.display());
                    self.project.review.note(&format!("services.{}.volumes", self.name), &reason);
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
        let declared = self.project.top.get(section).map_or(&Value::Null, |all| &all[&name]);
        let directory =
            std::path::Path::new(if section == "secrets" { "/run/secrets" } else { "/" });
        let target = directory.join(given.get("target").map_or(Ok(name.clone()), text)?);
        let variable =
            declared["environment"].as_str().and_then(|name| self.project.variables.get(name));
        if let Some(contents) = declared["content"].as_str().or(variable) {
            self.given_files.insert(target.display().to_string(), contents.into());
            return Ok(());
        }
        let remedy =
            format!("give {section}.{name} a `file`, its `content`, or a variable that is set");
        let file = declared["file"].as_str().ok_or(remedy)?;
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
        services.any(|other| {
            is_on(other, self.project) && other["depends_on"][self.name]["condition"] == condition
        })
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
        self.set_volumes();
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
        let Service { mut table, environment, aliases, hosts, given_files, may_finish, .. } = self;
        let gathered =
            json!({ "args": words, "env": environment, "aliases": aliases, "hosts": hosts });
        table.extend(fields(&gathered)?.into_iter().chain(fields(extension)?));
        let (kind, group) = deployment::machine(table, kind)?;
        Ok((kind, Group { given_files, may_finish, ..group }))
    }
}

/// The commands of `post_start` or `pre_stop`. Compose does not run the first again at a restart.
fn hooks(given: &Value, once: bool) -> Result<Vec<Value>, String> {
    let hook = |given: &Value| {
        let words = words(&given["command"])?;
        let (program, args) = words.split_first().ok_or("give each a `command`")?;
        let mut env = as_fields(&given["environment"])?;
        env.retain(|_, value| !value.is_null());
        let env = env.into_iter().map(|(name, value)| Ok((name, text(&value)?.into())));
        let env = env.collect::<Result<Fields, String>>()?;
        let [user, directory] =
            ["user", "working_dir"].map(|key| given.get(key).map(text).transpose());
        Ok(json!({
            "program": program, "args": args, "env": env, "user": user?, "directory": directory?, "once": once,
        }))
    };
    items(given).iter().map(hook).collect()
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
