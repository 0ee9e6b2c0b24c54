//! Services: the names of pods, and addresses that lead to any of several.

use super::container::port;
use super::pod::{Pod, refuse_unknown};
use super::{Objects, name_of, namespace_of, place_of};
use crate::pack::deployment::{Review, fields, items};
use crate::pack::file::Balanced;
use serde_json::Value;

const READ: &str =
    "clusterIP ports publishNotReadyAddresses selector sessionAffinity sessionAffinityConfig";
/// These concern the world outside, or the nodes of the cluster.
const WITHOUT_EFFECT: &str = "allocateLoadBalancerNodePorts clusterIPs externalIPs externalName \
    externalTrafficPolicy healthCheckNodePort internalTrafficPolicy ipFamilies ipFamilyPolicy \
    loadBalancerClass loadBalancerIP loadBalancerSourceRanges \
    trafficDistribution type";

/// All the ways of writing a name in a namespace, with the full one first.
fn spellings(name: &str, namespace: &str) -> Vec<String> {
    let endings = [".svc.cluster.local", ".svc.cluster.local.", ".svc", ""];
    endings
        .iter()
        .map(|ending| format!("{name}.{namespace}{ending}"))
        .chain([name.into()])
        .collect()
}

/// Gives the pods of a headless Service their names. Any other has an address of its own.
pub fn read(
    service: &Value,
    objects: &Objects<'_>,
    pods: &mut [Pod<'_>],
    review: &mut Review,
) -> Result<Option<Balanced>, String> {
    let (name, namespace, spec) = (name_of(service), namespace_of(service), &service["spec"]);
    let (selector, place) = (fields(&spec["selector"])?, place_of(service));
    if review.ignores(&place) {
        return Ok(None);
    } else if selector.is_empty() {
        review.refuse(&place, "it must have a `selector`");
    } else if objects.of_kind("Service").filter(|other| name_of(other) == name).count() > 1 {
        review.refuse(&place, "another Service has its name, and all pods know the same names");
    } else if spec["sessionAffinity"] == "ClientIP" {
        review.do_without(&format!("{place}.sessionAffinity"), "each connection goes to any pod");
    }
    refuse_unknown(spec, &[READ, WITHOUT_EFFECT], &place, review)?;
    let selected = pods.iter_mut().filter(|pod| {
        pod.namespace == namespace
            && selector.iter().all(|(key, value)| pod.labels.get(key) == Some(value))
    });
    if spec["clusterIP"] == "None" {
        for pod in selected {
            pod.group.aliases.extend(spellings(name, namespace));
            if pod.subdomain == Some(name) {
                pod.group
                    .aliases
                    .extend(spellings(&format!("{}.{name}", pod.hostname()), namespace));
            }
        }
        return Ok(None);
    }
    if spec["publishNotReadyAddresses"] == true {
        let place = format!("{place}.publishNotReadyAddresses");
        review.do_without(&place, "its address leads only to pods that are ready");
    }
    let selected = Vec::from_iter(selected);
    let mut balanced = Balanced { names: spellings(name, namespace), ports: Default::default() };
    for given in items(&spec["ports"]) {
        if given.get("protocol").is_some_and(|protocol| protocol != "TCP") {
            review.refuse(
                &format!("{place}.ports"),
                "only a headless Service can have others than TCP",
            );
            continue;
        }
        // A pod that has no port of that name is left out.
        let target = given.get("targetPort").unwrap_or(&given["port"]);
        let ends = selected
            .iter()
            .filter_map(|pod| Some((pod.hostname().into(), port(target, pod.ports).ok()?)));
        balanced.ports.insert(port(&given["port"], &[])?, ends.collect());
    }
    Ok(Some(balanced))
}
