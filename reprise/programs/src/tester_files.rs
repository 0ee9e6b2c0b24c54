//! What every machine has for talking to the tester, under our names and those of Antithesis.

use std::collections::BTreeMap;

const STOP_FAULTS: &str = "/usr/lib/reprise/stop-faults";
pub const PROBE: &str = "/usr/lib/reprise/probe";

pub const FILES: [(&str, &[u8]); 3] = [
    (PROBE, reprise_linux::PROBE_COMMAND),
    (STOP_FAULTS, reprise_linux::STOP_FAULTS_COMMAND),
    ("/usr/lib/libvoidstar.so", reprise_linux::SDK_LIBRARY),
];

const VARIABLES: [(&str, &str); 5] = [
    ("REPRISE_STOP_FAULTS", STOP_FAULTS),
    ("ANTITHESIS_STOP_FAULTS", STOP_FAULTS),
    ("ANTITHESIS_FAULT_CONTROL", STOP_FAULTS),
    // An SDK that cannot load the library writes to this device, and a program with no SDK to
    // `sdk.jsonl` in this directory, which is the same device.
    ("ANTITHESIS_SDK_LOCAL_OUTPUT", "/dev/antithesis"),
    ("ANTITHESIS_OUTPUT_DIR", "/tmp"),
];

/// A system may name its own files for assertions, and the kernel then reads those. Any other value
/// of its own is meant for running without a tester, and would hide assertions or let faults go on.
pub fn add_variables(environment: &mut BTreeMap<String, String>) {
    for (name, value) in VARIABLES {
        let is_output = reprise_linux::SDK_OUTPUTS.iter().any(|it| it.0 == name);
        let names_file = |own: &String| is_output && !["", "/dev/null"].contains(&own.as_str());
        if !environment.get(name).is_some_and(names_file) {
            environment.insert(name.into(), value.into());
        }
    }
    // LeakSanitizer needs `ptrace`. A run that insists on it is unsupported once it exits.
    if !environment.values().any(|value| value.contains("detect_leaks=")) {
        environment.entry("LSAN_OPTIONS".into()).or_default().insert_str(0, "detect_leaks=0:");
    }
}
