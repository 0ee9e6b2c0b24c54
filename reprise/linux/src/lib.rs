//! Runs unmodified x86-64 Linux executables as nodes of the simulator.

mod report;

pub use report::{Report, Stack, Stream};

use reprise_host::{Event, Host, Node, NodeId};
use std::collections::BTreeMap;

/// Why a file cannot be run.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LoadError(String);

/// What an executable or a library needs in order to run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dependencies {
    /// The path of the dynamic linker. A static executable has none.
    pub interpreter: Option<String>,
    /// The names of the libraries that it links directly.
    pub needed: Vec<String>,
    /// The directories of its `RUNPATH` or `RPATH`, with `$ORIGIN` not expanded.
    pub run_paths: Vec<String>,
}

/// Reads an ELF file's dependencies, and checks that the simulator can load it.
pub fn dependencies(_file: &[u8]) -> Result<Dependencies, LoadError> {
    Err(LoadError("the loader is not written yet".into()))
}

/// The read-only files that every node sees.
#[derive(Clone)]
pub struct Image;

impl Image {
    /// Takes files by absolute path, and rewrites those that are executables or libraries.
    pub fn new(_files: BTreeMap<String, &'static [u8]>) -> Result<Image, LoadError> {
        Ok(Image)
    }
}

/// How to start a process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Command {
    /// The executable's path in the [`Image`].
    pub program: String,
    /// Its arguments, after its own name.
    pub arguments: Vec<String>,
    /// Its environment variables.
    pub environment: BTreeMap<String, String>,
    /// Its working directory, which must exist.
    pub directory: String,
    /// The machine's name.
    pub hostname: String,
}

/// A running program, with its threads and child processes.
pub struct Process;

impl Process {
    /// Starts a program, and runs it until all its threads wait.
    pub fn boot(_image: &Image, _node: NodeId, _command: &Command, _host: &mut dyn Host) -> Self {
        Process
    }

    /// What its threads are doing, in a few `name: value` lines.
    pub fn describe(&self) -> String {
        String::new()
    }

    /// The stack of each thread.
    pub fn stacks(&self) -> Vec<Stack> {
        Vec::new()
    }
}

impl Node for Process {
    fn handle(&mut self, _host: &mut dyn Host, _event: Event<'_>) {}
}
