//! Reading a compose file as a description. Each service becomes a machine, and `x-reprise` fields
//! say what compose cannot.

mod env_file;
mod inheritance;
mod service;
mod variables;
mod volumes;

use super::PackError;
use super::deployment::{EXTENSION, Fields, Review, add_machine, fields, in_extension, items};
use super::file::SystemFile;
use serde_json::Value;
use service::Service;
use std::path::Path;
use variables::Variables;
use volumes::Volume;

const UNDERSTOOD: [&str; 7] =
    ["configs", "name", "networks", "secrets", "services", "version", "volumes"];

/// What the services share.
struct Project<'a> {
    base: &'a Path,
    top: &'a Fields,
    variables: Variables,
    /// The volumes so far, each with its service.
    mounted: Vec<(String, Volume)>,
    review: Review,
}

pub fn only_document(mut documents: Vec<Value>) -> Result<Value, String> {
    if documents.len() > 1 {
        return Err("a compose file must be one document; remove `---`".into());
    }
    Ok(documents.pop().unwrap_or_default())
}

pub fn read(
    mut document: Value,
    base: &Path,
    run_build: impl Fn(&SystemFile) -> Result<(), PackError>,
) -> Result<SystemFile, PackError> {
    let variables = Variables::of(base, document["name"].as_str()).map_err(PackError::Invalid)?;
    variables.fill_all(&mut document, "").map_err(PackError::Invalid)?;
    inheritance::resolve(&mut document, base, &variables).map_err(PackError::Invalid)?;
    let Some((top, services)) = document.as_object().zip(document["services"].as_object()) else {
        return Err(PackError::invalid(
            "a compose file needs `services:`, with a service under each name",
        ));
    };

    let mut own = fields(&document[EXTENSION]).map_err(in_extension)?;
    own.entry("name").or_insert(document["name"].clone());
    own.entry("subnet").or_insert(only_subnet(&document["networks"]));
    let (review, mut system) = Review::begin(own, base, run_build)?;
    let mut project = Project { base, top, variables, mounted: Vec::new(), review };
    for key in top.keys().filter(|it| !it.starts_with("x-") && !UNDERSTOOD.contains(&it.as_str())) {
        project.review.refuse(key, "reprise does not know it");
    }
    let mut machines = Vec::new();
    for (name, service) in services {
        machines.extend(Service::read(name, service, &mut project).map(|read| (name, read)));
    }
    for (name, (kind, mut group)) in machines {
        volumes::share(name, &mut group, &project);
        add_machine(&mut system, kind, group);
    }
    project.review.end(system)
}

/// The subnet of IPv4 that the networks give, if they give just one.
fn only_subnet(networks: &Value) -> Value {
    let all = networks.as_object().into_iter().flat_map(Fields::values);
    let given = all.flat_map(|network| items(&network["ipam"]["config"]));
    let subnets = given.filter_map(|config| config["subnet"].as_str());
    match Vec::from_iter(subnets.filter(|subnet| subnet.contains('.')))[..] {
        [only] => only.into(),
        _ => Value::Null,
    }
}
