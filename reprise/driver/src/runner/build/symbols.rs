//! From addresses in a build to lines of source, and the names of its static variables.

use super::enclosing::{enclosing_function, enclosing_loop};
use super::sources;
use addr2line::Context;
use addr2line::gimli::{DwarfSections, EndianSlice, LittleEndian, SectionId};
use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};
use reprise_plan::protocol::Variable;
use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock, PoisonError};

/// A call in a backtrace.
#[derive(Clone, Debug)]
pub struct Frame {
    /// Its name, without its path.
    pub function: String,
    /// Relative for the workspace's own files. Others start with `/deps/` or `/rustc/`.
    pub file: String,
    /// Zero if the compiler merged several lines.
    pub line: u32,
}

impl Frame {
    /// Its file, and its line if it has one. Code that was merged from several lines has none.
    pub fn place(&self) -> String {
        match self.line {
            0 => self.file.clone(),
            line => format!("{}:{line}", self.file),
        }
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {}", self.function, self.place())
    }
}

/// A static or thread-local variable.
#[derive(Debug)]
pub struct Static {
    /// With its path, such as `store::cache::HITS`.
    pub name: String,
    pub variable: Variable,
}

/// Looks up symbols, and caches the results, since many crashes share a few addresses.
#[derive(Debug)]
pub struct Symbols {
    executable: PathBuf,
    known: Mutex<HashMap<u64, Vec<Frame>>>,
    statics: OnceLock<Vec<Static>>,
    sources: OnceLock<BTreeMap<String, String>>,
}

impl Symbols {
    pub fn new(executable: &Path) -> Symbols {
        let (known, statics, sources) = Default::default();
        Symbols { executable: executable.into(), known, statics, sources }
    }

    /// The function around a line of the system's own source, with its type.
    pub fn function_at(&self, file: &str, line: u32) -> Option<String> {
        enclosing_function(self.source(file)?, line)
    }

    /// The first line of the outermost loop around a line, within its function.
    pub fn loop_at(&self, file: &str, line: u32) -> Option<u32> {
        enclosing_loop(self.source(file)?, line)
    }

    /// What tells a place in that source from the others in its function.
    pub fn site_at(&self, file: &str, line: u32, column: usize) -> Option<u32> {
        super::site::site(self.source(file)?, line, column)
    }

    fn source(&self, file: &str) -> Option<&String> {
        let read = || sources::read_file(&self.executable);
        self.sources.get_or_init(|| read().unwrap_or_default()).get(file)
    }

    /// The writable Rust variables of the system and its dependencies.
    pub fn statics(&self) -> &[Static] {
        self.statics.get_or_init(|| read_statics(&self.executable).unwrap_or_default())
    }

    /// The calls at these addresses, inlined ones included. Those with no source are left out.
    pub fn frames(&self, addresses: &[u64]) -> Vec<Frame> {
        self.frames_at_each(addresses).concat()
    }

    /// As [`Symbols::frames`], with a list for each address.
    pub fn frames_at_each(&self, addresses: &[u64]) -> Vec<Vec<Frame>> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        // A stack ends with a null address. That is before the file, by another amount in each process.
        let in_file = addresses.iter().copied().filter(|it| it.cast_signed() >= 0);
        let new = Vec::from_iter(in_file.filter(|it| !known.contains_key(it)));
        if !new.is_empty() {
            let found = look_up_all(&self.executable, &new).unwrap_or_default();
            known.extend(
                new.into_iter().zip(found.into_iter().chain(std::iter::repeat(Vec::new()))),
            );
        }
        addresses.iter().map(|address| known.get(address).cloned().unwrap_or_default()).collect()
    }
}

fn look_up_all(executable: &Path, addresses: &[u64]) -> Option<Vec<Vec<Frame>>> {
    with_debug_information(&std::fs::read(executable).ok()?, |file, context| {
        let symbols = file.symbol_map();
        let frames = |&address: &u64| {
            look_up(context, address, symbols.get(address).map(|it| it.name())).unwrap_or_default()
        };
        addresses.iter().map(frames).collect()
    })
}

/// Only these bytes are read. Debugging information can name other files, and a build that is not
/// trusted must not have those opened.
pub fn with_debug_information<T>(
    bytes: &[u8],
    work: impl FnOnce(&object::File<'_>, &Context<EndianSlice<'_, LittleEndian>>) -> T,
) -> Option<T> {
    let file = object::File::parse(bytes).ok()?;
    let section = |id: SectionId| {
        file.section_by_name(id.name()).map_or(Ok([][..].into()), |it| it.uncompressed_data())
    };
    let sections = DwarfSections::load(section).ok()?;
    let dwarf = sections.borrow(|section| EndianSlice::new(section, LittleEndian));
    Some(work(&file, &Context::from_dwarf(dwarf).ok()?))
}

