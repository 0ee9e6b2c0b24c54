//! Messages and client traffic in words, for traces.

use crate::checks::logged_command;
use crate::workload::resp::{Frame, Frames};
use chainkv_core::{Command, Entry, Message, Replica, Reply, RequestId, Status};

/// The most items of a list, and bytes of a value, that are shown.
const ITEMS_MAX: usize = 4;
const BYTES_MAX: usize = 20;

pub fn message(bytes: &[u8]) -> String {
    let Some(message) = Message::decode(bytes) else {
        return format!("{} damaged bytes", bytes.len());
    };
    match message {
        Message::Heartbeat { status: state, .. } => format!("heartbeat {}", status(&state)),
        Message::Submit { entry: one, .. } => format!("submit {}", entry(&one)),
        Message::Append { epoch, after, entries } => {
            format!("append in {epoch:?} after {after:?}: {}", list(entries.iter().map(entry)))
        }
        Message::Synced { epoch, index } => format!("synced in {epoch:?} up to #{index}"),
        Message::Ack { epoch, index } => format!("ack in {epoch:?} up to #{index}"),
        Message::Registered { boot, session } => {
            format!("registered {boot:?} as session {session}")
        }
        Message::Written { request: id, replies: Some(bytes) } => {
            format!("written {}: {}", request(id), replies(&bytes))
        }
        Message::Written { request: id, .. } => format!("written {}: no such session", request(id)),
        Message::Read { read, mode, commands: bytes } => {
            format!("read {:?}/{} ({mode}): {}", read.boot, read.number, commands(&bytes))
        }
        Message::ReadDone { read, index, leased, replies: bytes } => {
            let (how, replies) = (if leased { "by lease" } else { "clock-free" }, replies(&bytes));
            format!("read_done {:?}/{} at #{index}, {how}: {replies}", read.boot, read.number)
        }
        Message::ReadRefused { read, why } => {
            format!("read_refused {:?}/{}: {why}", read.boot, read.number)
        }
        Message::Renew { epoch, round, .. } => format!("renew in {epoch:?}, round {round}"),
        Message::Renewed { epoch, round, wall } => {
            format!("renewed in {epoch:?}, round {round}, wall clock {}us", wall.0)
        }
        Message::Seal { epoch } => format!("seal for {epoch:?}"),
        Message::Sealed { status: state, .. } => format!("sealed {}", status(&state)),
        Message::Confirm { chain, quorum, log, child, .. } => {
            let (epoch, how) =
                (chain.epoch, if child.is_some() { ", to begin a lineage" } else { "" });
            format!("confirm {epoch:?}: chain {chain}, log {log:?}, quorum {quorum:?}{how}")
        }
        Message::Confirmed { epoch } => format!("confirmed {epoch:?}"),
        Message::Fetch { last, matched, .. } => format!("fetch after {last:?}, or else #{matched}"),
        Message::Fetched { after, entries, last_position, committed, .. } => {
            let entries = list(entries.iter().map(entry));
            format!(
                "fetched after {after:?}, of a log to {last_position:?} committed to #{committed}: {entries}"
            )
        }
        Message::SnapshotOffer { snapshot } => format!("snapshot_offer {snapshot:?}"),
        Message::SnapshotFetch { file, offset, length, .. } => {
            format!("snapshot_fetch {length} bytes of {} at {offset}", file.name())
        }
        Message::SnapshotChunk { file, offset, bytes } => {
            format!("snapshot_chunk {} bytes of {} at {offset}", bytes.len(), file.name())
        }
        Message::SnapshotLent { catalog } => {
            format!("snapshot_lent, listed in {}", catalog.id.name())
        }
        Message::SnapshotKeep { after } => format!("snapshot_keep the log after #{after}"),
        Message::Probe { padding, .. } => format!("probe of {} bytes", padding.len()),
        Message::Probed { number } => format!("probed {number}"),
        Message::Ping { number, missed, .. } => format!("ping {number}, missed {missed:?}"),
        Message::Pong { number, missed, .. } => format!("pong {number}, missed {missed:?}"),
    }
}

