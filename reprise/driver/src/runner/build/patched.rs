//! Patched copies of a workspace. The user's own tree is only read.

use super::error::At;
use super::workspace::Workspace;
use super::{BuildError, DEFAULT_STATE, git, patch, repository};
use ignore::WalkBuilder;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

/// Cargo also reads these from the folders around the copy, which are the real ones.
const CONFIGURATION: [&str; 4] =
    [".cargo/config", ".cargo/config.toml", "rust-toolchain", "rust-toolchain.toml"];

/// The file in a slot that says what the patches change.
pub const CHANGES: &str = "changes";

/// A workspace with patches applied.
pub struct PatchedCopy {
    pub root: PathBuf,
    pub original: PathBuf,
    /// The files that the patches add, change or delete, from either root.
    changed: Vec<PathBuf>,
    slot: PathBuf,
    /// The real tree's.
    target_directory: PathBuf,
}

/// The patched files, which are not yet in the lasting copy.
pub struct Staged {
    scratch: PathBuf,
    digests: BTreeSet<(PathBuf, u64)>,
}

impl Staged {
    pub fn digest(&self) -> u128 {
        xxhash_rust::xxh3::xxh3_128(format!("{:?}", self.digests).as_bytes())
    }

    /// Writes them all into `copy`, and removes nothing from it.
    pub fn add_to(&self, copy: &Path) -> Result<(), BuildError> {
        let add = |file: &Path| update(&self.scratch.join(file), &copy.join(file));
        self.digests.iter().try_for_each(|(file, _)| add(file).at(copy.join(file)))
    }
}

impl PatchedCopy {
    /// Brings the slot's copy up to date with the workspace and the patches.
    ///
    /// The patches go onto a scratch copy first. Only files that then differ are written to the
    /// lasting one, so cargo recompiles no more than it must.
    pub fn make(
        workspace: &Workspace,
        patches: &[PathBuf],
        slot: &Path,
    ) -> Result<PatchedCopy, BuildError> {
        let original = workspace.root.canonicalize().at(&workspace.root)?;
        let sources = sources(workspace, !slot.starts_with(&original));
        let (copy, Staged { scratch, .. }) = PatchedCopy::stage(
            &workspace.root,
            &sources,
            &workspace.target_directory,
            patches,
            slot,
        )?;
        let is_configuration =
            |file: &&PathBuf| CONFIGURATION.iter().any(|it| *file == Path::new(it));
        if let Some(file) = copy.changed.iter().find(is_configuration) {
            let reason = "cargo is configured by the real tree; make that change there";
            return Err(BuildError::Unpatched { file: file.clone(), reason: reason.into() });
        }
        synchronise(&scratch, &all_files(&scratch), &copy.root)?;
        repository::imitate(&workspace.root, slot).at(slot)?;
        for neighbour in &workspace.neighbours {
            link_neighbour(&workspace.root, neighbour, slot).at(neighbour)?;
        }
        Ok(copy)
    }

    /// Applies the patches to a scratch copy of the `sources` in `tree`. The lasting copy gets its
    /// folder, and is otherwise left as it is.
    pub fn stage(
        tree: &Path,
        sources: &BTreeSet<PathBuf>,
        target_directory: &Path,
        patches: &[PathBuf],
        slot: &Path,
    ) -> Result<(PatchedCopy, Staged), BuildError> {
        let (scratch, root) = (slot.join("scratch"), mirror(slot, tree));
        make_folder(&scratch).at(&scratch)?;
        clear_the_way(&slot.join("mirror"), &root).at(&root)?;
        synchronise(tree, sources, &scratch)?;
        let unpatched = digests(&scratch);
        for patch in patches {
            patch::apply(patch, &scratch)?;
        }
        let patched = digests(&scratch);
        let changes = Vec::from_iter(unpatched.symmetric_difference(&patched));
        fs::write(slot.join(CHANGES), format!("{changes:?}")).at(slot)?;
        let changed = BTreeSet::from_iter(changes.into_iter().map(|(file, _)| file.clone()));
        let copy = PatchedCopy {
            root,
            original: tree.canonicalize().at(tree)?,
            changed: changed.into_iter().collect(),
            slot: slot.into(),
            target_directory: target_directory.into(),
        };
        copy.redirect_links(&scratch).at(&scratch)?;
        Ok((copy, Staged { scratch, digests: patched }))
    }

