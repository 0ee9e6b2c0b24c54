//! A connection's commands keep their order after `UNKNOWN`.

use reprise::Span;
use reprise::plan::{Chance, Pick};
use reprise::test::{Action, Simulation, Story, Target};

/// Clients pipeline on two keys, and requests reach the head after their gateways have given up.
fn play_late_requests(mix: &str) {
    let profile = format!(
        "workload = {{ mix = {mix}, clients = 20, keys = 2, rate = 60 }}
        settings = {{ request_timeout_ms = 500, retry_ms = 2000, lanes = 4 }}"
    );
    let pick = Pick { per_million: Chance(300_000), kind: Some("submit".into()), ..Pick::ALL };
    let late = Action::reorder(pick, Span::millis(1_500));
    let story = Story::new().wait("5s").inject(Target::All, late).wait("20s");
    let story = story.reaches("client.held_after_unknown").reaches("gateway.sends_empty_request");
    Simulation::new().profile(&profile).check_story(&story, 0..8);
}

#[test]
fn a_write_that_got_unknown_never_follows_the_next_command() {
    play_late_requests("{ get = 1, set = 1 }");
}

#[test]
fn a_count_that_got_unknown_never_follows_the_next_command() {
    play_late_requests("{ get = 1, increment = 1 }");
}
