//! What a node counts, and `GET /metrics`, which serves it in Prometheus's text format. HTTP
//! requests come to the clients' port, and so share its TLS and its limits.

use super::connection::{Context, Eviction};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt::{Display, Write};
use reprise_host::Span;

/// The upper bounds of the latency histogram's buckets.
const BUCKETS_MICROS: [u64; 12] = [
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 2_500_000,
    5_000_000,
];

/// The fields of a node's status that are numbers.
const GAUGES: [(&str, &str); 15] = [
    ("serving", "Whether the node is in a chain that is in order, or hears from one."),
    ("voter", "Whether this process has been in a chain."),
    ("blank", "Whether its disk is new or was found damaged."),
    ("lease", "Whether it is the tail and holds the lease."),
    ("last_index", "The last entry in its log."),
    ("committed_index", "The last entry that it knows to be committed."),
    ("applied_index", "The last entry that it has applied."),
    ("checkpoint_index", "The last entry in its checkpoint."),
    ("log_base_index", "The entry before the first that it still has."),
    ("quorum", "Whether it hears enough nodes to form a chain."),
    ("keys_estimate", "Its keys. One that was changed lately may be counted more than once."),
    ("state_bytes", "The size of the file that holds them."),
    ("scrubbed_bytes", "How much of its tables this process has read, to find damage."),
    ("rebuild_bytes", "How much it has received of a peer's data, while it is rebuilt."),
    ("rebuild_total_bytes", "Roughly how much that will be."),
];

/// What became of a command that was meant for the chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Written,
    LeaseRead,
    ClockFreeRead,
    LoggedRead,
    Unavailable,
    Unknown,
    NoLease,
}

impl Outcome {
    pub(super) fn is_success(self) -> bool {
        !matches!(self, Outcome::Unavailable | Outcome::Unknown | Outcome::NoLease)
    }
}

const OUTCOMES: [&str; 7] = [
    "written",
    "lease_read",
    "clock_free_read",
    "logged_read",
    "unavailable",
    "unknown",
    "no_lease",
];
const EVICTIONS: [&str; 3] = ["full", "slow", "overload"];

#[derive(Default)]
pub(crate) struct Metrics {
    /// By [`Outcome`].
    pub(super) commands: [u64; OUTCOMES.len()],
    /// By [`Eviction`].
    pub(super) evictions: [u64; EVICTIONS.len()],
    pub(super) connections: u64,
    /// Clients' commands that have yet to be answered.
    pub(super) held_bytes: u64,
    pub(super) denials: u64,
    pub(super) chains: u64,
    pub(crate) unreadable_messages: u64,
    /// For writes and for reads. Timing costs a reading of the clock, so the first scrape begins
    /// it.
    pub(super) latencies: Option<[Histogram; 2]>,
}

#[derive(Default)]
pub(super) struct Histogram {
    /// The last is for what fits no bucket.
    counts: [u64; BUCKETS_MICROS.len() + 1],
    sum_micros: u64,
}

impl Histogram {
    pub(super) fn add(&mut self, took: Span, times: u64) {
        self.counts[BUCKETS_MICROS.partition_point(|&bound| bound < took.as_micros())] += times;
        self.sum_micros = self.sum_micros.wrapping_add(took.as_micros().wrapping_mul(times));
    }
}

impl Metrics {
    /// Counts a client that is sent away, unless that is for a stop or for a bad request.
    pub(super) fn evicted(&mut self, why: Eviction) {
        if let Some(count) = self.evictions.get_mut(why as usize) {
            *count += 1;
        }
    }

