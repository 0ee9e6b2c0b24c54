//! The numeric guidance that the Antithesis SDKs write for assertions such as `AlwaysLessThan`.
//!
//! An SDK writes a record whenever the two sides are nearer than ever before. The guided search takes
//! that gap as a margin, and goes back to the runs in which it was least.

use crate::loaded::loaded;
use reprise::Inspector;
use serde::Deserialize;

#[derive(Deserialize)]
struct Line {
    antithesis_guidance: Guidance,
}

#[derive(Deserialize)]
struct Guidance {
    message: String,
    /// Whether the search should make the left side larger than the right, or else smaller.
    maximize: bool,
    guidance_data: Sides,
}

#[derive(Deserialize)]
struct Sides {
    left: f64,
    right: f64,
}

/// The assertion's message and the gap, in thousandths, if the line is numeric guidance.
fn margin_in(line: &str) -> Option<(String, u64)> {
    let line: Line = serde_json::from_str(line).ok()?;
    let Guidance { message, maximize, guidance_data: Sides { left, right } } =
        line.antithesis_guidance;
    // The conversion makes zero of a gap that has been crossed.
    Some((message, (if maximize { right - left } else { left - right } * 1000.0) as u64))
}

/// Tells the guided search of the margin in an SDK's record, if there is one.
pub fn read(world: &dyn Inspector, line: &str) {
    let Some((message, gap)) = world.is_searched().then(|| margin_in(line)).flatten() else {
        return;
    };
    let mut declared = loaded().description.trial.probes.keys().chain(&loaded().assertions);
    world.margin(declared.find(|name| **name == message).map_or("guidance", String::as_str), gap);
}

#[test]
fn the_margin_is_how_far_the_sides_are_from_crossing() {
    for (maximize, data, gap) in [
        (true, r#"{"left": 7, "right": 10}"#, Some(3_000)),
        (true, r#"{"left": 11, "right": 10}"#, Some(0)),
        (false, r#"{"left": 0.75, "right": 0.5}"#, Some(250)),
        (true, r#"{"is_open": true}"#, None),
        (true, "null", None),
    ] {
        let line = format!(
            r#"{{"antithesis_guidance": {{"message": "fits", "maximize": {maximize}, "guidance_data": {data}}}}}"#
        );
        assert_eq!(margin_in(&line), gap.map(|gap| ("fits".into(), gap)));
    }
}