    /// Refuses a compilation that reads the original of a patched file. `inputs` are files, and
    /// folders that count as a whole.
    pub fn check_inputs<'a>(
        &self,
        inputs: impl Iterator<Item = &'a PathBuf>,
    ) -> Result<(), BuildError> {
        for input in inputs.filter_map(|input| input.canonicalize().ok()) {
            let Ok(input) = input.strip_prefix(&self.original) else { continue };
            if let Some(file) = self.changed.iter().find(|file| file.starts_with(input)) {
                let reason = "a path leads from the copy back to the real tree; name that file, \
                              or its package, by a relative path within the workspace";
                return Err(BuildError::Unpatched { file: file.clone(), reason: reason.into() });
            }
        }
        Ok(())
    }

    /// The files that the patches add, change or delete.
    pub fn changed(&self) -> impl Iterator<Item = &Path> {
        self.changed.iter().map(PathBuf::as_path)
    }

    /// The real files and folders that a use of `path` in the copy would have found, had they not been
    /// left out as ignored, as empty or as no part of the workspace.
    pub fn lacks(&self, path: &Path, is_listing: bool) -> Vec<PathBuf> {
        let Ok(rest) = path.strip_prefix(self.slot.join("mirror")) else { return Vec::new() };
        let mut sought = vec![Path::new("/").join(rest)];
        if is_listing && path.starts_with(&self.root) {
            sought.extend(
                fs::read_dir(&sought[0]).into_iter().flatten().flatten().map(|it| it.path()),
            );
        }
        sought.retain(|it| it.symlink_metadata().is_ok() && self.may_add(it));
        let is_missing =
            |it: &&Path| mirror(&self.slot, it).symlink_metadata().is_err() && self.may_add(it);
        sought
            .iter()
            .filter_map(|it| Some(it.ancestors().take_while(is_missing).last()?.into()))
            .collect()
    }

    /// Adds one of those. Its files keep their dates, so that make takes none for newer than a patch.
    pub fn add(&self, real: &Path) -> io::Result<()> {
        let (copy, found) = (mirror(&self.slot, real), real.symlink_metadata()?);
        if !copy.starts_with(&self.root) {
            symlink(real, copy)?;
        } else if found.is_dir() {
            fs::create_dir_all(copy)?;
            let entries = fs::read_dir(real)?.flatten().map(|it| it.path());
            entries.filter(|it| self.may_add(it)).try_for_each(|it| self.add(&it))?;
        } else if found.is_symlink() {
            update(real, &copy)?;
        } else if found.is_file() {
            update(real, &copy)?;
            fs::File::open(copy)?.set_modified(found.modified()?)?;
        }
        Ok(())
    }

    /// Not what a patch has deleted, nor what belongs to git, cargo or the driver.
    fn may_add(&self, real: &Path) -> bool {
        let copy = mirror(&self.slot, real);
        let mut own_folders = real.ancestors().take_while(|it| !self.original.starts_with(it));
        !self.changed.iter().any(|file| self.root.join(file).starts_with(&copy))
            && !own_folders.any(|it| {
                it == self.target_directory
                    || [".git", ".cargo", DEFAULT_STATE].iter().any(|name| it.ends_with(name))
            })
    }

    /// Makes links that lead into the real tree lead into the copy.
    fn redirect_links(&self, scratch: &Path) -> io::Result<()> {
        for file in all_files(scratch) {
            let link = scratch.join(&file);
            let Ok(target) = fs::read_link(&link) else { continue };
            let real = target.canonicalize().ok().filter(|_| target.is_absolute());
            if file == Path::new("Cargo.lock") {
                // Cargo writes to this one, wherever it leads.
                let contents = fs::read(self.original.join(&file))?;
                fs::remove_file(&link).and_then(|()| fs::write(&link, contents))?;
            } else if let Some(rest) =
                real.as_ref().and_then(|it| it.strip_prefix(&self.original).ok())
                && scratch.join(rest).exists()
            {
                fs::remove_file(&link).and_then(|()| symlink(self.root.join(rest), &link))?;
            }
        }
        Ok(())
    }
}

