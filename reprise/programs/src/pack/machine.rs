//! From a table of the user's file to a machine: its root, its command, and what its disk starts with.

use super::file::Group;
use super::installed::text_of;
use super::local::{self, Copying};
use super::roots::{COMMON, Roots};
use super::{PackError, gather, placeholders};
use crate::bundle::Blobs;
use crate::description::{BlobId, Machine};
use crate::tester_files;
use reprise_host::NodeId;
use reprise_linux::{Branch, EntryId, User, dependencies, interpreter_of, signal_number};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// As Docker has it.
const PATH_IN_A_ROOT: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// The files that a build is to hold.
pub struct Contents {
    pub roots: Roots,
    pub blobs: Blobs,
    pub not_placeholders: Vec<String>,
    /// By machine.
    pub addresses: Vec<std::net::Ipv4Addr>,
}

impl Contents {
    /// Fills in the placeholders of a table's machine.
    pub fn filler(&self, group: &Group, id: NodeId) -> impl Fn(&String) -> String + use<> {
        let address = (!group.changes_address).then(|| self.addresses[id.index()]);
        let not_placeholders = self.not_placeholders.clone();
        move |text| placeholders::fill(text, id, address, &not_placeholders)
    }
}

/// A machine with the commands that run around its program.
pub fn machine(
    group: &Group,
    id: NodeId,
    versions: usize,
    contents: &mut Contents,
) -> Result<Machine, PackError> {
    if group
        .lifecycle()
        .any(|command| !command.is_plain_command() || command.lifecycle().next().is_some())
    {
        return Err(PackError::invalid(
            "a command around a start or a stop takes only `program`, `args`, `env`, `directory` and `user`",
        ));
    } else if group
        .after_start
        .iter()
        .chain(&group.before_stop)
        .any(|command| command.image.is_some() || command.root.is_some())
    {
        return Err(PackError::invalid(
            "only `before_start` can have a `root` or an `image` of its own",
        ));
    }
    let mut machine = program(group, id, versions, contents)?;
    let mut commands = |tables: &[Group]| -> Result<Vec<Machine>, PackError> {
        tables
            .iter()
            .map(|table| program(&group.completing(table), id, versions, contents))
            .collect()
    };
    machine.before_start = commands(&group.before_start)?;
    machine.after_start = commands(&group.after_start)?;
    machine.before_stop = commands(&group.before_stop)?;
    for command in
        machine.before_start.iter().chain(&machine.after_start).chain(&machine.before_stop)
    {
        machine.files.entry(command.directory.clone()).or_default();
    }
    Ok(machine)
}

