//! The behaviour that both hosts must have.

use crate::node::pattern;
use crate::script::{Conn, Script, Step};
use reprise_host::{NodeId, Span};

pub type Story = fn(&mut Script);

macro_rules! stories {
    ($($story:ident),+ $(,)?) => { &[$((stringify!($story), $story)),+] };
}

pub const STORIES: &[(&str, Story)] = stories![
    files_grow_shrink_and_end,
    handles_outlive_names,
    syncs_and_jobs_answer_later,
    writes_in_the_background_and_io_tasks_answer_later,
    timers_fire_once_in_order_and_can_be_replaced,
    messages_arrive_whole_whatever_their_size,
    a_stream_keeps_its_order,
    a_muted_connection_waits_and_loses_nothing,
    closing_sends_what_was_queued_and_no_more,
    a_client_that_leaves_is_reported_after_its_last_bytes,
    a_node_hears_once_that_output_has_drained,
    unread_output_uses_up_the_room_for_it_and_its_client_is_cut_off,
    a_closed_connection_is_delivering_until_its_client_has_read,
    a_client_that_half_closes_gets_what_it_is_owed,
    new_clients_wait_while_none_is_accepted,
    a_client_is_silent_until_it_sends,
    an_expedited_message_passes_the_backlog,
    an_exit_keeps_the_disk_and_nothing_else,
    a_seat_is_empty_at_first_and_outlasts_the_process,
    peers_talk_over_a_connection_and_hear_of_its_end,
];

fn files_grow_shrink_and_end(s: &mut Script) {
    let c = s.connect(0);
    s.ask(c, "list", "");
    s.tell(c, "create log as f");
    s.ask(c, "size f", "0");
    s.ask(c, "read f 0 1", "PastEnd");
    s.tell(c, "write f 3 abc");
    s.ask(c, "read f 0 6", "...abc");
    s.ask(c, "read f 4 3", "PastEnd");
    s.tell(c, "drop-cache f");
    s.ask(c, "read f 3 3", "abc");
    s.tell(c, "sync f");
    s.tell(c, "resize f 4");
    s.tell(c, "resize f 7");
    s.ask(c, "read f 0 7", "...a...");
    s.tell(c, "write f 4094 across");
    s.tell(c, "sync f");
    s.tell(c, "drop-cache f");
    s.ask(c, "size f", "4100");
    s.ask(c, "read f 4092 8", "..across");
}

fn handles_outlive_names(s: &mut Script) {
    let c = s.connect(0);
    for missing in ["open x as f", "remove x", "rename x y"] {
        s.ask(c, missing, "NotFound");
    }
    for name in ["b", "a", "c"] {
        s.tell(c, &format!("create {name} as {name}"));
        s.tell(c, &format!("write {name} 0 {name}"));
    }
    s.ask(c, "list", "a b c");
    s.tell(c, "rename a b");
    s.tell(c, "create c as new");
    s.tell(c, "sync");
    s.ask(c, "list", "b c");
    s.ask(c, "size new", "0");
    s.ask(c, "read b 0 1", "b");
    s.ask(c, "read c 0 1", "c");
    s.tell(c, "open b as again");
    s.tell(c, "remove b");
    s.tell(c, "write a 1 z");
    s.tell(c, "sync a");
    s.ask(c, "read again 0 2", "az");
    s.ask(c, "list", "c");
}

fn syncs_and_jobs_answer_later(s: &mut Script) {
    let c = s.listen(0);
    s.tell(c, "create log as f");
    s.tell(c, "write f 0 x");
    s.tell(c, "sync-later f 42");
    s.hear(c, "synced 42 Ok(())");
    s.send(c, "job one\njob two\n");
    for line in ["ok", "ok", "job Ok(())", "job Ok(())"] {
        s.hear(c, line);
    }
    s.tell(c, "open two as g");
    s.ask(c, "read g 0 4", "done");
}

fn writes_in_the_background_and_io_tasks_answer_later(s: &mut Script) {
    let c = s.listen(0);
    s.tell(c, "create log as f");
    s.tell(c, "write-later f 2 abc 7");
    s.hear(c, "synced 7 Ok(())");
    s.tell(c, "drop-cache f");
    s.ask(c, "read f 0 5", "..abc");
    s.tell(c, "io-task one");
    s.hear(c, "job Ok(())");
    s.tell(c, "open one as g");
    s.ask(c, "read g 0 4", "done");
}

fn timers_fire_once_in_order_and_can_be_replaced(s: &mut Script) {
    let c = s.listen(0);
    s.ask(c, "clocks", "true");
    s.ask(c, "random", "true");
    s.tell(c, "timer 0 0s");
    s.hear(c, "timer 0");
    s.tell(c, "timer 1 1000s");
    s.send(c, "timer 2 100ms\ntimer 2 500ms\ntimer 1 300ms\n");
    for line in ["ok", "ok", "ok", "timer 1", "timer 2"] {
        s.hear(c, line);
    }
}

