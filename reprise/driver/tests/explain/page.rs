//! The page, in a real browser.

use crate::script::{Script, hostile, lost_write, node, stale_read};
use reprise_browser::Browser;
use reprise_plan::{EventKind, Span};

/// A selector for the drawing of the first event with this label.
fn drawn(script: &Script, label: &str) -> String {
    let event = script.events.iter().find(|event| event.label == label).unwrap();
    format!("#diagram [data-event='{}']", event.number)
}

#[test]
fn a_reader_follows_the_steps_with_the_mouse() {
    let script = stale_read(Span::secs(2));
    let mut page = Browser::open(&script.explain().html());
    page.screenshot(env!("CARGO_TARGET_TMPDIR"), "explain-opening");
    assert_eq!(page.text("#title"), "freshness: stale read, on n0");
    assert_eq!(page.text("#payload"), "from c1: GET x", "it opens on the wrong answer");
    for (part, expected) in [(".fault-bar", 2), (".outage", 1), (".failure", 1), (".skew", 3)] {
        assert_eq!(page.count(&format!("#diagram {part}")), expected, "{part}");
    }
    assert_ne!(page.eval("document.querySelector('.losses').getAttribute('d')"), "");

    page.click(&drawn(&script, "Put"));
    page.screenshot(env!("CARGO_TARGET_TMPDIR"), "explain-selected");
    assert_eq!(page.text("#payload"), "from n1: Put x=7");
    assert!(page.text("#effects").contains("sync store"));
    assert_eq!(page.text("#state .changed"), "7");
    assert_eq!((page.count("#causes .link"), page.count("#diagram .arrow.cause")), (2, 2));

    page.click("#causes .link");
    assert_eq!(page.text("#payload"), "from c0: SET x 7");
    page.click("#steps .tone-process");
    assert!(page.text("#effects").contains("recovered term 1"));
}

#[test]
fn a_reader_looks_at_one_key_then_at_the_disk_and_then_at_the_source() {
    let mut page = Browser::open(&lost_write().explain().html());
    assert!(page.text("#comparison").contains("If `rename new to store` survives on n0"));

    page.click("#views button:nth-child(2)");
    page.screenshot(env!("CARGO_TARGET_TMPDIR"), "explain-key");
    assert!(page.text("#difference").contains("n0 lost it at 2.0"));
    assert_eq!((page.count("#history .wrote"), page.count("#history .lost")), (1, 1));

    page.click("#views button:nth-child(3)");
    page.screenshot(env!("CARGO_TARGET_TMPDIR"), "explain-disk");
    assert!(page.text("#unsynced .needed").contains("rename new to store"));
    assert_eq!(page.text("#files .at-risk"), "5 B, its name is not synced");
    page.click("#unsynced .needed .link");
    assert_eq!(page.text("#payload"), "from c0: SET x v7001", "it leads to the event that renamed");
    page.click("#effects .place summary");
    assert!(page.text("#effects .source .named").contains("line 31 of"));
    page.click("#disks button:nth-child(2)");
    assert_eq!(page.count("#unsynced"), 0, "n1 kept its power");

    page.click("#views button:nth-child(4)");
    assert_eq!(page.text("#report h4"), "src/store.rs:31");
    page.click("#views button:nth-child(1)");
    assert!(page.text("#faults").contains("the failure needs this"));
}

#[test]
fn the_diagram_zooms_about_the_pointer_and_pans() {
    let script = stale_read(Span::secs(2));
    let mut page = Browser::open(&script.explain().html());
    let (put, answer) = (drawn(&script, "Put"), drawn(&script, "PutOk"));
    let (before, apart) = (page.locate(&put), page.locate(&answer).0 - page.locate(&put).0);

    page.wheel(before, -300);
    assert!((page.locate(&put).0 - before.0).abs() < 3.0);
    assert!(page.locate(&answer).0 - page.locate(&put).0 > 2.0 * apart);

    let zoomed = page.locate(&put);
    page.drag(zoomed, (zoomed.0 - 200.0, zoomed.1));
    assert!((page.locate(&put).0 - (zoomed.0 - 200.0)).abs() < 3.0);
    assert_eq!(page.text("#payload"), "from c1: GET x", "a drag selects nothing");

    page.click("#show-report");
    assert_eq!(page.locate(&put), before);
}

#[test]
fn the_keyboard_alone_gets_everywhere() {
    let mut page = Browser::open(&stale_read(Span::secs(600)).explain().html());
    for (key, expected) in [
        ("c", "issues get"),
        ("p", "from n1: OK"),
        ("c", "from n2: PutOk"),
        ("ArrowLeft", "from c0: SET x 7"),
        ("ArrowDown", "from n1: Put x=7"),
        ("e", "from n2: PutOk"),
        ("n", "from n1: OK"),
    ] {
        page.press(key);
        assert_eq!(page.text("#payload"), expected, "after {key}");
    }
    page.press("t");
    page.press("a");
    page.screenshot(env!("CARGO_TARGET_TMPDIR"), "explain-whole-run");
    assert!(page.count("#diagram .gap") > 0, "what was left out is shown as such");
}

#[test]
fn a_builds_text_is_never_markup() {
    let attack = "</script><!--<script>/*DATA*/\"'><img src=x onerror=alert(1)>\u{2028}&amp;";
    let mut page = Browser::open(&hostile(attack).explain().html());
    for _ in 0..12 {
        page.press("p");
    }
    for view in [2, 3, 4, 1] {
        page.click(&format!("#views button:nth-child({view})"));
        assert_eq!(page.count("img"), 0);
    }
    assert_eq!(page.eval("document.getElementById('summary').textContent"), attack);
    assert_eq!((page.count("img"), page.count("script")), (0, 2));
}

#[test]
fn a_client_programs_machine_is_not_drawn_on_a_servers_lane() {
    let mut script = Script::new(serde_json::json!([]));
    // With executables, the machines after the system's own nodes run its clients.
    script.event(node(3), EventKind::Timer, "wakes").send(node(0), "Get", "x");
    let mut page = Browser::open(&script.explain().html());
    assert_eq!(page.eval("laneOf('n2').name"), "n2");
    assert_eq!(page.eval("laneOf('n3').name"), "clients");
}