fn program(
    group: &Group,
    id: NodeId,
    versions: usize,
    contents: &mut Contents,
) -> Result<Machine, PackError> {
    let fill = &contents.filler(group, id);
    let Contents { roots, blobs, .. } = contents;
    let root = roots.of(group, fill)?;
    let is_image = roots.config(root).is_some();
    let image = roots.config(root).cloned().unwrap_or_default();
    let given = |own: &Option<String>, images: Option<String>| {
        own.as_ref().map(fill).or(images.filter(|it| !it.is_empty()))
    };

    let directory = given(&group.directory, image.working_dir);
    let directory =
        absolute("/", directory.as_deref().unwrap_or(if is_image { "/" } else { "/data" }))?;
    let directory = roots.resolve(root, &format!("{directory}/"))?;
    let (User { id: user, group: users_group }, home) =
        match given(&group.user, image.user).or(is_image.then(|| "0".into())) {
            Some(name) => roots.user(root, &name)?,
            None => (User::default(), directory.clone()),
        };
    let hostname = group.hostname.as_ref().map_or(id.to_string(), fill);
    let usual = [
        ("HOME", &*home),
        ("HOSTNAME", &hostname),
        ("PATH", if root == COMMON { gather::PATH } else { PATH_IN_A_ROOT }),
    ];
    let of_image = image.env.iter().flatten().filter_map(|it| it.split_once('='));
    let mut environment: BTreeMap<String, String> = (usual.into_iter().chain(of_image))
        .map(|(name, value)| (name.into(), value.into()))
        .chain(group.env.iter().map(|(name, value)| (name.clone(), fill(value))))
        .collect();
    tester_files::add_variables(&mut environment);

    let mut words = Vec::from_iter(group.args.iter().map(fill));
    match &group.program {
        Some(program) => words.insert(0, fill(program)),
        None if words.is_empty() => {
            words.extend(image.entrypoint.into_iter().chain(image.cmd).flatten())
        }
        None => words = [image.entrypoint.unwrap_or_default(), words].concat(),
    }
    let Some((program, arguments)) = words.split_first() else {
        return Err(PackError::invalid("give it a `program`, or an `image` that has a command"));
    };
    let mut programs = Vec::new();
    for name in [program.clone()].into_iter().chain(group.upgrades.iter().map(fill)) {
        programs.push(match root {
            _ if name == crate::s3::PROGRAM => name,
            COMMON => roots.common.add_program(&name)?,
            _ => find_in_root(roots, root, &name, &directory, &environment["PATH"])?,
        });
    }
    // A machine with fewer upgrades than another stays on its last version.
    programs.resize(versions, programs[programs.len() - 1].clone());
    if root != COMMON && !group.libraries.is_empty() {
        return Err(PackError::invalid(
            "a `root` or an `image` has its own libraries; remove `libraries`",
        ));
    }
    for library in &group.libraries {
        roots.common.add_library(library, Path::new(program))?;
    }
    let mut ready_check = Vec::from_iter(group.ready_check.iter().map(fill));
    if let Some(name) = ready_check.first_mut().filter(|name| *name != tester_files::PROBE) {
        *name = match root {
            COMMON => roots.common.add_program(name)?,
            _ => find_in_root(roots, root, name, &directory, &environment["PATH"])?,
        };
    }
    if root == COMMON && program.ends_with("sh") {
        arguments.iter().for_each(|text| roots.common.add_commands(text));
    }

    let mut files =
        BTreeMap::from([(directory.clone(), None), (roots.resolve(root, "/tmp")?, None)]);
    let mut volumes = Vec::new();
    for volume in &group.volumes {
        volumes.push(roots.resolve(root, &absolute(&directory, &fill(volume))?)?);
    }
    files.extend(volumes.iter().map(|it| (it.clone(), None)));
    let mut tmpfs = Vec::new();
    for place in &group.tmpfs {
        tmpfs.push(roots.resolve(root, &absolute("/", &fill(place))?)?);
    }
    tmpfs.extend(group.is_pod.then(|| "/".into()));
    let mut scratch = Vec::new();
    for place in &group.scratch {
        scratch.push(roots.resolve(root, &absolute("/", place)?)?);
    }
    for (place, source) in &group.files {
        let how = Copying::Contents { is_read_only: false, keeps_times: false };
        let source = roots.base.join(fill(source));
        let place = roots.resolve(root, &absolute(&directory, &fill(place))?)?;
        add_files(&local::copy(&source, how)?, &source, place, &mut files, blobs)?;
    }
    let mut text_files = BTreeSet::new();
    for (place, text) in &group.text_files {
        let path = roots.resolve(root, &absolute(&directory, &fill(place))?)?;
        if group.changes_address && text.contains("{address}") {
            return Err(PackError::invalid(
                "it has `changes_address`, but `text_files` are written only once; pass {address} in `args` or `env`",
            ));
        }
        files.insert(path.clone(), Some(blobs.add(fill(text).leak().as_bytes())));
        text_files.insert(path);
    }
    check_nothing_is_inside_a_file(&files)?;

    Ok(Machine {
        root,
        user: [user, users_group],
        hostname,
        aliases: group.aliases.iter().map(fill).collect(),
        programs,
        arguments: arguments.into(),
        environment,
        directory,
        files,
        text_files,
        volumes,
        tmpfs,
        scratch,
        mounts: Vec::new(),
        changes_address: group.changes_address,
        is_spared: false,
        may_finish: group.may_finish,
        before_start: Vec::new(),
        after_start: Vec::new(),
        before_stop: Vec::new(),
        once: group.once,
        stop_signal: given(&group.stop_signal, image.stop_signal)
            .map_or(Ok(libc::SIGTERM), |it| stop_signal(&it))?,
        may_fail: group.may_fail,
        may_exit_with: group.may_exit_with.clone(),
        ready: group.ready.as_ref().map(fill),
        ready_check,
        after: Vec::new(),
        sets_up: group.sets_up,
        is_final: false,
    })
}

