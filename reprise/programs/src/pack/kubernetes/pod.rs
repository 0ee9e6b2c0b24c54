//! The pods of one workload, each as a table of a description.

use super::container::{self, Surroundings};
use super::{Objects, extension, name_of, namespace_of, place_of, word};
use crate::pack::deployment::{Fields, Kind, Review, fields, items, text, texts};
use crate::pack::file::Group;
use reprise_host::Span;
use serde_json::{Value, json};

/// These say where a pod is put, or concern the cluster's own machinery.
const WITHOUT_EFFECT: &str = "affinity automountServiceAccountToken dnsPolicy enableServiceLinks \
    imagePullSecrets nodeName nodeSelector os preemptionPolicy priority priorityClassName schedulerName \
    serviceAccount serviceAccountName tolerations topologySpreadConstraints";
const READ: &str = "containers hostAliases hostname initContainers restartPolicy securityContext subdomain \
    terminationGracePeriodSeconds volumes";
/// Those of a workload's own `spec`. The ones that are not read say how it is changed or cleared away.
const OF_WORKLOADS: &str = "backoffLimit completions minReadySeconds ordinals parallelism \
    persistentVolumeClaimRetentionPolicy podManagementPolicy progressDeadlineSeconds replicas \
    revisionHistoryLimit selector serviceName strategy template ttlSecondsAfterFinished \
    updateStrategy volumeClaimTemplates";
const DEFAULT_GRACE_SECONDS: u64 = 30;

pub struct Pod<'a> {
    pub kind: Kind,
    pub group: Group,
    pub namespace: &'a str,
    pub labels: Fields,
    /// The headless Service under which it has a name of its own.
    pub subdomain: Option<&'a str>,
    /// Its container's.
    pub ports: &'a [Value],
    /// How long it may take to stop.
    pub grace: Span,
}

impl<'a> Pod<'a> {
    pub fn hostname(&self) -> &str {
        self.group.hostname.as_deref().unwrap_or_default()
    }

