//! The folder or S3-compatible bucket in which a farm keeps its chunks.
//!
//! The database says where that is, and names a folder in it which holds a mark. Nothing is written
//! where the mark is missing, so a folder that is not shared or not mounted can lose no build.

use crate::api::{Network, UNLESS_ENCRYPTED, cryptography};
use crate::database::Error;
use crate::database::store_place::Place;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// Clients try again, and elsewhere too.
const TIMEOUT: Duration = Duration::from_secs(15);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("a thread can start")
});

pub(super) struct Store {
    objects: Arc<dyn ObjectStore>,
    /// Of the farm's own folder, for messages.
    pub path: String,
    mark: String,
    /// The farm's count of campaigns, and the minute, when this coordinator last left a stamp.
    pub stamped: Mutex<(u32, i64)>,
}

pub(super) fn unusable<E: std::fmt::Display>(location: &str) -> impl Fn(E) -> Error {
    move |error| Error::Setup(format!("its store {location} is no good: {error}"))
}

impl Store {
    /// Opens what should be `place`, or a copy of it.
    pub fn open(location: &str, place: &Place, network: Network) -> Result<Store, Error> {
        let (folder, mark) = (&*place.folder, place.mark());
        let objects: Arc<dyn ObjectStore> = match location.split_once("://") {
            Some(("s3", path)) => {
                let (bucket, path) = path.split_once('/').unwrap_or((path, ""));
                let bucket = s3(network).map_err(unusable(location))?.with_bucket_name(bucket);
                let bucket = bucket.build().map_err(unusable(location))?;
                Arc::new(PrefixStore::new(bucket, format!("{path}/{folder}")))
            }
            Some(_) => return Err(unusable(location)("name a folder, or s3://BUCKET/PATH")),
            None => {
                let away = |error| Error::Unavailable(format!("its store {location}: {error}"));
                let disk = LocalFileSystem::new_with_prefix(location).map_err(away)?;
                Arc::new(PrefixStore::new(disk.with_fsync(true), folder))
            }
        };
        Ok(Store { objects, path: format!("{location}/{folder}"), mark, stamped: Mutex::default() })
    }

    /// Whether it is the farm's store, and not an empty place where that should be.
    pub fn check(&self) -> Result<(), Error> {
        let Store { path, mark, .. } = self;
        self.has_mark()?.then_some(()).ok_or_else(|| {
            Error::Unavailable(format!(
                "its store lacks {path}/{mark}; mount or restore the store or, if it is lost for \
                 good, make an empty file of that name"
            ))
        })
    }

    /// The names of the objects in a folder.
    pub fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.check()?;
        let listed = self.call(self.objects.list_with_delimiter(Some(&Path::from(folder))))?;
        self.check()?;
        let objects = listed.iter().flat_map(|it| &it.objects);
        Ok(objects.filter_map(|it| it.location.filename().map(String::from)).collect())
    }

    pub fn put(&self, name: &str, contents: Vec<u8>) -> Result<(), Error> {
        let refused = || Error::Unavailable(format!("its store {} does not exist", self.path));
        self.call(self.objects.put(&Path::from(name), contents.into()))?
            .map(drop)
            .ok_or_else(refused)
    }

    /// An object is missing only if the mark is there both before and after looking for it. The store
    /// may have come back, or gone away, just then.
    pub fn get(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let get = async || Ok(self.objects.get(&Path::from(name)).await?.bytes().await?.into());
        if let Some(found) = self.call(get())? {
            return Ok(Some(found));
        }
        self.check()?;
        let found = self.call(get())?;
        self.check().map(|()| found)
    }

    pub fn has_mark(&self) -> Result<bool, Error> {
        Ok(self.size(&self.mark)?.is_some())
    }

    /// `None` if there is no such object.
    pub fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        Ok(self.call(self.objects.head(&Path::from(name)))?.map(|it| it.size))
    }

    pub fn delete(&self, name: &str) -> Result<(), Error> {
        self.call(self.objects.delete(&Path::from(name))).map(drop)
    }

    /// `None` if there is no such object.
    fn call<T>(
        &self,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>, Error> {
        let why = match RUNTIME.block_on(async { tokio::time::timeout(TIMEOUT, call).await }) {
            Ok(Ok(answer)) => return Ok(Some(answer)),
            Ok(Err(object_store::Error::NotFound { .. })) => return Ok(None),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no answer in {TIMEOUT:?}"),
        };
        Err(Error::Unavailable(format!("its store {}: {why}", self.path)))
    }
}

/// The client that the `AWS_*` variables describe. Without keys, the library would ask the machine's
/// metadata address for some.
fn s3(network: Network) -> Result<AmazonS3Builder, String> {
    let builder = AmazonS3Builder::from_env();
    let setting = |key| builder.get_config_value(&key);
    if setting(Key::AccessKeyId).zip(setting(Key::SecretAccessKey)).is_none() {
        return Err("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into());
    }
    let endpoint = setting(Key::S3Endpoint).or(setting(Key::Endpoint));
    let endpoint: ureq::http::Uri = endpoint.and_then(|it| it.parse().ok()).unwrap_or_default();
    let in_clear = endpoint.host().filter(|_| endpoint.scheme_str() == Some("http"));
    if let Some(host) = in_clear.filter(|host| !network.may_send_in_clear(host)) {
        return Err(format!(
            "builds would go to {host} in clear text; use https:// or, {UNLESS_ENCRYPTED}"
        ));
    }
    // It fails only if there is one already.
    let _ = Arc::unwrap_or_clone(cryptography()).install_default();
    let retry = RetryConfig { max_retries: 2, retry_timeout: TIMEOUT, ..RetryConfig::default() };
    // The farm deletes one object at a time, and several stores lack the call that deletes many.
    let builder = builder.with_disable_bulk_delete(true);
    Ok(builder.with_allow_http(in_clear.is_some()).with_retry(retry))
}