fn stop_signal(name: &str) -> Result<i32, PackError> {
    signal_number(name).ok_or_else(|| {
        PackError::Invalid(format!(
            "`{name}` is no signal to stop with; set `stop_signal` to one such as SIGINT"
        ))
    })
}

/// The path of a program that a root has, once it is known that the simulator can start it.
fn find_in_root(
    roots: &mut Roots,
    root: EntryId,
    name: &str,
    directory: &str,
    search_path: &str,
) -> Result<String, PackError> {
    let directories = if name.contains('/') { "" } else { search_path }.split(':');
    let mut paths = directories.map(|it| text_of(&Path::new(directory).join(it).join(name)));
    let mut file_at =
        |path: &str| roots.find(root, path).filter(|it| !it.entry.is_directory()).cloned();
    let Some((file, path)) = paths.find_map(|path| Some((file_at(&path)?, path))) else {
        return Err(PackError::Invalid(format!(
            "its root has no program `{name}`; give a path within the root, or a name to find in {search_path}"
        )));
    };
    if file.entry.mode & 0o100 == 0 {
        return Err(PackError::Invalid(format!("{path} may not be run; `chmod +x` it")));
    }
    let interpreter = match interpreter_of(file.contents) {
        Some(words) => words.into_iter().next(),
        None => {
            dependencies(file.contents)
                .map_err(|it| PackError::Unloadable((&path).into(), it))?
                .interpreter
        }
    };
    match interpreter.filter(|it| file_at(it).is_none()) {
        Some(missing) => {
            Err(PackError::Invalid(format!("{path} needs {missing:?}; add that to its root")))
        }
        None => Ok(path),
    }
}

fn add_files(
    branch: &Branch,
    source: &Path,
    place: String,
    files: &mut BTreeMap<String, Option<BlobId>>,
    blobs: &mut Blobs,
) -> Result<(), PackError> {
    if branch.entry.is_link() {
        let problem = "is a link that leads nowhere, or in a circle; remove it, or use a `root`";
        return Err(PackError::Invalid(format!("{} {problem}", source.display())));
    }
    for (name, child) in &branch.children {
        let place = format!("{}/{name}", place.trim_end_matches('/'));
        add_files(child, &source.join(name), place, files, blobs)?;
    }
    files.insert(place, (!branch.entry.is_directory()).then(|| blobs.add(branch.contents)));
    Ok(())
}

/// A path in the simulation, which is taken from `directory` unless it starts with a slash.
pub fn absolute(directory: &str, path: &str) -> Result<String, PackError> {
    let start = if path.starts_with('/') { "" } else { directory };
    let parts = start.split('/').chain(path.split('/'));
    let parts: Vec<&str> = parts.filter(|part| !["", "."].contains(part)).collect();
    if parts.contains(&"..") || path.contains('\0') {
        return Err(PackError::Invalid(format!("write the simulated path `{path}` without `..`")));
    }
    Ok(format!("/{}", parts.join("/")))
}

fn check_nothing_is_inside_a_file(
    files: &BTreeMap<String, Option<BlobId>>,
) -> Result<(), PackError> {
    for (file, _) in files.iter().filter(|(_, contents)| contents.is_some()) {
        let inside = format!("{}/", file.trim_end_matches('/'));
        if let Some(other) = files.keys().find(|other| other.starts_with(&inside)) {
            return Err(PackError::Invalid(format!("{file} is a file, so it cannot hold {other}")));
        }
    }
    Ok(())
}
