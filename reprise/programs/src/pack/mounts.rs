//! What a machine's table lays over its root.

use super::PackError;
use super::file::Group;
use super::local::{self, Copying};
use reprise_linux::{Branch, Tree};
use std::collections::BTreeMap;
use std::path::Path;

/// By place, so that each comes before those within it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mounts(BTreeMap<String, Mount>);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Mount {
    contents: Contents,
    is_read_only: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Contents {
    /// What the root itself has there, whatever is mounted around it.
    #[default]
    OfRoot,
    Empty,
    /// A file or folder of this machine.
    Copied(String),
    /// A file with these bytes.
    Given(Vec<u8>),
}

impl Mounts {
    /// `None` if the root stays as it is.
    pub fn of(group: &Group, fill: impl Fn(&String) -> String) -> Option<Mounts> {
        // The kernel keeps a shared folder from being changed.
        let mut read_only =
            group.read_only.iter().filter(|name| !group.shared.contains_key(*name)).peekable();
        let has_files = !group.mounts.is_empty() || !group.given_files.is_empty();
        if !has_files && group.tmpfs.is_empty() && read_only.peek().is_none() {
            return None;
        }
        let place = |given| fill(given).trim_matches('/').to_owned();
        let volumes = group.volumes.iter().filter(|it| it.starts_with('/'));
        let given = (volumes.map(|it| (it, Contents::OfRoot)))
            .chain(group.tmpfs.iter().map(|it| (it, Contents::Empty)))
            .chain(group.mounts.iter().map(|(name, path)| (name, Contents::Copied(fill(path)))))
            .chain(
                group
                    .given_files
                    .iter()
                    .map(|(name, bytes)| (name, Contents::Given(bytes.clone()))),
            );
        let mut mounts = BTreeMap::from_iter(
            given.map(|(it, contents)| (place(it), Mount { contents, is_read_only: false })),
        );
        read_only.for_each(|name| mounts.entry(place(name)).or_default().is_read_only = true);
        Some(Mounts(mounts))
    }

    /// Paths on this machine start from `base`.
    pub fn over(&self, root: &mut Tree, base: &Path) -> Result<Tree, PackError> {
        let mut tree = root.clone();
        for (place, Mount { contents, is_read_only }) in &self.0 {
            let mut branch = match contents {
                Contents::OfRoot => {
                    let place = root.resolve(place)?;
                    root.get(&place).cloned().unwrap_or_else(Branch::directory)
                }
                Contents::Empty => Branch::directory(),
                Contents::Given(bytes) => Branch::read_only(bytes.clone().leak()),
                Contents::Copied(path) => {
                    let how = Copying::Contents { is_read_only: false, keeps_times: false };
                    local::copy(&base.join(path), how)?
                }
            };
            if *is_read_only {
                make_read_only(&mut branch);
            }
            let place = tree.resolve(place)?;
            tree.get_mut(&place).into_iter().for_each(|hidden| hidden.children.clear());
            tree.put(&place, branch)?;
        }
        Ok(tree)
    }
}

fn make_read_only(branch: &mut Branch) {
    branch.entry.is_read_only = true;
    branch.children.values_mut().for_each(make_read_only);
}
