//! The folders that machines share: who mounts each, what it starts with, and who may keep it.

use super::PackError;
use super::file::{Group, SystemFile};
use super::local::{self, Copying};
use super::machine::{Contents, absolute};
use crate::description::{Folder, Machine, Mounted};
use reprise_host::NodeId;
use reprise_linux::{Branch, EntryId, Tree};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// A folder of this machine by its absolute path, or any other by its name. One within another is a
/// folder of its own, which all who mount the outer one mount too.
type Source = PathBuf;

/// The mounts of a machine's program, or of one of the commands that run before that starts.
struct View {
    machine: NodeId,
    /// Its place among those commands.
    preparation: Option<usize>,
    root: EntryId,
    /// Whether a new folder starts with what the root has at its place, as under Docker.
    copies_root: bool,
    /// By place, each with whether it is read-only.
    shared: BTreeMap<String, (Source, bool)>,
    /// The places of all its other mounts and given files.
    own: BTreeSet<String>,
}

/// Where a path of this machine leads, although it may not exist.
pub fn real_path(base: &Path, path: &Path) -> PathBuf {
    let whole = base.join(path);
    let found = whole.ancestors().find_map(|known| Some((known, known.canonicalize().ok()?)));
    let (known, real) = found.expect("the top directory exists");
    real.components().chain(whole.components().skip(known.components().count())).collect()
}

/// What follows a directory in a longer path.
fn below<'a>(directory: &str, path: &'a str) -> Option<&'a str> {
    path.strip_prefix(directory).filter(|rest| rest.starts_with('/'))
}

impl View {
    fn of(
        group: &Group,
        (machine, preparation): (NodeId, Option<usize>),
        described: &Machine,
        contents: &mut Contents,
    ) -> Result<View, PackError> {
        let (fill, root, base) =
            (contents.filler(group, machine), described.root, contents.roots.base.clone());
        let mut place_of = |given: &String| {
            contents.roots.resolve(root, &absolute(&described.directory, &fill(given))?)
        };
        let mut shared = BTreeMap::new();
        for (given, source) in &group.shared {
            let (place, source) = (place_of(given)?, fill(source));
            if place == "/"
                || source.is_empty()
                || ["/dev/", "/proc/"].iter().any(|start| place.starts_with(start))
            {
                return Err(PackError::Invalid(format!("`{source}` cannot be shared at {place}")));
            }
            let is_path = source.starts_with(['.', '/']);
            let source = if is_path { real_path(&base, source.as_ref()) } else { source.into() };
            shared.insert(place, (source, group.read_only.contains(given)));
        }
        let mut own = BTreeSet::new();
        if !shared.is_empty() {
            let files =
                group.files.keys().chain(group.text_files.keys()).chain(group.given_files.keys());
            for given in group.mounts.keys().chain(&group.volumes).chain(&group.tmpfs).chain(files)
            {
                own.insert(place_of(given)?);
            }
        }
        own.retain(|place| !shared.contains_key(place));
        Ok(View { machine, preparation, root, copies_root: !group.is_pod, shared, own })
    }

    /// The shared folder that lies most closely around a place, and the path within that.
    fn around<'a>(&self, place: &'a str) -> Option<(&Source, &'a str)> {
        self.shared
            .iter()
            .rev()
            .find_map(|(outer, (source, _))| Some((source, below(outer, place)?)))
    }

    fn add_inner_folders(&mut self, all: &[Source]) {
        for (place, (outer, is_read_only)) in self.shared.clone() {
            for inner in all.iter().filter(|&inner| *inner != outer) {
                let Ok(rest) = inner.strip_prefix(&outer) else { continue };
                let place = format!("{place}/{}", rest.display());
                if !self.own.iter().any(|own| Path::new(&place).starts_with(own)) {
                    self.shared.entry(place).or_insert((inner.clone(), is_read_only));
                }
            }
        }
    }

    fn places_of<'a>(
        &'a self,
        source: &'a Source,
    ) -> impl Iterator<Item = (&'a String, bool)> + Clone {
        let mounts = self.shared.iter().filter(move |(_, (own, _))| own == source);
        mounts.map(|(place, (_, is_read_only))| (place, *is_read_only))
    }
}

