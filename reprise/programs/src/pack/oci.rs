//! Container images: an OCI layout as a folder or an archive, or what `docker save` writes.

use super::PackError;
use super::layers::{self, Problem};
use super::local::{self, Copying};
use reprise_linux::Tree;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// The annotations by which an index names an image.
const NAME_KEYS: [&str; 2] = ["io.containerd.image.name", "org.opencontainers.image.ref.name"];
const NESTED_INDEXES_MAX: u32 = 4;

/// How an image says that it should be run.
#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct RunConfig {
    pub entrypoint: Option<Vec<String>>,
    pub cmd: Option<Vec<String>>,
    pub env: Option<Vec<String>>,
    pub stop_signal: Option<String>,
    pub user: Option<String>,
    pub working_dir: Option<String>,
    volumes: Option<BTreeMap<String, serde::de::IgnoredAny>>,
}

#[derive(Deserialize)]
struct ImageConfig {
    #[serde(flatten)]
    platform: Platform,
    config: Option<RunConfig>,
    rootfs: RootFs,
}

#[derive(Deserialize)]
struct RootFs {
    /// The digest of each layer, uncompressed.
    diff_ids: Vec<String>,
}

#[derive(Deserialize)]
struct Platform {
    architecture: String,
    os: String,
}

impl Platform {
    fn is_simulated(&self) -> bool {
        self.os == "linux" && self.architecture == "amd64"
    }
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
    #[serde(default)]
    annotations: BTreeMap<String, String>,
}

impl Descriptor {
    fn member(&self) -> String {
        format!("blobs/{}", self.digest.replace(':', "/"))
    }
}

/// An index has `manifests`, and an image's manifest has the rest.
#[derive(Deserialize)]
struct IndexOrManifest {
    manifests: Option<Vec<Descriptor>>,
    config: Option<Descriptor>,
    layers: Option<Vec<Descriptor>>,
}

/// An image, by the members of the archive that hold its parts. Docker lists them in this form.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    config: String,
    repo_tags: Option<Vec<String>>,
    layers: Vec<String>,
}

pub struct Archive {
    path: PathBuf,
    members: Tree,
    images: Vec<Listed>,
}

/// A name without what Docker and Podman add to it by default.
fn short(name: &str) -> &str {
    let defaults = ["docker.io/", "library/", "localhost/"];
    let name = defaults.iter().fold(name, |name, it| name.strip_prefix(it).unwrap_or(name));
    name.strip_suffix(":latest").unwrap_or(name)
}

impl Listed {
    fn is_called(&self, name: &str) -> bool {
        self.repo_tags.iter().flatten().any(|it| short(it) == short(name))
    }
}

impl Archive {
    pub fn open(path: &Path) -> Result<Archive, PackError> {
        let mut archive =
            Archive { path: path.into(), members: Tree::default(), images: Vec::new() };
        if path.is_dir() {
            archive.members = Tree(local::copy(path, Copying::Exactly)?);
        } else {
            let bytes =
                layers::decompress(local::read(path)?).map_err(|it| archive.damaged(it.into()))?;
            layers::apply(bytes, &mut archive.members).map_err(|it| archive.damaged(it))?;
        }
        let images = match ["manifest.json", "index.json"].map(|it| archive.members.get(it).is_some()) {
            [true, _] => archive.json("manifest.json"),
            [_, true] => archive.list("index.json", &[], 0),
            _ => Err("it has neither manifest.json nor index.json (unpack a plain file system, and name its folder in `root`)".into()),
        };
        archive.images = images.map_err(|it| archive.damaged(it))?;
        Ok(archive)
    }

    fn damaged(&self, problem: Problem) -> PackError {
        PackError::BadImage(self.path.clone(), problem.to_string())
    }

