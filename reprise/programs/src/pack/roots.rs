//! The roots of a system's machines: the common one, and each folder or image that a table names.

use super::PackError;
use super::file::Group;
use super::gather::Gatherer;
use super::installed::{directory_of, is_common};
use super::local::{self, Copying};
use super::mounts::Mounts;
use super::oci::{Archive, RunConfig};
use reprise_linux::{Branch, EntryId, Tree, User};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

pub const COMMON: EntryId = 0;

/// For a root that lacks them.
const USUAL_FILES: [(&str, &str); 3] = [
    ("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n"),
    ("/etc/passwd", "root:x:0:0::/:\nuser:x:1000:1000::/:\n"),
    ("/etc/group", "root:x:0:\nuser:x:1000:\n"),
];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Folder(PathBuf),
    Image(PathBuf, Option<String>),
    /// Another root, with these files laid over it.
    Mounted(EntryId, Mounts),
}

pub struct Roots {
    pub base: PathBuf,
    pub common: Gatherer,
    /// Each one's ID is one more than its index.
    others: Vec<(Tree, Option<RunConfig>)>,
    ids: BTreeMap<Source, EntryId>,
}

impl Roots {
    pub fn new(base: &Path, library_path: &[String]) -> Result<Roots, PackError> {
        let mut common = Gatherer::new(base, library_path)?;
        add_usual_files(&mut common.tree)?;
        Ok(Roots { base: base.into(), common, others: Vec::new(), ids: BTreeMap::new() })
    }

    /// The root that a table asks for.
    pub fn of(
        &mut self,
        group: &Group,
        fill: impl Fn(&String) -> String,
    ) -> Result<EntryId, PackError> {
        let mounts = Mounts::of(group, &fill);
        let source = match (&group.root, &group.image) {
            (Some(_), Some(_)) => {
                return Err(PackError::invalid("give `root` or `image`, not both"));
            }
            (_, None) if group.tag.is_some() => {
                return Err(PackError::invalid("`tag` needs an `image`"));
            }
            (Some(folder), None) => Source::Folder(self.base.join(fill(folder))),
            (None, Some(image)) => Source::Image(self.base.join(fill(image)), group.tag.clone()),
            (None, None) if mounts.is_none() => return Ok(COMMON),
            (None, None) => {
                return Err(PackError::invalid(
                    "a machine's `tmpfs`, `read_only` or `mounts` needs a `root` or an `image`; without \
                     one, use `files` or the top-level `read_only`",
                ));
            }
        };
        let root = self.load(source)?;
        mounts.map_or(Ok(root), |it| self.load(Source::Mounted(root, it)))
    }

    fn load(&mut self, source: Source) -> Result<EntryId, PackError> {
        if let Some(&id) = self.ids.get(&source) {
            return Ok(id);
        }
        let (mut tree, config) = match &source {
            Source::Folder(path) if path.is_file() => {
                let problem = "is a file, but `root` takes a folder; name an archive in `image`";
                return Err(PackError::Invalid(format!("{} {problem}", path.display())));
            }
            Source::Folder(path)
                if path.canonicalize().is_ok_and(|it| self.base.starts_with(it)) =>
            {
                let problem =
                    "holds this description; give `root` a folder with only the machine's files";
                return Err(PackError::Invalid(format!("{} {problem}", path.display())));
            }
            Source::Folder(path) => (Tree(local::copy(path, Copying::Exactly)?), None),
            Source::Image(path, _) if !path.exists() => {
                return Err(PackError::BadImage(
                    path.clone(),
                    "there is no such file, and no registry is asked".into(),
                ));
            }
            Source::Image(path, tag) => {
                let (tree, config) = Archive::open(path)?.unpack(tag.as_deref())?;
                (tree, Some(config))
            }
            Source::Mounted(below, mounts) => {
                let (tree, config) = &mut self.others[*below as usize - 1];
                (mounts.over(tree, &self.base)?, config.clone())
            }
        };
        // The simulated kernel has its own.
        tree.0.children.retain(|name, _| !["dev", "proc", "sys"].contains(&name.as_str()));
        add_usual_files(&mut tree)?;
        self.others.push((tree, config));
        self.ids.insert(source, self.others.len() as EntryId);
        Ok(self.others.len() as EntryId)
    }

