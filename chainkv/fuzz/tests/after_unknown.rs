//! What a connection's next commands wait for after `UNKNOWN`.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::Span;

/// The tail's lease would still serve the read, and the chain outlasts so short a partition.
#[test]
fn a_read_waits_until_the_write_can_no_longer_take_effect() {
    let settings = Settings { request_timeout_ms: 500, silence_ms: 10_000, ..Settings::default() };
    let mut rig = Rig::serving(settings);
    let tail = (0..5).find(|&node| rig.field(node, "role") == "tail").unwrap();
    let [conn, other] = [(); 2].map(|()| rig.log_in_at(tail));
    rig.partition(true);
    let mut replies = rig.ask(conn, "SET key 1\nPING\nGET key\nSET key 2\n");
    while replies.is_empty() {
        rig.wait(Span::millis(10));
        replies = rig.ask(conn, "");
    }
    assert!(replies.starts_with("-UNKNOWN") && replies.ends_with("\r\n+PONG\r\n"), "{replies}");
    assert_eq!(rig.ask(other, "GET key\n"), "$-1\r\n");

    // The empty request times out too, and the hold stays.
    rig.wait(Span::secs(2));
    let replies = rig.ask(conn, "");
    assert_eq!(replies.lines().map(|line| &line[..12]).collect::<Vec<_>>(), ["-UNAVAILABLE"; 2]);

    // No client writes, so the gateway has to end the hold by itself.
    rig.partition(false);
    rig.wait(Span::secs(1));
    assert_eq!(rig.ask(conn, "GET key\n"), "$-1\r\n");
}
