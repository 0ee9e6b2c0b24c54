//! From addresses in a build to lines of source.

use addr2line::Loader;
use std::collections::HashMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

/// A call in a backtrace.
#[derive(Clone, Debug)]
pub struct Frame {
    pub function: String,
    /// Relative for the workspace's own files. Others start with `/deps/` or `/rustc/`.
    pub file: String,
    pub line: u32,
}

impl fmt::Display for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {}:{}", self.function, self.file, self.line)
    }
}

/// Remembers its answers, because a flood of deaths has few distinct addresses.
#[derive(Debug)]
pub struct Symbols {
    executable: PathBuf,
    known: Mutex<HashMap<u64, Vec<Frame>>>,
}

impl Symbols {
    pub fn new(executable: &Path) -> Symbols {
        Symbols { executable: executable.into(), known: Mutex::default() }
    }

    /// The calls at these addresses, inlined ones included. Those with no source are left out.
    pub fn frames(&self, addresses: &[u64]) -> Vec<Frame> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        let loader = std::cell::LazyCell::new(|| Loader::new(&self.executable).ok());
        let mut frames = Vec::new();
        for &address in addresses {
            let find = || loader.as_ref().and_then(|it| look_up(it, address)).unwrap_or_default();
            frames.extend_from_slice(known.entry(address).or_insert_with(find));
        }
        frames
    }
}

fn look_up(loader: &Loader, address: u64) -> Option<Vec<Frame>> {
    let mut inlined = loader.find_frames(address).ok()?;
    let mut frames = Vec::new();
    while let Ok(Some(frame)) = inlined.next() {
        let Some(location) = frame.location else { continue };
        // Line tables do not name a function into which nothing was inlined.
        let name = match &frame.function {
            Some(function) => function.demangle().ok()?,
            None => addr2line::demangle_auto(loader.find_symbol(address)?.into(), None),
        };
        frames.push(Frame {
            function: plain_name(&name),
            file: location.file?.trim_start_matches("./").into(),
            line: location.line.unwrap_or(0),
        });
    }
    Some(frames)
}

/// A function's own name. Whether it comes with its path and generics depends on inlining.
fn plain_name(name: &str) -> String {
    let mut depth = 0;
    let outside_brackets = |&letter: &char| {
        depth += i32::from(letter == '<');
        let outside = depth <= 0;
        depth -= i32::from(letter == '>');
        outside
    };
    let path: String = name.replace("->", "").chars().filter(outside_brackets).collect();
    let last = path.rsplit("::").find(|part| !part.is_empty()).unwrap_or(name);
    if last.contains("{closure") { "closure".into() } else { last.into() }
}