    pub fn all_of(
        workload: &'a Value,
        objects: &Objects<'a>,
        review: &mut Review,
    ) -> Result<Vec<Pod<'a>>, String> {
        let (kind, spec) = (word(&workload["kind"]), &workload["spec"]);
        if kind != "Pod" {
            refuse_unknown(spec, &[OF_WORKLOADS], &place_of(workload), review)?;
        }
        let number = |given: &Value, default: u8| match given {
            Value::Null => Ok(default),
            _ => {
                text(given)?.parse().or(Err(format!("write a small whole number, and not {given}")))
            }
        };
        let count = number(&spec[if kind == "Job" { "parallelism" } else { "replicas" }], 1)?;
        if number(&spec["completions"], count)? != count {
            review.refuse(
                &format!("{}.completions", place_of(workload)),
                "each pod of a Job runs once",
            );
        }
        let first = u32::from(number(&spec["ordinals"]["start"], 0)?);
        let is_ordered = kind == "StatefulSet" && spec["podManagementPolicy"] != "Parallel";
        let mut pods = Vec::<Pod<'a>>::new();
        for ordinal in first..first + u32::from(count) {
            let mut pod = Pod::read(workload, ordinal, objects, review)?;
            let earlier =
                pods.last().filter(|earlier| is_ordered && !earlier.group.ready_check.is_empty());
            pod.group.after.extend(earlier.map(|earlier| earlier.hostname().into()));
            pods.push(pod);
        }
        Ok(pods)
    }

    fn read(
        workload: &'a Value,
        ordinal: u32,
        objects: &Objects<'a>,
        review: &mut Review,
    ) -> Result<Pod<'a>, String> {
        let (kind, place) = (word(&workload["kind"]), place_of(workload));
        let (template, name) = match kind {
            "Pod" => (workload, name_of(workload).into()),
            _ => (&workload["spec"]["template"], format!("{}-{ordinal}", name_of(workload))),
        };
        let (spec, metadata) = (&template["spec"], &template["metadata"]);
        refuse_unknown(spec, &[WITHOUT_EFFECT, READ], &place, review)?;
        let mut labels = fields(&metadata["labels"])?;
        if kind == "StatefulSet" {
            labels.insert("statefulset.kubernetes.io/pod-name".into(), name.as_str().into());
            labels.insert("apps.kubernetes.io/pod-index".into(), ordinal.to_string().into());
        }
        let annotations = fields(&metadata["annotations"])?;
        let (namespace, claims) =
            (namespace_of(workload), items(&workload["spec"]["volumeClaimTemplates"]));
        let subdomain = workload["spec"]["serviceName"].as_str().or(spec["subdomain"].as_str());
        let around = Surroundings {
            objects,
            spec,
            claims,
            namespace,
            pod: &name,
            labels: &labels,
            annotations: &annotations,
        };

        let place_of = |container: &Value| format!("{place}.{}", word(&container["name"]));
        let wanted = |key: &str| {
            Vec::from_iter(
                items(&spec[key]).iter().filter(|container| !review.ignores(&place_of(container))),
            )
        };
        let (containers, mut preparations) = (wanted("containers"), wanted("initContainers"));
        let (&main, others) = containers.split_first().ok_or("give its pod a container")?;
        let sidecars =
            preparations.extract_if(.., |container| container["restartPolicy"] == "Always");
        for sidecar in others.iter().copied().chain(sidecars) {
            review.refuse(&place_of(sidecar), "a machine runs only one container at a time");
        }

        let marks = labels.clone().into_iter().chain(annotations.clone()).collect();
        let is_spared = review.spares(&marks, &format!("{place}.annotations"));
        let mut own = fields(&json!({
            "hostname": spec["hostname"].as_str().unwrap_or(&name),
            "domain": subdomain.map(|subdomain| format!("{subdomain}.{namespace}.svc.cluster.local")),
            "hosts": host_aliases(&spec["hostAliases"])?,
            "changes_address": true,
            "faults": !is_spared,
            "may_fail": kind == "Job" && spec["restartPolicy"] == "OnFailure",
        }))?;
        own.extend(
            extension(&workload["metadata"]["annotations"])?
                .into_iter()
                .chain(extension(&metadata["annotations"])?),
        );
        let usual = if kind == "Job" { Kind::Client } else { Kind::Node };
        let (kind, mut group) =
            container::read(main, &around, (usual, own), &place_of(main), review)?;
        for given in preparations {
            let plain = (Kind::Node, Fields::new());
            group
                .before_start
                .push(container::read(given, &around, plain, &place_of(given), review)?.1);
        }
        group.may_finish = spec.get("restartPolicy").is_some_and(|policy| policy != "Always");
        let grace = Span::secs(
            spec["terminationGracePeriodSeconds"]
                .as_u64()
                .unwrap_or(DEFAULT_GRACE_SECONDS)
                .clamp(1, 86_400),
        );
        Ok(Pod { kind, group, namespace, labels, subdomain, ports: items(&main["ports"]), grace })
    }
}

/// Refuses each field that is in none of these lists, unless it is switched off.
pub fn refuse_unknown(
    spec: &Value,
    lists: &[&str],
    place: &str,
    review: &mut Review,
) -> Result<(), String> {
    for (key, value) in fields(spec)? {
        let is_known = lists.iter().flat_map(|keys| keys.split(' ')).any(|known| known == key);
        if !is_known && value != false {
            review.refuse(&format!("{place}.{key}"), "the simulator has nothing like it");
        }
    }
    Ok(())
}

fn host_aliases(given: &Value) -> Result<Fields, String> {
    let mut hosts = Fields::new();
    for alias in items(given) {
        hosts.extend(
            texts(&alias["hostnames"])?.into_iter().map(|name| (name, alias["ip"].clone())),
        );
    }
    Ok(hosts)
}
