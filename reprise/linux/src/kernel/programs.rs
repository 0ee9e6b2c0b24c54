//! Finding the code that a path stands for, through scripts and their interpreters.

use super::{Kernel, Stop, fail, unsupported};
use crate::errno::{EACCES, ELOOP, ENOEXEC};
use crate::io::Last;
use crate::loader::Executable;
use crate::memory::from_bytes;
use std::sync::Arc;

/// As on Linux: how much of a script's first line counts, and how many scripts may run each other.
pub(crate) const FIRST_LINE_BYTES_MAX: usize = 255;
const SCRIPTS_MAX: usize = 5;

pub(super) struct Program {
    /// The resolved path of its executable.
    pub path: String,
    pub executable: Arc<Executable>,
    pub linker: Option<Arc<Executable>>,
    pub arguments: Vec<String>,
}

/// What a file that may be run turns out to be.
pub(crate) enum Runnable {
    Code(Arc<Executable>),
    /// The first bytes of anything else.
    Other(Vec<u8>),
}

impl Kernel {
    pub(super) fn find_program(
        &self,
        directory: &str,
        given: &str,
        mut arguments: Vec<String>,
    ) -> Result<Program, Stop> {
        let find = |given: &str| {
            let path = self.resolve(directory, given, Last::Follow)?;
            Ok::<_, Stop>((self.runnable(&path)?, path))
        };
        let mut given = given.to_string();
        for _ in 0..=SCRIPTS_MAX {
            match find(&given)? {
                (Runnable::Code(executable), path) => {
                    let linker = match executable.interpreter.as_deref().map(find).transpose()? {
                        Some((Runnable::Code(linker), _)) => Some(linker),
                        Some(_) => return fail(EACCES),
                        None => None,
                    };
                    return Ok(Program { path, executable, linker, arguments });
                }
                (Runnable::Other(start), path) if start.starts_with(&object::elf::ELFMAG) => {
                    return unsupported(format_args!("{path}, which the simulator cannot load"));
                }
                (Runnable::Other(start), _) => {
                    let words = interpreter_of(&start).ok_or(ENOEXEC)?;
                    arguments.splice(..arguments.len().min(1), words.into_iter().chain([given]));
                    given = arguments[0].clone();
                }
            }
        }
        fail(ELOOP)
    }
}

/// The interpreter that a script's first line names, and its one argument if it has that.
pub fn interpreter_of(script: &[u8]) -> Option<Vec<String>> {
    const BLANKS: [char; 2] = [' ', '\t'];
    let start = script[..script.len().min(FIRST_LINE_BYTES_MAX)].strip_prefix(b"#!")?;
    let line = from_bytes(start.split(|it| b"\n\0".contains(it)).next()?);
    let words = line.trim_matches(BLANKS).splitn(2, BLANKS).map(|it| it.trim_matches(BLANKS));
    Some(Vec::from_iter(words.map(String::from))).filter(|words| !words[0].is_empty())
}