    /// `status` is the node's own description, in `name:value` lines.
    pub(super) fn scrape(&mut self, status: &str, free_bytes: Option<u64>) -> String {
        let fields = || status.lines().filter_map(|line| line.split_once(':'));
        let field = |name| fields().find(|field| field.0 == name).expect("the status has it").1;
        let mut page = Page::default();
        let [node, cluster, role] = ["node", "cluster", "role"].map(field);
        page.family("info", "gauge", "Which node this is, and its place in the chain.");
        page.sample(format_args!(r#"{{node="{node}",cluster="{cluster}",role="{role}"}}"#), 1);
        for (name, help) in GAUGES {
            page.family(name, "gauge", help).sample("", field(name));
        }
        let sync_micros = field("sync_ms").parse::<u64>().expect("it is a number") * 1_000;
        page.family("sync_seconds", "gauge", "What a sync of its log has lately taken.")
            .sample("", seconds(sync_micros));
        if let Some(bytes) = free_bytes {
            page.family("disk_free_bytes", "gauge", "The room on its disk.").sample("", bytes);
        }
        let members = if role == "non_member" { 0 } else { field("chain").split('>').count() };
        page.family("chain_members", "gauge", "The length of its chain, or 0 if it is in none.")
            .sample("", members);
        page.family("chains_total", "counter", "Chains that it has learnt of.")
            .sample("", self.chains);
        page.family("unreadable_messages_total", "counter", "Damaged, or of another version.")
            .sample("", self.unreadable_messages);
        page.family("connections", "gauge", "Open client connections.")
            .sample("", self.connections);
        page.family("client_bytes", "gauge", "Memory for commands that are not yet answered.")
            .sample("", self.held_bytes);
        page.family("denials_total", "counter", "Wrong passwords and tokens.")
            .sample("", self.denials);
        page.family("evictions_total", "counter", "Clients sent away.").each(
            "reason",
            &EVICTIONS,
            &self.evictions,
        );
        page.family("commands_total", "counter", "Commands of this node's clients.").each(
            "outcome",
            &OUTCOMES,
            &self.commands,
        );
        page.family("command_seconds", "histogram", "From a command's turn to its answer.");
        for (kind, histogram) in
            ["write", "read"].iter().zip(self.latencies.get_or_insert_default())
        {
            page.histogram(kind, histogram);
        }
        page.text
    }
}

#[derive(Default)]
struct Page {
    text: String,
    family: &'static str,
}

impl Page {
    fn family(&mut self, name: &'static str, kind: &str, help: &str) -> &mut Page {
        self.family = name;
        _ = writeln!(self.text, "# HELP chainkv_{name} {help}\n# TYPE chainkv_{name} {kind}");
        self
    }

    fn sample(&mut self, suffix: impl Display, value: impl Display) {
        _ = writeln!(self.text, "chainkv_{}{suffix} {value}", self.family);
    }

    fn each(&mut self, label: &str, names: &[&str], values: &[u64]) {
        for (name, value) in names.iter().zip(values) {
            self.sample(format_args!(r#"{{{label}="{name}"}}"#), value);
        }
    }

    fn histogram(&mut self, kind: &str, histogram: &Histogram) {
        let bounds = BUCKETS_MICROS.map(seconds).into_iter().chain(["+Inf".into()]);
        let mut total = 0;
        for (bound, count) in bounds.zip(histogram.counts) {
            total += count;
            self.sample(format_args!(r#"_bucket{{kind="{kind}",le="{bound}"}}"#), total);
        }
        self.sample(format_args!(r#"_sum{{kind="{kind}"}}"#), seconds(histogram.sum_micros));
        self.sample(format_args!(r#"_count{{kind="{kind}"}}"#), total);
    }
}

fn seconds(micros: u64) -> String {
    format!("{}.{:06}", micros / 1_000_000, micros % 1_000_000)
}

const HTTP_REQUEST_BYTES_MAX: usize = 8 << 10;

/// Whether a connection's first words are those of an HTTP request.
pub(super) fn is_http(words: &[&[u8]]) -> bool {
    matches!(words, [b"GET", _, b"HTTP/1.0" | b"HTTP/1.1"])
}

/// The whole response, after which the connection ends, or `None` if the request is incomplete.
pub(super) fn respond(input: &[u8], context: &mut Context<'_>) -> Option<Vec<u8>> {
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let (status, body): (_, String) = match request.parse(input) {
        Ok(httparse::Status::Partial) if input.len() < HTTP_REQUEST_BYTES_MAX => return None,
        Ok(httparse::Status::Partial) | Err(_) => ("400 Bad Request", String::new()),
        Ok(_) if request.path.and_then(|path| path.split('?').next()) != Some("/metrics") => {
            ("404 Not Found", "This port speaks the Redis protocol, and has /metrics.\n".into())
        }
        Ok(_) if !context.secrets.opens_metrics(token(request.headers)) => {
            context.metrics.denials += 1;
            ("401 Unauthorized\r\nWWW-Authenticate: Bearer", "Send the metrics token.\n".into())
        }
        Ok(_) => (
            "200 OK",
            context.metrics.scrape(&context.protocol.describe(), context.protocol.free_bytes()),
        ),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    Some(response.into())
}

fn token<'a>(headers: &[httparse::Header<'a>]) -> &'a [u8] {
    let header = headers.iter().find(|header| header.name.eq_ignore_ascii_case("authorization"));
    header.and_then(|header| header.value.strip_prefix(b"Bearer ")).unwrap_or_default()
}