    fn member(&mut self, name: &str) -> Result<&'static [u8], Problem> {
        let place = self.members.resolve(name)?;
        Ok(self.members.get(&place).ok_or(format!("{name} is missing"))?.contents)
    }

    fn json<T: DeserializeOwned>(&mut self, name: &str) -> Result<T, Problem> {
        let bytes = self.member(name)?;
        if name.strip_prefix("blobs/sha256/").is_some_and(|it| it != sha256(bytes)) {
            return Err(format!("{name} does not match its digest").into());
        }
        Ok(serde_json::from_slice(bytes).map_err(|error| format!("{name}: {error}"))?)
    }

    fn list(&mut self, member: &str, names: &[String], depth: u32) -> Result<Vec<Listed>, Problem> {
        let IndexOrManifest { manifests, config, layers } = self.json(member)?;
        if let Some(config) = config {
            let layers = layers.iter().flatten().map(Descriptor::member).collect();
            return Ok(vec![Listed {
                config: config.member(),
                repo_tags: Some(names.into()),
                layers,
            }]);
        } else if depth > NESTED_INDEXES_MAX {
            return Err(format!("{member} is an index within too many others").into());
        }
        let mut images = Vec::new();
        for inner in manifests.iter().flatten() {
            if inner.platform.as_ref().is_none_or(Platform::is_simulated) {
                let own = NAME_KEYS.iter().filter_map(|&key| inner.annotations.get(key));
                let names = Vec::from_iter(names.iter().chain(own).cloned());
                images.extend(self.list(&inner.member(), &names, depth + 1)?);
            }
        }
        Ok(images)
    }

    pub fn has(&self, name: &str) -> bool {
        self.images.iter().any(|it| it.is_called(name))
    }

    pub fn names(&self) -> Vec<&str> {
        self.images.iter().flat_map(|it| &it.repo_tags).flatten().map(String::as_str).collect()
    }

    /// The image with this name, or the only one.
    pub fn unpack(mut self, name: Option<&str>) -> Result<(Tree, RunConfig), PackError> {
        let names = self.names().join(", ");
        let mut images = std::mem::take(&mut self.images);
        let is_empty = images.is_empty();
        images.retain(|it| name.is_none_or(|name| it.is_called(name)));
        images.dedup_by(|a, b| a.config == b.config);
        let problem = match (&images[..], name) {
            ([image], _) => return self.unpack_listed(image).map_err(|it| self.damaged(it)),
            _ if is_empty => {
                "has no image for linux/amd64; build one with `--platform linux/amd64`".into()
            }
            ([], Some(name)) => format!("has no image called {name}; set `tag` to one of: {names}"),
            _ => format!("has several images; set `tag` to one of: {names}"),
        };
        Err(PackError::Invalid(format!("{} {problem}", self.path.display())))
    }

    fn unpack_listed(&mut self, image: &Listed) -> Result<(Tree, RunConfig), Problem> {
        let ImageConfig { platform, config, rootfs } = self.json(&image.config)?;
        if !platform.is_simulated() {
            let Platform { os, architecture } = platform;
            return Err(format!("it is for {os}/{architecture}, and not for linux/amd64").into());
        } else if rootfs.diff_ids.len() != image.layers.len() {
            return Err(format!("{} does not list the image's layers", image.config).into());
        }
        let packed: Vec<_> =
            image.layers.iter().map(|it| self.member(it)).collect::<Result<_, _>>()?;
        let (mut tree, config) = (Tree::default(), config.unwrap_or_default());
        std::thread::scope(|scope| {
            let start = |(bytes, digest)| scope.spawn(move || checked_layer(bytes, digest));
            let layers = Vec::from_iter(packed.into_iter().zip(rootfs.diff_ids).map(start));
            layers.into_iter().zip(&image.layers).try_for_each(|(layer, name)| {
                let layer = layer.join().expect("decompressing does not panic");
                let applied = layer.and_then(|it| layers::apply(it, &mut tree));
                applied.map_err(|problem| format!("layer {name}: {problem}"))
            })
        })?;
        for volume in config.volumes.iter().flat_map(BTreeMap::keys) {
            tree.directory(volume)?;
        }
        Ok((tree, config))
    }
}

fn checked_layer(packed: &'static [u8], digest: String) -> Result<&'static [u8], Problem> {
    let layer = layers::decompress(packed)?;
    match digest.strip_prefix("sha256:") == Some(&sha256(layer)) {
        true => Ok(layer),
        false => Err(format!("it does not match its digest, {digest}").into()),
    }
}

fn sha256(bytes: &[u8]) -> String {
    Sha256::digest(bytes).iter().map(|byte| format!("{byte:02x}")).collect()
}