fn messages_arrive_whole_whatever_their_size(s: &mut Script) {
    let conns = [s.listen(0), s.listen(1)];
    for length in [0, 1, 70_000, 9_000_000, 5] {
        for (from, to) in [(0, 1), (1, 0)] {
            s.tell(conns[from], &format!("send {to} {length}"));
            s.hear(conns[to], &format!("{length} bytes from n{from}"));
        }
    }
    // Up to a limit, beyond which they are lost and do no other harm.
    s.tell(conns[0], &format!("send 1 {}", reprise_host::MESSAGE_BYTES_MAX + 1));
    s.tell(conns[0], "send 1 7");
    s.hear(conns[1], "7 bytes from n0");
}

fn a_stream_keeps_its_order(s: &mut Script) {
    let c = s.connect(0);
    let lines = |prefix: &str| (0..20_000).map(|n| format!("{prefix}{n}\n")).collect::<String>();
    s.send(c, &lines("say "));
    s.then(Step::Expect(c, lines("").into()));
    // More than the real host queues before it stops reading.
    s.send(c, "pour 30000000\n");
    s.then(Step::Wait(Span::millis(50)));
    s.send(c, "say after\n");
    s.then(Step::Expect(c, pattern(30_000_000)));
    s.hear(c, "ok\nafter");
}

fn a_muted_connection_waits_and_loses_nothing(s: &mut Script) {
    let (watcher, muted) = (s.listen(0), s.connect(0));
    s.tell(muted, "mute");
    s.send(muted, "tell second\n");
    s.then(Step::Wait(Span::millis(100)));
    s.ask(watcher, "say first", "first");
    s.tell(watcher, "unmute");
    s.hear(watcher, "second");
    s.hear(muted, "ok");
}

fn closing_sends_what_was_queued_and_no_more(s: &mut Script) {
    let (watcher, c) = (s.listen(0), s.connect(0));
    s.send(c, &format!("pour 5000000\nclose\n{}", "tell unheard\n".repeat(10_000)));
    s.then(Step::Expect(c, pattern(5_000_000)));
    s.hear(c, "ok");
    s.then(Step::ExpectEnd(c));
    s.then(Step::Close(c));
    s.then(Step::Wait(Span::millis(100)));
    s.ask(watcher, "say quiet", "quiet");
}

fn a_client_that_leaves_is_reported_after_its_last_bytes(s: &mut Script) {
    let (watcher, c) = (s.listen(0), s.connect(0));
    s.send(c, "last words");
    s.then(Step::Close(c));
    s.hear(watcher, "closed after `last words`");
}

fn an_exit_keeps_the_disk_and_nothing_else(s: &mut Script) {
    let (c, peer) = (s.listen(0), s.listen(1));
    s.tell(peer, "send 0 1");
    s.hear(c, "1 bytes from n1");
    s.tell(c, "create unsynced as f");
    s.tell(c, "write f 0 kept");
    s.tell(c, "timer 0 1000s");
    s.send(c, "exit\n");
    s.then(Step::ExpectEnd(c));
    s.then(Step::Restart(NodeId(0)));
    let c = s.listen(0);
    s.ask(c, "list", "unsynced");
    s.tell(c, "open unsynced as f");
    s.ask(c, "read f 0 4", "kept");
    s.tell(peer, "send 0 2");
    s.hear(c, "2 bytes from n1");
    s.tell(c, "send 1 3");
    s.hear(peer, "3 bytes from n0");
}

fn a_seat_is_empty_at_first_and_outlasts_the_process(s: &mut Script) {
    let c = s.listen(0);
    s.ask(c, "seat", "");
    for text in ["first", "last"] {
        s.tell(c, &format!("seat {text}"));
        s.hear(c, "seat Ok(())");
    }
    s.send(c, "exit\n");
    s.then(Step::ExpectEnd(c));
    s.then(Step::Restart(NodeId(0)));
    let (c, other) = (s.listen(0), s.listen(1));
    s.ask(c, "seat", "last");
    s.ask(other, "seat", "");
}

fn peers_talk_over_a_connection_and_hear_of_its_end(s: &mut Script) {
    let (at_0, at_1, c) = (s.listen(0), s.listen(1), s.connect(0));
    s.ask(c, "who", "None");
    s.send(c, "connect 1\nrelay who\nrelay say second\n");
    (0..3).for_each(|_| s.hear(c, "ok"));
    s.hear(at_0, "peer: Some(n0)");
    s.hear(at_0, "peer: second");

    // What is written before a close arrives, even if the connection is not up yet.
    s.send(c, "hang-up\n");
    s.hear(at_1, "closed after ``");
    s.send(c, "connect 1\nrelay tell last\nhang-up\n");
    s.hear(at_1, "last");
    s.hear(at_1, "closed after ``");

    s.send(c, "connect 1\nrelay exit\n");
    s.hear(at_0, "closed after ``");
    s.send(c, "connect 1\n");
    s.hear(at_0, "closed after ``");
}