/// Leaves nothing in `mirror` but real folders down to `tree`, and what `tree` holds.
///
/// The slot may last have served a workspace at another path. A link to a neighbour of that one
/// would lead our writes into the user's files, and its copy could pass for a neighbour of ours.
fn clear_the_way(mirror: &Path, tree: &Path) -> io::Result<()> {
    let mut folder = mirror.to_owned();
    make_folder(&folder)?;
    for next in tree.strip_prefix(mirror).expect("the copy is in the mirror") {
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            if entry.file_name() != next {
                remove(&entry.path())?;
            }
        }
        folder.push(next);
        make_folder(&folder)?;
    }
    Ok(())
}

/// Puts a real folder in place of anything else.
fn make_folder(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(found) if found.is_dir() => Ok(()),
        Ok(_) => fs::remove_file(path).and_then(|()| fs::create_dir(path)),
        Err(_) => fs::create_dir(path),
    }
}

/// Neither call follows a link.
fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|_| fs::remove_dir_all(path))
}

/// Each file under `root`, with a digest of its contents or of where it leads.
fn digests(root: &Path) -> BTreeSet<(PathBuf, u64)> {
    let digest = |file: &Path| xxhash_rust::xxh3::xxh3_64(&contents(&root.join(file)));
    all_files(root).iter().map(|file| (file.clone(), digest(file))).collect()
}

