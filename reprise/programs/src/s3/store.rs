//! The buckets, and what each request does to them. Each is atomic, and signatures are not checked.

use super::listing;
use super::request::{Request, decode};
use super::response::{Response, branch, leaf};
use md5::{Digest, Md5};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

/// S3 refuses a smaller part, unless it is an upload's last.
const PART_BYTES_MIN: usize = 5 << 20;
/// The headers that an object keeps, apart from those of its user's metadata.
const KEPT_HEADERS: [&str; 4] =
    ["cache-control", "content-disposition", "content-language", "content-type"];
/// The parameters that name an operation. One that is neither among these nor harmless is refused.
const KNOWN_OPERATIONS: [&str; 4] = ["delete", "location", "uploadId", "uploads"];
const HARMLESS_PARAMETERS: &str = "AWSAccessKeyId Expires Signature continuation-token delimiter \
    encoding-type fetch-owner list-type marker max-keys prefix start-after x-id";

type Answer = Result<Response, Response>;
type Headers = Vec<(String, String)>;
pub(super) type Bucket = BTreeMap<String, Object>;

#[derive(Clone)]
pub(super) struct Object {
    pub bytes: Arc<[u8]>,
    /// In quotes.
    pub tag: String,
    pub modified: SystemTime,
    headers: Headers,
}

struct Upload {
    bucket: String,
    key: String,
    headers: Headers,
    parts: BTreeMap<u32, Vec<u8>>,
}

pub struct Store {
    buckets: BTreeMap<String, Bucket>,
    uploads: BTreeMap<String, Upload>,
    uploads_begun: u64,
    /// It never goes back, whatever faults do to the machine's clock.
    now: SystemTime,
}

impl Default for Store {
    fn default() -> Store {
        Store::with_buckets(&[])
    }
}

fn tag_of(bytes: &[u8], ending: &str) -> String {
    let digits = String::from_iter(Md5::digest(bytes).iter().map(|byte| format!("{byte:02x}")));
    format!("\"{digits}{ending}\"")
}

fn has_tag(object: &Object, tags: &str) -> bool {
    tags.split(',').any(|tag| {
        tag.trim() == "*" || tag.trim().trim_matches('"') == object.tag.trim_matches('"')
    })
}

fn kept_headers(request: &Request) -> Headers {
    let is_kept = |(name, _): &(String, String)| {
        KEPT_HEADERS.contains(&&**name) || name.starts_with("x-amz-meta-")
    };
    request.headers.clone().into_iter().filter(is_kept).collect()
}

/// For each element of a body that has some name, the texts of those within it that have these.
fn elements<const N: usize>(
    body: &[u8],
    name: &str,
    fields: [&str; N],
) -> Result<Vec<[String; N]>, Response> {
    let text = String::from_utf8_lossy(body);
    let document =
        roxmltree::Document::parse(&text).map_err(|_| Response::error(400, "MalformedXML"))?;
    let named = document.descendants().filter(|element| element.tag_name().name() == name);
    let texts = |element: roxmltree::Node<'_, '_>| {
        fields.map(|field| {
            let found = element.children().find(|child| child.tag_name().name() == field);
            found.and_then(|child| child.text()).unwrap_or_default().into()
        })
    };
    Ok(named.map(texts).collect())
}

/// The bytes that a `Range` names. S3 ignores one that it cannot read.
fn range_of(header: &str, length: usize) -> Option<Range<usize>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", last) => Some(length.saturating_sub(last.parse().ok()?)..length),
        (first, "") => Some(first.parse().ok()?..length),
        (first, last) => {
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then_some(first..length.min(last.saturating_add(1)))
        }
    }
}

/// Fails unless a request's conditions let it change what has its key.
fn check_conditions(request: &Request, found: Option<&Object>) -> Result<(), Response> {
    match (found, request.header("if-match"), request.header("if-none-match")) {
        (None, Some(_), _) => Err(Response::error(404, "NoSuchKey")),
        (Some(object), Some(tags), _) if !has_tag(object, tags) => {
            Err(Response::error(412, "PreconditionFailed"))
        }
        (Some(object), _, Some(tags)) if has_tag(object, tags) => {
            Err(Response::error(412, "PreconditionFailed"))
        }
        _ => Ok(()),
    }
}

/// What a request needs that this service lacks.
fn lack_of(request: &Request) -> Option<String> {
    let is_known = |name: &&String| {
        KNOWN_OPERATIONS
            .into_iter()
            .chain(HARMLESS_PARAMETERS.split(' '))
            .any(|known| known == *name)
            || name.starts_with("X-Amz-")
            || *name == "partNumber" && request.method == "PUT"
    };
    let changes_the_outcome = |name: &&String| {
        [
            "if-modified",
            "if-unmodified",
            "x-amz-copy-source-",
            "x-amz-object-lock",
            "x-amz-write-offset",
        ]
        .iter()
        .any(|start| name.starts_with(start))
    };
    let name = request
        .query
        .keys()
        .find(|name| !is_known(name))
        .or(request.headers.keys().find(changes_the_outcome))?;
    Some(format!("{} with `{name}`", request.method))
}