    /// Adds a root that is no machine's.
    pub fn add(&mut self, tree: Tree) -> EntryId {
        self.others.push((tree, None));
        self.others.len() as EntryId
    }

    /// The root over which a table has laid its mounts, to make this one.
    pub fn without_mounts(&self, root: EntryId) -> EntryId {
        match self.ids.iter().find(|(_, id)| **id == root) {
            Some((Source::Mounted(below, _), _)) => *below,
            _ => root,
        }
    }

    /// Present if the root is an image.
    pub fn config(&self, root: EntryId) -> Option<&RunConfig> {
        self.others[root.checked_sub(1)? as usize].1.as_ref()
    }

    pub fn tree(&mut self, root: EntryId) -> &mut Tree {
        match root {
            COMMON => &mut self.common.tree,
            _ => &mut self.others[root as usize - 1].0,
        }
    }

    pub fn trees(&self) -> Vec<&Tree> {
        [&self.common.tree].into_iter().chain(self.others.iter().map(|it| &it.0)).collect()
    }

    /// Where a path leads, through the root's links.
    pub fn resolve(&mut self, root: EntryId, path: &str) -> Result<String, PackError> {
        if root == COMMON {
            self.common.reach(directory_of(path))?;
        }
        Ok(self.tree(root).resolve(path)?)
    }

    pub fn find(&mut self, root: EntryId, path: &str) -> Option<&Branch> {
        let place = self.resolve(root, path).ok()?;
        self.tree(root).get(&place)
    }

    pub fn put_in_all(&mut self, path: &str, branch: Branch) -> Result<(), PackError> {
        self.others.iter_mut().try_for_each(|(tree, _)| tree.put(path, branch.clone()))?;
        self.common.put(path, branch)
    }

    /// Shows every machine a file or folder that none can change.
    pub fn share(&mut self, place: &str, source: &str) -> Result<(), PackError> {
        let how = Copying::Contents { is_read_only: true, keeps_times: source.starts_with('/') };
        let directory = directory_of(place);
        let is_new = !is_common(directory) && self.common.tree.get(directory).is_none();
        self.put_in_all(place, local::copy(&self.base.join(source), how)?)?;
        // An interpreter would otherwise keep its caches beside the files, for faults to damage.
        if let Some(made) = self.common.tree.get_mut(directory).filter(|_| is_new) {
            made.entry.mode &= !0o222;
        }
        Ok(())
    }

    /// Looks up `USER` or `USER:GROUP`, each a name or a number, and gives the user's home too.
    pub fn user(&mut self, root: EntryId, text: &str) -> Result<(User, String), PackError> {
        let mut look_up = |file: &str, name: &str| {
            let table =
                String::from_utf8_lossy(self.find(root, file).map_or(&[], |it| it.contents));
            let mut rows = table.lines().map(|it| Vec::from_iter(it.split(':').map(String::from)));
            let row = rows.find(|row| row.len() > 2 && (row[0] == name || row[2] == name));
            let id = row.as_ref().map_or(name, |row| &row[2]).parse::<u32>();
            let problem = format!(
                "the machine's {file} has no `{name}`; give `user` a name that it has, or a number"
            );
            Ok::<_, PackError>((id.or(Err(PackError::Invalid(problem)))?, row.unwrap_or_default()))
        };
        let (name, group) = text.split_once(':').map_or((text, None), |(a, b)| (a, Some(b)));
        let (id, row) = look_up("/etc/passwd", name)?;
        let group = match group {
            Some(group) => look_up("/etc/group", group)?.0,
            None => row.get(3).and_then(|it| it.parse().ok()).unwrap_or(0),
        };
        Ok((User { id, group }, row.get(5).cloned().unwrap_or("/".into())))
    }
}

fn add_usual_files(tree: &mut Tree) -> Result<(), PackError> {
    for (path, text) in USUAL_FILES {
        let place = tree.resolve(path)?;
        if tree.get(&place).is_none() {
            tree.put(&place, Branch::read_only(text.as_bytes()))?;
        }
    }
    Ok(())
}
