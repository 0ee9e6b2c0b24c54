use super::*;

/// Sends a request whose head has these lines, and gives the response with its body as text.
fn send(store: &mut Store, head: &str, body: &str) -> (Response, String) {
    let (line, headers) = head
        .split_once('\n')
        .map_or((head, String::new()), |(line, rest)| (line, format!("{rest}\n")));
    let bytes = format!("{line} HTTP/1.1\n{headers}Content-Length: {}\n\n{body}", body.len());
    for end in 0..bytes.len() {
        assert!(matches!(Request::parse(&bytes.as_bytes()[..end]), Parsed::Partial { .. }));
    }
    let Parsed::Whole(request, length) = Request::parse(bytes.as_bytes()) else {
        panic!("{bytes}")
    };
    assert_eq!(length, bytes.len());
    let response = store.answer(&request, "s3", SystemTime::UNIX_EPOCH);
    let text = String::from_utf8_lossy(&response.body).into();
    (response, text)
}

fn texts_of(name: &str, xml: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(xml).unwrap();
    let named = document.descendants().filter(|element| element.has_tag_name(name));
    named
        .map(|element| {
            element
                .descendants()
                .filter(|node| node.is_text())
                .filter_map(|node| node.text())
                .collect()
        })
        .collect()
}

/// The MD5 hash of `hello`.
const HELLO: &str = "5d41402abc4b2a76b9719d911017c592";

#[test]
fn objects_are_written_read_copied_and_deleted_under_their_conditions() {
    let store = &mut Store::with_buckets(&["b".into()]);
    let matching = format!("PUT /b/k\nIf-Match: \"{HELLO}\"");
    for (head, body, status, answer) in [
        ("GET /b/k", "", 404, "NoSuchKey"),
        ("PUT /other/k", "", 404, "NoSuchBucket"),
        (&matching, "early", 404, "NoSuchKey"),
        ("PUT /b/k\nIf-None-Match: *", "hello", 200, ""),
        ("PUT /b/k\nIf-None-Match: *", "again", 412, "PreconditionFailed"),
        ("GET /k\nHost: b.s3:9000\nRange: bytes=1-3", "", 206, "ell"),
        ("GET /b/k\nRange: bytes=-2", "", 206, "lo"),
        ("GET /b/k\nRange: bytes=5-", "", 416, "InvalidRange"),
        ("PUT /b/a%20copy\nx-amz-copy-source: /b/k", "", 200, HELLO),
        (&matching, "second", 200, ""),
        (&matching, "third", 412, "PreconditionFailed"),
        ("GET /b/k", "", 200, "second"),
        ("GET /b/a%20copy", "", 200, "hello"),
        (
            "PUT /b/k\nx-amz-content-sha256: STREAMING-X",
            "2;sig=1\r\nin\r\n3\r\nner\r\n0\r\nsum:1\r\n\r\n",
            200,
            "",
        ),
        ("GET /b/k", "", 200, "inner"),
        ("DELETE /b", "", 409, "BucketNotEmpty"),
        ("DELETE /b/k", "", 204, ""),
        ("POST /b?delete", "<Delete><Object><Key>a copy</Key></Object></Delete>", 200, "a copy"),
        ("DELETE /b", "", 204, ""),
    ] {
        let (response, text) = send(store, head, body);
        assert!(response.status == status && text.contains(answer), "{head}: {response:?} {text}");
    }
}

#[test]
fn a_list_comes_in_pages_that_miss_and_repeat_nothing() {
    let store = &mut Store::with_buckets(&["b".into()]);
    for key in ["a", "d/1", "d/e/1", "d/e/2", "d/f%26", "d/g/1", "z"] {
        send(store, &format!("PUT /b/{key}"), "");
    }
    let (mut found, mut token) = (Vec::new(), vec![String::new()]);
    while let Some(after) = token.pop() {
        let query = form_urlencoded::Serializer::new(String::new())
            .append_pair("continuation-token", &after)
            .finish();
        let (_, page) = send(
            store,
            &format!("GET /b?list-type=2&prefix=d/&delimiter=/&max-keys=1&{query}"),
            "",
        );
        found.extend([texts_of("Key", &page), texts_of("CommonPrefixes", &page)].concat());
        token = texts_of("NextContinuationToken", &page);
    }
    assert_eq!(found, ["d/1", "d/e/", "d/f&", "d/g/"]);
}

#[test]
fn an_upload_shows_nothing_until_it_is_complete_and_its_parts_are_checked() {
    let store = &mut Store::with_buckets(&["b".into()]);
    let id = texts_of("UploadId", &send(store, "POST /b/k?uploads", "").1).concat();
    for number in [1, 2] {
        send(store, &format!("PUT /b/k?partNumber={number}&uploadId={id}"), "hello");
    }
    let part =
        |number| format!("<Part><PartNumber>{number}</PartNumber><ETag>{HELLO}</ETag></Part>");
    for (numbers, answer) in
        [(&[3][..], "InvalidPart"), (&[1, 2], "EntityTooSmall"), (&[2], "-1\"")]
    {
        assert_eq!(send(store, "GET /b/k", "").0.status, 404);
        let body = format!("<Complete>{}</Complete>", String::from_iter(numbers.iter().map(part)));
        let (_, text) = send(store, &format!("POST /b/k?uploadId={id}"), &body);
        assert!(text.contains(answer), "{text}");
    }
    assert_eq!(send(store, "GET /b/k", "").1, "hello");
}

#[test]
fn what_it_lacks_is_named_and_not_taken_for_something_else() {
    let store = &mut Store::with_buckets(&["b".into()]);
    assert_eq!(
        send(store, "PUT /b/k?tagging", "<Tags/>").0.unsupported().unwrap(),
        "S3's PUT with `tagging`"
    );
    assert_eq!(send(store, "GET /b/k", "").0.status, 404);
}
