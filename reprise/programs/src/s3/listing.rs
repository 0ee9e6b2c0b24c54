//! Lists of buckets, and both versions of the list of objects.

use super::request::Request;
use super::response::{Response, branch, leaf};
use super::store::{Bucket, Object};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use std::collections::BTreeMap;

const KEYS_MAX: usize = 1000;
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub fn of_buckets<'a>(names: impl Iterator<Item = &'a String>) -> Response {
    let bucket = |name| {
        branch("Bucket", [leaf("Name", name), leaf("CreationDate", "2025-01-01T00:00:00.000Z")])
    };
    Response::xml("ListAllMyBucketsResult", [branch("Buckets", names.map(bucket))])
}

pub fn of_objects(name: &str, objects: &Bucket, request: &Request) -> Response {
    let given = |name| request.parameter(name).unwrap_or_default();
    let (prefix, delimiter) = (given("prefix"), given("delimiter"));
    let after = ["continuation-token", "start-after", "marker"]
        .into_iter()
        .find_map(|name| request.parameter(name));
    let most = given("max-keys").parse().unwrap_or(KEYS_MAX).min(KEYS_MAX);

    // A common prefix has no object.
    let mut entries = BTreeMap::<&str, Option<&Object>>::new();
    let first = prefix.max(after.unwrap_or_default()).to_owned();
    for (key, object) in objects.range(first..).take_while(|(key, _)| key.starts_with(prefix)) {
        let end = key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty());
        let entry = end.map_or(&**key, |end| &key[..prefix.len() + end + delimiter.len()]);
        if Some(entry) != after {
            entries.insert(entry, end.is_none().then_some(object));
        }
        if entries.len() > most {
            break;
        }
    }
    let is_truncated = entries.len() > most && entries.pop_last().is_some() && most > 0;

    let is_encoded = given("encoding-type") == "url";
    let named = |element, key: &str| match is_encoded {
        true => leaf(element, utf8_percent_encode(key, ENCODED)),
        false => leaf(element, key),
    };
    let mut result = vec![
        leaf("Name", name),
        named("Prefix", prefix),
        leaf("KeyCount", entries.len()),
        leaf("MaxKeys", most),
        leaf("IsTruncated", is_truncated),
    ];
    result.extend((!delimiter.is_empty()).then(|| named("Delimiter", delimiter)));
    result.extend(is_encoded.then(|| leaf("EncodingType", "url")));
    result.extend(entries.keys().next_back().filter(|_| is_truncated).map(|last| {
        match given("list-type") {
            "2" => leaf("NextContinuationToken", last),
            _ => named("NextMarker", last),
        }
    }));
    // Some libraries want all the elements of one name together.
    for (key, object) in entries.iter().filter_map(|(key, object)| Some((key, (*object)?))) {
        let modified = leaf("LastModified", humantime::format_rfc3339_millis(object.modified));
        let size = leaf("Size", object.bytes.len());
        result.push(branch(
            "Contents",
            [named("Key", key), modified, leaf("ETag", &object.tag), size],
        ));
    }
    let common = entries.iter().filter(|(_, object)| object.is_none());
    result.extend(common.map(|(start, _)| branch("CommonPrefixes", [named("Prefix", start)])));
    Response::xml("ListBucketResult", result)
}
