//! The bundle, made ready once before any run, so that no run changes a static.

use crate::bundle::Bundle;
use crate::checks::exits::{CLIENT_EXIT, NODE_EXIT};
use crate::checks::liveness::LIVENESS;
use crate::composer::TEST_COMMAND;
use crate::description::{Description, Machine, Trial};
use crate::finally::FINAL_CHECK;
use crate::pack::PackError;
use crate::runbook;
use reprise::InitialEntry;
use reprise::history::Property;
use reprise::registers::LINEARIZABILITY;
use reprise_host::{Site, SiteKind};
use reprise_linux::{Image, Roots};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::xxh3_64;

/// Nothing listens here, so a client that is sent to a node which it must not use is refused.
const CLOSED_PORT: u16 = 1;

static LOADED: OnceLock<Loaded> = OnceLock::new();

pub struct Loaded {
    pub description: Description,
    pub image: Image,
    pub properties: Vec<Property>,
    pub initial_files: Vec<Vec<InitialEntry>>,
    pub client_ports: Vec<u16>,
    pub host_names: Vec<String>,
    pub node_settings: Vec<&'static str>,
    pub runbook: Vec<reprise::Step>,
    pub commands: runbook::Commands,
    pub roles: Vec<&'static str>,
    pub step_targets: Vec<(String, String)>,
    /// In order of kind and name.
    pub sites: Vec<Site>,
    pub required_probes: Vec<String>,
    pub assertions: Vec<String>,
    /// The contents of the files that hold no machine code.
    data_files: Vec<&'static [u8]>,
}

pub fn image(bundle: &Bundle, roots: Arc<dyn Roots>) -> Result<Image, PackError> {
    let code = bundle
        .description
        .code
        .iter()
        .map(|it| (&*it.name, bundle.blob(it.blob), bundle.blob(it.rewriting)));
    let mut image = Image::with_roots(roots, code).map_err(PackError::invalid)?;
    image.answer_hook = crate::hooks::answer;
    Ok(image)
}

pub fn load(bundle: Bundle, image: Image) {
    let description = bundle.description.clone();

    let initial_files = |machine: &Machine| {
        let entries = machine.files.iter().map(|(path, id)| InitialEntry {
            path: path.clone(),
            contents: id.map(|id| bundle.blob(id)),
            has_settings: machine.text_files.contains(path),
        });
        entries.collect()
    };
    let client_port = |node| match &description.ready_made {
        Some(clients) if clients.nodes().is_none_or(|count| node < count) => clients.port(),
        Some(_) => CLOSED_PORT,
        None => description.client_port.unwrap_or(CLOSED_PORT),
    };
    let required =
        description.trial.probes.keys().chain(description.trial.hooks.checks_of_clients());
    let required = required.filter(|name| !description.may_not_reach.contains(name));
    let (runbook, commands) = runbook::load(&description.runbook);
    let mut properties = vec![LINEARIZABILITY, LIVENESS, CLIENT_EXIT, NODE_EXIT];
    properties.extend(description.service.is_some().then_some(reprise::AVAILABILITY));
    properties.extend(description.promises.properties());
    properties.extend(description.machines.iter().any(|it| it.is_final).then_some(FINAL_CHECK));
    properties.extend((!description.test_commands.is_empty()).then_some(TEST_COMMAND));
    properties.retain(|&it| it != LINEARIZABILITY || description.promises.registers.is_none());
    let of_code = description.code.iter().flat_map(|code| [code.blob.0, code.rewriting.0]);
    let not_data = BTreeSet::from_iter(of_code.chain([description.roots.0]));
    let data = (0..bundle.blobs.len()).filter(|blob| !not_data.contains(blob));
    let loaded = Loaded {
        image,
        data_files: data.map(|blob| bundle.blobs[blob]).collect(),
        properties,
        initial_files: description
            .machines
            .iter()
            .map(initial_files)
            .chain([runbook::initial_files(&commands)])
            .collect(),
        runbook,
        commands,
        roles: description.roles.iter().map(|it| &*it.name.clone().leak()).collect(),
        step_targets: Vec::from_iter(
            description.runbook.iter().filter_map(|it| Some((it.name.clone(), it.target.clone()?))),
        ),
        host_names: description.machines.iter().map(|machine| machine.hostname.clone()).collect(),
        client_ports: (0..description.nodes).map(client_port).collect(),
        sites: sites(&description.trial),
        node_settings: description.node_settings.iter().map(|it| &*it.clone().leak()).collect(),
        required_probes: required.cloned().collect(),
        assertions: description
            .trial
            .assertions
            .union(&description.trial.hooks.conditions)
            .cloned()
            .chain(description.promises.terms())
            .collect(),
        description,
    };
    assert!(LOADED.set(loaded).is_ok(), "a process loads one bundle");
}

fn sites(Trial { probes, hooks, .. }: &Trial) -> Vec<Site> {
    // These names live as long as the process, as those of the macros' sites do.
    let site = |kind, (name, (file, line)): (&String, &(String, u32))| Site {
        kind,
        name: name.clone().leak(),
        file: file.clone().leak(),
        line: *line,
    };
    let probes = std::collections::BTreeMap::from_iter(probes.iter().chain(&hooks.probes));
    let probes = probes.into_iter().map(|probe| site(SiteKind::Probe, probe));
    probes.chain(hooks.buggify_sites.iter().map(|hook| site(SiteKind::Buggify, hook))).collect()
}

impl Loaded {
    pub fn site(&self, kind: SiteKind, name: &str) -> Option<&Site> {
        let place = self.sites.binary_search_by_key(&(kind, name), |site| (site.kind, site.name));
        Some(&self.sites[place.ok()?])
    }
}

impl reprise::Guests for Loaded {
    fn files(&self) -> Vec<&'static [u8]> {
        self.image.code_files()
    }

    fn watch(&self, ranges: Vec<Vec<Range<u64>>>) {
        self.image.watch_code(&ranges);
    }

    fn take_code_that_ran(&self) -> Vec<Vec<Range<u64>>> {
        self.image.take_code_that_ran()
    }

    fn functions(&self, detailed: Vec<u64>) -> Vec<reprise_host::FunctionShape> {
        let mut shapes = self.image.function_shapes(&detailed.into_iter().collect());
        // All that may be a script counts as one more function, which has no addresses. That is any other file,
        // and any argument of several words.
        let arguments = self.description.machines.iter().flat_map(|machine| &machine.arguments);
        let texts = arguments.filter(|text| text.contains(char::is_whitespace));
        let scripts = texts.map(String::as_bytes).chain(self.data_files.iter().copied());
        let digest = scripts.map(xxh3_64).fold(0, u64::wrapping_add);
        shapes.push(reprise_host::FunctionShape {
            file: String::new(),
            file_number: 0,
            code: 0..0,
            shape: digest,
            sites: Vec::new(),
        });
        shapes
    }
}

pub fn loaded() -> &'static Loaded {
    LOADED.get().expect("`main` loads the bundle first")
}
