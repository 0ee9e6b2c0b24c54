//! A planned stop that cannot hand over.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::Span;

#[test]
fn a_stop_without_a_chain_answers_what_waits_and_is_over_after_five_seconds() {
    let mut rig = Rig::serving(Settings { request_timeout_ms: 60_000, ..Settings::default() });
    let (writer, reader) = (rig.log_in(), rig.log_in());
    rig.partition(true);
    rig.send(writer, "SET key value\nPING\n".repeat(20).as_bytes());
    rig.send(reader, b"READMODE CLOCKFREE\nGET key\nGET unfini");
    rig.begin_stop();
    rig.wait(Span::secs(5));
    assert!(rig.has_stopped() && rig.is_closed(writer) && rig.is_closed(reader));
    let mut words = |conn| {
        let replies = rig.ask(conn, "");
        replies.lines().map(|it| it.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(words(writer), format!("-UNKNOWN +PONG{}", " -UNAVAILABLE +PONG".repeat(19)));
    assert_eq!(words(reader), "+OK -UNAVAILABLE");
}