impl Store {
    pub fn with_buckets(names: &[String]) -> Store {
        let buckets = names.iter().map(|name| (name.clone(), Bucket::new())).collect();
        Store { buckets, uploads: BTreeMap::new(), uploads_begun: 0, now: SystemTime::UNIX_EPOCH }
    }

    /// A bucket's name comes first in the path, or before the service's `hostname`.
    pub(super) fn answer(
        &mut self,
        request: &Request,
        hostname: &str,
        now: SystemTime,
    ) -> Response {
        self.now = self.now.max(now);
        let host =
            request.header("host").and_then(|host| host.split(':').next()).unwrap_or_default();
        let (bucket, key) =
            match host.strip_suffix(hostname).and_then(|start| start.strip_suffix('.')) {
                Some(bucket) => (bucket, &*request.path),
                None => request.path.split_once('/').unwrap_or((&request.path, "")),
            };
        let lack = lack_of(request).map(Response::lacking);
        lack.unwrap_or_else(|| self.carry_out(request, bucket, key).unwrap_or_else(|error| error))
    }

    fn carry_out(&mut self, request: &Request, bucket: &str, key: &str) -> Answer {
        let operation = KNOWN_OPERATIONS.into_iter().find(|name| request.query.contains_key(*name));
        match (&*request.method, !key.is_empty(), operation) {
            ("GET", false, None) if bucket.is_empty() => {
                Ok(listing::of_buckets(self.buckets.keys()))
            }
            ("PUT", false, None) if !bucket.is_empty() => {
                self.buckets.entry(bucket.into()).or_default();
                Ok(Response::empty(200))
            }
            ("HEAD", false, None) => self.bucket(bucket).map(|_| Response::empty(200)),
            ("GET", false, None) => Ok(listing::of_objects(bucket, self.bucket(bucket)?, request)),
            ("GET", false, Some("location")) => {
                self.bucket(bucket).map(|_| Response::xml("LocationConstraint", []))
            }
            ("DELETE", false, None) => self.delete_bucket(bucket),
            ("POST", false, Some("delete")) => self.delete_many(bucket, request),
            ("GET" | "HEAD", true, None) => self.get(bucket, key, request),
            ("PUT", true, None) => self.put(bucket, key, request),
            ("DELETE", true, None) => {
                let objects = self.bucket(bucket)?;
                check_conditions(request, objects.get(key))?;
                objects.remove(key);
                Ok(Response::empty(204))
            }
            ("POST", true, Some("uploads")) => self.begin_upload(bucket, key, request),
            ("PUT" | "POST" | "DELETE", true, Some("uploadId")) => {
                self.go_on_with_upload(bucket, key, request)
            }
            (method, _, name) => Err(Response::lacking(format!(
                "{method} with `{}`",
                name.unwrap_or("no operation")
            ))),
        }
    }

    fn bucket(&mut self, name: &str) -> Result<&mut Bucket, Response> {
        self.buckets.get_mut(name).ok_or_else(|| Response::error(404, "NoSuchBucket"))
    }

    fn object(&mut self, bucket: &str, key: &str) -> Result<Object, Response> {
        self.bucket(bucket)?.get(key).cloned().ok_or_else(|| Response::error(404, "NoSuchKey"))
    }

    fn delete_bucket(&mut self, name: &str) -> Answer {
        if !self.bucket(name)?.is_empty() {
            return Err(Response::error(409, "BucketNotEmpty"));
        }
        self.buckets.remove(name);
        Ok(Response::empty(204))
    }

    fn delete_many(&mut self, bucket: &str, request: &Request) -> Answer {
        let (keys, objects) = (elements(&request.body, "Object", ["Key"])?, self.bucket(bucket)?);
        let is_quiet = elements(&request.body, "Delete", ["Quiet"])? == [["true"]];
        keys.iter().for_each(|[key]| drop(objects.remove(key)));
        let deleted =
            keys.iter().filter(|_| !is_quiet).map(|[key]| branch("Deleted", [leaf("Key", key)]));
        Ok(Response::xml("DeleteResult", deleted))
    }

    fn get(&mut self, bucket: &str, key: &str, request: &Request) -> Answer {
        let object = self.object(bucket, key)?;
        if request.header("if-match").is_some_and(|tags| !has_tag(&object, tags)) {
            return Err(Response::error(412, "PreconditionFailed"));
        }
        let mut response = Response::empty(200)
            .with("ETag", &object.tag)
            .with("Last-Modified", httpdate::fmt_http_date(object.modified))
            .with("Accept-Ranges", "bytes");
        response.headers.extend(object.headers.clone());
        let length = object.bytes.len();
        match request.header("range").and_then(|header| range_of(header, length)) {
            _ if request.header("if-none-match").is_some_and(|tags| has_tag(&object, tags)) => {
                response.status = 304
            }
            None => response.body = object.bytes,
            Some(range) if range.is_empty() => return Err(Response::error(416, "InvalidRange")),
            Some(range) => {
                response = response.with(
                    "Content-Range",
                    format!("bytes {}-{}/{length}", range.start, range.end - 1),
                );
                (response.status, response.body) = (206, object.bytes[range].into());
            }
        }
        Ok(response)
    }

