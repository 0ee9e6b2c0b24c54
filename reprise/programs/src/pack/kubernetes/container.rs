//! One container of a pod: its command, its probes and its volumes.

use super::variables::{self, expand};
use super::{Objects, name_of, word};
use crate::pack::deployment::{self, Fields, Kind, Review, fields, items, text, texts};
use crate::pack::file::Group;
use crate::tester_files::PROBE;
use serde_json::{Value, json};

/// What a container can refer to.
pub struct Surroundings<'a> {
    pub objects: &'a Objects<'a>,
    /// The pod's.
    pub spec: &'a Value,
    /// Its StatefulSet's templates.
    pub claims: &'a [Value],
    pub namespace: &'a str,
    pub pod: &'a str,
    pub labels: &'a Fields,
    pub annotations: &'a Fields,
}

/// `own` has the kind of machine, and further keys of a `[[node]]`, which take precedence.
pub fn read(
    given: &Value,
    around: &Surroundings<'_>,
    (kind, own): (Kind, Fields),
    place: &str,
    review: &mut Review,
) -> Result<(Kind, Group), String> {
    let at = |key: &'static str| {
        move |problem: String| format!("{}.{key}: {problem}", word(&given["name"]))
    };
    let mut table = review.image(word(&given["image"])).map_err(at("image"))?;
    let env = variables::read(given, around).map_err(at("env"))?;
    let expanded = |key: &'static str| {
        let words = texts(&given[key]).map_err(at(key))?;
        Ok::<_, String>(Vec::from_iter(words.iter().map(|text| expand(text, &env))))
    };
    let mut words = expanded("command")?;
    let program = (!words.is_empty()).then(|| words.remove(0));
    words.extend(expanded("args")?);
    table.extend(fields(&json!({
        "program": program, "args": words, "env": env, "directory": given["workingDir"],
        "user": user(&given["securityContext"], &around.spec["securityContext"]),
    }))?);
    for (key, value) in fields(given)? {
        let place = format!("{place}.{key}");
        match key.as_str() {
            _ if review.ignores(&place) => {}
            "startupProbe" if given.get("readinessProbe").is_some() => {}
            "readinessProbe" | "startupProbe" => {
                let words = probe(&value, items(&given["ports"]), &place, review)
                    .map_err(at("readinessProbe"))?;
                table.insert("ready_check".into(), words.into());
            }
            "lifecycle" => table.extend(lifecycle(&value, &place, review)?),
            // Nearly every manifest has these two, so each has one name for all.
            "livenessProbe" => {
                review.do_without(&key, "a container that fails one is not restarted")
            }
            "resources" if value.get("limits").is_some() => {
                review.do_without("resources.limits", "all machines are alike")
            }
            "args"
            | "command"
            | "env"
            | "envFrom"
            | "image"
            | "imagePullPolicy"
            | "name"
            | "ports"
            | "resources"
            | "securityContext"
            | "stdin"
            | "terminationMessagePath"
            | "terminationMessagePolicy"
            | "tty"
            | "volumeMounts"
            | "workingDir" => {}
            _ => review.refuse(&place, "the simulator has nothing like it"),
        }
    }
    table.extend(own);
    let (kind, group) = deployment::machine(table, kind)?;
    let mut group = Group { is_pod: true, ..group };
    for mount in items(&given["volumeMounts"]) {
        let place = format!("{place}.volumeMounts.{}", word(&mount["name"]));
        add_mount(mount, around, &mut group, &place, review).map_err(at("volumeMounts"))?;
    }
    Ok((kind, group))
}

/// The container's own takes precedence over the pod's.
fn user(own: &Value, pods: &Value) -> Option<String> {
    let id = |key: &str| own[key].as_u64().or(pods[key].as_u64());
    let group = id("runAsGroup").map(|group| format!(":{group}")).unwrap_or_default();
    id("runAsUser").map(|user| format!("{user}{group}"))
}

