//! The calls that every S3-compatible store has, for one bucket called `builds`, on loopback.

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, Barrier, Mutex, MutexGuard};

const ADDRESS: &str = "TEST_BUCKET_ADDRESS";

/// The next request waits here twice: to say that it has come, and to be let through.
static GATE: Mutex<Option<Arc<Barrier>>> = Mutex::new(None);

#[derive(Clone, Default)]
pub struct Bucket(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl Bucket {
    /// The client takes its settings from the environment. So this runs the test again in a process that
    /// has only this bucket's, and gives a bucket only there.
    pub fn for_this_test() -> Option<Bucket> {
        let Ok(address) = std::env::var(ADDRESS) else {
            let address = format!("{}:9000", reprise_farm::fixtures::own_address().ip());
            let mut test = Command::new(std::env::current_exe().unwrap());
            test.args(["--exact", std::thread::current().name().unwrap()]).env_clear();
            test.env(ADDRESS, &address).env("AWS_ENDPOINT", format!("http://{address}"));
            test.env("AWS_ACCESS_KEY_ID", "farm").env("AWS_SECRET_ACCESS_KEY", "secret");
            let output = String::from_utf8(test.output().unwrap().stdout).unwrap();
            assert!(output.contains(" 1 passed"), "{output}");
            return None;
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
        let bucket = Bucket::default();
        let router = axum::Router::new().fallback(serve).with_state(bucket.clone());
        std::thread::spawn(move || runtime.block_on(async { axum::serve(listener, router).await }));
        Some(bucket)
    }

    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().unwrap()
    }

    /// Holds the first request that `caller` makes until `meanwhile` has run.
    pub fn delay(&self, caller: impl FnOnce() + Send, meanwhile: impl FnOnce()) {
        let gate = Arc::clone(GATE.lock().unwrap().insert(Barrier::new(2).into()));
        std::thread::scope(|scope| {
            scope.spawn(caller);
            gate.wait();
            meanwhile();
            gate.wait();
        });
    }

    fn list(&self, query: &str) -> String {
        let mut query = form_urlencoded::parse(query.as_bytes());
        let prefix = query.find(|(name, _)| name == "prefix").unwrap().1;
        let mut xml = String::from("<ListBucketResult>");
        for (key, contents) in self.objects().iter().filter(|it| it.0.starts_with(&*prefix)) {
            xml += &format!("<Contents><Key>{key}</Key><Size>{}</Size>", contents.len());
            xml += "<LastModified>2030-01-01T00:00:00Z</LastModified></Contents>";
        }
        xml + "</ListBucketResult>"
    }
}

async fn serve(
    State(bucket): State<Bucket>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> impl IntoResponse {
    assert!(headers["authorization"].as_bytes().starts_with(b"AWS4-HMAC-SHA256 Credential=farm/"));
    if let Some(gate) = GATE.lock().unwrap().take() {
        gate.wait();
        gate.wait();
    }
    let key = uri.path().strip_prefix("/builds").unwrap().trim_start_matches('/');
    let answer = match (method, key) {
        (Method::GET, "") => Some(bucket.list(uri.query().unwrap()).into()),
        (Method::DELETE, key) => {
            bucket.objects().remove(key);
            Some(Bytes::new())
        }
        (Method::GET | Method::HEAD, key) => bucket.objects().get(key).cloned(),
        (Method::PUT, key) => {
            bucket.objects().insert(key.into(), body);
            Some(Bytes::new())
        }
        other => panic!("{other:?} is not served"),
    };
    let headers = [("etag", "\"1\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
    answer.map(|body| (headers, body)).ok_or(StatusCode::NOT_FOUND)
}
