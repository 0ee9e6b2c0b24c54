//! The causes of a mismatch between two runs of one plan, and how each is worded.

use super::crash::innermost;
use crate::runner::build::Frame;
use std::fmt;

pub enum Diagnosis {
    /// Memory that was never written, with the backtrace of its allocation if that was found.
    Uninitialised(Vec<Frame>),
    /// The order of heap addresses.
    AddressOrder,
    /// What a process is started with.
    Environment,
    /// Something that an earlier run left, with the variable's name if that was found.
    LeakedStatic(Option<String>),
    /// Whether the run is traced.
    Tracing,
    /// Something that varies even between identical processes.
    Chance,
}

impl Diagnosis {
    /// The source, in words that are the same for every seed and handler. One source may show in
    /// many handlers, and should still be one finding.
    pub fn source(&self) -> String {
        match self {
            Diagnosis::Uninitialised(origin) => match innermost(origin) {
                Some(Frame { function, file, .. }) => {
                    format!("uninitialised memory from {function} ({file})")
                }
                None => "uninitialised memory".into(),
            },
            Diagnosis::Tracing => "tracing changes the run".into(),
            Diagnosis::LeakedStatic(Some(name)) => format!("state left in {name}"),
            Diagnosis::LeakedStatic(None) => "state left by an earlier run".into(),
            Diagnosis::AddressOrder => "the order of heap addresses".into(),
            Diagnosis::Environment => "the process's environment or memory layout".into(),
            Diagnosis::Chance => "an unidentified source".into(),
        }
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Diagnosis::Uninitialised(origin) => {
                f.write_str("it follows the garbage in uninitialised memory")?;
                innermost(origin).map_or(Ok(()), |Frame { file, line, .. }| {
                    write!(f, ", allocated at {file}:{line}")
                })
            }
            Diagnosis::AddressOrder => f.write_str("it follows the order of heap addresses"),
            Diagnosis::Environment => f.write_str(
                "it follows the process's environment, its arguments, or where its stack and \
                 large blocks lie",
            ),
            Diagnosis::LeakedStatic(Some(name)) => {
                write!(f, "it follows state that an earlier run left in the static {name}")
            }
            Diagnosis::LeakedStatic(None) => f.write_str(
                "fresh processes agree, so it follows what an earlier run left, in a static or in \
                 the layout of the heap",
            ),
            Diagnosis::Tracing => f.write_str(
                "tracing itself changes the run, so look for a side effect in a log statement's \
                 arguments, or in the code that describes a message or a node's state",
            ),
            Diagnosis::Chance => f.write_str(
                "even processes that start alike differ, as they do by a randomised address, a \
                 hasher seeded from one, or the processor's randomness",
            ),
        }
    }
}