/// Gives the machines their mounts, and the directories that those need.
pub fn describe(
    file: &SystemFile,
    machines: &mut [Machine],
    contents: &mut Contents,
) -> Result<Vec<Folder>, PackError> {
    let mut views = Vec::new();
    for (group, id) in file.machines() {
        let (machine, on) =
            (&machines[id.index()], |error| PackError::Machine(id, Box::new(error)));
        views.push(View::of(group, (id, None), machine, contents).map_err(on)?);
        for (step, (table, command)) in
            group.before_start.iter().zip(&machine.before_start).enumerate()
        {
            let table = group.completing(table);
            views.push(View::of(&table, (id, Some(step)), command, contents).map_err(on)?);
        }
    }
    let named =
        views.iter().flat_map(|view| view.shared.values().map(|(source, _)| source.clone()));
    let sources = Vec::from_iter(BTreeSet::from_iter(named));
    views.iter_mut().for_each(|view| view.add_inner_folders(&sources));

    let mut first = BTreeMap::new();
    for source in &sources {
        let mut tree = Tree::default();
        tree.put(Folder::CONTENTS, first_contents(source, &views, contents)?)?;
        first.insert(source, tree);
    }
    for view in &views {
        let machine = &mut machines[view.machine.index()];
        let mounts = mounts(view, &sources, machine, &mut first, contents)?;
        match view.preparation {
            Some(step) => machine.before_start[step].mounts = mounts,
            None => machine.mounts = mounts,
        }
    }
    let nodes = file.node.iter().map(|group| group.count).sum();
    let mut folders = Vec::new();
    for (source, tree) in first {
        let keepers = keepers(source, &views, nodes);
        if keepers.len() > 1 && file.damaged_disks > 0 {
            return Err(PackError::Invalid(format!(
                "several nodes can write to {}, so damage to one disk would reach them all; mount it \
                 read-only on all but one, or remove `damaged_disks`",
                source.display()
            )));
        }
        let mut users = views.iter().filter(|view| view.places_of(source).next().is_some());
        let is_shared = users.any(|view| view.machine != keepers[0].0);
        folders.push(Folder { root: contents.roots.add(tree), keepers, is_shared });
    }
    Ok(folders)
}

fn first_contents(
    source: &Source,
    views: &[View],
    contents: &mut Contents,
) -> Result<Branch, PackError> {
    if source.is_absolute() {
        let how = Copying::Contents { is_read_only: false, keeps_times: false };
        return if source.exists() { local::copy(source, how) } else { Ok(Branch::directory()) };
    }
    for view in views.iter().filter(|view| view.copies_root) {
        for (place, _) in view.places_of(source) {
            let root = contents.roots.without_mounts(view.root);
            let found = contents.roots.tree(root).get(place);
            if let Some(folder) = found.filter(|folder| !folder.children.is_empty()) {
                return Ok(without_hard_links(folder.clone()));
            }
        }
    }
    Ok(Branch::directory())
}

/// The kernel knows a file's other names only in a machine's own root.
fn without_hard_links(branch: Branch) -> Branch {
    let children =
        branch.children.into_iter().map(|(name, child)| (name, without_hard_links(child)));
    Branch { children: children.collect(), identity: None, ..branch }
}

/// `first` has each folder's first contents. As under Docker, a mount within one gives it that name.
fn mounts(
    view: &View,
    sources: &[Source],
    machine: &mut Machine,
    first: &mut BTreeMap<&Source, Tree>,
    contents: &mut Contents,
) -> Result<Vec<Mounted>, PackError> {
    let inside = view.own.iter().filter(|place| view.around(place).is_some());
    let mut mounts = Vec::new();
    for place in view.shared.keys().chain(inside) {
        let shared = view.shared.get(place);
        let found = match shared {
            Some((source, _)) => first[source].get(Folder::CONTENTS),
            None => contents.roots.tree(view.root).get(place),
        };
        let is_file = found.is_some_and(|found| !found.entry.is_directory())
            || machine.files.get(place).is_some_and(Option::is_some);
        let directory = if is_file { place.rsplit_once('/').unwrap_or_default().0 } else { place };
        if !directory.is_empty() {
            machine.files.entry(directory.into()).or_default();
        }
        machine.volumes.extend(shared.map(|_| place.clone()));
        if let Some((outer, rest)) = view.around(place) {
            let (tree, path) =
                (first.get_mut(outer).expect("each has some"), [Folder::CONTENTS, rest].concat());
            if tree.get(&path).is_none() {
                let empty_file = Branch::new(libc::S_IFREG | 0o644, &[]);
                tree.put(&path, if is_file { empty_file } else { Branch::directory() })?;
            }
        }
        mounts.push(Mounted {
            place: place.clone(),
            folder: shared.and_then(|(source, _)| sources.binary_search(source).ok()),
            is_read_only: shared.is_some_and(|&(_, is_read_only)| is_read_only),
        });
    }
    Ok(mounts)
}

/// Each node that can write to a folder, so that its faults reach its writes in some runs. If there
/// is none, any one machine will do.
fn keepers(source: &Source, views: &[View], nodes: u8) -> Vec<(NodeId, String)> {
    let mounts =
        views.iter().flat_map(|view| view.places_of(source).map(|mount| (view.machine, mount)));
    let writers = mounts.clone().filter(|(_, (_, is_read_only))| !is_read_only);
    let mut chosen = Vec::from_iter(writers.clone().filter(|(machine, _)| machine.0 < nodes));
    chosen.dedup_by_key(|(machine, _)| *machine);
    if chosen.is_empty() {
        chosen.extend(writers.chain(mounts).next());
    }
    chosen.into_iter().map(|(machine, (place, _))| (machine, place.clone())).collect()
}
