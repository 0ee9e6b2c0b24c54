//! What cargo knows about the workspace that holds a simulation.

use super::{BuildError, Source};
use cargo_metadata::{DependencyKind, Metadata, MetadataCommand, Package, Target};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The one platform that builds run on.
pub const TARGET: &str = "x86_64-unknown-linux-gnu";

pub struct Workspace {
    pub root: PathBuf,
    pub target_directory: PathBuf,
    /// The simulation package.
    pub package: String,
    /// Its folder.
    pub folder: PathBuf,
    /// Its one binary.
    pub binary: String,
    /// The C functions that its version of `reprise` wants wrapped.
    pub wrapped: Vec<String>,
    /// The paths of variables that keep entropy, beyond the well-known ones.
    pub generators: Vec<String>,
    /// The folders that hold the plans of its earlier bugs.
    pub precedents: Vec<PathBuf>,
    /// The folders into which cargo has put the sources of downloaded packages.
    pub downloads: BTreeSet<PathBuf>,
    /// Those of them that are in cargo's home, and so are not vendored.
    pub cached: Vec<PathBuf>,
    /// The folders of path dependencies that lie outside the workspace.
    pub neighbours: Vec<PathBuf>,
    /// The folders of all the packages that are not downloaded.
    pub local: Vec<PathBuf>,
    /// Their manifests, and the first file of each of their targets.
    pub package_roots: Vec<PathBuf>,
    /// The folders of the local packages that have a build script, by name.
    pub scripted: BTreeMap<String, PathBuf>,
}

impl Workspace {
    pub fn of(source: &Source) -> Result<Workspace, BuildError> {
        // A feature may bring in a dependency.
        let options = source.package.as_ref().map(|name| source.feature_options(name));
        let metadata = metadata(&source.directory, options.unwrap_or_default())?;
        let name = source.package.clone().or_else(|| std::env::var("REPRISE_PACKAGE").ok());
        let package =
            choose(&metadata, name.as_deref(), &source.directory).map_err(BuildError::Workspace)?;
        let binary = binary(package).ok_or_else(|| {
            BuildError::Workspace(format!(
                "package `{}` must depend on `reprise`, and have exactly one \
                 binary, which consists of `reprise::main!`",
                package.name
            ))
        })?;

        let root = PathBuf::from(&metadata.workspace_root);
        let (downloaded, local): (Vec<_>, Vec<_>) =
            metadata.packages.iter().partition(|package| package.source.is_some());
        let downloads = downloaded.into_iter().filter_map(|p| Some(folder(p).parent()?.into()));
        let downloads: BTreeSet<PathBuf> = downloads.collect();
        let config = cargo_config2::Config::load_with_cwd(&root).ok();
        let home = config.as_ref().and_then(|config| config.cargo_home());
        let cached = downloads.iter().filter(|it| home.is_some_and(|home| it.starts_with(home)));
        let scripted = local.iter().filter(|p| p.targets.iter().any(Target::is_custom_build));
        let roots = local
            .iter()
            .flat_map(|p| p.targets.iter().map(|it| &it.src_path).chain([&p.manifest_path]));
        Ok(Workspace {
            package_roots: roots.map(PathBuf::from).collect(),
            scripted: scripted.map(|p| (p.name.to_string(), folder(p))).collect(),
            target_directory: metadata.target_directory.clone().into(),
            package: package.name.to_string(),
            folder: folder(package),
            binary: binary.name.clone(),
            wrapped: wrapped(&metadata),
            generators: strings(package, "/reprise/generators"),
            precedents: precedents(package),
            cached: cached.cloned().collect(),
            downloads,
            neighbours: local.iter().map(|p| folder(p)).filter(|f| !f.starts_with(&root)).collect(),
            local: local.into_iter().map(folder).collect(),
            root,
        })
    }

    /// The same package in a copy of this workspace, whose manifests may differ.
    pub fn copied_to(&self, root: &Path, source: &Source) -> Result<Workspace, BuildError> {
        let source = Source {
            package: Some(self.package.clone()),
            directory: root.into(),
            ..source.clone()
        };
        let (target_directory, neighbours) =
            (self.target_directory.clone(), self.neighbours.clone());
        Ok(Workspace { root: root.into(), target_directory, neighbours, ..Workspace::of(&source)? })
    }
}

