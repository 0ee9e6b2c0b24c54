//! Reading manifests of Kubernetes as a description. Each pod becomes a machine. There is no API
//! server, so nothing that needs an operator can run. See journal/real-harnesses.md.

mod container;
mod pod;
mod services;
mod variables;

use super::PackError;
use super::deployment::{
    EXTENSION, Fields, Review, add_machine, fields, in_extension, items, parse, text,
};
use super::file::SystemFile;
use base64::prelude::{BASE64_STANDARD, Engine};
use pod::Pod;
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::Path;

/// These hold what others use, or concern only the cluster's own machinery and the world outside.
const PASSIVE_KINDS: &str = "ClusterRole ClusterRoleBinding ConfigMap Ingress Namespace PersistentVolume \
    PersistentVolumeClaim PodDisruptionBudget PodMonitor PriorityClass Role RoleBinding Secret Service \
    ServiceAccount ServiceMonitor StorageClass";
const RESTRICTING_KINDS: &str = "HorizontalPodAutoscaler LimitRange NetworkPolicy ResourceQuota";
const WORKLOAD_KINDS: &str = "DaemonSet Deployment Job Pod ReplicaSet StatefulSet";

/// All the objects of a file.
struct Objects<'a>(Vec<&'a Value>);

fn word(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn name_of(object: &Value) -> &str {
    word(&object["metadata"]["name"])
}

fn namespace_of(object: &Value) -> &str {
    object["metadata"]["namespace"].as_str().unwrap_or("default")
}

/// What errors and `ignore` call an object.
fn place_of(object: &Value) -> String {
    format!("{}/{}", word(&object["kind"]), name_of(object))
}

/// The keys of reprise's own, which are given as a text in YAML.
fn extension(given: &Value) -> Result<Fields, String> {
    let Some(given) = given.get(EXTENSION) else { return Ok(Fields::new()) };
    fields(&parse(&text(given)?)?.pop().unwrap_or_default())
}

impl<'a> Objects<'a> {
    fn of_kind(&self, kind: &str) -> impl Iterator<Item = &'a Value> {
        self.0.iter().copied().filter(move |object| object["kind"] == kind)
    }

    /// The entries of a ConfigMap or a Secret, to which a pod refers by name.
    fn entries(
        &self,
        kind: &str,
        reference: &Value,
        namespace: &str,
    ) -> Result<BTreeMap<String, Vec<u8>>, String> {
        let name = word(reference.get("secretName").unwrap_or(&reference["name"]));
        let mut all = self.of_kind(kind);
        let Some(object) =
            all.find(|object| name_of(object) == name && namespace_of(object) == namespace)
        else {
            let is_optional = reference["optional"] == true;
            return is_optional
                .then(BTreeMap::new)
                .ok_or(format!("add the {kind} {name} to this file"));
        };
        let [encoded, plain] =
            if kind == "Secret" { ["data", "stringData"] } else { ["binaryData", "data"] };
        let mut entries = BTreeMap::new();
        for (key, value) in fields(&object[encoded])? {
            let bytes = BASE64_STANDARD.decode(text(&value)?.replace(char::is_whitespace, ""));
            entries.insert(
                key.clone(),
                bytes.or(Err(format!("{kind}/{name}: write {key} in Base64")))?,
            );
        }
        for (key, value) in fields(&object[plain])? {
            entries.insert(key, text(&value)?.into());
        }
        Ok(entries)
    }
}

pub fn read(
    documents: &[Value],
    base: &Path,
    run_build: impl Fn(&SystemFile) -> Result<(), PackError>,
) -> Result<SystemFile, PackError> {
    let listed = documents.iter().flat_map(|document| match word(&document["kind"]) {
        "List" => items(&document["items"]),
        _ => items(document),
    });
    let objects = Objects(listed.collect());
    let own = objects.of_kind("ConfigMap").find(|object| object["data"].get(EXTENSION).is_some());
    let own = own.map(|object| extension(&object["data"])).transpose().map_err(in_extension)?;
    let has_own_patience = own.as_ref().is_some_and(|own| own.contains_key("kill_after"));
    let (mut review, mut system) = Review::begin(own.unwrap_or_default(), base, run_build)?;

    let mut pods = Vec::new();
    for &object in &objects.0 {
        let (place, is) =
            (place_of(object), |kinds: &str| kinds.split(' ').any(|kind| object["kind"] == kind));
        if review.ignores(&place) || is(PASSIVE_KINDS) {
            continue;
        } else if object.get("kind").is_none() || name_of(object).is_empty() {
            review.complain("each object needs a `kind` and a `metadata.name`".into());
        } else if is(WORKLOAD_KINDS) {
            match Pod::all_of(object, &objects, &mut review) {
                Ok(more) => pods.extend(more),
                Err(problem) => review.complain(format!("{place}: {problem}")),
            }
        } else if is(RESTRICTING_KINDS) {
            review.do_without(&place, "the simulator has nothing like it");
        } else {
            review.refuse(
                &place,
                "no controller or operator runs; give the objects that it would make",
            );
        }
    }
    for service in objects.of_kind("Service") {
        match services::read(service, &objects, &mut pods, &mut review) {
            Ok(balanced) => system.balancers.extend(balanced),
            Err(problem) => review.complain(format!("{}: {problem}", place_of(service))),
        }
    }
    if let Some(longest) = pods.iter().map(|pod| pod.grace).max().filter(|_| !has_own_patience) {
        system.kill_after = longest;
    }
    for (place, pod) in pods.iter().enumerate() {
        if pods[..place].iter().any(|other| other.group.hostname == pod.group.hostname) {
            review.complain(format!("two pods are called {}; rename one", pod.hostname()));
        }
    }
    pods.into_iter().for_each(|pod| add_machine(&mut system, pod.kind, pod.group));
    // `status.podIP` stands for it.
    system.not_placeholders.retain(|word| word != "address");
    review.end(system)
}
