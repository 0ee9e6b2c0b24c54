//! Calls that Ruby and Node make as they start.

use crate::lab::Program;
use serde_json::json;

#[test]
fn timers_and_capget_behave_as_on_real_linux() {
    let program = Program::compile("posix_timers.c", &[]);
    assert_eq!(program.simulate("", 1, json!([])).lines, program.run_for_real(""));
}