fn metadata(directory: &Path, mut options: Vec<String>) -> Result<Metadata, BuildError> {
    options.extend(["--filter-platform".into(), TARGET.into()]);
    MetadataCommand::new().current_dir(directory).other_options(options).exec().map_err(|error| {
        let problem = error.to_string();
        let advice = "run this inside the cargo workspace of the system under test, or name a \
                      description of executables with --system";
        BuildError::Workspace(format!("{advice}\n{}", problem.trim_end()))
    })
}

/// The name of the simulation that holds `directory`, and whether it declares any feature.
pub fn enclosing_simulation(directory: &Path) -> Result<Option<(String, bool)>, BuildError> {
    let metadata = metadata(directory, vec!["--no-deps".into()])?;
    Ok(around(&metadata, directory).map(|it| (it.name.to_string(), !it.features.is_empty())))
}

/// Whether a command in `directory` has a package of handlers to build.
pub fn has_simulation(directory: &Path) -> bool {
    let metadata = metadata(directory, vec!["--no-deps".into()]);
    metadata.is_ok_and(|metadata| choose(&metadata, None, directory).is_ok())
}

fn around<'a>(metadata: &'a Metadata, directory: &Path) -> Option<&'a Package> {
    let directory = directory.canonicalize().unwrap_or_default();
    let around =
        metadata.workspace_packages().into_iter().filter(|it| directory.starts_with(folder(it)));
    around.max_by_key(|package| folder(package)).filter(|package| binary(package).is_some())
}

fn folder(package: &Package) -> PathBuf {
    PathBuf::from(&package.manifest_path).with_file_name("")
}

/// The package's build, if it is a simulation.
fn binary(package: &Package) -> Option<&Target> {
    // The others are its earlier names, which `git bisect` may meet.
    let has_main = |name: &str| ["reprise", "reprise-build", "reprise-kit"].contains(&name);
    // A service may depend on it only for its tests.
    let mut linked =
        package.dependencies.iter().filter(|other| other.kind == DependencyKind::Normal);
    let is_build = linked.any(|other| has_main(&other.name));
    let mut binaries = package.targets.iter().filter(|target| target.is_bin());
    binaries.next().filter(|_| is_build && binaries.next().is_none())
}

/// The named package, or else the simulation that holds `directory`, or else the marked one.
fn choose<'a>(
    metadata: &'a Metadata,
    name: Option<&str>,
    directory: &Path,
) -> Result<&'a Package, String> {
    let root = &metadata.workspace_root;
    let mut packages = metadata.workspace_packages();
    if let Some(name) = name {
        let named = packages.into_iter().find(|package| package.name.as_str() == name);
        return named.ok_or_else(|| format!("the workspace at {root} has no package `{name}`"));
    }
    if let Some(package) = around(metadata, directory) {
        return Ok(package);
    }
    packages.retain(|package| package.metadata.get("reprise").is_some());
    match packages[..] {
        [package] => Ok(package),
        [] => Err(format!(
            "the workspace at {root} has no simulation; add an empty [package.metadata.reprise] \
             table to the package that calls `reprise::main`, or start one with `reprise init`. To test \
             its executables as they are, run `reprise init --system`"
        )),
        _ => {
            let names: Vec<&str> = packages.iter().map(|package| package.name.as_str()).collect();
            let names = names.join(", ");
            Err(format!(
                "there are several simulations; give --package or REPRISE_PACKAGE one of {names}"
            ))
        }
    }
}

fn wrapped(metadata: &Metadata) -> Vec<String> {
    let build = metadata.packages.iter().find(|package| {
        package.name.starts_with("reprise") && package.metadata.get("linker").is_some()
    });
    build.map(|build| strings(build, "/linker/wrap")).unwrap_or_default()
}

fn precedents(package: &Package) -> Vec<PathBuf> {
    let key = "/reprise/precedents";
    let named = package.metadata.pointer(key).map(|_| strings(package, key));
    let names = named.unwrap_or_else(|| vec![super::REGRESSIONS.into()]);
    names.iter().map(|name| folder(package).join(name)).collect()
}

/// A list in a package's `metadata` table.
fn strings(package: &Package, pointer: &str) -> Vec<String> {
    let names = package.metadata.pointer(pointer).and_then(|list| list.as_array());
    names.into_iter().flatten().filter_map(|name| Some(name.as_str()?.into())).collect()
}
