//! Builds a system's [`Catalog`] from its `Spec` and its sites.

use crate::System;
use crate::settings::all_settings;
use reprise_host::private::ASSERTIONS;
use reprise_host::{MACHINES_MAX, SiteKind, sites};
use reprise_plan::{Catalog, SiteInfo};
use std::collections::BTreeSet;

/// Describes a system: everything that its plans and profiles may name.
pub fn catalog<S: System>() -> Catalog {
    let spec = S::spec();
    assert!(
        (1..=MACHINES_MAX).contains(&spec.nodes),
        "a system has 1 to {MACHINES_MAX} nodes, not {}",
        spec.nodes
    );
    let machines = S::machines();
    assert!(
        spec.nodes + machines.client_machines + u8::from(!S::runbook().is_empty()) <= MACHINES_MAX,
        "a system has at most {MACHINES_MAX} machines"
    );
    let owned = |names: &[&str]| Vec::from_iter(names.iter().map(|&name| String::from(name)));
    let with_terms =
        ASSERTIONS.iter().flat_map(|it| [it.name.into(), format!("{}: {}", it.name, it.condition)]);
    let mut assertions = BTreeSet::from_iter(with_terms);
    assertions.extend(machines.assertions.iter().cloned());
    // An SDK declares an executable's `Always` as a probe too.
    let probes = machines.sites.iter().filter(|site| site.kind == SiteKind::Probe);
    assertions.extend(probes.map(|site| site.name.into()));
    let catalog = Catalog {
        system: spec.name.into(),
        nodes: spec.nodes,
        host_names: machines.host_names.to_vec(),
        roles: owned(spec.roles),
        message_kinds: owned(spec.message_kinds),
        operations: owned(spec.operations),
        properties: spec
            .properties
            .iter()
            .map(|&(name, text)| (name.into(), text.into()))
            .collect(),
        assertions: assertions.into_iter().collect(),
        settings: all_settings(&spec),
        node_settings: owned(machines.node_settings),
        runbook: S::runbook()
            .iter()
            .map(|step| (step.name.into(), step.goes_back_to.map(Into::into)))
            .collect(),
        probes: sites_by_name(SiteKind::Probe, machines.sites),
        required_probes: machines.required_probes.to_vec(),
        buggify_sites: sites_by_name(SiteKind::Buggify, machines.sites),
        known_bugs: S::known_bugs(),
        faults: None,
        package: None,
    };
    let sites = catalog.probes.iter().chain(&catalog.buggify_sites).map(|site| &site.name);
    let settings = catalog.settings.iter().map(|setting| &setting.name);
    for name in catalog.roles.iter().chain(&catalog.message_kinds).chain(sites).chain(settings) {
        // A search would use it as it is, and a replay would rename it.
        let is_old = S::RENAMED.iter().any(|(old, _)| old == name);
        assert!(!is_old, "`{name}` is in use, so it cannot be an old name in `System::RENAMED`");
    }
    catalog
}

/// Sorted, so that nothing depends on the linker's order. Sites that share a name count as one.
fn sites_by_name(kind: SiteKind, more: &[reprise_host::Site]) -> Vec<SiteInfo> {
    let mut found: Vec<_> = sites().iter().chain(more).filter(|site| site.kind == kind).collect();
    found.sort_by_key(|site| (site.name, site.file, site.line));
    found.dedup_by_key(|site| site.name);
    let describe = |site: &reprise_host::Site| SiteInfo {
        name: site.name.into(),
        location: format!("{}:{}", site.file, site.line),
    };
    found.into_iter().map(describe).collect()
}

/// The place of a known name among sorted sites.
pub(crate) fn site_number(sites: &[SiteInfo], name: &str) -> usize {
    sites.binary_search_by(|site| site.name.as_str().cmp(name)).expect("the name was checked")
}
