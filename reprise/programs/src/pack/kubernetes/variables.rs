//! What a container is told: its variables, and the files of ConfigMaps, Secrets and its own fields.

use super::container::Surroundings;
use super::word;
use crate::pack::deployment::{items, text};
use serde_json::Value;
use std::collections::BTreeMap;

type Variables = BTreeMap<String, String>;
type Files = BTreeMap<String, Vec<u8>>;

/// Each kind of object that has entries, with the start of the keys that refer to one.
const HOLDERS: [(&str, &str); 2] = [("ConfigMap", "configMap"), ("Secret", "secret")];

pub fn read(container: &Value, around: &Surroundings<'_>) -> Result<Variables, String> {
    let mut variables = Variables::new();
    let as_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    for source in items(&container["envFrom"]) {
        for (name, bytes) in
            referred_to(source, "Ref", around)?.into_iter().flat_map(|(_, all)| all)
        {
            variables.insert(format!("{}{name}", word(&source["prefix"])), as_text(&bytes));
        }
    }
    for variable in items(&container["env"]) {
        let (name, source) = (text(&variable["name"])?, &variable["valueFrom"]);
        let value = match referred_to(source, "KeyRef", around)? {
            Some((reference, entries)) => match entries.get(word(&reference["key"])) {
                Some(bytes) => as_text(bytes),
                None if reference["optional"] == true => continue,
                None => {
                    return Err(format!(
                        "{} has no key {}",
                        word(&reference["name"]),
                        reference["key"]
                    ));
                }
            },
            None if !source.is_null() => own_field(source, around)?,
            None => expand(
                &variable.get("value").map(text).transpose()?.unwrap_or_default(),
                &variables,
            ),
        };
        variables.insert(name, value);
    }
    Ok(variables)
}

/// The reference to a ConfigMap or a Secret under a key that ends so, and that object's entries.
fn referred_to<'a>(
    source: &'a Value,
    ending: &str,
    around: &Surroundings<'_>,
) -> Result<Option<(&'a Value, Files)>, String> {
    let found =
        HOLDERS.iter().find_map(|(kind, key)| Some((kind, source.get(format!("{key}{ending}"))?)));
    let Some((kind, reference)) = found else { return Ok(None) };
    Ok(Some((reference, around.objects.entries(kind, reference, around.namespace)?)))
}

fn own_field(source: &Value, around: &Surroundings<'_>) -> Result<String, String> {
    let path = word(&source["fieldRef"]["fieldPath"]);
    let key_in = |map: &str| path.strip_prefix(map)?.strip_prefix("['")?.strip_suffix("']");
    let entry = |found: Option<&Value>| found.map_or(Ok(String::new()), text);
    match path {
        "metadata.name" | "metadata.uid" | "spec.nodeName" => Ok(around.pod.into()),
        "metadata.namespace" => Ok(around.namespace.into()),
        "spec.serviceAccountName" => {
            Ok(around.spec["serviceAccountName"].as_str().unwrap_or("default").into())
        }
        "status.podIP" | "status.podIPs" | "status.hostIP" => Ok("{address}".into()),
        _ if let Some(key) = key_in("metadata.labels") => entry(around.labels.get(key)),
        _ if let Some(key) = key_in("metadata.annotations") => entry(around.annotations.get(key)),
        _ => Err(format!("{source} cannot be honoured; give a `value`")),
    }
}

/// The files of a volume by their paths within it, if it is of a kind that has any.
pub fn files(source: &Value, around: &Surroundings<'_>) -> Result<Option<Files>, String> {
    if let Some(own) = source.get("downwardAPI") {
        let file = |item: &Value| Ok((text(&item["path"])?, own_field(item, around)?.into()));
        return items(&own["items"]).iter().map(file).collect::<Result<_, _>>().map(Some);
    }
    let Some((reference, entries)) = referred_to(source, "", around)? else { return Ok(None) };
    let Some(chosen) = reference.get("items") else { return Ok(Some(entries)) };
    let file = |item: &Value| {
        let bytes =
            entries.get(word(&item["key"])).ok_or(format!("there is no key {}", item["key"]))?;
        Ok((text(&item["path"])?, bytes.clone()))
    };
    items(chosen).iter().map(file).collect::<Result<_, _>>().map(Some)
}

/// Fills in each `$(NAME)` that is known. `$$` stands for `$`.
pub fn expand(text: &str, variables: &Variables) -> String {
    let (mut expanded, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once('$') {
        let named = after.strip_prefix('(').and_then(|inside| inside.split_once(')'));
        let (value, left) = match named.and_then(|(name, left)| Some((variables.get(name)?, left)))
        {
            Some((value, left)) => (value.as_str(), left),
            None => ("$", after.strip_prefix('$').unwrap_or(after)),
        };
        expanded.extend([before, value]);
        rest = left;
    }
    expanded + rest
}

#[test]
fn only_known_variables_are_filled_in() {
    let variables = Variables::from([("A".into(), "1".into())]);
    assert_eq!(expand("$(A) $(date) $$(A) $A ${A} $", &variables), "1 $(date) $(A) $A ${A} $");
}