/// What a file holds, or where a link leads.
pub fn contents(path: &Path) -> Vec<u8> {
    match fs::read_link(path) {
        Ok(target) => target.into_os_string().into_encoded_bytes(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

/// Where a slot keeps its counterpart of an absolute path. The whole path is repeated, so that a
/// dependency on `../library` finds something at the same distance.
pub fn mirror(slot: &Path, path: &Path) -> PathBuf {
    slot.join("mirror").join(path.strip_prefix("/").unwrap_or(path))
}

/// The workspace's files, and those that cargo looks for. A copy that `is_outside` the workspace has
/// none of its configuration above it.
fn sources(workspace: &Workspace, is_outside: bool) -> BTreeSet<PathBuf> {
    let mut files = unignored(&workspace.root, &workspace.target_directory);
    let roots = workspace.package_roots.iter().filter_map(|it| it.canonicalize().ok());
    files.extend(roots.filter_map(|it| Some(it.strip_prefix(&workspace.root).ok()?.into())));
    files.extend(CONFIGURATION.iter().filter(|_| is_outside).map(PathBuf::from));
    files.insert("Cargo.lock".into());
    keep_real_files(&workspace.root, &mut files);
    files
}

/// Every file that git tracks or would not ignore, whether or not there is a repository. What is in
/// `outputs`, or in a state directory, is left out.
pub fn unignored(root: &Path, outputs: &Path) -> BTreeSet<PathBuf> {
    let outputs = outputs.to_owned();
    let mut walk = WalkBuilder::new(root);
    walk.hidden(false).parents(false).require_git(false).ignore(false).git_global(false);
    walk.filter_entry(move |entry| {
        entry.path() != outputs
            && ![".git", DEFAULT_STATE].iter().any(|&name| entry.file_name() == name)
    });
    let mut files = files(&walk, root);
    files.extend(git::tracked(root));
    files
}

/// Drops those that are missing. A link to a folder is copied as a link, and nothing may be written
/// through it, so the files behind one go too.
pub fn keep_real_files(root: &Path, files: &mut BTreeSet<PathBuf>) {
    let is_linked = |file: &Path| {
        let mut folders = file.ancestors().skip(1).filter(|it| *it != Path::new(""));
        folders.any(|it| root.join(it).is_symlink())
    };
    files.retain(|it| root.join(it).symlink_metadata().is_ok() && !is_linked(it));
}

fn all_files(root: &Path) -> BTreeSet<PathBuf> {
    files(WalkBuilder::new(root).standard_filters(false), root)
}

fn files(walk: &WalkBuilder, root: &Path) -> BTreeSet<PathBuf> {
    let entries = walk.build().flatten();
    let files = entries.filter(|e| e.file_type().is_some_and(|t| t.is_file() || t.is_symlink()));
    files.filter_map(|entry| Some(entry.path().strip_prefix(root).ok()?.into())).collect()
}

/// Makes `to` hold exactly `files`, leaving alone those that are right already. A link where a
/// folder should be is not among `files`, so it goes before anything is written through it.
fn synchronise(from: &Path, files: &BTreeSet<PathBuf>, to: &Path) -> Result<(), BuildError> {
    for stale in all_files(to).difference(files) {
        fs::remove_file(to.join(stale)).at(to.join(stale))?;
    }
    remove_empty_folders(to);
    for file in files {
        match update(&from.join(file), &to.join(file)) {
            // Editors and databases remove their temporary files at any time.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result.at(from.join(file))?,
        }
    }
    Ok(())
}

/// Cargo would take the folder of a deleted package for a member without a manifest.
fn remove_empty_folders(root: &Path) {
    let entries = WalkBuilder::new(root).standard_filters(false).build().flatten();
    let folders: Vec<_> = entries.filter(|e| e.file_type().is_some_and(|t| t.is_dir())).collect();
    // The innermost come last, and removing one that is not empty fails.
    folders.iter().skip(1).rev().for_each(|folder| drop(fs::remove_dir(folder.path())));
}

fn update(from: &Path, to: &Path) -> io::Result<()> {
    let link = fs::read_link(from).ok();
    let is_current = match &link {
        Some(_) => fs::read_link(to).ok() == link,
        None => !to.is_symlink() && fs::read(to).ok() == Some(fs::read(from)?),
    };
    if is_current {
        return Ok(());
    }
    // Whatever is in the way goes. If it stays, that shows as an error below.
    let _ = remove(to);
    fs::create_dir_all(to.with_file_name(""))?;
    match link {
        Some(link) => symlink(link, to),
        None => fs::copy(from, to).map(drop),
    }
}

/// Links in the outermost folder that holds `neighbour` but not the workspace.
fn link_neighbour(root: &Path, neighbour: &Path, slot: &Path) -> io::Result<()> {
    let Some(folder) = neighbour.ancestors().take_while(|path| !root.starts_with(path)).last()
    else {
        return Ok(());
    };
    match symlink(folder, mirror(slot, folder).components().as_path()) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_package_leaves_no_folder_in_the_copy() {
        let (tree, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (tree, copy) = (tree.path(), copy.path());
        for folder in ["crates/kept/src", "crates/deleted/src"] {
            fs::create_dir_all(tree.join(folder)).unwrap();
            fs::write(tree.join(folder).join("lib.rs"), "").unwrap();
        }
        synchronise(tree, &all_files(tree), copy).unwrap();
        fs::remove_dir_all(tree.join("crates/deleted")).unwrap();
        synchronise(tree, &all_files(tree), copy).unwrap();
        assert!(copy.join("crates/kept/src/lib.rs").exists());
        assert!(!copy.join("crates/deleted").exists());
    }
}