/// A port by its number, or by its name among a container's.
pub fn port(given: &Value, ports: &[Value]) -> Result<u16, String> {
    let named = ports.iter().find(|port| port["name"] == *given).map(|port| &port["containerPort"]);
    text(named.unwrap_or(given))?.parse().or(Err(format!("the container has no port {given}")))
}

fn probe(
    given: &Value,
    ports: &[Value],
    place: &str,
    review: &mut Review,
) -> Result<Vec<String>, String> {
    if let Some(command) = given["exec"].get("command") {
        return texts(command);
    }
    let how = ["httpGet", "tcpSocket", "grpc"].iter().find_map(|&key| given.get(key));
    let how = how.ok_or("give it `exec`, `httpGet`, `tcpSocket` or `grpc`")?;
    let mut words = vec![PROBE.into(), "{address}".into(), port(&how["port"], ports)?.to_string()];
    if given.get("grpc").is_some() || how["scheme"] == "HTTPS" || how.get("httpHeaders").is_some() {
        review.do_without(place, "it only tries to connect");
    } else if given.get("httpGet").is_some() {
        words.push(format!("/{}", word(&how["path"]).trim_start_matches('/')));
    }
    if how["host"].as_str().is_some_and(|host| ["localhost", "127.0.0.1"].contains(&host)) {
        words[1] = "127.0.0.1".into();
    }
    Ok(words)
}

fn lifecycle(given: &Value, place: &str, review: &mut Review) -> Result<Fields, String> {
    let mut table = Fields::new();
    for (key, hook) in fields(given)? {
        match (key.as_str(), texts(&hook["exec"]["command"])?.split_first()) {
            ("postStart" | "preStop", Some((program, args))) => {
                let list = if key == "postStart" { "after_start" } else { "before_stop" };
                table.insert(list.into(), json!([{ "program": program, "args": args }]));
            }
            ("stopSignal", _) => _ = table.insert("stop_signal".into(), hook),
            _ => review.refuse(&format!("{place}.{key}"), "a hook must have `exec`"),
        }
    }
    Ok(table)
}

fn add_mount(
    mount: &Value,
    around: &Surroundings<'_>,
    group: &mut Group,
    place: &str,
    review: &mut Review,
) -> Result<(), String> {
    let (name, target) = (word(&mount["name"]), text(&mount["mountPath"])?);
    let part = match mount["subPathExpr"].as_str() {
        Some(text) => expand(text, &group.env),
        None => word(&mount["subPath"]).into(),
    };
    let Surroundings { namespace, pod, .. } = around;
    let volume = items(&around.spec["volumes"]).iter().find(|volume| volume["name"] == name);
    let folder = match volume {
        _ if around.claims.iter().any(|claim| name_of(claim) == name) => {
            format!("{namespace}/{name}-{pod}")
        }
        None => return Err(format!("the pod has no volume {name}")),
        Some(volume) if let Some(claim) = volume["persistentVolumeClaim"]["claimName"].as_str() => {
            format!("{namespace}/{claim}")
        }
        Some(volume) if volume.get("emptyDir").is_some() => {
            group.scratch.push(target.clone());
            format!("{namespace}/{pod}:{name}")
        }
        Some(volume) => {
            let sources =
                volume["projected"].get("sources").map_or(std::slice::from_ref(volume), items);
            for source in sources {
                let Some(files) = variables::files(source, around)? else {
                    review.refuse(place, "the simulator has no such kind of volume");
                    continue;
                };
                for (path, bytes) in files {
                    let inside = format!("/{path}");
                    let rest =
                        if part.is_empty() { Some(&*inside) } else { path.strip_prefix(&part) };
                    if let Some(rest) = rest.filter(|rest| rest.is_empty() || rest.starts_with('/'))
                    {
                        group
                            .given_files
                            .insert(format!("{}{rest}", target.trim_end_matches('/')), bytes);
                    }
                }
            }
            return Ok(());
        }
    };
    group.read_only.extend((mount["readOnly"] == true).then(|| target.clone()));
    group.shared.insert(target, format!("{folder}/{part}").trim_end_matches('/').into());
    Ok(())
}