fn read_statics(executable: &Path) -> Option<Vec<Static>> {
    /// A process cannot do without their state, even between runs.
    const RUNTIME: [&str; 5] = ["alloc::", "core::", "std::", "std_detect::", "reprise::"];
    let bytes = std::fs::read(executable).ok()?;
    let mut statics = variables(&object::File::parse(&*bytes).ok()?);
    statics.retain(|Static { name, .. }| {
        let path = name.trim_start_matches('<');
        // The variables of other C code cannot be told from the C library's.
        path.contains("::") && !RUNTIME.iter().any(|prefix| path.starts_with(prefix))
    });
    Some(statics)
}

/// Every writable variable.
pub(super) fn variables(file: &object::File<'_>) -> Vec<Static> {
    let describe = |symbol: object::Symbol<'_, '_>| {
        let section = file.section_by_index(symbol.section_index()?).ok()?;
        [".data", ".bss", ".tdata", ".tbss"].contains(&section.name().ok()?).then_some(())?;
        let name = addr2line::demangle_auto(symbol.name().ok()?.into(), None);
        // `tracing` links these into one list, which setting some of them back would break.
        if name.trim_start_matches('<').starts_with("tracing_core::")
            || name.contains("::__CALLSITE")
        {
            return None;
        }
        let thread_local = symbol.kind() == SymbolKind::Tls;
        // `thread_local!` hides its variable inside the declared name, and LLVM adds suffixes.
        let hidden = name.find("::{").filter(|_| thread_local);
        let name = name[..hidden.or(name.find('.')).unwrap_or(name.len())].into();
        let variable = Variable { thread_local, offset: symbol.address(), size: symbol.size() };
        Some(Static { name, variable })
    };
    file.symbols().filter_map(describe).collect()
}

fn look_up(
    context: &Context<EndianSlice<'_, LittleEndian>>,
    address: u64,
    symbol: Option<&str>,
) -> Option<Vec<Frame>> {
    let mut inlined = context.find_frames(address).skip_all_loads().ok()?;
    let mut frames = Vec::new();
    while let Ok(Some(frame)) = inlined.next() {
        let Some(location) = frame.location else { continue };
        // Line tables do not name a function into which nothing was inlined.
        let name = match &frame.function {
            Some(function) => function.demangle().ok()?,
            None => addr2line::demangle_auto(symbol?.into(), None),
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
    let path = outside_angle_brackets(name);
    let last = path.rsplit("::").find(|part| !part.is_empty()).unwrap_or(name);
    if last.contains("{closure") { "closure".into() } else { last.into() }
}

/// Leaves out generic arguments.
fn outside_angle_brackets(text: &str) -> String {
    let mut depth = 0;
    let is_outside = |&letter: &char| {
        depth += i32::from(letter == '<');
        let outside = depth <= 0;
        depth -= i32::from(letter == '>');
        outside
    };
    text.replace("->", "").chars().filter(is_outside).collect()
}

#[test]
fn no_file_that_a_build_names_is_opened() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.c"), "int main(void) { return 0; }").unwrap();
    // Whoever opens a named pipe waits for its other end.
    let script = "cc -g -gsplit-dwarf -c a.c && cc a.o -o a && rm a.dwo && mkfifo a.dwo";
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-c", script]).current_dir(&folder).status().unwrap().success());
    let (executable, (sender, frames)) = (folder.path().join("a"), std::sync::mpsc::channel());
    let bytes = std::fs::read(&executable).unwrap();
    let main = object::File::parse(&*bytes).unwrap().symbol_by_name("main").unwrap().address();
    std::thread::spawn(move || sender.send(Symbols::new(&executable).frames(&[main])));
    let frames = frames.recv_timeout(std::time::Duration::from_secs(120)).expect("it is waiting");
    assert_eq!((&*frames[0].function, frames[0].line), ("main", 1));
}

#[test]
fn the_end_of_a_stack_is_not_looked_up_wherever_the_build_was_loaded() {
    let symbols = Symbols::new("missing".as_ref());
    for load_address in [0x7f00_0000_1000, 0x7f00_0000_2000] {
        assert_eq!(symbols.frames_at_each(&[0x1234, u64::MAX - load_address]).len(), 2);
    }
    assert_eq!(symbols.known.lock().unwrap().len(), 1);
}
