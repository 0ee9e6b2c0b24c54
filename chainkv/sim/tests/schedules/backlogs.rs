//! The order in which long queues are served. Each write here has a connection of its own, so the
//! spare lane, which would hide a poor order, carries none.

use crate::lab::{ALL, Lab};
use chainkv_core::Settings;
use reprise::Span;

const LOAD: Span = Span::secs(20);
const HOP: Span = Span::millis(50);

/// Sends far more writes than the chain can carry, and gives how many were acknowledged.
fn acknowledged_under_overload(lanes: u64, window_entries: u64) -> usize {
    let mut lab = Lab::new(1);
    lab.settings = Settings {
        lanes,
        window_entries,
        request_keys: 1,
        request_timeout_ms: 500,
        ..Settings::default()
    };
    lab.delay(|_, _| HOP);
    lab.start(&ALL);
    lab.recover(&ALL);
    let middle = lab.order_of_chain()[2];
    lab.set(middle, "key", "first");
    let (end, mut conns) = (lab.now() + LOAD, Vec::new());
    while lab.now() < end {
        conns.push(lab.send(middle, "SET key value"));
        lab.wait(Span::millis(20));
    }
    conns.into_iter().filter(|&conn| lab.reply(conn).as_deref() == Some("+OK")).count()
}

/// Half of what fits in `LOAD`, one write after another, at six hops each.
const ENOUGH: usize = (LOAD.as_micros() / (6 * HOP.as_micros()) / 2) as usize;

#[test]
fn a_gateway_passes_over_writes_that_would_be_late() {
    let acknowledged = acknowledged_under_overload(1, 256);
    assert!(acknowledged >= ENOUGH, "{acknowledged}");
}

#[test]
fn a_head_passes_over_requests_that_would_be_late() {
    let acknowledged = acknowledged_under_overload(16, 1);
    assert!(acknowledged >= ENOUGH, "{acknowledged}");
}
