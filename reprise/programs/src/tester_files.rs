//! What every machine has for talking to the tester, under our names and those of Antithesis.

const STOP_FAULTS: &str = "/usr/lib/reprise/stop-faults";

pub const FILES: [(&str, &[u8]); 2] = [
    (STOP_FAULTS, reprise_linux::STOP_FAULTS_COMMAND),
    ("/usr/lib/libvoidstar.so", reprise_linux::SDK_LIBRARY),
];

pub const VARIABLES: [(&str, &str); 4] = [
    ("REPRISE_STOP_FAULTS", STOP_FAULTS),
    ("ANTITHESIS_STOP_FAULTS", STOP_FAULTS),
    // An SDK that cannot load the library writes to this device, and a program with no SDK to
    // `sdk.jsonl` in this directory, which is the same device.
    ("ANTITHESIS_SDK_LOCAL_OUTPUT", "/dev/antithesis"),
    ("ANTITHESIS_OUTPUT_DIR", "/tmp"),
];