/// Has the node write to a client that reads nothing, and then do what the last line says.
fn pour_unread(s: &mut Script, watcher: Conn, reader: Conn, bytes: usize, last_line: &str) {
    s.then(Step::StopReading(reader));
    s.send(reader, &format!("pour {bytes}\ntell poured\n{last_line}\n"));
    s.hear(watcher, "poured");
}

fn a_node_hears_once_that_output_has_drained(s: &mut Script) {
    let (watcher, reader) = (s.listen(0), s.connect(0));
    pour_unread(s, watcher, reader, 32 << 20, "watch 0\ntell watching");
    s.hear(watcher, "watching");
    // The news would come before this answer.
    s.tell(watcher, "listen");
    s.then(Step::Expect(reader, pattern(32 << 20)));
    s.hear(reader, "ok\nok\nok\nok");
    s.hear(watcher, "drained to 0");
    s.tell(reader, "say ok");
    s.tell(watcher, "listen");
    s.tell(reader, "watch 0");
    s.hear(watcher, "drained to 0");

    let at_peer = s.listen(1);
    s.send(reader, "connect 1\nrelay watch 0\n");
    s.hear(at_peer, "drained to 0");
}

fn unread_output_uses_up_the_room_for_it_and_its_client_is_cut_off(s: &mut Script) {
    let (watcher, reader) = (s.listen(0), s.connect(0));
    s.ask(watcher, "short", "false");
    pour_unread(s, watcher, reader, 80 << 20, "say ok");
    s.ask(watcher, "short", "true");
    s.tell(watcher, &format!("room {}", 162 << 20));
    s.ask(watcher, "short", "false");
    s.send(reader, &format!("pour {}\n", 100 << 20));
    s.hear(watcher, "closed after ``");
    s.ask(watcher, "why", "Some(Overload)");
    s.ask(watcher, "short", "false");
}

fn a_closed_connection_is_delivering_until_its_client_has_read(s: &mut Script) {
    let (watcher, reader) = (s.listen(0), s.connect(0));
    pour_unread(s, watcher, reader, 32 << 20, "owe\ntell owing");
    s.hear(watcher, "owing");
    s.ask(watcher, "delivering", "false");
    s.tell(watcher, "dismiss");
    s.ask(watcher, "delivering", "true");
    s.then(Step::Expect(reader, pattern(32 << 20)));
    s.hear(reader, "ok\nok\nok\nok");
    s.then(Step::ExpectEnd(reader));
    s.then(Step::Close(reader));
    s.hear(watcher, "delivered");
}

fn a_client_that_half_closes_gets_what_it_is_owed(s: &mut Script) {
    let (watcher, c) = (s.listen(0), s.connect(0));
    s.tell(c, "owe");
    // Muted, so that the end of its input is prompt however slow this machine is.
    s.tell(c, "mute");
    s.then(Step::HalfClose(c));
    s.then(Step::Wait(Span::millis(300)));
    s.tell(watcher, "unmute");
    s.ask(watcher, "say open", "open");
    s.tell(watcher, "pay");
    s.hear(watcher, "closed after ``");
    s.hear(c, "paid");
    s.then(Step::ExpectEnd(c));
}

fn new_clients_wait_while_none_is_accepted(s: &mut Script) {
    let watcher = s.listen(0);
    s.tell(watcher, "shut-out");
    // With TLS this waits for the handshake, so only the node itself can let it in.
    let late = s.connect(0);
    s.send(late, "tell second\n");
    s.hear(watcher, "accepting");
    s.hear(watcher, "second");
    s.hear(late, "ok");
}

fn a_client_is_silent_until_it_sends(s: &mut Script) {
    let watcher = s.listen(0);
    s.tell(watcher, "greet");
    let c = s.connect(0);
    s.hear(watcher, "opened");
    s.ask(watcher, "silent", "1");
    s.ask(c, "silent", "0");
    s.then(Step::Wait(Span::secs(1)));
    s.ask(c, "quiet", "1");
}

fn an_expedited_message_passes_the_backlog(s: &mut Script) {
    s.needs_links_that_fill = true;
    let (c, peer) = (s.listen(0), s.listen(1));
    s.tell(c, "overtake 1 30000000");
    s.hear(peer, "5 bytes from n0");
    s.hear(peer, "30000000 bytes from n0");
    s.ask(c, "backlog 1", "0");
}
