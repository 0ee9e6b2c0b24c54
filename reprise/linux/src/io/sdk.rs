//! The files to which programs write the records of Antithesis's SDKs.

use super::Last;
use crate::Stream;
use crate::image::file_name;
use crate::kernel::{Kernel, Running};
use std::collections::BTreeSet;

/// The variables that say where records go, each with what an SDK adds to its value.
pub const SDK_OUTPUTS: [(&str, &str); 2] =
    [("ANTITHESIS_SDK_LOCAL_OUTPUT", ""), ("ANTITHESIS_OUTPUT_DIR", "/sdk.jsonl")];

#[derive(Default)]
pub(super) struct SdkOutput {
    /// Wherever those variables have led any of the node's programs.
    pub files: BTreeSet<String>,
    /// The starts of the names of the files to which sanitizers have been told to report.
    pub sanitizer_logs: BTreeSet<String>,
    /// How far the unfinished record has got.
    open_braces: usize,
    is_in_string: bool,
    is_escaped: bool,
}

impl SdkOutput {
    /// A record ends with its last brace, since a writer may leave out the end of the line.
    fn is_ended_by(&mut self, byte: u8) -> bool {
        let is_escaped = std::mem::take(&mut self.is_escaped);
        match byte {
            b'\n' => (self.open_braces, self.is_in_string) = (0, false),
            _ if is_escaped => {}
            b'"' => self.is_in_string ^= true,
            _ if self.is_in_string => self.is_escaped = byte == b'\\',
            b'{' => self.open_braces += 1,
            b'}' if self.open_braces > 0 => {
                self.open_braces -= 1;
                return self.open_braces == 0;
            }
            _ => {}
        }
        byte == b'\n'
    }
}

impl Kernel {
    /// Called for each program that starts, since an image or a script may set the variables.
    pub fn note_sdk_files(&mut self, environment: &[String]) {
        for (name, value) in environment.iter().filter_map(|it| it.split_once('=')) {
            if name.ends_with("SAN_OPTIONS") || name == "GORACE" {
                let paths =
                    value.split([':', ',', ' ']).filter_map(|it| it.strip_prefix("log_path="));
                let names = paths.map(|path| file_name(path.trim_matches(['"', '\''])));
                self.io.sdk.sanitizer_logs.extend(names.map(|name| format!("{name}.")));
            }
            if let Some((_, rest)) = SDK_OUTPUTS.iter().find(|it| it.0 == name) {
                // It is not the program that looks there.
                let left_out = self.io.left_out.take();
                let file = self
                    .resolve(&self.process().directory, &format!("{value}{rest}"), Last::Follow)
                    .ok();
                self.io.left_out.set(left_out);
                let file = file.filter(|it| self.place(it).is_directory() != Some(true));
                self.io.sdk.files.extend(file);
            }
        }
    }

    pub fn unfinished_record(&self) -> String {
        String::from_utf8_lossy(&self.io.lines[Stream::Sdk as usize]).into()
    }
}

impl Running<'_> {
    pub(super) fn write_records(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let is_last = self.io.sdk.is_ended_by(byte);
            let record = &mut self.io.lines[Stream::Sdk as usize];
            record.extend((byte != b'\n').then_some(byte));
            if is_last && !record.is_empty() {
                self.end_line(Stream::Sdk, true);
            }
        }
    }
}