    fn put(&mut self, bucket: &str, key: &str, request: &Request) -> Answer {
        let (modified, headers) = (self.now, kept_headers(request));
        let Some(source) = request.header("x-amz-copy-source").map(decode) else {
            let (bytes, tag) = (request.body[..].into(), tag_of(&request.body, ""));
            let response = Response::empty(200).with("ETag", &tag);
            return self
                .save(bucket, key, request, Object { bytes, tag, modified, headers })
                .map(|()| response);
        };
        let (from_bucket, from_key) =
            source.split_once('/').ok_or_else(|| Response::error(400, "InvalidArgument"))?;
        let mut copy = Object { modified, ..self.object(from_bucket, from_key)? };
        if request.header("x-amz-metadata-directive") == Some("REPLACE") {
            copy.headers = headers;
        }
        let result = [
            leaf("ETag", &copy.tag),
            leaf("LastModified", humantime::format_rfc3339_millis(modified)),
        ];
        self.save(bucket, key, request, copy).map(|()| Response::xml("CopyObjectResult", result))
    }

    fn save(
        &mut self,
        bucket: &str,
        key: &str,
        request: &Request,
        object: Object,
    ) -> Result<(), Response> {
        let objects = self.bucket(bucket)?;
        check_conditions(request, objects.get(key))?;
        objects.insert(key.into(), object);
        Ok(())
    }

    fn begin_upload(&mut self, bucket: &str, key: &str, request: &Request) -> Answer {
        self.bucket(bucket)?;
        self.uploads_begun += 1;
        let (id, headers) = (format!("upload-{}", self.uploads_begun), kept_headers(request));
        let result = [leaf("Bucket", bucket), leaf("Key", key), leaf("UploadId", &id)];
        self.uploads.insert(
            id,
            Upload { bucket: bucket.into(), key: key.into(), headers, parts: BTreeMap::new() },
        );
        Ok(Response::xml("InitiateMultipartUploadResult", result))
    }

    fn go_on_with_upload(&mut self, bucket: &str, key: &str, request: &Request) -> Answer {
        let id = &request.query["uploadId"];
        let upload =
            self.uploads.get_mut(id).filter(|upload| upload.bucket == bucket && upload.key == key);
        let upload = upload.ok_or_else(|| Response::error(404, "NoSuchUpload"))?;
        let response = match &*request.method {
            "PUT" if request.header("x-amz-copy-source").is_some() => {
                return Err(Response::lacking("copy into a part".into()));
            }
            "PUT" => {
                let number = request.parameter("partNumber").and_then(|number| number.parse().ok());
                upload.parts.insert(
                    number.ok_or_else(|| Response::error(400, "InvalidArgument"))?,
                    request.body.clone(),
                );
                return Ok(Response::empty(200).with("ETag", tag_of(&request.body, "")));
            }
            "POST" => {
                let object = upload.join(request, self.now)?;
                let result = [leaf("Bucket", bucket), leaf("Key", key), leaf("ETag", &object.tag)];
                self.save(bucket, key, request, object)?;
                Response::xml("CompleteMultipartUploadResult", result)
            }
            _ => Response::empty(204),
        };
        self.uploads.remove(id);
        Ok(response)
    }
}

impl Upload {
    /// The object of the parts that a request lists.
    fn join(&self, request: &Request, modified: SystemTime) -> Result<Object, Response> {
        let (mut numbers, mut parts) = (Vec::new(), Vec::new());
        for [number, tag] in elements(&request.body, "Part", ["PartNumber", "ETag"])? {
            let found = number.parse().ok().and_then(|number| self.parts.get_key_value(&number));
            let found = found
                .filter(|(_, part)| tag_of(part, "").trim_matches('"') == tag.trim_matches('"'));
            let (&number, part) = found.ok_or_else(|| Response::error(400, "InvalidPart"))?;
            numbers.push(number);
            parts.push(&part[..]);
        }
        let Some((_, earlier)) = parts.split_last() else {
            return Err(Response::error(400, "MalformedXML"));
        };
        if !numbers.is_sorted_by(|first, second| first < second) {
            return Err(Response::error(400, "InvalidPartOrder"));
        } else if earlier.iter().any(|part| part.len() < PART_BYTES_MIN) {
            return Err(Response::error(400, "EntityTooSmall"));
        }
        let hashes = Vec::from_iter(parts.iter().flat_map(Md5::digest));
        let tag = tag_of(&hashes, &format!("-{}", parts.len()));
        Ok(Object { bytes: parts.concat().into(), tag, modified, headers: self.headers.clone() })
    }
}