/// A node's status, less what never changes and what its roles already say.
pub fn node(replica: &Replica) -> String {
    const LEFT_OUT: &[&str] = &[
        "keys_estimate",
        "state_bytes",
        "protocol",
        "damage_found",
        "quorum",
        "never_frozen",
        "slow_nodes",
        "sync_ms",
        "round_trip_ms",
        "rebuild_total_bytes",
        "node",
        "cluster",
        "lineage",
        "other_lineages",
        "wait_nodes",
        "boot_id",
        "serving",
        "role",
        "voter",
    ];
    let status = replica.status();
    let fields = status.lines().filter_map(|line| line.split_once(':'));
    let fields = fields.filter(|(name, _)| !LEFT_OUT.contains(name));
    fields.map(|(name, value)| format!("{name}: {value}\n")).collect()
}

/// Commands or replies. A connection's bytes are split anywhere, so there may be fragments.
pub fn stream(bytes: &[u8]) -> String {
    let mut frames = Frames(bytes);
    let mut parts: Vec<String> = std::iter::from_fn(|| frames.take().ok()).map(frame).collect();
    if !frames.0.is_empty() {
        parts.push(format!("a fragment, {}", text(frames.0)));
    }
    list(parts.into_iter())
}

pub fn frame(whole: Frame<'_>) -> String {
    match whole {
        Frame::Status(line) | Frame::Error(line) => String::from_utf8_lossy(line).into_owned(),
        Frame::Integer(number) => number.to_string(),
        Frame::Bulk(bytes) => text(bytes),
        Frame::Nil => "nil".into(),
        Frame::Array(elements) => elements.all().map(frame).collect::<Vec<_>>().join(" "),
    }
}

fn status(status: &Status) -> String {
    let Status { boot, promised, last_position, hears, .. } = status;
    let mut words =
        format!("of {boot:?}: promised {promised:?}, log to {last_position:?}, hears {hears:?}");
    let flags = [
        (status.voted_in.is_some(), ", voter"),
        (status.blank, ", blank"),
        (status.healthy, ", healthy"),
        (status.proposing, ", proposing"),
        (status.caught_up, ", caught up"),
    ];
    words.extend(flags.into_iter().filter_map(|(set, word)| set.then_some(word)));
    if let Some(cause) = status.slow {
        words += &format!(", slow {cause}");
    }
    if status.delays.sync_ms > 0 {
        words += &format!(", syncs take {}ms", status.delays.sync_ms);
    }
    words
}

fn entry(entry: &Entry) -> String {
    match entry {
        Entry::Start(chain) => format!("START {:?} {chain}", chain.epoch),
        Entry::Register(member) => format!("REGISTER {member:?}"),
        Entry::Request { request: id, commands: bytes } => {
            format!("{} [{}]", request(*id), commands(bytes))
        }
    }
}

pub fn request(RequestId { node, session, lane, sequence }: RequestId) -> String {
    format!("request {node}/{session}/{lane}/{sequence}")
}

fn commands(bytes: &[u8]) -> String {
    list(Command::decode_all(bytes).map(|command| {
        if let Command::Transaction { id, commands: parts } = command {
            let id = id.map_or(String::new(), |id| format!(" ID {}", text(id)));
            return format!("MULTI{id} ({})", commands(parts));
        }
        logged_command(&command).map_or_else(|| format!("{command:?}"), |known| known.to_string())
    }))
}

fn replies(bytes: &[u8]) -> String {
    list(Reply::decode_all(bytes).map(|reply| match reply {
        Reply::Ok => "OK".into(),
        Reply::Nil => "nil".into(),
        Reply::Integer(number) => number.to_string(),
        Reply::Value(bytes) => text(bytes),
        Reply::Array(count) => format!("{count} values"),
        Reply::NotAnInteger => "not an integer".into(),
        Reply::Overflow => "overflow".into(),
        Reply::IdReused => "ID reused".into(),
        Reply::Cursor(next) => format!("go on from {}", next.map_or("nowhere".into(), text)),
        Reply::Partial(count) => format!("only {count}"),
        Reply::TooMuchRead => "too much read".into(),
    }))
}

fn list(mut items: impl Iterator<Item = String>) -> String {
    let shown = items.by_ref().take(ITEMS_MAX).collect::<Vec<_>>().join("; ");
    match items.count() {
        0 if shown.is_empty() => "nothing".into(),
        0 => shown,
        more => format!("{shown}; and {more} more"),
    }
}

pub fn text(bytes: &[u8]) -> String {
    match bytes.len() {
        0 => "\"\"".into(),
        1..=BYTES_MAX => bytes.escape_ascii().to_string(),
        length => format!("{}..({length} bytes)", bytes[..9].escape_ascii()),
    }
}
